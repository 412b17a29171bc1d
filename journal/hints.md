# Hints, and leaving a stale slot

**Problem.** Release 0.3.0 scored a goodput of 0.935 to 0.954 on `scenarios/fleet.toml`, against 0.981 to 0.988 for 0.2.0. [Two fixes cost that](cost-of-fixes.md): an auditor executes twice
before it challenges, and a host cannot interrupt a fused call of four steps.

**Roofline.** A fake costs the time from its round's deadline to its verdict. That needs one execution by an auditor and one by the referee, which is 0.38 round lengths for the fastest
devices of that fleet. A fake that is accepted at 0.94 of its round therefore costs at least 0.32, and one before 0.62 nothing.

## Hints

| Option | Result |
|---|---|
| Challenge after one execution | One transient error convicts an honest auditor |
| Give the second execution a dispute's priority | Tried earlier, without a measurable gain. It still takes one execution |
| Log the hint | Not built: a commit on the critical path, and a new entry that anybody could make the ledger hold |
| **Send it to the referees, unlogged** | Chosen. A restart forgets which keys are suspended, which costs one execution per key |

The simulator ran 60 hosts of that fleet's five speeds in virtual time, with the synthetic program, a referee of 0.75 s, 4 s rounds and one fake. Each figure is the mean of eight seeds, in round lengths.
The script was not kept: it is `create_cluster` with `PaceDevice`.

| The fake is accepted at | Acceptance to verdict: before, after | Delay of the schedule: before, after | Least possible delay |
|---|---|---|---|
| 0.24 | 0.82, 0.55 | 0.12, 0 | 0 |
| 0.34 | 0.79, 0.51 | 0.16, 0 | 0 |
| 0.51 | 0.75, 0.49 | 0.28, 0.04 | 0 |
| 0.67 | 0.77, 0.52 | 0.47, 0.22 | 0.05 |
| 0.94 | 0.87, 0.44 | 0.83, 0.40 | 0.32 |

**What failed.** A hinted re-execution waited for the game, so that small runs keep their fraud proofs. If the game had already convicted, it waited for a second one, and held the check of
the struck contribution. The wait is at most 5 s by default, but an hour in the demo, which hung twice under load. It now ends when no game can start. Only an execution that is shorter than
`prompt_game_ms` waits at all.

That was not enough. With executions of milliseconds, the wait for the challenge could expire, and 3 of 12 seeds of an attack test lost a fraud proof. No timeout wins that race under load,
and a hint saves only one execution. So an auditor now hints only if an execution takes a tenth of a round and 250 ms. Longer executions can still end in a verdict without a proof.

## One step per call

The first attempt split fused calls only on devices that need more than 0.1 s per contribution, on the guess that fusing is faster. It is not: the default decoder took 5.9 to 6.4 ms fused and
6.0 to 6.1 ms split, and with 32 steps 45 to 46 ms against 42 to 44 ms (three alternating runs of 40, on a shared machine). So the decoder always computes one step per call, as Llama does.
A cancelled slot then holds the device for a fifth of a contribution instead of four fifths (`tests/client/test_stale_slots.py`).

## Not measured

The goodput of `fleet.toml` with these changes. Two attempts, each with two fleets side by side on 32 cores, ended at a time limit of 600 s without a report. With probation, that scenario's
persistent cheater is also convicted twice.
