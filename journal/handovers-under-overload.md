# Handovers and suspensions under overload

## Problem

A leader hands over if a peer reaches a majority much sooner. Under CPU overload that is always so, because the leader's event loop is the busy one, and the successor is then just as slow.
Each new leader also counted a dead replica's absence from zero, so frequent changes could postpone its suspension without end.

## Options

| Option | Verdict |
|---|---|
| Longer tenures, and a delay that must last a whole round | Already there. They make needless handovers rarer, but the first one always happens |
| Never hand over for a delay inside the process | A throttled machine must lose the leadership, and looks the same from inside |
| The process's CPU share | On a saturated machine it is low, although no other machine may be better |
| A ping to itself through the transport | Built and dropped. A public name may not be reachable from its own machine, and that timeout would have ended all handovers for distance |
| Subtract the event loop's delay; count it only if a fixed computation is twice as fast on the successor | Chosen |

The computation hashes 32 MiB in one call without the interpreter's lock, at most every 5 s, and only while the leader is slow. A short one would favour a follower, which the scheduler wakes first.

Leaders publish each replica's absence with their health reports, and a new leader starts from that. It leaves three election timeouts for an answer, since it may reach a replica that its predecessor did not.

## Measurements

`roundledger loadtest` with 700 hosts in 2 s rounds, and all processes on two cores, so that goodput was 0.22 to 0.35 either way. Old and new ran side by side. The new side also had unrelated changes.

| | Before | After |
|---|---|---|
| Handovers in three overloaded runs of 20 rounds | 0, 1, 1 | 0, 0, 0 |
| Leader throttled tenfold, 60 hosts, one run: seconds to the next commit | 2.7, with a handover | 2.8, with a handover |

The counts are small. In a further run of 40 rounds, the old rule would have handed over once; the computation took 636 ms on the leader and 409 ms on the peer, so it stayed.
One of the three new runs had an election, which this does not address: a stall that exceeds the election timeout still ends a term.

The transcript `inherited_absence.txt` shows the suspension 30 s after the failure; it took 50 s before.
