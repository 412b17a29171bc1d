# What `init --from` and `hand-over` took from a parent

Found by independent tests of models, orders and earlier leads, by models that had not written the code.

**Unverified model files.** With a changed `tokenizer.json` or chat template in the fetched directory, `init --from` exited
with 0, and the new run certified them. Only the weights were verified. Now the very bytes that `init` read from that directory
are compared with the parent's manifest, and no certified file may be missing. I first meant to call `verify_companion_files`. It
reads the files a second time, and refuses an edited model card, which `init` does not use.

**An ancestor's withdrawal.** The download did not record it, and `init` started from an empty ancestry. It now checks the
certificates that `fetch` stored, whether or not their servers answer.

**The schedule.** `init --from` kept the parent's `rate_shift` and reset its schedule, which gave 20 times the rate. It now
takes the signed schedule. A checkpoint does not hold the parent's amendments, so the command also prints the first rate.
A successor of `hand-over` inherited the step count with a schedule that had decayed to 0, and trained nothing. A run whose
rate is 0 in every round is now refused. Shifting the schedule silently would have restarted a decay that the owner had finished.

**Tests.** `tests/integration/llama/test_run.py`, `tests/owner/test_hand_over.py` and `tests/owner/test_schedules.py`.
