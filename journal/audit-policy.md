# The audit policy

## Problem

Re-executing 5% of each round sounds like enough to catch a host that always cheats, and it does
catch it, but late. A round-level model (600 hosts, 8% dropout, a 4-round window, a 16-round history
bound, honest auditors, 3,000 rounds) gave:

| Audits per round | Host coverage | Pace | Finality lag, rounds | Final fakes: always cheats | Final fakes: times its fakes |
|---|---|---|---|---|---|
| 30 | no | 1.00 | 4 | 14.7 | 18.6 |
| 30 | yes | 0.46 | 34 | 0 | 12.2 |
| 60 | yes | 0.90 | 16 | 0 | 12.6 |
| 66 | yes | 1.00 | 15 | 0 | 11.9 |
| 75 | yes | 1.00 | 12 | 0 | 11.3 |
| 100 | yes | 1.00 | 8 | 0 | 12.0 |
| 150 | yes | 1.00 | 4 | 0 | 12.5 |

Host coverage (work is final only after its executor has passed an audit of that work or of later
work) is on by default, because faulty hardware is the most likely source of fakes and behaves like a
host that always cheats.

## Who runs an audit

| Option | Flaw |
|---|---|
| Auditors pull work | A colluder pulls its partner's audits |
| Assign among auditors that have room | A colluder that approves without executing always has room |
| Beacon value modulo the number of live auditors | Colluders go on or off line until the modulus suits them |
| Rendezvous hashing over live auditors | Chosen. Leaving can forgo an audit but cannot attract one |

Capacity still has to limit something, because a coverage audit that starts late covers more rounds.
Waiting for room at the drawn auditor would let one slow auditor throttle its whole share. One shared
queue limit would let an auditor that never answers fill it. So free capacity is counted per auditor
and summed, and that sum decides how many audits start, while the beacon alone decides who gets them.
That failed with slow auditors; [audit-assignment.md](audit-assignment.md) has the present rule.

## When coverage starts

Starting coverage at once makes every audit required when auditors have spare capacity: 600 per round
and their repeats. It waits until `coverage_rounds` rounds are sealed, so one audit covers that many,
unless no further round can open. [coverage-rule.md](coverage-rule.md) chooses the number.

## Repeats without seals

A repeat must be drawn by a value revealed after the pass. At a bound or at the end of a run there is
no next seal, so a reveal is its own entry and draws whatever is undrawn.
