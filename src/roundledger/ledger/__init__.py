"""The state machine of a run: rounds, audits, lineage and finality. No I/O."""
