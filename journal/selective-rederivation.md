# Recomputing only what a fake influenced

## Problem

The first release recomputed every round after the offender's earliest non-final slot. A host takes
part in every round, so that was every non-final round, whichever held the fake, and also after a false
accusation. With hosts that compute for three quarters of a round, one conviction cost the fleet 9 to
10 round lengths with 75 auditors and about 20 with 30. `scenarios/fleet.toml` scored 0.60.

## Options

| Option | Verdict |
|---|---|
| Only subtract the fake from its sum | Later updates were computed on top of it and compensate for it (`reexecution-against-resumming.md`) |
| Recompute everything (`"full"`) | Kept as a setting, and for version 1 manifests. It is the only rule whose result equals a run without the offender |
| Taint along the graph of parents and bases | Saves work only where an empty round stops a taint, and needs the graph in the state |
| Taint the first base that summed the fake, and all later ones (chosen) | Two log indexes per contribution and one per base |

A base is set when all earlier rounds are committed, so it summed exactly the contributions with
`accept_index < base.log_index < strike_index`. Digests cannot serve here: a header with a true update
and a false trace is struck, its slot is filled again, and the same digest returns.

## Cost and loss of both rules

`python -m experiments.rederivation_loss` trains the decoder with 32 hosts. One is convicted after round 43, when rounds
37 to 43 are not final. Its update of round 40 was negated at the norm cap. Held-out losses are means of five seeds,
with the range of the differences from `"full"`.

| Rule | Recomputed rounds | Loss after round 43 | After round 60 |
|---|---|---|---|
| `"full"` | 6 | 2.016 | 1.855 |
| `"selective"` | 3 | 2.020 (0.000 to +0.015) | 1.852 (-0.011 to +0.005) |
| `"selective"`, if the key only accused falsely | 0 | 2.027 (+0.007 to +0.015) | 1.857 (-0.004 to +0.009) |
| Only subtract the fake | 0 | 2.084 (+0.058 to +0.082) | 1.853 (-0.008 to +0.002) |

Kept updates rest on a slightly different base, which costs about 0.01 at first and nothing measurable 17 rounds later.
Subtraction recovers too, so the loss alone would not justify any recomputation. Its lineage, however, still holds
what the fake influenced.

With 600 hosts on real processes (`benchmarks.fleets --case accidents`, 8 s rounds), one accidental fake cost 0.18 round lengths
under `"selective"`, as the mean of 102. Under `"full"` it cost 4.1, as the mean of 3.

## The order of the struck checks

Under a sample, a convicted key has about 13 unchecked updates, and hosts recompute in vain until its oldest fake is found.
Checking the oldest update first took three executions in a row, or 2.2 round lengths. The referee now starts after the key's
latest pass, and leaves the updates after a known fake for last. In `duty-a15-c10`, a conviction then cost its recomputed rounds
plus 1.5 to 1.8 on three seeds. One earlier run, on a busier machine and counted less exactly, had about 2.9.

## Choices that the specification did not make

- **An untainted round reopens in the conviction's own entry.** At first the specification voided it and
  reopened it when the head arrived, which is three log round trips and one derivation per round, in
  sequence. Now all seals go in one batch, aggregators derive them in a row, and all commits go in a
  second batch. The invariants hold with this change in the profiles `lone`, `pair`, `traces`,
  `repeats`, `varying`, `rollback` and `triple`, 6.2 million states.
- **A conviction that strikes nothing starts no epoch**, as in the first release. No read could differ.
- **A contribution that the referee has already re-executed is not checked again** when it is struck.
- **The commit record keeps its layout.** Its second field was both parent and base. It is now the
  parent, because clients use it to chain deltas; the base is in every header.
- **A participant's duties name one open round**, the one with a deadline first. Clients then need no
  notion of several open rounds.

## Checking the production ledger

`python -m tests.specification.comparison 0 2000` applies the same random entries to the specification
and to the ledger, and compares phases, bases, rosters, headers, audits, unchecked contributions and
what each refuses: 174,702 entries, no difference. Twenty deviations planted in the production code are
all caught, 15 within ten seeds. The rarest is a taint that follows the digest, at seed 922, because
digests seldom recur. The comparison found one fault: a challenge of a contribution whose pass had been
voided counted toward the backlog bound.

## A failure

A struck contribution was at first held in two dictionaries of its round. A snapshot decodes a shared
object as two, so a replica that restarted from one diverged at the next verdict. The comparison with
the specification could not see that, since it never restored a snapshot; the replicas' comparison of
their state digests found it.
