# Auditing every contribution, from its acceptance

## Problem

Under a 5% sample, one key of 600 finalizes 19 fakes on average, and 18 plant a backdoor. Meanwhile the faster
hosts of a mixed fleet idle long enough to repeat all the work twice. A fake that is caught before its round's
seal costs nobody any computation, so audits must start early. They must also be dealt by capacity, without
letting an attacker attract its partner's.

Figures marked "model" are from `owner/forecast/simulation.py`: the production ledger and planner with 600
hosts in five classes of 19% to 68% of a round, 8% dropout, one seed. The variants were not kept.

## The ledger

| Choice | Rejected alternative, and why |
|---|---|
| The leader logs the results of its draws | Logging a derived seed per draw is never stale, but every follower and the independent checker would then need the deck. |
| An entry of draws is rejected if the pool has changed, or if a digest of the leader's inputs differs | Replay could not check a draw that was computed from another state. The digest covers one wrong value in the leader's memory, which would otherwise fail replay for good. |
| Replay reads ahead to the reveals | Keeping each draw's context until its reveal would double the state. |
| The reveal is its own entry, before `Finalize`. Later draws of that round use the next secret | As a field of `Finalize`, a rejected entry would still publish it. After `Finalize`, an export would lack its last round's. |
| One operator's invites share their invite key | The signed invite is positional and frozen, and a separate statement could be withheld by the volunteer. The shared key needs no format change and keeps the name private. |
| A deck is unused while over an eighth of it belongs to absent keys | Each barred card is a second chance. With 60% of the cards barred, an attacker's 12.5% would become 20% before any counting. |
| A repeat's timeout draws one replacement | One pass ends a repeat, so three draws would give an attacker 33%. |

## Timeouts and the cap

Pace in the model, in the order of the changes:

| Change | All hosts at 0.75 | Half leave | Half stop auditing | 10% new keys per round |
|---|---|---|---|---|
| A timeout allows for the auditor's queue at that moment | 0.446 | 0.952 | 0.723 | 0.998 |
| No timeout in a congested fleet while the auditor answers; otherwise one round of allowance | 0.664 | 0.977 | 0.704 | 0.988 |
| Cards above the cap stay owed | 0.661 | 0.979 | 0.721 | 0.997 |
| Six rounds of allowance for keys with weight; the rate of passes limits an overdue key's weight | | 0.966 | 0.723 | 1.000 |
| Three rounds; a key that is not ready counts as two thirds in the cap (62 rounds instead of 100) | | 0.997 | 0.827 | |

The first row is a congestion collapse: 57,806 timeouts drew 150,323 replacements in 100 rounds. A slow host's
queue shrinks while an audit ages, so the allowance ended just before the answer.

We expected half the fleet leaving to cost nothing. But the cap keeps referring to 600 keys for 40 rounds, so the
180 fast keys that remain could take only 75% of the audits, and the slow ones were at full load. No allowance
reached 0.98 (0.962 to 0.977 over five settings). The two-thirds rule raises the cap to 3 / N there. The threat
model has what that gives colluders.

At the backlog bound, rounds opened 1.0 to 2.6 lengths apart, a quarter of them with no pause. Holding each until
0.9 of the recent median interval gave 1.2 to 2.6, mostly within 0.1 of the previous one, at the same pace of 0.673.

## The time to a verdict

"Loss" is the mean over all slots of the round lengths that a fake there would cost: from the seal to 0.2 after
the first answer, or zero.

| Duplicates | What may precede a host's own slot | Loss, model |
|---|---|---|
| After 0.25, or once the auditor is late, in order of age | Every audit of an older round, while the slot has slack | 0.207 |
| At once, to the answer expected last | The same | 0.260 |
| The same, and withdrawn at once | The same | 0.211 |
| The same | First audits only | 0.165 |
| The same, not withdrawn at once | First audits only, for the time of one execution (chosen) | 0.158 |
| The same, withdrawn at once | Nothing | 0.151 |

Our guess that more duplicates always help was wrong. They ran before their hosts' own slots, whose headers and
audits then came later. "Nothing" was not better on real processes (0.32 against 0.30, on a busy machine), and it
would add a slot's time to every fake at the deadline. Squared weights, which favour the fastest keys, gave 0.271
against 0.260.

Real processes first showed 0.31 to 0.38. The two slowest classes held 13% of the cards, because slow keys were
excluded all together or not at all. They are now added fastest first. Spare audits also cost the slowest class
due slots (22 in 16 rounds; 5 in 18 after both changes), so it gets none.

With stragglers and latencies added, the model gave 0.260. Repeats, and audits whose duplicate has passed, do not
shorten any verdict. Running them last until their round is two rounds old gave 0.213, and three rounds 0.189, for
0.5 more finality lag at worst. We chose three.

## What real processes showed

One run each of `benchmarks.fleets --synthetic --replicas 3`, with 600 keys on one machine of 6 or 8 cores.

| Finding | Cause | Change | Before | After |
|---|---|---|---|---|
| Finality after the window, p99, honest fleet | The last audits of a round used their whole allowance | No allowance in the window's last round length | 2.06 | 1.09, 1.54, 1.10 |
| Goodput with every host at 0.75, three seeds | Every queued audit is older than its timeout, so each one-round dropout drew 3 replacements for its whole queue: over 13,000 in 60 rounds. The model's dropouts never go offline | An absence counts after half a timeout, or a whole one in a congested fleet | 0.583, 0.544, 0.553 | 0.589, 0.578, 0.603 |

Departures remain near their target of 0.98, because their replacements congest the fleet, and the last audits of an
old round then reach the backlog bound. Half the fleet leaving gave 0.997 before the two changes above and 0.977 after
the first; we did not isolate the cause. Letting a round's last tenth time out despite congestion then changed two
seeds from 0.971 and 0.983 to 0.984 and 0.984. With 10% new keys per round it changed 0.978 and 0.991 to 0.976 and
0.991. We kept it, but that gain is within the noise.

One key that keeps eight requests of 256 resent passes in flight left a goodput of 0.993, and 30 consecutive silent
auditors 0.997.

Two more faults showed only in the model of a sampled run. Blocks were drawn only when a round was due, all at once,
for a pace of 0.64 instead of 0.99. And a busy dedicated auditor's latencies include its queue, so six equal auditors
got weights from 0 to 20, and finality took 14.5 round lengths. The spacing of their passes now bounds their time per
audit too, which gave 6.2.

## The leader's time

`python -m benchmarks.audit_planning`, 6,000 hosts in 5 s rounds, three runs on an AMD EPYC: planning takes 0.14 to 0.24
of a core, checking the draws 0.04 to 0.06, and the transition 0.10 to 0.15. That excludes signatures and the network.
Draws, passes and duties touch only what changed. Finding idle auditors and refreshing the shares still scan the pool,
so their intervals grow with its size.

## Duplicates that ran last

The production nodes and clients ran in the simulator with 200 of `fleet.toml`'s hosts and 2 to 6 ms per message, for 12 to 20
rounds and one seed (script not kept). "Loss" is as above; equal variants differ by about 0.015.

Listing the costliest slots showed two or three duplicates each, none of which ended in time. A duplicate ranked below
every first audit and below its auditor's next slot, so the audits that were already costing time waited for those that had slack.
The leader also never revised an estimate when an auditor's queue changed.

| Variant | Loss | Duplicates per 185 slots |
|---|---|---|
| Before | 0.234 | 110 |
| Tasks in order of round and assignment; answers predicted from the queues at every plan (chosen) | 0.156 | 74 |
| Also: an audit that has a duplicate goes last in its drawn auditor's queue | 0.178 | 79 |
| Also: wake an auditor whose duplicate has lost | 0.178 | 86 |
| Also: duplicates for auditors that have deferred counted audits | 0.153 | 84 |
| Also: the slot yields for as long as it has slack; never | 0.173; 0.202 | 86; 95 |
| Also: weights by the idle time in the first three quarters of a round | 0.153 | 77 |
| Also: no spare audits | 0.128 | 78 |

The rows after the second were not all measured on the same base, whose loss was 0.156 to 0.178; only the last gains clearly.
A spare delays the next audit by half a step, but spares are what catches colluders, so they stay. Duplicates for auditors with
deferred work gained nothing here, and cost 0.08 in the next fleet.

When all hosts take 0.4 of a round, the new order first raised the loss from 0.80 to 0.99, because a duplicate with a small gain now
delays a first audit. Requiring a gain of 0.7 times the duplicate's own time gave 0.73. With 1.2 times it gave 0.77,
but 0.208 instead of 0.172 in the mixed fleet.

On real processes and busy cores, one fake still waited 1.2 round lengths without a duplicate. Its auditor had deferred audits
that became most urgent at an opening, which the prediction ignored. They now yield to the first audits of three later rounds,
and the prediction includes them. With 15 to 45 ms per message, the simulator gave 0.319 instead of 0.338. Yielding at any age
lengthened a busy fleet's finality by 2.7 round lengths, so it ends once the round is five rounds old.

## Fleets that lack capacity

| Change, in the simulator | Fleet | Before | After |
|---|---|---|---|
| The silence timeout assumes 1.25 times a key's best time | All at 0.75; replacements per round; 26 rounds | 25 | 5 |
| | The same; goodput | 0.620 | 0.643 (0.603 with 1.5 times) |
| A round's last audits time out two rounds before the backlog bound | All at 0.75; 44 rounds, two seeds; the last 3% | 0.607, 0.611 | 0.621, 0.628 |
| | The same with the last 8% | | 0.625, 0.617 |
| | 30% at 0.19 and 70% at 0.68; 40 rounds; the last 5% (chosen) | 0.883 | 0.939 |
| | Half stop auditing; 40 rounds; the last 5% | 0.809 | 0.823 |

A slow host's idle time is a small difference, so an error of 12% in its duty halved the time that it was allowed. Each false lapse
then drew three replacements for its whole queue. Without lapses, the busy devices still idled for a fifth of the time,
because every opening waited for the slowest audit of the oldest round.

The two-speed fleet is limited by the cap. Its fast keys may hold only 68% of the cards, and the rest is slightly more
than the slow keys can run in their idle time. Much of what had been charged to its convictions was this pace.
