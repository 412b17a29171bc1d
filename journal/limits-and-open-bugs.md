# Which admitted faults are limits, and which are open bugs

**Problem.** A review of the documents, by a model that had not written the code, found that 18 of 41 known issues had no test, and that several "limits of the design" had a fix which nobody had tried.

**Rule.** A fault with a fix left to try is an open bug. It has a line in the README and a strict expected failure. [Known issues](../docs/known-issues.md) keeps the rest.
Most of the new tests were also run once without their trigger, and passed. Two showed only the cause, because any fix changes an interface: that an entry holds a name, and that a token had only replicas' URLs.

## Arguments that failed, and fixes that remain to try

| Open bug | Earlier argument | Fix to try |
|---|---|---|
| A conviction lacks its fraud proof | Only the re-execution bounds a dispute | That holds for the verdict. Let the game continue, and log its proof in an entry that holds no round |
| A lost group cannot rebuild a round that read removed data | Any further copy is an archive | A backup is one too. `data remove` can refuse until either has those rounds, with an option for an urgent takedown |
| Version 1 never rechecks a final contribution | It has no entry for a recheck | None is needed. A referee can re-execute it and log only a fake, as it does for a repair |
| The ledger keeps a hidden name | The hash chain covers it | That holds for existing entries. New ones can hold a salted hash |
| An excluded held-out chunk becomes training data | None | Skip its windows |
| A restart beside a failed replica stops the run | An old disk looks current | At a clean stop, store a nonce on the aggregators. A power cut has no such fix |
| A stalled leader loses its term | A stall looks like a lost machine | Slice the long callbacks, or let a gateway's reply earn a bounded extension |
| Silent auditors, or absent substitutes, hold a run | The waits are documented | An idle referee can do that work |
| Slow readers lower the link's estimate | They look like a full link | Require that the round trips between nodes rise too |

## Arguments that held

| Limit | Why no fix exists |
|---|---|
| Keys of one machine from a public link are separate operators | The only common fact is the address. Grouping by it joins honest neighbours behind one router, and costs an attacker one address per key. The bounds on collusion already assume separate operators |
| A run sampled at 5% finalizes about 19 timed fakes per key | Only a re-execution finds a fake that looks normal, so 1 / 0.05 - 1 pass on average. The default audits everything |
| Colluders get more audits while honest auditors are absent | Somebody must audit, or the run stops for good. Waiting for keys of the first rounds restores the [stall after a crowd leaves](departing-crowds.md) |
| A fake that 0.2.0 pruned cannot be replayed | [Its bytes and its sum are gone](archived-round-parities.md), and the delta is lossy. Going on from a later state would skip the round, and not replay it |
| A group without an archive loses every disk, and with them a missed fake | Nothing can compute those bytes again. Finality cannot wait for an archive, whose outage would stop the run. `restore` continues from a backup, which also spares the re-execution from round 1 |
| Some equivocations stay unproved | See [forgotten headers](unproved-equivocations.md) and [those of 0.2.0](signed-exclusions.md). One header per round and base would not help: the signer invents slots |
| Proofs that earlier releases logged keep removed data | The hash chain covers them |
| A cache before an aggregator can send 256 MiB for a range | The owner runs it, so it is trusted like a server |
| A store that serves only new objects causes needless re-executions | [It looks like one that lost the old ones](archive-object-losses.md), and nothing is deleted |

## Choices, and not faults

- A rollback [recomputes only what a fake influenced](selective-rederivation.md). The offender leaves every non-final round, and the referee has confirmed what the kept work rests on. Full re-derivation scored a goodput of 0.60, and is a setting.
- An archive and witnesses are off by default, because they need a bucket and other parties. Requiring the manifest's witnesses in `fetch` would let one outsider's outage stop every download.
- `servers` and `data add` need the owner's key online, because each signs further orders that depend on the servers' replies.
- Missed targets of speed and of `plan`'s forecast stay in [Performance](../docs/performance.md). A timed test would fail with the machine's load.
