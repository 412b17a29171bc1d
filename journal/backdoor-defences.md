# Defending against a backdoor

## Problem

At a 5% sample, one key finalizes about 19 fakes. Adding 64 values to an honest update, the embedding of an unused
byte, then plants a backdoor: Adam divides by each parameter's own magnitude, so a parameter that only the attacker
moves takes a full step whatever the number of hosts. The four earlier screens selected 6 of 54 such fakes.

## Options

`python -m benchmarks.backdoor`: 600 hosts, 18 fakes in a row, seeds 0 to 2. Success is measured 40 rounds after the
last fake. The floor bounds Adam's denominator from below, as a share of its root mean square.

| Floor | Loss without an attacker, mean | Ordinary norm | At the norm cap | Hides its total leverage |
|---|---|---|---|---|
| None | 1.572 | 99%, 48%, 94% | 80%, 67%, 95% | 42%, 0%, 0% |
| 0.25 | 1.572 | 80%, 0%, 1% | 99%, 3%, 100% | 40%, 0%, 0% |
| 1 | 1.616 | 0%, 0%, 0% | 1%, 0%, 0% | 0%, 0%, 0% |

An update's leverage is the sum of its squared values over the squared denominators. Without a floor, the fakes
among a round's ten highest:

| Attacker | By total leverage | By the highest of any 64 parameters | Success |
|---|---|---|---|
| Ordinary norm | 54 of 54 | 54 of 54 | 99%, 48%, 94% |
| Drops its honest values with the most leverage, and matches the 95th percentile of the total | 0 | 54 | 42%, 0%, 0% |
| Also matches that percentile of the highest | 0 | 0 | 0%, 0%, 0% |

Commit 5c3b7a5 has these two attackers. Dropping values exposed 40 of their 54 fakes to the earlier screens, so the
present ones leave the honest values alone, and try the production screens before they submit.

## Decision

Both leverages are screens. The total alone would not do: an honest update's total is large enough to hide a
backdoor in. `docs/threat-model.md` has what an attacker achieves under both. They raise the cost of screening
8 million parameters from 5.1 to 8.8 ms with int8 updates, and from 0.9 to 1.3 ms with top-k (one run each of
`benchmarks.codec_speed`, on a busy machine).

We did not keep the floor. At 0.25 an attacker only raises its magnitude, and at 1 every run loses 0.044 nats per
byte, for an attack that the screens and the default policy already stop. `--floor` repeats the experiment.

## Fully audited runs

We first switched the screens off at `audit_rate = 1`, and took the colluders' few fakes as harmless, because success
was 0% right after three of them. That measured too early. Momentum keeps moving the embedding, and 40 rounds after
one fake at the norm cap, success was 14% to 55% in four of eight seeds. With 1.1 fakes finalized, that is far above
the target of 5%.

Fully audited rounds are therefore screened too, by leverage only, and a selected update is audited twice. That cut
the colluders' finalized fakes of this kind from 1.10 to 0.10. A fake that stays below the threshold reached at most
11% in those four seeds. The cost is the screens' CPU time in every run; `screen_count = 0` avoids it. The other screens
stay off, because they select the ten strongest outliers, which in a small run is everything.

## The colluders' backdoor, measured

We had estimated it as finalized fakes times the mean success of one: 4% without best-effort audits. Training with
the model's own fakes (`benchmarks.colluding_backdoor`, 20 seeds) gave 3.5% at 40 rounds after the last fake, so
that was fair. But success peaks earlier, and an attacker may pick any published checkpoint: the mean peak is 9.7%
without best-effort audits, 3.9% with half of them and 3.0% with all. The target of 5% therefore rests on those
audits. Before the last change to the order of audits, 16 seeds gave 9.8% and 1.1%; with so few fakes, one lucky seed
moves the mean by two points. Spreading over other rows gained the attacker nothing there, so the benchmark omits it.

A run of several attackers used to start each but the first from the denominators of the previous attack's last
round. That affected only how the first fake hid.

## A wrong guess

Our first adaptive attacker matched the 99th percentile of honest leverage, and reached 27% in one seed. But six
of 600 honest updates exceed that percentile and ten outliers are audited, so all its fakes were selected.

## Detection on real processes

In a sampled run, the leverage screens selected 30 of 30 rare-token backdoors at the first attempt. With 2.25 s rounds
on 8 cores, a third of the inconspicuous cheaters missed their round, and repeated rollbacks raised detection of the
rest to between 0% and 57%. The threat model has the run with 4 s rounds, in which all of them took part and it was 0% to 10%.
Our first attempt ran at `audit_rate = 1` by mistake. With 75 audits per round for 1,200 keys, 33,000 audits piled up
and the leader once stalled for 22 s.
