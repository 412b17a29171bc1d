# One replica's short list of exclusions convicted volunteers

**Found** by mutation testing as a lead, and shown by an independent test by a model that had not
written the code: a proxy dropped the last exclusion from one replica's replies, and 2 of 7 unchanged
volunteers were convicted within seconds.

**Cause.** A client asked a second replica only when its list changed. A replica that omits the change
never triggered that, and the comparison also accepted a prefix.

**Fix.** A list is used for a round only after two nodes have reported the same whole list with that
round opened. The poll is the first report, and the referee's own ledger is its first. If two differ, a
third replica decides, and the client's polls leave the outvoted one. Hosts, auditors, dispute parties
and the referee all load data through this check.

| Option | Why not |
|---|---|
| Only a digest in the duties | A replica with a wrong list sends the digest of that list. |
| The replica asks a peer once per round | Cheaper, but a new peer request on the path of every opening, and no help against a 0.2.0 replica. |
| Only aggregators check the upload | Leaves auditors unprotected. |

**Cost.** In a version 2 run with several replicas, each participant reads `/v1/takedowns` once per
round, before it computes: one request with a read barrier, even if the run has no exclusion. A
volunteer that reaches only one replica computes nothing until it reaches a second.

**Tests.** `tests/client/test_excluded_data.py` and `test_wrong_duties.py`.
