# A crowd that left stopped the run

**Problem.** Audits wait while fewer than an eighth of the recent auditors are ready, so that an attacker who outlasts the honest keys does not get every audit. "Recent" was the peak
of 40 round lengths, however brief. When 135 volunteers joined 15 regulars for five rounds and left, nothing committed for 34 and 35.5 round lengths in two runs on real processes.

| Option | Result |
|---|---|
| A shorter period for all keys | Not built: the attacker waits less too |
| A time average instead of the peak | Not built: established keys would fade before 40 round lengths |
| Only established keys count in every rule | Not built: the cap on a key's share and the forced repeats would loosen whenever new honest keys leave, and neither stops a run |
| **Only established keys count for the wait** | Chosen |

A key is established once 12 rounds have opened while it was online. That leaves two rounds for noticing the departure of a visitor of ten. Rounds are counted instead of time, because a
crowd can slow them.

**Measured.** The same scenario had at most 2.6 round lengths between commits, in one run with 2 s rounds on a shared machine. A crowd of 45, which never caused a wait, had 2.4 before.
`python -m benchmarks.collusion --fakes-per-round 0 --seeds 4 --max-rounds 40 --offline 300` gives a colluder a partner in 17.56% of 3,120 timed draws, before and after the change.
That fleet is never depleted, so `tests/audits/test_departing_crowds.py` checks the wait for established keys.

**Cost.** In a run's first 12 rounds no key is established, so keys that remain after all others have left audit at once, twice per contribution. The regulars also audit twice for
40 round lengths after a crowd, which slows a fleet that has no spare time.
