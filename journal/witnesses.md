# Watchers and witnesses

**Problem.** A downstream user had to trust the run's replicas. `export` and `replay` start at round 1 and store everything, which at full size is 10.7 TB a day, and checking one
contribution needed an invite from the owner who is being checked. Nothing stopped a majority of the replicas from showing two histories to two users.

## The starting state

| Option | Outcome |
|---|---|
| Download a replica's state | Rejected. No certificate covers a state, and its layout changes with each release |
| Certify the state's digest | Rejected. It would freeze that layout as a format |
| **Apply the ledger from entry 1, without storing or checking it** | Chosen. The chain digest authenticates it. 12,000 contributions with their passes took 0.4 s beyond the start of the process, against 3.8 s with all checks |

Extrapolated, a year of 600 hosts takes about two hours once. That is the worst remaining cost.

## Authenticating entries

The first idea was to follow certificates. It fails: the certificate of an old round is *as of* the latest conviction, arbitrarily far ahead, so a batch has no bound. A ledger notice is signed for any
log index, also of rounds that are not final. Each batch therefore ends with one, and a single server cannot cause an accusation.

The same notice gives the fork proof: two digests at one index. A ledger that merely went back seemed to have no offline proof, because nobody else knows which statement came first.
The watcher now derives the second request's nonce from the first one's signatures, which orders them.

A draw's secret is revealed at finality. Delaying all checks until then would have delayed each cosignature by the finality lag, so a second state lags behind and checks only draws. It doubles the transition, which is a tenth of the work.

## Never two cosignatures

A log of signed rounds alone is unsafe: a damaged last record looks like a torn write. The witness instead stores its position in the hash chain before it signs, and never leaves that chain. The log is
only what it serves, and a second guard. An old copy of the directory defeats both, and no local rule can detect that.

## What fits of C2SP

The signed note, the verifier key and the Ed25519 `cosignature/v1` are used as specified. The third line is a checkpoint's digest and not the root of an RFC 6962 tree, because the ledger is a hash chain.
So `add-checkpoint` and its consistency proofs do not fit, and general-purpose witnesses cannot cosign a run. The specification now prefers ML-DSA-44, but every other signature here is Ed25519.

There the log pushes to its witnesses and stores their answers. Here witnesses and users both pull, so the run has no code that could wait for one, and servers cannot withhold a cosignature. The price is that a witness needs an open port.
The owner's list is in the manifest, because servers could hide an order that changed it.

## Tensors

They are not stored. At 1.2 billion parameters they are about one round of updates, so a restart downloads them again. **A wrong guess:** that aggregators hold the latest final optimizer state. With 100 million parameters and a
finality lag of three rounds they held only the head, and a watcher checked 0 of 9 steps. It now asks after every round, and aggregators answer from their final snapshot:
in a run of 42 rounds without an archive, it checked all 10 steps after the snapshot of round 32.

## Reports

| Option | Outcome |
|---|---|
| Treat one like an auditor's hint | Rejected. Anybody could make the referee confirm a result in its workers |
| Log it | Rejected. Anybody could grow the ledger |
| **One execution while idle; a difference becomes a suspect case** | Chosen. Many addresses can still fill the queue of 64 and delay a true report, which its watcher repeats |

## Times

`watch --once --round 0 --samples 0` on four cores of a loaded machine that also ran the nodes, three runs each. The process starts in 1.2 to 1.5 s.

| Run | `ledger` | `deltas` | `updates` | Stored |
|---|---|---|---|---|
| 64 parameters, 600 hosts, 20 rounds | 5.0 to 5.4 s | 5.1 to 6.4 s | 5.3 to 6.2 s | 118 kB |
| 100 million parameters, 12 hosts, 10 rounds | 1.4 to 1.6 s | 3.3 to 6.5 s | 9.4 to 18.9 s, 21 core-seconds and 2.2 GB | 14 kB |

A round of 600 hosts costs 0.2 s of ledger checks. At full size, `updates` needs 1 Gbit/s, which is why `deltas` exists.
