# Selecting the entries of an update

With 600 hosts, `top_k` needed three times the rounds of dense updates. Hosts keep no error feedback, so they
all keep sending the same large parameters. We built two stateless integer selections in the same layout.

## Rounds to a loss of 1.90

`benchmarks.rounds_to_loss`: the decoder, 600 hosts, seeds 0 to 2, evaluated every second round.

| Update | Delta entries | `rate_shift` 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| `int8` | `int8` | | | | 56, 52, 54 | 50, 48, 46 |
| `top_k` | 57 | | Over 260, 242, 240 | 144, 160, 146 | 190, 184, 186 | |
| `balanced` | 57 | 94, 90, 86 | 76, 80, 78 | 108, 88, 96 | | |
| `sampled` | 57 | 100, 104, 98 | 78, 76, 78 | 94, 92, 94 | | |
| `balanced` | 138 | | | 56, 54, 56 | | |
| `sampled` | 138 | | | 60, 60, 60 | | |
| `balanced` | 360 | | | 44, 42, 40 | 46, 46, 46 | |
| `sampled` | 360 | | | 50, 50, 52 | 54, 56, 58 | |

The aim was half of the rounds in the same bytes. Both reach 0.52.

## Other workloads

| Loss | `top_k` | `balanced` | `sampled` |
|---|---|---|---|
| Decoder, 4 hosts, round 100, `rate_shift` 5, three seeds | 2.33 | 2.32 | 2.38 |
| The same with 32 hosts | 2.15 | 2.13 | 2.21 |
| Llama of 10 million parameters, 16 hosts, round 60, `rate_shift` 7, one seed | 2.43 | 2.22 | 2.39 |
| The same with `rate_shift` 6 | 2.57 | 2.30 | 2.38 |

On the Llama, `balanced` passed the last loss of `top_k` by round 40. Lower rates were not tried, and may suit
`top_k` better. It balances a chunk as 64 x 64, not the tensor's own rows, because a tile proof must need only
its chunks.

## Why neither is the default

`balanced` is the better one. Its scale preserves the chunk's sum of magnitudes, so that the fleet's mean stays
above the outer optimizer's epsilon. The screens then selected 1.8% of doubled updates, against 99.9% with
`top_k` (600 hosts, 40 rounds; 3.8% with `sampled`). The probable cause, not tested, is that honest chunks are
already at the norm cap, so that a doubled one is clipped back. Every other single kind of fake was selected every time.

Over 20,000 rounds with `rate_shift` 5, its average loss rose by at most 0.007. Not measured: long runs at
`rate_shift` 4, which it needs for the figure above, the backdoor, and a smaller scale.
