# One pure decision per upload

**Problem.** A review by a model that had not written the code counted five judgements of one header and five read barriers in the upload handler. Each had
been added for one answer of a lagging aggregator: `invalid` for a pardoned key, `stored` for an accepted header, `superseded` for a slot that a rollback had
emptied. Nothing showed which answers still lacked a barrier.

**Design.** `decide_upload` takes the ledger state, the upload and the results of the steps so far. It returns the answer or one of four steps, each of which a
request takes at most once. One table lists the admissions that a later entry can undo, and one line asks for the barrier. An upload that is accepted while
it waits is judged twice, before and after its write, and needs no barrier.

| Question | Choice | Why |
|---|---|---|
| A second barrier after the write | None | Any barrier after the request's arrival makes the answer true at some time during the request, which is all that `stored` and the refusals promise |
| Counting the key's pardons around a barrier, to excuse a substitute's second header | Deleted | A substitute's `EQUIVOCATION` is provisional like the others, and is judged again in the current state. A first version did that for hosts too, which kept their evidence off the disk while the replicas were paused |
| A barrier before every refusal | No | `round_closed` is permanent and frequent, and would cost a call to the leader |

**A wrong first version** recorded whether the write was durable when it ended. A rollback during the barrier can resolve that update and reopen its round, and
the answer was then `stored` for a header that nobody would report. The decision now reads the pending update's present stage.

**One changed answer.** A header that conflicts with a pending one gets `unavailable` instead of `invalid` if the key's pardon covers the slot, because
the pending one may be the pardoned fake, which is dropped a moment later.

**Tests.** `tests/aggregator/test_upload_decisions.py` lists the steps of each case. `test_stale_views.py` is unchanged except for the module that it patches.
