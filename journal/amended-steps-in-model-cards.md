# A model card stated local steps that no contribution had

**Found by** an independent test of the owner's guides, by a model that had not written the code.

**Symptom.** After `amend training`, the verified card said `"local_steps": 3`, although every contribution had 13.

**Cause.** The card prints the manifest's settings, and `verify` derives it from the certificate, which listed only the amendments that added a dataset.

**Fix.** From revision 3 on, a certificate's `additions` has every amendment of the training up to its round, and the card has a row for each change of the steps.
`verify` also accepts the card without those rows, because `fetch` of 0.4.0 writes that. Certificates from before the revision cannot change. The card still omits amended schedules and exclusions.

**Cost.** A certificate grows by one record per amendment, of which a run has at most 1,024.

**Test.** `test_model_card_states_the_amended_steps_of_its_round` in `tests/referee/test_amended_training.py`.
