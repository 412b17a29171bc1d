# Goodput with every pass repeated

**Question.** What do [the repetition of every pass](every-pass-repeated.md) and the work on convictions amount to, against release 0.4.0?

**Method.** Commits c50000f6 and 99980c34 alternated on one virtual machine with 32 cores (AMD EPYC), with seeds 1 to 3. `fleet.toml` had 20 cores, and its history check was skipped, because it takes minutes.
`uplinks/two-cheaters.toml` and then `incidents/slow-referees.toml` ran on the other 12, and their checks found no violation. No run finalized a fake.

| | 0.4.0 | 99980c34 |
|---|---|---|
| `fleet.toml`: goodput | 0.954, 0.968, 0.967 | 0.948, 0.947, 0.930 |
| Its pace | 0.964, 0.972, 0.971 | 0.954, 0.952, 0.935 |
| Its lost slots; those of round 1 | 524, 251, 215; 87, 71, 65 | 370, 253, 255; 21, 12, 45 |
| Round lengths lost to its convictions | 3.3, 2.7, 2.9 | 4.5, 5.0, 6.8 |
| Its median finality lag, s | 17, 17, 17 | 41, 41, 39 |
| `slow-referees.toml`: goodput | 0.801, 0.794, 0.847 | 0.860, 0.906, 0.894 |
| Its median and longest finality lag, s | 13, 12, 12; 77, 60, 44 | 28, 29, 27; 67, 50, 58 |
| `two-cheaters.toml`: goodput | 0.914, 0.937, 0.899 | 0.896, 0.900, 0.911 |
| Its median finality lag, s | 16, 16, 16 | 25, 20, 24 |
| CPU seconds of all three | 7,175, 6,402, 6,253 | 7,641, 7,236, 7,398 |
| Seconds for which the cores waited for their host | 1,987, 4, 97 | 1,011, 267, 635 |

**`fleet.toml` is two points worse than in 0.4.0, and misses 0.98.** Nearly all of its lost pace is in convictions, and the costliest take 1.5 to 3.3 round lengths. The same placement of audits
[scores 0.974 to 0.981](first-audits-before-repeats.md) in virtual time, with 150 hosts and no leader faults. That gap is not traced. The candidates are the 16% more CPU time on partly contended cores,
the leader faults, and the ten non-final rounds that each conviction now sums again.

## With all 32 cores

Two later commits alternated with seeds 1 to 3, again without the history check. The second has the [bisection after the verdict](games-after-verdicts.md) and the idle referee's audits. The cores waited under 6 s for their host.

| | f42af3c7 | 3c8c5e4b |
|---|---|---|
| Goodput | 0.978, 0.967, 0.975 | 0.970, 0.950, 0.979 |
| Round lengths lost to the late cheater's two convictions; to the others | 1.0, 1.4, 1.0; 0.8, 1.6, 1.2 | 1.7, 2.4, 0.6; 1.0, 2.3, 1.1 |
| Median finality lag, s | 40, 39, 38 | 40, 41, 39 |
| CPU seconds | 5,735, 5,582, 5,455 | 5,640, 5,729, 5,478 |

So most of the gap to virtual time came with the 20 contended cores, and not from the design. Release 0.4.0 was not run beside these.
The second commit's median lies within the first one's range. In two of its runs, the late cheater caused a second rollback of 4.1 s, which the first commit never had.

Its first 27 rounds then ran three times each at f42af3c7 and at 669b8732, which also has the [trial at the deadline](trial-at-the-deadline.md), on partly contended cores. None had a second rollback.
The late cheater still cost 1.7, 0.7 and 1.2 round lengths, against 0.7, 0.4 and 0.6. So it cost more in five of the six pairs, and the cause is not known.
