# Mutation testing of the log and the replica

## Problem

The tests missed 10 of 24 planted bugs, among them Raft's rule to commit only through an entry of the
current term, which 6,500 random seeds also missed.

## Decision

`tests/mutation` is our own runner of about 350 lines. We did not try mutmut or Cosmic Ray. We wanted
only the operators that weaken a check, among them skipping a sync or a verification, and a recorded
reason for each survivor. It collects the tests once and swaps one function's code in a fork, so a
mutant costs no import.

Running the covering tests fastest first spent the budget on tests that merely pass through the line,
and reported mutants as survivors that a slower test kills. Tests that run rarely covered lines near the
mutant now go first.

## What it found

The first runs left 338 of 827 mutants of consensus, storage and the log, and 263 of 513 of the rest of
the replica and the follower, with 6 to 7 s of tests per mutant on a loaded machine. Most concern timing,
batching or messages, but these safety rules had no test of their own:

- No vote for a candidate with a shorter log. No vote before it is durable. No counting of a reply to
  another term, incarnation or pre-vote.
- `ConfirmSuspend` only after `Suspend` has committed. A replica is active only once its `Rejoin` is on
  its own disk.
- A damaged entry is dropped only if no peer can hold it and it is not known to be committed.
- The sync after a truncation, and the truncation of replaced entries on the disk.
- `min_log_index` on every certificate and cosignature, the verification of a peer's cosignature, the
  read barrier of `get_commit_position`, and the signature of an enrollment.

Random schedules rarely reach these, because another rule usually hides the fault. Each now has a test
that builds the one message or file that it needs.

With 25 to 60 s per mutant, the tests then killed 628 of 827 and 410 of 523. Of those, 73 ended by a
timeout. `tests/mutation/survivors/` gives a reason for the others, often one for a whole function that
decides only timing. The reasons are arguments, not proofs.

## The ledger

Its own tests left 568 of 1,254 mutants at 2 s each, and the tests of the replica, the referee and the
simulator's fixed seeds killed only 61 more. A correct leader logs almost no stale draw, timeout or
appointment, so no run reaches those guards. Tests that log such entries by hand take about a second in
all. With them, 1,087 of 1,302 mutants were killed and 148 had a reason. Most of the other 67 were in sampled
coverage, version 1 assignment and takedowns. Further tests killed 63 of those, and 4 are equivalent, which
makes 1,150 killed and 152 explained. That total adds up several runs. In a repeat of all mutants without
a reason, against the ledger's, audits', planning and specification tests and four files of the replica's,
22 survived at up to 15 s each, although earlier runs had counted them as killed.

Another repeat, at 10 s each, left 28. Among them were the substitute's surplus in `is_covered`, the taint of a
full re-derivation in `roll_back`, and the rejection in `advance_phase`. `tests/ledger/test_rare_states.py`
kills all 28 in under a second. The earlier kills may have been timeouts: the limit was wall time, and the
machine was busy. The limit is now CPU time, with six times as much wall time for a mutant that blocks.
Of 35 mutants that had ended by a timeout of wall time, 22 still do; a test's assertion kills the others.

One guess was wrong: that a varying slot always covers its executor's earlier work. It does so only if it
had a pass. A conviction also rebuilds coverage without the struck slots of non-final rounds, which can
cost one more audit, but skips none.

## The planner and the compute engine

| Source | Mutants | Killed at first, at 4 s each | Killed with new tests | Explained |
|---|---|---|---|---|
| `server/replica/leader/planner.py` | 133 | 99 | 110 | 23 |
| `planning/thin_rounds.py` | 51 | 39 | 49 | 2 |
| `client/execution/compute.py` | 64 | 40 | 48 | 16 |

No survivor showed a fault. The planner's fast tests had not noticed a seal without a majority of
aggregators, a grace period that an aggregator outage did not restart, or a version 1 round that became
final on a contradicted pass.

Removing the deferred check of a dispute's credentials also removed the referee's test of a forged
credential that follows an accepted one. A mutant that skips that comparison survived, and
`tests/dispute/test_credentials.py` now kills it.

## The replica's reads, and the volunteer's priorities and worker

| Source | Mutants | Killed at first, at 8 to 10 s each | Killed with new tests | Explained |
|---|---|---|---|---|
| Duties, status, rounds, browsing and ownership in `server/replica` | 288 | 115 | 271 | 17 |
| `client/{priorities,worker,worker_process}.py` | 44 | 15 | 41 | 3 |

The first run had only the tests of `tests/replica` and `tests/client`, whose clusters spend the budget on
lines that every request passes. In that time, they did not notice a read that skipped its `min_log_index` and epoch, duties
without the run's exclusions, an unsigned claim of an inherited invite, or a worker that skipped a fraud
proof's verification. No test ran the worker in the test's process, where a mutant can reach it. The new tests
put each service on a hand-written ledger, and take about two seconds in all.

No survivor showed a fault. Reading the same code found these, and each now has a test:

| Fault | Fix |
|---|---|
| A volunteer kept the exclusions of the one replica that it polled, so one wrong value there made its hosts sign false results | It uses a new list only once two replicas have it. A list that lacks its last exclusion altogether is still not noticed |
| After damaged inputs in the middle of a game, a party signed claims without first reproducing its signed result | Every trace of a step follows that check |
| A referee's worker that hung held finality for good, and one that could not start crashed the referee | Both are failed executions. The timeout doubles, so that a slow machine still finishes |
| The only replica of a cluster crashed if it was paused during a latency probe | It sends none |

## Repeat at 28031ac

These runs started from no results, and did not run the mutants that have a reason.

| Source | Mutants | Killed | Explained |
|---|---|---|---|
| `ledger` | 1,325 | 1,141 | 184 |
| The replica's duties, status, rounds, browsing and ownership | 293 | 271 | 22 |
| `client/{compute,exclusions,priorities,worker,worker_process}.py` | 140 | 118 | 22 |

At first, 26 had no reason, mostly in code that had changed since. Six new tests and a budget of 150 s killed 19.
The order of the tests is only a heuristic: three mutants survived 20 s although a test of milliseconds kills them.
