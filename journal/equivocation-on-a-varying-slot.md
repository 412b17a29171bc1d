# Clones of an honest key were convicted on a random slot

**Found by** reading the documents against promise P7. A simulated cluster then reproduced it.

**Symptom.** Two machines with one key computed a slot on which a plug-in's result is random. They signed two headers, and the key was convicted of
equivocation. A single machine on that slot is not convicted.

**Cause.** An equivocation convicted without the referee, who alone can see that a result varies. An [earlier entry](plugin-convictions.md) left this open
because it needs a new command, which is no proof that it cannot be fixed.

**Fix.** In a plug-in's run under revision 1 or of version 1, the aggregator or the leader logs `suspicion` instead. It holds finality, so P4 still removes an offender
from every round that was not final. The referee runs its usual trials of the slot, and logs `variation` or the `equivocation`.

- It does so only for a slot that the key may fill now or [has recently missed](late-equivocations.md), or for which the ledger holds its header. Beyond 64 per key, a proof [waits](deferred-suspicions.md).
- A slot of a participant that is no host convicts at once, and one whose data is removed without a trial.
- Once a slot has varied, replicas refuse another referee's `equivocation` for it.
- A pair for any other slot is dropped. It has no effect, and cannot be tried.

A key therefore gains nothing. For each such slot it could upload a fake, or has, and a challenge then makes the referee run the same trial with the same
inputs while finality waits. That trial ends alike: with a conviction, or once per slot with a variation, which needs a defect of the program on that slot.

Asking the referee outside the ledger would need no command. But rounds would become final with the offender while the referee is down, and a failover
would lose the question.

**A mistake of the first version.** An independent test of the rules, by a model that had not written the code, stopped finality for good with two
headers for an unfilled slot that read removed data. A removal lists only filled slots, so the referee retried the trial without end. After a removal, an
unfilled slot of an earlier final round now convicts without a trial.

That test also broke the first rules for other slots. One that the ledger did not have convicted without a trial, but a restore makes the aggregators
prove an excused pair again before its round has opened. And any participant's slot was tried, so one key held finality with pairs on which the plug-in raises.

**What remains.** In a plug-in's run, an equivocation on a slot that the ledger never gave to the key convicts nobody. Clones sign the same bytes in a
history that a restore discards, and its weights are gone. The same holds for a slot that a rollback abandoned, once its round is final: an independent
test found that case. Clones whose machines differ but are each deterministic sign the same bytes as a cheater.

**Cost.** With a plug-in, an equivocation needs a working referee, and delays finality by one confirmed re-execution. Built-in programs are not affected.
Earlier releases cannot replay a version 1 run past that command. It has no pardons, so a wrong conviction there would be worse.

**Tests.** `tests/referee/test_suspicions.py`.
