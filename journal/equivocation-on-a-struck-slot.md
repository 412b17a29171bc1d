# A substitute's second header convicted nobody once its host was convicted

**Found by** an independent test of the core, by a model that had not written the code, on real processes.

**Symptom.** A host's conviction struck its substitute's header. The substitute then sent a second header for that slot. Every aggregator answered `round_closed`,
nobody was convicted, and the substitute's other work became final.

**Cause.** The detector in `server/aggregator/ingest/equivocation.py` compared a header only with the one that fills its slot.

| Option | Verdict |
|---|---|
| Copy struck headers into the detector's own log at each rollback, as for abandoned ones | Rejected. A member that was down at the rollback misses them, and the limit of 16 per key evicts them |
| Compare with every record that the ledger has of the slot: `Round.list_records`, and a final round's `struck` | Chosen. The ledger keeps struck headers for good, so no state is added |

In a plug-in's run, a struck header also shows that the ledger gave the slot to that key, so the pair goes to the referee.
A pardoned substitute that fills its slot again now forms a pair with its own struck header. The pardon covers the slot, so
the detector drops that pair after a read barrier.

**Test.** `tests/aggregator/test_struck_evidence.py`: four of its six cases failed before.
