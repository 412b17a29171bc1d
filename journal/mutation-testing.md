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
all. With them, 1,087 of 1,302 mutants were killed and 148 have a reason. The other 67 have neither, most
of them in sampled coverage, version 1 assignment and takedowns, so the command still fails for `ledger`.
