# The shape of the ledger

## Rejected commands stay in the log

A leader chooses a command from the state it has applied, but other entries may be in flight: a
conviction can land between choosing `Commit` and applying it.

| Option | Cost |
|---|---|
| Keep a second, speculative state on the leader | Every entry is applied twice, and a lost election must discard the copy |
| Allow one entry in flight | Each enrollment, pass and header batch waits for its own fsync |
| Check preconditions in the transition, and let a failed command change nothing | A few useless entries |

We took the third. It also makes safety independent of the leader's logic: a leader that proposes
`Finalize` too early is refused by the same function that offline replay runs. These options were
weighed, not measured.

## Mutable state, frozen records

Copying a state of 6,000 hosts x 16 rounds for each entry would cost more than the rest of a round.
The state is therefore changed in place, and only by `apply_entry`. Everything that is signed, hashed
or sent is frozen. The canonical encoder sorts dictionary keys, which would have reordered
`unselected_hosts` in a snapshot; snapshots use an encoder that keeps the order, and a test restarts
from a snapshot after every entry.

## A fraud proof does not show that the header is false

The first plan was that a bisection lost by the executor also convicts every auditor who had passed
that header. That would let a host frame an honest auditor: submit honest work, wait for the pass,
have a colluder challenge it, and lie about an operation digest, which no commitment covers. The same
trick would put a false advisory on a final checkpoint. A verdict therefore carries the referee's own
re-execution whenever a pass or a final round is at stake, and only that convicts auditors or appends
an advisory. The common case, a fake that nobody had passed, still costs one operation.

## Content addresses exclude the run id

Signatures, trace commitments, header digests, draws and the hash chain include the run id. Digests
of weights, deltas, update stripes and dataset chunks cannot: the manifest contains the initial
weights' digests and the dataset root, and the run id is the manifest's digest. They are
domain-separated content addresses, and the signed or logged record that carries one binds it to its
run. A continued run can then name its parent's weights by the same digest.

## An invite holds a key

Enrollments are public in the ledger and pass through any replica. If an invite were only an owner's
signature, anyone who saw it in flight could redeem it. The invite names a public key whose secret
half is in the pasted token, and that key and the participant's key both sign the redemption.
