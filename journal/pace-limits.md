# What `plan` and `amend` may claim

**Problem.** For a 1.2B model in 90 s rounds, `plan --hosts 6000` printed a pace of 100% and then that the delta takes 97 s to download.
Its pace came from the ledger's model, in which transfers take no time. `amend schedule` printed success after an edit of `rate_shift`, which no order applies.

## The pace

| Option | Outcome |
|---|---|
| Give transfers a duration in the ledger's model | Rejected. It models at most 600 hosts in ticks of a twentieth of a round, and with a 970 s download no round would ever seal |
| Compare each resource's bytes per round with its rate | Too optimistic: a host downloads, computes and uploads in turn, so 20 + 61 + 20 s miss a 90 s round although each fits |
| A lower bound on the round's length per resource, after the download and the first hosts' computation | Chosen |

A shared resource is a queue that the classes of hosts reach in the order of their speed. The bound is the latest of "a class has
computed, and then its and all slower classes' work is served". A real run does not slow down by itself; its hosts miss rounds. The
reason therefore names the `round_seconds` that would fit.

The constants are measurements of 0.2.0: 150 MB/s into an aggregator, and 0.4 to 0.7 ms per contribution in runs of 6,000 hosts. With
sixteen aggregators, 600 hosts keep 100% and 6,000 get 36%. The bounds were not compared with a load test.

## Amendments

Refusing every edit that the command does not apply would forbid editing two tables and running two commands. So a signed setting's
edit is refused, and so is a command that would apply nothing while another's edit waits. Otherwise it prints what it changes and what it leaves.
An order that changes nothing still succeeds, and says so, because that is also how a command is repeated after a lost reply.

A decayed schedule is refused by the commands, not by the ledger: a rate of 0 harms nobody but its owner, and needs no new rule.
