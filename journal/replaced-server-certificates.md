# A replaced server certificate stayed valid (K25)

**Found** by reading the documents, which admitted it. After `amend keys`, whoever held the old `keys/server.pem` and
the node's address could still answer the owner's commands. That includes the `submit` of the rotation itself, which the
thief could confirm without logging it.

**Cause.** Every client accepted whatever the owner's key had ever certified.

**Fix.** `amend keys` records the node's name with each earlier authority in `revoked-certificates.bin`. Every command that
takes the run directory refuses those certificates in the handshake, and a successor inherits the list. The list names
authorities and not serial numbers, because the owner may no longer have the node's earlier certificates.

**Cost.** One more file in the run directory. Until the new keys are deployed, the owner's commands skip that node.

**The owner's other runs.** An independent test of the tools, by a model that had not written the code, replaced a node's keys in both runs of a hand-over.
The successor's commands still accepted the predecessor's stolen certificate: one owner key certifies both, and each directory lists only its own
revocations. Commands now refuse any certificate that another run's authority issued. A directory without the list cannot know it, so the page on `submit` names the file.

**What stays open.** A volunteer or a reader has only the owner's key. If the thief intercepts its traffic, it receives
exactly the bytes that it would have received before the rotation, when it had to accept them. So no message can tell it,
and only an expiry date could. That needs correct clocks, and an owner who signs again for as long as the run lasts.

| Partial remedy | Why it was not built |
|---|---|
| Replicas publish the list, and volunteers store it | A new signed statement and client state. It protects only those who reach a genuine replica before the thief |
| Clients refuse certificates older than the newest that they saw | Volunteers would refuse all nodes after a restore from an earlier backup |
| Put the list in new invites | Released volunteers could not read them, and existing invites stay as they are |

**Tests.** `tests/owner/test_certificate_revocation.py`. The one for volunteers is expected to fail.
