# A closing statement admitted checkpoints that only replaced keys certify

**Found by** an independent test of suspected bugs on real processes, by a model that had not written the code.

**How it showed.** The owner moved a run, replaced all three replicas' keys, trained on and retired it. The old machines went on with the old keys. `fetch --closing --round` from them, and
`verify --closing` of the result, exited with 0 for other weights than the run's.

**Cause.** A statement admitted every checkpoint before its last round, and switched off the online check that exposes replaced keys. Nothing compared a certificate with the key replacements
in the statement's own certificate.

**Fix.** `check_closing_keys` does. Servers sign with their last keys, so `fetch` requires every replacement. A stored certificate can be older than a replacement, so `verify` requires one signer
whose key has stayed, and otherwise exits with 5. The statement itself vouches for its last round.

| Option for a stored certificate | Result |
|---|---|
| Refuse it if its `as_of` follows a replacement that it omits | Not possible: an order does not hold its log index. The holder of the old keys could also choose an earlier `as_of` |
| A root of all checkpoints in the statement | A stored file has no Merkle proof, and the servers that could supply one are gone |
| The digest of every round in the statement | It grows without a bound, in a record that successors log |
| **Exit with 5 if every signer was replaced** | Chosen. It needs no new format, and so also holds for existing statements |

**Cost.** A genuine checkpoint that was fetched before all its signers were replaced also gets 5 from `verify --closing`. `verify --url` of the last servers, or `replay --checkpoint`, confirms it.

**Tests.** `test_fetch_refuses_servers_that_lack_a_replacement_of_the_statement` and `test_verify_accepts_no_round_that_only_replaced_keys_certify` in `tests/verify/test_closings.py`.
