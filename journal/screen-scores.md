# Ranking outliers across screens

Ten audits per round must catch 99% of up to ten conspicuous fakes among 600 hosts, so nearly every
fake must outrank every honest update. Counts are misses of 990 fakes on the decoder with int8.

| Version | Seed | Random | Sign-flipped | Doubled | Copy plus 50% noise |
|---|---|---|---|---|---|
| Scores in units of the median deviation (e7a9d8b) | 100 | 679 | 138 | 28 | 91 |
| Scores in units of fixed thresholds | 100 | not run | 12 | 8 | not run |
| Also select beyond ten if past a threshold | 100 | not run | 3 | 0 | 321 |
| Also the overlap screen (final) | 0 | 5 | 7 | 4 | 294 |
| The same | 1 | 4 | 5 | 5 | 314 |

Thresholds were chosen on seed 100 alone.

- **Robust z-scores failed** because honest updates have heavy tails. Their norms reach 0.69 to 1.45
  of the median, their cosines to the others' sum go down to -0.04, and in early rounds their sketch
  cosines reach 0.97.
- **The cosine cannot recognize noise**, since some honest cosines are also zero. Agreement of signs
  was no better (honest minimum -0.06). The ratio of L1 to L2 norm separates noise on this model, but
  depends on the fake's distribution of values. The overlap, `sum(u^2 |a|) / (sum(u^2) mean(|a|))`,
  is about 1 for noise, and was at least 2.0 for honest int8 updates, 1.48 for ternary and 8 for top-k.
- **Exactly ten selections** reached 98.8% for sign flips: one unusual honest host displaces a fake.
  Continuing past ten for scores beyond a threshold adds 0.5 to 0.8 audits to an honest round.
- **The price** is noisy copies, which fell from 91% to about 70%. The duplicate threshold must
  tolerate the honest similarities of early rounds.

Selection takes 0.13 to 0.24 s for 6,000 hosts on one core, without a previous round.
