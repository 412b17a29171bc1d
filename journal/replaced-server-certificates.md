# A replaced server certificate stayed valid

**Found** by reading the documents, which admitted it. After `amend keys`, whoever held the old `keys/server.pem` and
the node's address could still answer the owner's commands. That includes the `submit` of the rotation itself, which the
thief could confirm without logging it.

**Cause.** Every client accepted whatever the owner's key had ever certified.

**Fix.** `amend keys` records the node's name with the new [key generation](key-generations.md) in `revoked-certificates.bin`. Every command that
takes the run directory refuses that node's earlier certificates in the handshake, and a successor inherits the list. The first version
listed authorities instead, which missed those that a restored directory had never seen.

**Cost.** One more file in the run directory. Until the new keys are deployed, the owner's commands skip that node.

**The owner's other runs.** An independent test of the tools, by a model that had not written the code, replaced a node's keys in both runs of a hand-over.
The successor's commands still accepted the predecessor's stolen certificate: one owner key certifies both, and each directory lists only its own
revocations. Commands now refuse any certificate that another run's authority issued. A directory without the list cannot know it, so each order file now carries the list, unsigned, since it only refuses.
Before that, a stolen replica confirmed the rotation itself to such a directory (`test_submit_takes_the_revocations_from_the_order_file`).

**Volunteers and readers.** A rotation now replaces every node's certificate, and a client refuses a generation below the highest that it has seen
of that run, also on a pooled connection. One genuine node therefore ends the thief's access, and a volunteer stores the number. I had rejected this,
because volunteers then refuse all nodes after a restore from before the rotation. But those nodes hold leaked keys, and the manual already
demands a new rotation. On real processes, three volunteers waited after such a restore, and went on by themselves after that rotation.
It costs one parsed certificate per handshake, and every cache must be reloaded at a rotation.

**Later invites, links and copies.** `invite` and `sign-up create` put the signed generation into tokens that they issue after a rotation, and `urls.toml` repeats the list.
I had rejected the first, because released volunteers cannot read such a token. Only runs with a rotation pay that, and the prefix `rl2_` makes the old release name the cause.
Such a token reaches no node until the new keys are deployed, and release 0.4.0 cannot read that `urls.toml`.

**What stays open.** A volunteer with an earlier invite, or a reader, has only the owner's key. If the thief intercepts its traffic before it reaches a genuine node, it receives
exactly the bytes that it would have received before the rotation, when it had to accept them. So no message can tell it,
and only an expiry date could. That needs correct clocks, and an owner who signs again for as long as the run lasts.

**Tests.** `tests/owner/test_certificate_revocation.py`. The one for an invite from before the rotation is expected to fail.
