# Idle capacity against collusion

**Problem.** Thirty colluding keys of 600 finalized 0.42 fakes per attack (`benchmarks.collusion`, 200 seeds), and the target was 0.2. The plan was to let idle capacity buy required repeats.

**Roofline.** An attack has about 1.3 fakes whose drawn auditor is a partner. Each becomes final unless an honest key re-executes it, so the result is 1.3 times that **escape rate**. With the speeds of `fleet.toml`, a host has time for
2.09 audits per round. First audits take 1 and duplicates 0.3, which leaves at most 0.8 second executions per contribution. Spares and the 10% of repeats already used 0.74.

Counting final fakes resolves 0.03 in 15 minutes. So the options were compared by the escape rate of all contributions that the colluders passed in 16 to 24 rounds of that model, with one seed: about 1,000 samples in ten seconds.
"Loss" is the mean delay that a fake would cause, in round lengths.

## Required repeats alone gain nothing in a busy fleet

| Repeats | Their share | Escape rate | Loss | Mean finality lag |
|---|---|---|---|---|
| The policy's | 10% | 0.315 | 0.057 | 4.1 |
| 80% of the fast keys' idle time | 20% to 35% | 0.378 | 0.061 | 4.1 |
| 80% of all keys' idle time | 45% to 60% | 0.358 | 0.066 | 5.1 |
| 90% of it | 55% to 75% | 0.323 | 0.071 | 8.5 |

The guess that repeats add to the spares was wrong: each displaces one. A spare goes to whoever is idle and holds no round, so it is the better use of the last capacity. A repeat is drawn, queues, and finality waits for the longest queue.

## Spares by share

Colluders gain in proportion to their share of the first audits, which is 2.5 / N for the fastest keys and near zero for the slowest. A uniform choice spends many spares on passes that are little use to an attacker.

| Change, in order; repeats at 10% | Escape rate |
|---|---|
| Before | 0.315 |
| Order the spares by a secret number times the passer's share | 0.250 |
| Hosts of up to 0.75 of a round run spares, instead of 0.55 | 0.204 |
| The square of the share | 0.142 |
| **Also repeats from 70% of the fast keys' idle time (15% to 20%)** | **0.150** |
| From 80% (25% to 30%), with one spare per key instead of two | 0.211 |

The repeats stay although they cost 0.008 here. They hold a round, whereas a spare can be dropped, and in a fleet with speeds of 30:1 they reach every pass.
With the cube of the share the rate was 0.145; with one or four spares per key and round, 0.176 and 0.158.

Over 200 seeds, the fastest colluders now finalize 0.22 fakes per attack.

**The target is missed against slower colluders.** Their escape rate seemed as low, but it counted passes that a duplicate had overtaken, and a partner can answer a fake at once. The full attack with an audit time of 0.27 rounds finalized 0.79 over 200 seeds.
Without the duplicated passes, this is the chance that one fake becomes final while all 30 keys remain:

| Their time for an audit, in rounds | 0.05 | 0.2 | 0.27 | 0.36 |
|---|---|---|---|---|
| Uniform spares, from hosts of up to 0.55, as before | 0.041 | 0.050 | 0.046 | 0.045 |
| From hosts of up to 0.75 | 0.033 | 0.039 | 0.040 | 0.044 |
| By the share | 0.023 | 0.035 | 0.035 | 0.040 |
| **By its square** | **0.017** | **0.022** | **0.037** | **0.037** |

So the weakness is older than this change, which gains a fifth against such colluders. No order helps much: without 30 very fast keys, the fleet has time for only about 0.65 second executions per contribution. A lower result needs less work per host, or fewer duplicates.

A key's share is its recent peak at any draw. The first version read the share of the round's allocation, which a key could zero by being offline at each opening.

## Cost

The production clients ran in virtual time. With 240 of `fleet.toml`'s hosts, the loss was 0.136 before and 0.119 to 0.133 in three variants, and the slowest class lost no further slot.
With the 50 hosts of `uplinks/late-cheater.toml`, where the share rises to 25% to 50%, it was 0.195 against 0.186 without added repeats (four seeds): one hundredth of a round per fake.
A deferred repeat no longer makes its auditor unavailable for duplicates; at a share of 55%, that lowered the model's loss from 0.076 to 0.066.

Three limits came from reading the other targets, not from a failure. An operator counts for a quarter of the audits, because with few operators the repeats fall to the referee. The added repeats share the replicas' budget of 250 audits per second
with the spares, so a fleet of thousands in short rounds does no more work than before. And a key counts only up to its cap, so 30 keys that withhold their capacity remove at most an eighth of it.

**What failed.** In a run at full size, a group outage stopped ledger time for 3.5 minutes while the auditors kept passing. Speeds were measured in ledger time, so the capacity seemed to double. The share went from 15% to 100%,
stayed there for four rounds, and two rounds became final 80 and 160 s late. Samples now include the time that the leader did not count. A new leader does not know the gaps before its term, so the share also rises slowly and falls at once.

**Not built.** Required repeats by share need the share of each draw in the ledger. Separate weights for repeats would lower the chance of a second partner from 12% to about 6%, which is an estimated 0.025 fakes.
Skipping the spare of a contribution that has had a duplicate would free a quarter of the spares, but a partner can attract the duplicate by answering late.
