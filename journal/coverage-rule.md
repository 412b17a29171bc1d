# Which coverage rule is the default

## Problem

Under `latest`, a host knows that no coverage audit will hit the work that it submits just after a
pass. `block` draws one contribution per executor from each block of rounds, so no round is safer
than another. We compared them by driving the production ledger and planner without tensors
(`python -m benchmarks.coverage`: 600 hosts, 8% dropout, 200 rounds).

"Timed" is the mean number of fakes finalized by a cheater who picks the safest round and awaits each
fake's finality. "Persistent" is the same for a host that fakes every round from a random one on.

| Audits per round | Rule | Sample | Pace | Rollback depth | Timed | Persistent |
|---|---|---|---|---|---|---|
| 30 | none | 5% | 1.00 | 4.0 | 19.0 | 15.9 |
| 75 | latest, 6 rounds | 5% | 1.00 | 13.5 | 18.6 | 0 |
| 75 | block of 14 | 5% | 0.69 | 14.9 | 5.2 | 0.28 |
| 75 | block of 11 | one | 0.99 | 13.5 | 8.2 | 0.64 |
| 150 | latest, 3 rounds | 5% | 1.00 | 5.6 | 18.6 | 0 |
| 150 | latest, 6 rounds | 5% | 1.00 | 5.9 | 8.0 | 0 |
| 150 | latest, 8 rounds | 5% | 1.00 | 7.6 | 4.3 | 0 |
| 150 | block of 7 | 5% | 1.00 | 7.9 | 3.2 | 0.32 |
| 150 | block of 5 | one | 1.00 | 6.3 | 3.2 | 0.30 |

## Decision

`latest` stays the default, and `coverage_rounds` goes from 3 to 6.

- `block` wins against timing, by a factor of 2.3 to 2.5 at equal pace and depth. It reaches the bound
  that the re-executed share sets. But a timed cheater still finalizes several fakes under either rule.
- `block` loses the one absolute guarantee. If hardware fails in the middle of a block, the draw can
  pick an earlier, honest contribution, and the rest of the block becomes final.
- `block` has a fixed cost, so a wrong block length costs pace. `latest` adapts to the capacity.
- Waiting 6 rounds leaves capacity to best-effort audits, which nobody can predict. At 150 audits
  that alone cuts timed escapes from 18.6 to 8.0 for 0.3 rounds of depth. At 75 it changes nothing.

Drawing blocks while keeping the finality condition of `latest` would give both properties, at a lag
of two blocks. That exceeds the history bound at 75 audits, and at 150 `latest` with 8 rounds comes
close for less. We did not build it.

## Failures on the way

- **The first `block` let a sample replace the draw.** An executor that saw itself sampled knew that
  the rest of its block was safe: 8.9 timed fakes with blocks of 5 at 150 audits, against 3.2 now.
- **All blocks ended together**, which assigned 400 audits at once and let them time out in queues.
  Each executor now has its own phase.
- **At the history bound, every open block was drawn.** Blocks shrank, which added load and kept the
  run at the bound: pace 0.32 with blocks of 11 at 75 audits. Only the oldest round is due there now.
- **We expected about 12 timed fakes, and found 18.6.** The earlier model let screens catch an
  inconspicuous fake as if they were random, and its cheater lost unfinalized fakes to rollbacks. A
  patient cheater faces only the 5% sample: 0.95 / 0.05 = 19.

## One model for the comparison and for `plan`

A fake changes nothing about which audits run until it is caught. One honest trace can therefore be
scored for a cheater at every host and round, which takes about 3 s. Real cheaters in the model would
have given one sample per rollback.

With standing passes, that grew to between 19 and 28 s on a busy machine. Two thirds went to one scan of all non-final
contributions, which ran twice per tick while a round waited for a repeat. Running it once, inlining its filter and
caching the beacon values halved the time, with identical results: 9 to 15 s, and 3 s for a full audit. Five or eight
ticks per round instead of 20 gave 6 s, but a pace of 0.97 for a true 1.00. Going further needs an index of standing
passes by executor in the ledger's state.

## Two biases of the scoring

`plan` printed 18.4 timed fakes at 75 audits, and the benchmark 18.6. They measured 66 and 200 rounds of
the same model, and p / (1 - p) multiplies the noise in p by 400. Equal lengths would have made them
agree on a wrong number, so we looked for the true one: 28.0 of 552 slots are sampled, which gives 18.7.

- The escape rate left out screened slots but kept those that were both sampled and screened, which
  overweights the sample. With 10 screens among 60 hosts it gave 16.0 for a true 19.0. The sample's
  share now comes from all slots, and only the remaining risk from the timed ones. Three seeds and both
  lengths give 18.67 to 18.71.
- A persistent cheater's count stopped where the trace ended. With the sample alone it was 12.3 at 66
  rounds and 15.9 at 200. Taking the rest as geometric gives 17.6 and 17.7. That exceeds the 16.1 of the
  closed form, probably because at 30 audits per round the queues delay a conviction.

The table at the top has the earlier scoring. The benchmark now runs the trace of `plan`, and a test
compares the documented row with the command's output.
