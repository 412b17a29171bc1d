# Clones of an honest key were convicted on a random slot (part of K7)

**Found by** reading the documents against promise P7. A simulated cluster then reproduced it.

**Symptom.** Two machines with one key computed a slot on which a plug-in's result is random. They signed two headers, and the key was convicted of
equivocation. A single machine on that slot is not convicted.

**Cause.** An equivocation convicted without the referee, who alone can see that a result varies. An [earlier entry](plugin-convictions.md) left this open
because it needs a new command, which is no proof that it cannot be fixed.

**Fix.** In a plug-in's run under revision 1 or of version 1, the aggregator or the leader logs `suspicion` instead. It holds finality, so P4 still removes an offender
from every round that was not final. The referee runs its usual trials of the slot, and logs `variation` or the `equivocation`.

- A slot that nobody can execute convicts without a trial: its round never had that base, is final on another one, or its data is removed.
- So does a slot of an unknown host. A plug-in may raise on it, which counts as varying, so one key could hold finality without end.
- A key's 65th open suspicion convicts at once, which bounds the state while no referee runs.

Asking the referee outside the ledger would need no command. But rounds would become final with the offender while the referee is down, and a failover
would lose the question.

**A mistake of the first version.** An independent test of the rules, by a model that had not written the code, stopped finality for good with two
headers for an unfilled slot that read removed data. A removal lists only filled slots, so the referee retried the trial without end. After a removal, an
unfilled slot of an earlier final round now convicts without a trial.

**What remains.** Clones whose machines differ but are each deterministic sign the same bytes as a cheater.

**Cost.** With a plug-in, an equivocation needs a working referee, and delays finality by one confirmed re-execution. Built-in programs are not affected.
Earlier releases cannot replay a version 1 run past that command. It has no pardons, so a wrong conviction there would be worse.

**Tests.** `tests/referee/test_suspicions.py`.
