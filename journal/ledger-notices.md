# Old replies, short forks and replaced keys passed online checks

**Found by** independent tests of verification, recovery and keys, by models that had not written the code.

| Trigger | Result |
|---|---|
| A mirror repeats an old `/v1/certificate` | `fetch` and `export` took it for the latest |
| A restored cluster has a shorter log | `export` reported an outage |
| A fork differs only in entries that change no certificate | `verify --url` passed |
| Keys that were replaced at different times sign a certificate and omit the replacements | `verify --url` passed |

**Cause.** The attestation says only that one round's certificate is current. Nothing signed the latest round, or
the ledger at the file's own position.

**Fix.** A cosigned `LedgerNotice` holds the reader's nonce, the chain digest at a requested index, the latest
final round there, and the key replacements up to it. It also holds the requested index: otherwise a mirror could
forward the nonce with a lower index and show a fork that does not exist, or an old round.

| Rejected option | Why |
|---|---|
| More fields in `Attestation` | Released checkpoints store it |
| The client hashes the entries between two certificates | That can be the whole ledger |

A forger with old keys can backdate `as_of` to before the replacements. The notice's final round then contradicts
any later round, and for an earlier round the checkpoint and the sizes must equal the current certificate's.

**No fix exists** for a reader who has only the owner's key and talks only to a forger with a majority of former
keys: the replacement is a signed order that the forger omits, and the owner's key signs nothing fresh. `verify`
lists the keys as not checked offline. `fetch` still accepts a mirror's plain certificate and lists what it could not
check, because a mirror with the right bytes is useful. A forged conviction proof of a version 1 run is byte for byte
like a genuine one; it names nobody offline, and now exits with 1 online. The first version exited with 5 if the victim was
not convicted at all, as an independent test found; the cosigned credit notice now shows that.

The former keys of a majority are exactly what signed the genuine certificates before the replacements, which must stay valid. So no rule
on a file's bytes can accept those and refuse a forgery. Forward-secure keys, with which every replica would erase its key at each
replacement, would keep thefts at different times from adding up. They were not built: the run directory and every backup hold the first keys, a restored
replica needs them, and released verifiers would refuse the certificates.

**Tests.** `tests/verify/test_ledger_notices.py`.

**Cost.** One more endpoint, and one more round of cosignatures per `fetch`, `export` and `verify --url`. Each
signer reads the log from the latest finalization before the index.

**A regression.** The first version made `verify --url` fail without a notice. An independent test of the fix showed
that this hid a withdrawal on replicas of 0.2.0, which a downstream user cannot upgrade. It now shows the
attested certificate, and lists the ledger and the keys as not checked.
