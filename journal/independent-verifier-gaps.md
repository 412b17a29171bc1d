# The Node.js verifier refused correct runs

**Found by** an independent test of verification, by a model that had not written the code.

**How it showed.** It refused every certificate after `servers promote`, and every export with a key from an operator's sign-up link or from an invite of an earlier run.

**Cause.** The specification had grown, and the verifier's tests used only runs without those features. It knew neither `change_replicas`, nor who signs a link's invite, nor `inherit`, which moves the assigned indexes.

**Fix.** It follows the specification for those. A comparison with the list of commands showed more gaps, none of which had caused a refusal in a test: it ignored `presume` and `untried_equivocation`, and checked no
signature of `profile`, `level`, `trial` or `final_audits`.

**Result.** On 81 exports from simulated runs, the existing tests and released lineages, it now refuses only the one whose ledger has a planted bug. Before, it refused 17.

**Limit.** It does not track every condition under which the ledger rejects a command, such as a link's enrollment that races with the run's end. It can then refuse a correct export, but it accepts no other contributions than the certified ones.

**Tests.** `tests/integration/test_node_verifier_features.py`.
