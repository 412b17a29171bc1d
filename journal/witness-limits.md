# What readers and witnesses still cannot check

These were on the project's own list. Each argument was checked again, and each has an expected failure unless its row says otherwise.

## A witness on a snapshot

A snapshot of its volume has the original's bytes and change times, so no local rule differs. `test_witness_on_a_snapshot_cosigns_no_second_checkpoint` restores one, and the key signs a second checkpoint of round 1.

Asking the other listed witnesses at the start was considered and not built. It matters when A and B signed one checkpoint, and the restored B and C sign another. B then has to hear from A, and servers that fork can wait
until A is down. So B would have to wait for all others, and one lost witness would stop every restart. A watcher also does not know its users' lists.

## Withheld updates

`test_witness_cosigns_no_false_step_whose_inputs_are_withheld` shows it: the servers commit wrong optimizer steps and answer "not found" for the updates, and the witness cosigns all four rounds.
That servers are trusted not to lie is no argument here, because a witness exists for the case that they do.

The obstacle is that honest servers give the same answer. In two simulated runs of 40 rounds with honest servers, a late start and one restart, a witness could check the optimizer step of 29 of 38 and 29 of 35 rounds.

| Option | Result |
|---|---|
| Do not cosign a round whose step is unchecked | It protects nobody. The next checked round starts from the unchecked state, so its cosignature vouches for the false step too |
| Cosign nothing after an unchecked step | Both honest runs above would have stopped the witness for good |
| Name the last unchecked round in the note, so that `fetch` can require none | Sound, but it changes the signed note and adds an option. With the figures above, few witnesses could meet it until aggregators keep every optimizer state |

The counters show the gap, and a [failed request no longer inflates them](watcher-retries.md).

## Former keys, offline

A file and the owner's key cannot show a replacement that the file omits. With a closing statement the reader does hold the replacements, and [that case is now refused](closing-statements-and-replaced-keys.md). Remembering the newest
replacement that `verify` has seen would help only a reader who has already asked the genuine servers, and would make its answer depend on the machine. `--url` and `--owner-witnesses` remain the checks.

## `fetch` between a hand-over and the successor's start

It exits with 5 and names the `--round` to pass. The proposal was that the old run's notice say whether it has heard from its successor. A successor that is cut off from its parent still finalizes rounds,
so "not heard" does not show that it has none, and `fetch` would return an outdated checkpoint with status 0. Making the successor's first round wait for its parent would let a lost parent stop it.
Status 5 is the true answer, and `test_unreachable_successor_fails_the_fetch` requires it, so this has no expected failure.

## `replay` of 0.1.0

[The argument](voided-passes-and-release-0.1.0.md) holds: the released program compares for equality with a count that is false, and no change here can alter that program.
