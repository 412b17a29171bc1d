# A busy referee let the passer of a presumed fake escape

**Found by** reading the documents' own limits, by a model that had not written the code.

**Symptom.** A presumed fake with a passer was the referee's last priority and expired 256 round lengths after finality. Colluders could keep the referee busy for that long, and a removal of data dropped the case at once.

**Fix.** Once half of its time is over, the case ranks with those that hold the oldest round. Only lost updates, disputes, hints and unpassed struck work precede it, and each of those costs its author a key. `data remove` [waits for it](removal-of-pending-audits.md).

The expiry stays: the ledger cannot see that a delta is lost, so `retire` would otherwise wait for good.

**Cost.** On a referee that was busy for 128 round lengths, finality can wait for one execution per such case.

**Test.** `tests/audits/test_final_audits.py` and `tests/referee/test_removal_waits.py`.
