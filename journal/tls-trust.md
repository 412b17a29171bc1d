# What clients and nodes pin

## Problem

Volunteers have an invite. Downstream readers have only a URL and the owner's public key. Neither
may depend on a public authority or a correct clock, and a leaked node must be removable.

## Clients

| Option | Flaw |
|---|---|
| The authority's certificate in the invite | More than doubles a token of about 450 characters, and does nothing for readers |
| A digest in the invite, and an owner-signed certificate fetched first | Needs an unverified connection, an extra round trip and a second code path |
| The owner's key is the X.509 root | Chosen |

A verifier does not check the signature of a trust anchor, so a client wraps the 32-byte owner key in
a certificate of its own making, and OpenSSL does the rest. Browsers do not accept Ed25519 chains, so
a P-256 authority sits in between, and `ca.pem` is its self-signed form. That authority's key is
discarded after use, so importing `ca.pem` trusts nothing but the certificates already issued.

None of the three options can revoke a server certificate for holders of old invites. Checking host
names confines a stolen one to its own host.

## Nodes

| Option | Flaw |
|---|---|
| A shared secret, or one authority for all nodes | Removing one node changes every node's credentials, so a rolling restart splits the cluster |
| Self-signed certificates in an allowlist | Chosen: one entry changes, and the other nodes keep talking |

The same keys sign a challenge on every connection, which authenticates plaintext loopback too. With
five replicas, five aggregators, three referees and 1 s rounds on loopback addresses, a replica's
keys were replaced and all 13 nodes restarted in turn. The final round went from 3 to 52 meanwhile.

## Replacing a peer key

The operations page first prescribed a rolling restart, with the leaked node last. A test with three
replicas and training hosts hung at its first step: the leaked node was the leader, so the restarted
replica refused it and never became ready, while the other two kept committing. Accepting both keys
for a while would keep trusting the leaked one and need a second restart. The page now restarts all
nodes together, which the ledger treats as any outage.
