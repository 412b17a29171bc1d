# One resumable engine for every execution

## Problem

Release 0.1.0 ran a contribution as one call. An audit that had started held the device until its end,
so under `audit_rate = 1` volunteers would miss their own deadlines. Disputes and the referee used plain
threads and ignored the CPU limit. Nobody rehashed cached inputs, so one flipped bit convicted a key.

## Options

| Option | Outcome |
|---|---|
| Cancel an audit when a slot opens | Not built. A host that idles for less than one contribution per round would never finish an audit |
| A thread per job, with operating system priorities | Not built. It does not order a GPU, and the simulator cannot run it |
| **A generator that yields between steps, and one scheduler per device** | Chosen. The program stays pure, and the load test paces the same code in real and simulated time |

A thread runs steps until a flag interrupts it, so an undisturbed contribution costs one thread switch.

## What each rule gains

`python -m experiments.device_priorities`: 15 auditing hosts, 24 rounds, every contribution audited, a
window of one round, simulated time, one seed. The mixed fleet computes for 0.19 to 0.68 of a round and the
slow one for 0.75. Cells are the share of slots filled, the round rate, and the mean finality lag in rounds.

| Rules | Mixed, 5 steps | Mixed, 2 steps | Slow, 5 steps | Slow, 2 steps |
|---|---|---|---|---|
| No suspension, as in 0.1.0 | 0.936, 1.000, 4.8 | 0.931, 1.000, 5.4 | 0.708, 0.895, 8.7 | 0.631, 0.901, 8.5 |
| All but the reservation | 1.000, 1.000, 6.0 | 0.994, 1.000, 5.7 | 1.000, 0.718, 13.7 | 0.689, 0.750, 11.2 |
| All, but the slot always first | 1.000, 1.000, 6.0 | 1.000, 1.000, 7.7 | 1.000, 0.683, 13.4 | 0.981, 0.669, 12.9 |
| **All** | 1.000, 1.000, 6.9 | 1.000, 0.994, 7.9 | 1.000, 0.683, 13.4 | 0.981, 0.669, 12.9 |

- Suspension alone is not enough if a step is longer than a host's slack. The reservation, which begins no
  step that would run into the next round, fixes that. With short steps it gains nothing, and costs 5% of the
  slow fleet's rate and a round of finality lag. We keep it, because the promise is about the deadline.
- A round that opens after a delay cannot be predicted. A host whose single step exceeds its slack can
  then still be late: the 1.9% in the last column. Refusing such steps would stop all audits at the backlog
  bound, which is when they are needed. We built that later, as the experiment's variant `no step during a delay`:
  the slow fleet with 2 steps never finished its 24 rounds, and the mixed one's finality lag rose from 1.6 to 2.2 rounds.
  Running the slot beside the displaced step would exceed the CPU limit and hold two training states on one device.
- We expected older audits before the slot to shorten the finality lag. They did not. The rule stays because it
  is meant to shorten a fake's time to its verdict, which this experiment does not measure.

## Rehashing

Inputs are rehashed after the execution, since a check before it misses damage during it. The default decoder
took 11.6, 11.7 and 11.7 ms of thread time in 0.1.0 and 10.4, 11.3 and 11.9 ms now (medians of 500,
alternating, on a busy machine), so the cost is below the noise. The simulator's wrong cached values then found
that a damaged dataset root stalled the referee, because it rejected every chunk that it downloaded.
