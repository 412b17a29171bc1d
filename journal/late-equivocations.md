# Two late headers convicted nobody in a plug-in's run

**Found by** a model that reviewed the arguments for the known issues. On real processes, a host sent two headers for its slot just after the seal, and was not convicted.

**Cause.** Such a pair needs [a trial](equivocation-on-a-varying-slot.md), and only slots that the key could still fill, or had filled, were tried. But the weights
and data of a slot that its host has merely missed exist too.

**Fix.** A pair for a host's own slot on its round's actual base is tried, whether the round is sealed, committed or final. The same host is now convicted. No rule of the transition changes.

| Still not tried | Why |
|---|---|
| A round more than one history bound before the latest final one, or a revoked key's missed slot | A slot on which the plug-in raises convicts nobody, so one key could hold finality with every such slot of the whole history |
| A pair under other exclusions, or of a round that may have read removed data | No trial would have its data |
| A base that the round never had, or that a final round has abandoned | Its weights may be gone, and a conviction without a trial hit honest clones. Keeping every abandoned delta for this purpose was not built |

**Cost.** A key can cause one trial for each recent round that it missed, as it could have while that round was open. The first slot with a single result convicts it.

**Tests.** `test_late_pair_for_a_hosts_own_final_slot_is_tried` in `tests/referee/test_suspicions.py`. One assertion of
`test_only_a_slot_of_the_key_is_tried_and_no_slot_of_a_lost_history_convicts` required that such a pair is dropped. It now requires its trial, and that the pairs of
another host, other exclusions and a revoked key are dropped.
