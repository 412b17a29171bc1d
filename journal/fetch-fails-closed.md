# `fetch` fails closed, and follows hand-overs

**Problem.** Three runs with real processes showed `fetch` or `verify` exiting with 0 on a checkpoint that they had not checked:

- A fake was proved in a parent run after its hand-over. Once the parent's servers had stopped, `fetch --fully-verified` of the successor printed "100%" and a note.
- After a hand-over, the published URL gave round 57 of the old run (loss 8.98) while the successor was at 8.72. Nothing named the successor.
- The model card recommended `verify model.safetensors`, which accepted a `config.json` with another `rope_theta` and did not list it as unchecked.

Scripts read the exit status, so a printed note protects nobody.

**Decision.** A check that needs a server and gets no answer fails with exit status 5, unless the user names it: `--skip-ancestors` or `--skip-freshness`.

| How a reader learns of a hand-over | Verdict |
|---|---|
| A field of the status | Used for display only. It is unsigned, so a cache or a mirror can serve a status from before the hand-over |
| A field of the certificate | Rejected. Certificates are stored and positional, and the hand-over is no fact about a round |
| The owner's order inside the ledger notice | Chosen. A majority signs it with the reader's nonce, `fetch` asks for it anyway, and the owner's signature lets a checkpoint file keep it |

| What `fetch` then does | Verdict |
|---|---|
| Return the old checkpoint with a notice | Rejected: a published script would return it for ever |
| Refuse | Rejected: every published URL would break at each hand-over |
| Follow to the successor | Chosen. It must have the same owner and name this run as its parent. Until it has a final round, the old checkpoint is the latest |

**Cost.** Between `hand-over` and the start of the successor's nodes, `fetch` needs `--round`: a successor that has not started cannot be told from one that is cut off.

**Tests.** `tests/verify/test_successors.py`, `test_freshness.py` and `tests/integration/test_handover.py`.
