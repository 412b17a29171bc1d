# Two directories issued the same invite index at the same moment

**Found by** an independent test of the replicas' invite count, by a model that had not written the code.

**Symptom.** Four copies of a plug-in run's directory ran `invite --count 3` together, 20 times, against five replicas. 84 of the 240 indexes were repeats.

**Cause.** Each command read the count, signed, and only then stored its new count.

**Fix.** Before it signs, `invite` reserves its range on every replica that has answered. A replica refuses a range that starts below its count,
and the command tries again from there. Of two overlapping ranges, any replica that sees both refuses the second. The reservation holds the directory's lock, so commands
in one directory never compete. The same test now repeats no index.

| Rejected | Why |
|---|---|
| Requiring a majority | `invite` must work offline. Two commands that do reach majorities share a replica anyway |
| Asking the replicas in parallel | Each command could win on some of them, and both ranges would stay unused. In a fixed order, the loser usually fails at the first one |
| Asking only the first replica | Two computers need not reach the same first one |

**Tests.** `test_concurrent_invites_of_two_llama_directories_differ` in `tests/owner/test_restore_limits.py`.

**Cost.** The second request to each replica is sequential. A command that another overtakes between two replicas leaves its range unused, like unredeemed invites: once in those 80 commands.
The new fields of the request and the reply are optional, and a replica without them refuses nothing.

**No fix exists** for two commands that reach no common replica, by the argument in [restored-invite-indexes.md](restored-invite-indexes.md).
