# A leader with a wrong state revealed a secret early

Found by the simulator, with one wrong value in a leader's memory (`wrong_cache` seed 12003034, and seed
21601044). The documents admitted it.

## Cause

The leader applied a `Finalize` that the other replicas rejected, and then logged the next round's
`RevealBeacon`. The ledger rejects or misapplies such an entry, but the value in it is public either way, so
no rule of the transition can help.

## Fix

`RevealGate` removes a reveal from the plan and logs an empty entry. Once a majority has confirmed the state
at that entry, the gate decodes the confirmed bytes, and derives from them whether a reveal is due and which
value. Only that value may be logged, and only while the leader's own state also asks for it. Version 1 runs
have the same gate. It replaces the earlier limit of three unchecked reveals, which took a timeout for a
confirmation.

- The confirmed state is evaluated at the leader's clock, because an empty entry carries no time.
- The rest of the plan proceeds meanwhile. The request is repeated, because replicas skip some captures.
- The first version waited 1 s for its own empty entry and then started over. A review by another model showed that
  with fsyncs of 1.1 s no round became final. Any confirmation from the first request on now serves.
- The confirmation wakes the leader, which logs the reveal with its next idle plan. Putting it first in any
  plan would invalidate that plan's draws.

A leader with a wrong state can still assign a round that never opens. That is a wrong read of the faulty node,
which P8 permits, and the aggregators refuse the uploads. The simulator's recorder used to omit those uploads.
It now keeps them and judges their replies, and excuses only their `min_log_index`.

## Cost

One more state check per reveal on every node, and one decoding of the state on the leader. While no majority of
the unsuspended replicas answers state checks, no round becomes final.

## Tests

`test_no_secret_is_revealed_while_no_majority_confirms_the_state`, and
`test_leader_with_a_wrong_state_does_not_use_up_the_beacon`, which now allows no reveal. The two seeds pass, but
that says little: any change of the code shifts their schedules.
