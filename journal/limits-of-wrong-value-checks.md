# What no check of a wrong result can do

These limits were reviewed by the model that fixed the wrong values in [leaders](wrong-draws-of-a-leader.md) and [referees](wrong-program-in-a-referee.md).
`tests/referee/test_wrong_result_limits.py` has an expected failure for each.

## Faulty hardware is convicted

A host whose machine errs signs a header that no correct execution gives. A cheater can sign the same bytes, and a referee sees nothing else. So [no rule](plugin-convictions.md) acquits one and convicts the other.
The argument holds for the verdict, but not for the rate. A host that computed twice before signing would avoid transient errors, at half its throughput, and a wrong dependency would pass both executions.
Probation already bounds the harm of one error to the key's non-final work.

## A slot whose result varies leaves its round

Keeping the signed update would make final what nobody can re-execute. `replay --reexecute` would fail, and a cheater could sign anything for such a slot.
Keeping it only if one of the referee's executions reproduces it proves that it was honest, but replay and the repair of a lost update still need one result.

The argument covers only slots that really vary. It hid a bug: a wrong value in the referee made deterministic slots look varying. That is fixed.

## A node with a wrong value answers reads wrongly until its next check

One process cannot tell a wrong value from a right one without a second copy. Hashing the state before each read would cost time in proportion to the state, and would miss an error in building the reply.
A second replica for each read would double the reads' cost, and stop them while only one replica is reachable. So only reads with consequences that cannot be undone are confirmed:
exclusions, final commits, and refusals of uploads, enrollments and applications. Certificates have a majority's signatures.

The 0.5 s of a wrong constant had been accepted under the same argument, wrongly: in that time a referee [convicted an honest host](wrong-run-id-in-a-referee.md).
Constants are now verified before each entry and proposal, so only replies remain exposed. A leader's assignment of a round that never opens is such a reply, and costs its hosts one computation.
