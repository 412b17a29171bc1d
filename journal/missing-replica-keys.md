# A replica without the current beacon chain stopped the run

Found by an independent test of recovery, by a model that had not written the code. A machine was replaced from its
archive of before `amend beacon`. It reported good health, and once it led, finality stopped without a bound: the planner
only set a blocker.

A serving replica now compares its secrets with those that the ledger names, and shows `key_missing` for a beacon chain
or a signing key. A leader without the chain yields after 3 s. That delay doubles up to 24 s, so that replicas which all
lack it do not elect without pause.

The problem does not make it unready. It still votes, stores and serves reads, and a rolling restart must be able to pass it.

Test: `tests/replica/test_missing_keys.py`.
