# A watcher moved to a successor without the old run's last rounds

**Found by** an independent test of verification, by a model that had not written the code.

**How it showed.** A stopped witness was started with the successor's URL while the old nodes restarted. It exited with 0 and cosigned for the successor, and never checked 16 of 48 rounds.
`watch SUCCESSOR_URL --from PARENT_CHECKPOINT` did the same with every server up.

**Cause.** Any failed request made it look for a successor, and the switch compared rounds only to count lost ones, and only if the old run had answered in this process.

**Fix.** It compares the successor's parent round with its stored position. With rounds left, it tries the manifest's `parent_urls` and waits. It leaves them behind only if their run is closed,
or with `--skip-ancestors`, and then names and counts them. Without that option, `--once` exits with 5.

**Cost.** A witness waits for an old run that was switched off without `retire`, until its operator passes the option that the message names.

**Test.** `check_rounds_before_hand_over` in `tests/verify/test_exit_statuses.py`.
