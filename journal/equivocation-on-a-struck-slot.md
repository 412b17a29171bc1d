# A substitute's second header convicts nobody once its host is convicted

**Found by** an independent test of the core, by a model that had not written the code, on real processes.

**Symptom.** A host's conviction struck its substitute's header. The substitute then sent a second header for that slot. Every aggregator answered `round_closed`,
nobody was convicted, and the substitute's other work became final. Neither header is part of the round.

**Cause.** `_compare_with_state` and `_compare_with_ledger` in `server/aggregator/ingest/equivocation.py` look only at the header that fills a slot, not at struck or abandoned ones.

**Open for lack of time.** No attempt has failed. They should also compare `Round.list_records` and `RoundContent.struck_headers`. For a plug-in's final round,
`_build_command` must count a struck header as held too. That changes who is convicted, so it needs a test on real processes, with pardons and restores.

**Test.** The expected failure in `tests/aggregator/test_struck_evidence.py`.
