# A move never ended while its group lacked a round

**Found by** reading the code, and listed as a known issue.

**Symptom.** Once every member had lost a final update that no re-execution reproduces, no aggregator of that stripe could be drained.

**Cause.** The target reports every incomplete round as missing, and this one stays incomplete.

**Rejected.** Excusing each round that the target finds irreparable loses data. A timeout of the source gives that state too, and the source then deletes its copy.
The target also stored nothing of such a round but its re-executions, so moving a whole group would have deleted the round's delta and its surviving fakes.
A read of the lost update is no evidence either: damage and a timeout both answer `unavailable`.

**Fix.** After three failures, the target asks each peer with `fetch_inventory` what its disk can still read of the round. It copies the deltas, struck updates, updates and parity that it lacks.
The round stops holding up the present phase once every source has answered, the answers are conclusive, each says that the round is incomplete, and the target has all that they list.
The round stays incomplete in status, and repair continues. An update from a final file has no proof, so it is stored as a kept update, which only the round's sum admits.

A dead source cannot answer, and its disk may have the round. The move then waits until the owner starts that aggregator, if need be with an empty disk.

**Cost.** Each peer reads a lost round once per phase of a move. Other moves cost nothing.

**Test.** `tests/aggregator/test_moves_with_lost_rounds.py`.
