# Selecting the entries of an update

With 600 hosts, `top_k` needed three times the rounds of dense updates. Hosts keep no error feedback, so they
all keep sending the same large parameters. We built two stateless integer selections in the same layout.

## Rounds to a loss of 1.90

`benchmarks.rounds_to_loss`: the decoder, 600 hosts, seeds 0 to 2, evaluated every second round, with the
program's norm cap of 256.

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

## The screens and a doubled update

At first neither was the default. The scale of both preserves the chunk's sum of magnitudes, so that the fleet's mean
stays above the outer optimizer's epsilon. The screens then selected 1.8% of doubled updates, against 99.9% with
`top_k`. The cause is harmless: 17 to 20 of the decoder's 23 nonzero chunks were already at the norm cap, so the
doubled update was clipped back. With `top_k`, honest chunks are at 0.1 to 0.4 of the cap.

## From 0.52 to 0.45

With dense updates and the same delta, the loss below is only 0.13 lower, so most ideas concerned the delta. Each row
is one run with 128 hosts and seed 0, as the mean loss of rounds 66, 68 and 70.

| Change to `balanced` at `rate_shift` 4 | Loss |
|---|---|
| None | 2.021 |
| `rate_shift` 3.6 | 2.020 |
| Zero the momentum of each parameter that the delta moved; the same at `rate_shift` 3.5 | 2.008; 1.995 |
| Halve it instead | 1.998 |
| A `balanced` delta, at `rate_shift` 10 only | 2.653 |
| Norm cap 1,024, which we guessed would help by clipping less | 2.043 |
| Norm cap 64 | 2.017 |
| Norm cap 24, at `rate_shift` 3.4 | 1.965 |
| `int8` updates | 1.889 |

The lower cap gained most, and needs no new format. We believe that it works through epsilon: the mean update is then of
its size, so the delta prefers parameters that many hosts move to those with a consistent but tiny signal.

| 600 hosts | `rate_shift` | Rounds to 1.90, from seed 0 on |
|---|---|---|
| `balanced`, cap 256 | 4.4 | 82 |
| The same, with error feedback | 6 | Over 100 |
| `balanced`, cap 32 | 3 | 80 |
| **`balanced`, cap 32** | **4** | **66, 72, 66** |
| `balanced`, cap 16 | 3 | 76 |
| `top_k`, cap 256 | 4.5, 5.5 | 178, 168 |
| `top_k`, cap 32 | 5 | 132 |

The lower cap thus helps `top_k` too, and against that one run the ratio is 0.50. `sampled` gets the same default
cap, without a measurement.

## The Llama

10.4 million parameters from random weights, 16 hosts, the loss at round 48 for seeds 0 and 1.

| Update | Cap | `rate_shift` 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|
| `top_k` | 256 | 3.11 | | 2.48, 2.52 | 2.46, 2.45 | 2.56 at round 44 |
| `balanced` | 256 | | | 2.30, 2.32 | 2.39, 2.36 | |
| `balanced` | 32 | | 2.36 | 2.34, 2.31 | 2.39, 2.35 | |

- With 16 hosts the cap matters little, and `balanced` needs 0.78 of the rounds to 2.50. On the decoder its gain grew
  with the fleet. A Llama contribution takes 0.55 s of a core, and our runs with 64 hosts did not finish.
- The default `rate_shift` of large models was 5, tuned on the decoder, which never has that many parameters. The
  Llama stalls there. Only the decoder keeps it.
- Fine-tuning SmolLM2-135M with four hosts at `rate_shift` 9 went from 2.705 to 2.574 in six rounds with `top_k`,
  and to 2.572 with `balanced`.

## Decision

Large models default to `balanced` with a cap of 32. Beside the rounds:

| Cost | `top_k` | `balanced`, cap 32 |
|---|---|---|
| Backdoor, 18 fakes at the cap, seed 0: success after the last, and at its peak | 100%, 100% | 30%, 71% |
| Largest norm of a doubled update, over the honest one | About 2 | 1.02 |
| Copies with 50% noise that the screens select | 100% | 52% |
| Standard library, five hosts: lowest loss in 20,000 rounds | 1.830 | 1.716 |

The noisy copy is the one loss. Under the default policy it is re-executed anyway, and in a sampled run a cheater who
adapts to the screens passes them with any codec.
