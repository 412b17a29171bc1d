# Codecs for large models

An update and a delta of 1.2e9 parameters must each fit in about 20 MB: 68 bytes per chunk. Losses
are held-out nats per byte on the 100,352-parameter decoder after 100 rounds with 32 hosts, seed 100,
unless stated. Seeds differ by 0.01 to 0.06.

## Spending 68 bytes

Top-k in both directions, with error feedback, at `rate_shift` 7:

| Entries, value bits | Loss |
|---|---|
| 40, 1 (what plain 12-bit indexes would fit) | 2.230 |
| 41, 4 | 2.221 |
| 51, 2 | 2.209 |
| **57, 1** | 2.184 |

More entries did better than more precision, so indexes are Elias-Fano coded, at 8.1 bits each.

## Error feedback

We expected a sparse delta to need error feedback. At the dense rate it does (2.184 against 2.339),
but a higher rate without feedback does as well. Seeds 100 and 101:

| Residual kept per round | `rate_shift` | 100 rounds | 300 rounds |
|---|---|---|---|
| **None** | 5 | 2.153, 2.142 | 1.932, 1.899 |
| None | 4 | 2.224, 2.209 | 2.036, 2.159 |
| All | 7 | 2.184, 2.175 | 1.919, 1.908 |
| All | 8 | 2.257, 2.261 | 1.900, 1.927 |
| 1/2 | 5 | 2.146, 2.162 | 1.891, 1.936 |
| 3/4 | 6 | 2.135, 2.138 | 1.891, 1.894 |
| 15/16 | 7 | 2.183, 2.178 | 1.895, 1.899 |

With 600 hosts, seeds 0 and 1:

| Delta | `rate_shift` | Loss |
|---|---|---|
| Top-k | 5 | 2.186, 2.248 |
| Top-k | 6 | 2.198, 2.211 |
| Top-k with feedback | 7 | 2.168, 2.265 |
| Top-k with feedback | 8 | 2.204, 2.255 |
| Ternary, 12 times the bytes | 6 | 1.949, 1.956 |

The default has no feedback, which saves 2 of 10 bytes of state per parameter. A decaying residual
(one multiplication before it is added to the step) gained about 0.02, within the seeds' spread, and
was not kept. With a top-k delta, 600 hosts train no better than 32. A ternary delta is 0.26 better
per round at 600 hosts, but worse per byte: 2.470 against 2.217 after 335 kB.

## State size

Int32 and int64 moments make a checkpoint 16 bytes per parameter. Rounding both to 11 significant
bits makes it 8, or 1.8 GB per version of 225M parameters, at no measured cost: with int8 codecs,
three seeds gave 1.646, 1.659 and 1.669, against 1.659, 1.665 and 1.657 unrounded. The running sum is
int32 while the norm cap proves that it cannot overflow (131,071 updates at a cap of 256), then int64.
