# The independent check

## Problem

Most tests came from the author of the code under test. This check started again from the project's
promises, the README and `docs/`, and was made by a model that had written none of the code. For each
promise it asked what compares it with a record of the clients' requests and replies. It then read
the ledger and the servers for ways to break one, and aimed new scenarios at them.
[A second](#the-second-check), [a third](#the-third-check), [a fourth](#the-fourth-check) and [a fifth check](#the-fifth-check)
repeated that on later code.

## Promises and their checks

Names in code font are checks of the [history checker](../docs/reference/loadtest.md#the-history-checker). A plus
marks what had no such check before. Each new check fires on a doctored history in
`tests/harness/test_checker.py`.

| Promise | Check |
|---|---|
| P1: what is committed or acknowledged survives | `durable-ledger`, `durable-acknowledgement` (+ challenges and orders) |
| A node with an old or empty disk catches up before it answers | + `catch-up` |
| Lost and damaged copies are repaired, and never served | `immutable-object`; each node that a fault hit must serve its whole copy at the end |
| P2: one contribution per slot, idempotent retries, no effect of order | `contribution-set`, `idempotent-retry`; `replay` sums in host order |
| P3: a final round stays, and replays byte for byte | `final-round`, `replay` |
| Final updates are signed, within the norm cap and stored | `replay` |
| A certificate has a majority's signatures; "latest" means final | `certificate` |
| It states the re-executed share, unaudited work of convicted keys, advisories and key replacements | + `certificate`, exactly; there was only an upper bound on one count |
| P4: evidence convicts, and the offender leaves every non-final round | `offender-convicted`, `contribution-set` |
| The new lineage equals a run without the offender | `clean-lineage` |
| Accepted work is kept, and its host has the credit | `honest-work-kept` (+ credit) |
| Every dispute ends in a conviction | + `offender-convicted` |
| P5: one lineage per reply; `epoch` and `min_log_index` are honoured | `epoch`, `single-state`, `pinned-epoch`, `min-log-index` |
| P6: both bounds, the window, and holds by challenges | `history-bound`, `backlog-bound`, `challenge-window` |
| Screens and `"latest"` coverage pass before finality; nobody audits its own work | `required-audits`, `independent-auditor` |
| Samples, repeats and blocks are the beacon's draws, made after the seal or pass | + `beacon-draws` |
| Drawn audits survive a rollback; a convicted auditor's passes are void | + `beacon-draws` |
| An outage neither closes a window nor uses up a deadline | + `ledger-time` |
| A round gets its length and `min_contributions` | + `round-deadline` |
| Revocation, reinstatement, pause, end and amendments do what the owner's page says | + `owner-order`; the checker used to refuse such ledgers |
| P7: no honest key is convicted, and no key without evidence | `honest-not-convicted`, `conviction-evidence` |
| Each error code means what the API page says | `error-meaning` |
| Each wait ends by itself, and status names it | `progress` (+ the reason, for a pause and the history bound) |

The draws were not documented, so their checker was written from the ledger's code. It catches a
difference between the two, not a rule that is wrong in both. With a planted change of the draws of
repeats and blocks, it failed 4 of 12 simulator seeds that the simulator's own checkers passed.

## Violations found

The first three were found by reading, and the fourth by giving the history checker the replies of
simulator seeds. Each has a test that failed before its fix.

| | Violation | Cause | Fix |
|---|---|---|---|
| 1 | With no aggregator up and 0.6 s syncs, ledger time kept running. In `majority-outages.toml` it gained about 8 s, so windows and a deadline elapsed while nobody could download or upload. | The leader counted time while it waited for a commit, without asking for the aggregators. Each slow tick made the next one due. | Both paths advance the clock through one function. |
| 2 | A fake proved in a final round got no advisory, and its auditor was not convicted. | A referee can prove a fake without a challenge, as when it recomputes lost bytes. Nothing holds the round then, and only a dispute told the ledger that a round was final. | The ledger rejects such a verdict, and the replica logs it again with the round's `final_slot`, which replay checks. |
| 3 | `submit --sign-again` of an applied beacon order rewound the chain, so published values drew the next samples. | `replace_beacon` took any commitment. | The ledger refuses a commitment that the run has had. |
| 4 | A read pinned to epoch 0 got a true `not_found` with a position in epoch 1, in 1 of 14,400 seeds. | The inclusion handler raised after a wait, and the error took the position of that moment. | It carries the position of the read. |

For 2, inferring from the rollbacks whether the header is final would have kept the entry's format,
but can be wrong in both directions. Rejecting the late verdict alone would have discarded a proof.

## Tests that others had changed

| Change | Finding |
|---|---|
| Simulator: kept contributions keep their repeat draw | Right, but it exempted the whole round. It now exempts only the kept headers. |
| Simulator: forwarded replies carry the leader's position | Right, but it also exempted a leader's own replies to reports. Those are checked again. |
| Simulator: passes in final rounds stand; a suspended replica may still report ready | Sound. |
| The suspension test with delayed replies | It keeps the old case and both assertions. |
| An equivocation proof with its headers swapped is valid | Sound; any other change is still rejected. |
| The referee audits what no live auditor may | Sound. It changes who re-executes, not what finality needs. |

## Results

Commit beb612e has fixes 1 to 3. Commit 25ab108 adds fix 4 and no other change of the source. All seeds
were new.

| Commit | Runs | Result |
|---|---|---|
| beb612e | All 15 scenario files at full size, with five and with three replicas, each on an 8-core machine | No violation, and no fake finalized |
| beb612e | Six generated scenarios of about 600 hosts, with random policies, cheaters, orders and faults | No violation. One fake became final, which sampling allows |
| beb612e | Simulator seeds 1,000,000 to 1,100,799 | None failed the simulator's checkers |
| beb612e | 14,400 of them under the history checker too, through a throwaway adapter | Violation 4, and three false reports |
| beb612e | Separate machines, 70 rounds, five and three replicas | Both histories clean, four convictions each. Both runs failed the final inspection: the replacement of a destroyed machine was never started |
| 25ab108 | Separate machines, 18 rounds, five and three replicas | No violation, two convictions each, and every copy repaired |
| 25ab108 | The seed of violation 4, and 100 more | None failed |

The scenario files and the 100,800 seeds were not repeated after fix 4.

The runs on separate machines had 600 hosts, 400 readers, TLS, 4-core servers, a revocation and an
amendment. Power loss dropped unsynced writes.

| Run | Faults |
|---|---|
| 70 rounds | Partitions among the servers, in one direction, from everyone, and into three parts. Power loss of each minority in turn during uploads, at least twice with the leader. One machine destroyed, and power loss of all others 47 s later |
| 18 rounds | A partition. Power loss of the leader's minority during uploads. One machine off, power loss of all others 36 s later, and its return on an empty disk once they had committed again |

### False reports

The history checker does not know audit assignments, so it infers which entries took effect. In each
case the ledger was right. The seeds are those of commit 80abe73, and `tests/harness/test_checker_rules.py`
has each case as a short ledger.

| Seed | The checker's mistake | Its rule now |
|---|---|---|
| 1088271 | It counted a late pass that the ledger had skipped, and then ignored the real second pass | A pass counts only if an `assign` entry follows the slot's previous pass and its repeat draw |
| 1022502 | It ignored a second pass after an amendment had raised `repeat_rate` from 0 for kept work | A pass under a rate of 0 stays undecided. A later selection or conviction applies the round's rate again |
| 1089670 | It opened a round that the ledger had refused at the backlog bound | The backlog needs passes of the drawn slots, not only as many passes |

Comparing the checker's passes and draws with the ledger's after every entry of 391 seeds found one more
difference, which the second fix had introduced: it took a verdict without a conviction for one.

Each mistake could also have hidden a violation. A late pass that is logged after both the repeat draw
and the next `assign` entry is still counted; only repeating the assignments would tell it apart.

Clients under TLS also log `Future exception was never retrieved` for reset connections.

## Not checked against a history

| Promise | Covered only by |
|---|---|
| Bytes are on a majority of disks at the moment of the reply | The simulator's disk checker. A history shows only that they survive the faults. |
| The beacon chooses the auditor; screens choose the strongest outliers; detection rates | `tests/ledger`, `tests/training` and the benchmarks |
| Clients never accept an older state; the volunteer's self-test, lock and limits | `tests/client`, `tests/cluster` |
| Access control, request limits, key files, secrets in logs | `tests/network`, `tests/adversary`, `tests/fuzzing` |
| `fetch`, `verify`, formats and versions, codecs and arithmetic | `tests/verify`, `tests/compatibility`, `tests/training` |
| The archive, caches, the dashboard | `tests/integration`; the simulator has an archive in memory |
| `end`, and replacing keys or the beacon | The checker knows these orders, but no load test sends them. Every simulator seed sends `end`, and `tests/cluster/test_key_replacement.py` sends the other two. |

One hazard was seen by reading: a full disk delayed the rounds that coverage audits waited for.
[Retention](aggregator-retention.md#a-disk-that-is-smaller-than-the-finality-lag) has its test and fix.

## The second check

The upload path, duties, substitutes, the archive and replay changed after the first check. Another model
that had written none of the code listed the promises again, before it read the sections above. The
table at the top covered its list except for these. Each new check fires on a doctored history.

| Promise | Check |
|---|---|
| A node never answers from an older state than before. The old check needed a record of the faults, so it did nothing on separate machines | `catch-up` |
| `not_found` is true for weights, deltas and updates too | `error-meaning` |
| Updates are readable only as the sealed set of a commit | `immutable-object` |
| An attached delta applies to the weights that the host holds; audits and disputes name their slot's base | `single-state` |
| A host stays eligible for its own slot, also once it has a substitute | `honest-work-kept` |
| A substitute only recomputes work that was accepted before | `contribution-set` |
| Clones, retries and restarts send one header, answered or not | `honest-not-convicted` |
| An upload's `min_log_index` covers the opening of its round | `min-log-index` |
| No honest auditor or referee passes a fake; no round summary overstates re-execution | `required-audits` |
| An assignment does not overstate its remaining time; `is_run_complete` is true | `round-deadline`, `final-round` |

The new scenarios are `substitutes`, `upload-bursts`, `compound-faults` and `separate-rollbacks`. The
adapter between the simulator and the history checker found a wrong reply in both checks, so it is now
the simulator's option `--check-history`.

### Found at commit 7e11a40

That commit had 32 load tests on single machines, four on separate machines and 4,000 simulator seeds.

| Finding | Cause | Fix |
|---|---|---|
| An aggregator answered `not_found` for weights of the current lineage, final ones included, in 6 seeds | It rebuilds old weights by walking back from the head. A rollback removed a round of that walk, and that round's error became the answer | It answers `unavailable`. `tests/aggregator/test_rebuilds.py` forces the rollback |
| Goodput stayed near a tenth for 40 rounds without a fault | [TLS handshakes sustained an overload](separate-machines.md#an-overload-that-sustained-itself) | Cancelled calls keep their connections, and servers notice clients that have left |
| A false report of a missing repeat, in 6 seeds | The checker took a duplicate of the first pass for the end of the repeat's assignment | It ignores the duplicate |
| One fault of `substitutes.toml` never started | It waited for a rollback to a round that no conviction reaches | It waits for the third rollback |

### Repeated at commit d8054fb, after the last fix

All seeds were new.

| Runs | Result |
|---|---|
| 16 scenario files at full size, with five and with three replicas, each on an 8-core machine | No violation, and every fault started |
| `upload-bursts`, `substitutes` and `compound-faults` once on 16 cores | No violation in the first two. The third finished its rounds, but a time limit stopped its check |
| Four runs on separate machines | No violation or crash, and every node served its whole copy |
| Simulator seeds 3,000,000 to 3,020,799, and 3,100,000 to 3,102,999 with ten times the reads | None failed the simulator's checkers. The history checker made seven false reports |

`goodput.toml` was left out, because it writes more than those machines' disks hold.

The separate machines had 600 hosts, 400 readers, TLS and 2-core servers. Three runs archived to a
SeaweedFS server. All four met the same faults within five minutes, and two had lost a machine first.

- Loss, delay, reordering and duplication on the links of servers and of clients; a slow and a full disk.
- Two-way, partial and one-way partitions.
- Power loss of a minority during uploads, and of a majority, of which one returned with an old disk.
- Power loss of all, three times: alone, within a partition, and during uploads with one disk wiped.

| Scenario | Replicas | Checked calls | Rollbacks | Due slots lost | Goodput | Fakes finalized |
|---|---|---|---|---|---|---|
| `separate-rollbacks` | 5 | 1,059,874 | 11 | 4.9% | 0.48 | 4 |
| `separate-machines` | 3 | 578,209 | 4 | 0.2% | 0.82 | 0 |
| `separate-rollbacks` | 5, one destroyed | 1,117,613 | 10 | 3.6% | 0.46 | 0 |
| `separate-rollbacks` | 3, one destroyed | 1,297,181 | 10 | 13.3% | 0.38 | 0 |

The last row lost 67.6% before the TLS fix, on other machines.

The four fakes were a substitute's that computes its own slots honestly, so coverage passes it. It was
convicted later. That is the timed cheater of the threat model, but a fast host is appointed first and
can fake several slots of one round. One run of `substitutes` finalized seven fakes, and one of
`collusion` finalized one. Both have such a substitute; their histories were clean and were not kept.

The false reports were traced and left until the third check, because exempting them would loosen checks.

| Seeds | Report | Why the system was right |
|---|---|---|
| 3001697, 3011739, 3101790 | Ledger time gained just over 1 s | The simulator stepped the leader's monotonic clock many times, and each step may count 0.2 s |
| 3001300, 3009161, 3016779 | `invalid` for an honest challenge of the auditor's choice | A rollback had removed the header from the lineage while the challenge waited |
| 3020393 | A sample audit was not drawn | A later rollback restored the round's base. The same header was accepted again, and the checker keeps only its last draw |

Still not checked against a history: the table of the first check, except that the archive now ran under
load. Recovering a group that lost every disk was not part of these runs.

## The third check

The upload path, the coverage of substitutes, the judgement of challengers and reconnection changed
after the second check. A third model that had written none of that code went through the promises, the
README and `docs/` again. It had seen the tables above, so it compared each promise with the checker's
source instead of with them. These had no check, and each new one fires on a doctored history or ledger.

| Promise | Check |
|---|---|
| Every read shows one lineage: also a participant, the pages of slots, the re-executed hosts, and the status's time and counts. The load test's readers now request those | `single-state`, `contribution-set`, `required-audits` |
| A client never goes back to a lower index | `min-log-index` |
| A second header convicts also when a node refuses it, as in a closed round | `offender-convicted` |
| An audit names an accepted contribution, and goes to an enrolled auditor | `single-state`, `independent-auditor` |
| Status says what finality waits for, and which order was the last | `progress`, `owner-order` |
| Own and substituted slots are covered separately (new rule) | `required-audits` |
| A second auditor checks a challenger that won by a fraud proof (new rule) | `required-audits` |
| A re-execution convicts every challenger with a wrong result. The checker only allowed that before | `offender-convicted` |

The checks of the two new rules were written from their documentation.

### The false reports of the second check

Six of its seven seeds still failed at commit 9f9a9da, and none does after these changes.

| Report | Judgement | Change |
|---|---|---|
| `invalid` for an honest challenge | The checker was right. `invalid` promises that no retry can succeed, but a later rollback can restore the header's base, as seed 3020393 did | The replica answers `not_found`, and the checker compares that with the lineage |
| A sample audit was not drawn | The checker kept one record per header | It keeps one per acceptance, and matches passes and tasks by `contribution_id`. A pass of the first acceptance no longer counts for the second |
| Ledger time gained 1.1 s | The rule names the leader's monotonic clock, which the simulator steps and the clients' clock does not | The simulator's recorder adds 0.2 s to its clock for each step of the leader's. The tolerance is unchanged |

### The systemd units

The machines do not boot with systemd, so systemd 252 ran as process 1 of its own namespaces, on five
1-core machines. The wheel was packed by a script, and its dependencies were copied in advance.

| Step of `docs/guides/operations.md` | Result |
|---|---|
| Installation and start | All 13 nodes active |
| SIGKILL of one machine's units | Ready again after 5 s |
| Power loss of all machines, then only systemd started | The enabled units were ready within 5 s, and rounds continued |
| The upgrade as it was written | Three faults: pip skips a wheel with the installed version number, the pattern of step 2 matches the old wheel too, and `systemctl start 'roundledger@*'` matches no stopped unit |
| The upgrade as it is written now, one machine at a time | 6 to 9 s per machine, with unchanged kernels. A volunteer's update was accepted in all 119 rounds |

### Results at commit 4845e13

Nodes and clients did not change afterwards. No run broke a promise, and all seeds were new.

| Runs | Result |
|---|---|
| 15 scenario files at full size, with five and with three replicas, on 7 or 8 cores | No violation, and every fault started. One run of `collusion` finalized one fake, which its one-time cheater attempts; its history was not kept. No other run finalized any |
| `group-loss` and `total-outage`, with three replicas | No violation |
| Six generated scenarios of 600 hosts, with random policies, cheaters and a fault in nearly every round | No violation |
| Two runs on separate machines | No violation or crash, and every node served its whole copy |
| Simulator seeds 5,300,000 to 5,304,499 and 5,400,000 to 5,401,999 | None failed the simulator's checkers. The history checker made one false report |

The new scenarios are `cheating-substitutes` and `total-outages`. The workloads of the benchmarks and
`separate-machines.toml` were left out, and no run used an archive.

The separate machines ran 72 rounds of `separate-rollbacks.toml` with TLS and 2-core servers. Both runs met
these faults within six minutes:

- Two-way, one-way, partial and three-way partitions; loss, delay, reordering and duplication.
- A slow disk, a full disk, and a pause of all servers.
- Power loss of a minority, three times: alone, with its disks wiped, and within a partition.
- Power loss of a majority, of which one machine returned with an old disk.
- Power loss of all, three times, once while the clients were cut off and saw no reset.

| Replicas | Checked calls | Rollbacks | Due slots lost | Goodput | Fakes finalized |
|---|---|---|---|---|---|
| 5 | 937,272 | 9 | 29 of 36,415 | 0.47 | 0 of 29 |
| 3 | 912,182 | 9 | 196 of 36,323 | 0.47 | 0 of 21 |

One replica logged `Future exception was never retrieved` for five reset TLS connections.

### New false reports

With the seeds of earlier commits, the history checker judged about 16,000. It misjudged three, each
because it took a rejected entry for an effective one. The ledger was right in each.

| Seed | The checker's mistake | Its rule now |
|---|---|---|
| 5102894 | A rollback had rejected a challenge. Its auditor then confirmed the winner, which the checker took for a self-confirmation | A winner is a challenger whose duties listed the dispute |
| 5201036 | A challenge had prevented a finalization. The round became final after a rollback, with no reply in between | Finalizations are matched by round number instead of by seal |
| 5401781 | A finalization had overtaken a challenge, which the checker still let hold the next round | A challenge of a final round needs its `final_slot` |

After the last fix, 400 seeds and one load test were repeated; most load tests preceded the second too. More
such mistakes are likely, at one or two in 10,000 seeds, so `--check-history` stays off by default.

### Tests that others had changed since 9f9a9da

| Change | Finding |
|---|---|
| The lossy-network test became two | The half with loss between nodes accepted any number of missed slots. It now allows one; 1 of 300 seeds loses one, and none more |
| In `auditor_tactics`, the referee repeats the colluder's pass | The verdicts are the same, but no test forced an honest auditor's repeat any more. `tests/client/test_auditor.py` now does |
| Five socket tests run on a clock that ignores stalls | The same assertions and timeouts. Four of them moved from uvloop, which nodes use, to asyncio's loop |
| The test of fair admission first fills the backlog | Sound, because uploads no longer queue otherwise. Its bound follows the pace: 64 uploads instead of 24 |
| A challenger that lies after the executor is convicted | Stricter |
| Claims and proofs hold several states under one signature | Each old case has an equivalent, or cannot be expressed any more |
| A damaged archive object, with the referee cut off | Sound. The referee would re-execute the round instead |
| The simulator's coverage rule and reduced limits; an idle auditor in the fixture of `tests/verify` | Stricter, or unchanged in effect |

The check changed three tests itself, and a model that had not written them read each. Two cases expect
`not_found` instead of `invalid`, with a new test of why. One doctored challenge has the `final_slot` that
the ledger requires. Under `--check-history`, the reference clock gains 0.2 s at each step of the
leader's monotonic clock, which no process can tell from elapsed time. All three are sound.

## The fourth check

Full audits, selective rollback, pardons and P8 came after the third check. A fourth model that had
written none of them ran the history checker's checks of P1 to P7 on new workloads, and the simulator's
wrong values for P8. It compared the blocker codes of the source with the documented waits, which named
only outages. [The promises](../docs/promises.md#when-a-run-waits) now list each wait and its bound. Those
bounds come from the source and the other pages; the runs show only that every wait ended.

### Workloads

`experiments/random_scenarios.py` draws 16 rounds of 30 or 150 hosts that compute for 18% to 68% of a
round, with silent and colluding volunteers and six kinds of cheater. Each has seven faults: a partition in
a dispute, a crash of the leader at a conviction, another fault in a rollback, an old or empty disk, and
three at random. Two ran at a time on each 8-core machine, which overloaded it.

`scenarios/separate-fleet.toml` ran on five 3-core servers, with SeaweedFS on a sixth, twice at once: on five
replicas with the defaults, and on three with a 5% sample and full re-derivation. Within 150 s both met
two-way and one-way partitions, power loss of all servers, an empty disk, an old disk, and two power losses
and a partition of the archive. At 8e7e996, a wrong option kept the archive down until after the faults.

### Results

| Commit | Runs | Result |
|---|---|---|
| 8e7e996 | 112 random scenarios, from seed 7000 | One false report. Two sampled runs finalized one fake each, which sampling allows; no fully audited run did |
| 8e7e996 | Two runs on separate machines | No violation and no fake finalized; seven rollbacks each; goodput 0.86 and 0.50 |
| 8e7e996 | 52,400 simulator seeds with the history checker, from 1,200,000 | 93 failed: findings 1 to 5, and otherwise the false reports, judged by their messages |
| 7ac99d1 | 16 random scenarios, from seed 7160 | No violation and no fake finalized |
| 7ac99d1 | Two runs on separate machines | The same; seven rollbacks each; goodput 0.86 and 0.47 |
| 7ac99d1 | 15,400 seeds, from 2,000,000 | Finding 6 |
| f5e66f7 | 16 random scenarios, from seed 7320 | No violation and no fake finalized |
| f5e66f7 | 5,200 seeds of `wrong_message` and 5,200 of `wrong_cache`, from 3,000,000 | None and four failed |
| f5e66f7 | 13,700 other seeds | Five failed |

The separate machines were not repeated after 7ac99d1. With the challenge window halved in the ledger's
source, the checker reported 12 violations in a load test, beginning with `challenge-window`.

| | Seed | Finding | Fix |
|---|---|---|---|
| 1 | 1270727 | Finality waited forever. The referee's check of a struck slot counted as its substitute's coverage, so no audit was drawn, but not as a standing pass | A struck slot gives no coverage |
| 2 | 1231177 | A certificate overstated the re-executed count after an auditor's pardon. Three more seeds with pardons failed alike | A pardoned key audits only later rounds |
| 3 | 1280504 | P8: an aggregator's log index gained 2^30. It healed in 0.6 s, but hosts kept that `min_log_index` and never contributed again | No reply to a client may exceed the applied index, which a node stores apart from its state |
| 4 | 1230605 | P8: a wrong sequence number in the leader's memory hid a follower's later replies, so it never became ready | A stored number that was never sent is replaced |
| 5 | 1262890 | P1: aggregators deleted a final round that the archive had not synced, just after steps of their clocks | Open. The likely cause is that a step of the monotonic clock ends `archive_durability_ms`. Counting bounded steps, as ledger time does, would prevent that |
| 6 | 2270008 | P8: a replica whose `replica_keys` became wrong just after a restart of all nodes stayed suspended | [A lost cancellation](replica-wrong-values.md#the-seeds-that-the-fourth-check-left-open) |

Their authors fixed 1 and 2 while the seeds ran. For 3, letting a client forget an index that every node
refuses would also cover an error in the client's memory, but it could then accept an older state.

These failures at f5e66f7 are open, and their causes are not established:

| Seeds | Wrong value | Failure |
|---|---|---|
| 3270438, 3340986 | None | P1: an update is durable on no aggregator. As in finding 5, both have an archive and fail just after steps of aggregators' clocks |
| 3030000, 3030083, 3290138, 3300031, with `--feature wrong_cache` | A replica's `head_round` or `card_count` | An upload's `min_log_index` precedes its assignment, perhaps one from that replica |
| 3070773 | A replica's `commit.round_number` | `KeyError` |
| 3280415 | A replica's `draws_at_acceptance` | Six reveals in a row |
| 3350692 | A digest in a volunteer's `Lineage.links` | `VerificationError` |

| False report | Change |
|---|---|
| A repeat had not passed at finality, but a conviction had voided the best-effort pass that it repeated | Such a repeat lapses, if the slot is final as unaudited |
| An acknowledged challenge was not logged. An advisory had settled it, and its executor was pardoned | An advisory for the slot counts |
| The history checker judged replies of the node with the wrong value | The simulator's recorder omits them, as its monitor does. That node's certificates are still checked |
| A volunteer with a wrong cache raised `CorruptInputError` in an audit of its choice | That is expected of that volunteer only |

No other model has reviewed these four changes. A killed referee's worker also logs a `BrokenPipeError`.

Seeds 3270438 and 3340986 were a fault of the archiver: a step of the monotonic clock ended the wait for the
archive's durability at once. It now adds up only gaps of at most 1.5 s between its polls. Both seeds pass,
and a test pins the behaviour. The independent check was not repeated after this change, and the other
seeds of the table were [diagnosed later](replica-wrong-values.md#the-seeds-that-the-fourth-check-left-open).

## The fifth check

A fifth model that had written none of the code repeated the check while the ingest, the planner and the
clients' catch-up changed, and then on the final code. It used the checks of P1 to P8 above.

### What had no check

| Gap | Now |
|---|---|
| In seeds with faults, an execution took milliseconds | The feature `paced_fleet`, with silent and colluding volunteers and an archive that loses power |
| No seed set `retention_rounds`, the one path that deletes final updates | The feature `retention`. A pruner that deletes one round early fails 7 of 10 seeds |
| The history checker took `amend timing` for a rejected order | It follows the amended round length and window, and `paced_fleet` sends the order |
| The upgrade was checked once, by hand | `experiments/live_upgrade.py` |
| The list of waits lacked seven codes of `status`, and understated `thin_round` | A test compares the codes in the source with the page |

None of the three additions to the simulator found a fault. To find undocumented waits, 400 seeds recorded the longest
time without a commit or finalization after their faults had ended: 1.5 s at the median, 16.5 s at p99 and 18.2 s at
most. Two of the long ones were traced. In both, the clients were silent until about 20 s after a fault, which is their stall timeout.
The page now lists that wait.

### Workloads

The random scenarios now also draw updates of 200,000 parameters, sparse codecs, slow links, absent hosts, an
order, flipped bits and slow processors. They ran with 40 ordinary hosts, two at a time on 8 cores.

On separate machines, four such scenarios of 60 hosts and 50 rounds (`--attach`) ran at once, with TLS, on five
3-core servers. They covered both audit policies under both kinds of re-derivation, on three and five replicas. The
archive was a minimal S3 server on a sixth machine that synced each object 8 s after its reply. In the first
run, its three power losses left 62 to 91 empty objects each. Within 220 s, every run met:

- Two-way, one-way and three-way partitions, a partition of the archive, and loss and delay on the clients' link.
- A slow disk, a paused machine, an old disk, and two empty disks at once.
- Two power losses of all servers and the archive, one while the clients were cut off. In some runs, the second
  came after the last round.

The upgrade used SeaweedFS as its archive. The docs of 4a58692 ran with that commit's `test_documentation.py`
on the new code. One of their commands names a removed experiment, which the changelog now says.

### Results

Every seed was new and had `--check-history`. No load test had a violation or finalized a fake.

| Commit | Seeds | Failed | Load tests |
|---|---|---|---|
| Several, up to 482c098 | 17,242 | None | 17 random, 4 on separate machines, 2 upgrades |
| 28031ac | 29,273 | Findings 1 to 3 | 4 on separate machines, an upgrade, `upload-bursts`, `compound-faults`, `total-outages` |
| 4c3941d | 20,454 | Finding 4 | |
| e66651a | 18,227 | Finding 5 | An upgrade, `collusion` |
| f75c89e | 17,795 | None | 6 random, an upgrade |
| a57107c | 6,203 | None | 4 on separate machines, an upgrade |
| Three between those | 1,919 | None | |
| ea13fe0, after the last fix | 3,588 | None | 4 random, 4 on separate machines, an upgrade, the old docs |

At ea13fe0, the seeds of findings 1, 2, 3 and 5 pass, and that of finding 4 still fails. The other scenario
files were not run. Goodput on separate machines was 0.52 to 0.78, and the longest time between two commits 23 s.
Each upgrade stopped the nodes for 2 to 8 s, and its exports were re-executed from round 1. One of the seven, on a machine
with a load average of 70, missed 10 of 1,153 due slots. None lost an accepted one.

| | Seed | Finding | Fix |
|---|---|---|---|
| 1 | 20500588 | P8: an aggregator with a wrong phase answered `round_closed` for an open round. The host gave up, and the round waited for `min_contributions` forever | A host repeats a refused upload once per round length while its duties list the slot |
| 2 | 20401973 | P8: a replica with a wrong phase struck a contribution of a final round. A healthy aggregator cached that round, and refused a repeat of the final upload | The aggregator compares the reply with its commit, and with its own latest final commit. The second comparison was the first guess, and alone did not fix the seed. An earlier round with another commit still has [no check](../docs/reference/integrity.md#limits) |
| 3 | 20551465 | A false report. A key was convicted of a false challenge, pardoned, and convicted of a false pass. The checker applied the last offence to an earlier certificate | A conviction counts from its log index |
| 4 | 21601044 | A leader with a wrong audit flag applied a `Finalize` that the others rejected, and then revealed the next round's secret early. With that one report ignored, the run heals and replays | Open, and a documented limit. A state check between each finalization and the next reveal would prevent it, but would stop the planner for a commit and a hash in every short round. The checker still reports it |
| 5 | 22100695 | P1: a step of 1 s of the monotonic clock passed for a gap between two polls, so an aggregator deleted its copy before the archive had synced | The wait is longer by the longest gap that counts, 1.5 s. Several such steps within one wait can still shorten it |

Three of the five needed a wrong value, and all five appeared in the last 97,000 of the 114,701 seeds, so more are likely at about one
in 20,000.

### The simulator's speed

The profile is flat. A sampling profiler put 8% on the `getpid` in `asyncio.get_running_loop`, but replacing that
function gained nothing: 2.71 s per seed against 2.59 s, over 16 seeds. Larger thresholds of `malloc` gained nothing
either. Debian's build of Python 3.11 took 2.44 s, gave the same traces in ten seeds, and ran most of the seeds above.

Still not checked against a history: `amend schedule`, changes of referees, `withdraw`, `hand-over`, data
takedown, and retention on real processes.
