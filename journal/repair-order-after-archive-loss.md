# Newly found losses starved the repairs that had begun

**Found** by an independent test of the servers, by a model that had not written the code. An archive lost 80 rounds. `export` stalled after about 35 and exited with 5. Nothing was lost.

**Cause.** The archive's scrubber began then, and reported four rounds per second. A round without an attempt preceded every failed one, even if all its updates had been re-executed meanwhile.

**Partial fix.** A round whose upload segment has gained an object since its latest attempt now comes before those.

**That was not enough.** `export` exited with 5 in two further runs, 65 and 71 s after the loss. Re-execution starts after three attempts, which all lost rounds take in turn, and a read gave its round no priority.

An attempt gave requested rounds their first three attempts at once. The simulated test passed, but in two runs of real processes on a busy machine, `export` then failed after 17 s, so it was undone.
A likely cause is that `export` asks for many rounds at once, and the peers' repairs use the same request.

## Readers now wait for the repair

No order can suffice: one re-execution of a real model outlasts a command's 15 s. The reader could not tell a repair from a dead end.

**Fix.** The error has `is_repairing`, which restarts the reader's retry timeout. A member sets it for 10 s after a step in any lost round, and while a referee executes for it.
Only finite events are steps: a round's first three attempts, a stored object, a newly identified fake and a completion. A round whose latest recomputation has failed
counts only stored objects and fakes. The priority of requested rounds is back too, behind the rounds that have just become final.

`in_progress` was rejected for this. Earlier clients repeat it after 20 ms, so the server would have to hold the request, which the members' own repairs also send.

Each row is one run of real processes on a busy machine, in which the archive lost every object.

| Run | Before | After |
|---|---|---|
| 80 honest rounds | Exit status 5 after 17 s; repaired after 127 s | One `export` and its replay passed after 117 s, with every round repaired |
| 60 rounds, 39 of them with one or two missed fakes | Not run | They passed after 123 s; all members were complete 10 s later |
| Disks of 9 MB that were evicting backups | Four failed exports | The first passed |
| The history check that had shown it: faults, rollbacks, fakes and removals, then every member replaced | Four failed exports of 385 rounds | The first passed after 152 s, with 214 rounds, and so did its replay |
| The referee is dead, or paused | Not run | Exit status 5 after 23 s. After its restart, one `export` passed |

An independent test of the core, by a model that had not written the code, found that three lost blocks sufficed while one member was silent: each attempt waits for that member,
so one round took 21 s. Its script now passes too. That repair is no faster.

**Cost.** A command can wait for hours, as long as the repair takes. Clients of earlier releases ignore the field, and still give up after 15 s.

**Tests.** `tests/aggregator/test_repair_order.py`.
