# A game needed another execution by each party

**Problem.** A fraud proof convicts without the referee's lanes, so it is the only conviction whose rate grows with the number of faulty keys. In a virtual-time trace of
`scenarios/incidents/slow-referees.toml`, a proof came 0.44 to 0.62 round lengths after its challenge, although the fault was in the first of four steps. The referee's own execution takes 0.67.

**Cause.** Both parties executed the whole slot before their first move, only to learn step digests that they had computed and signed a moment earlier. Each of the later answers also
went through the device's queue, and waited there for the current step of an audit.

**Roofline.** The steps up to the disputed one, and the wait for one step of another job: 0.1 to 0.25 round lengths for these hosts.

The first burst of the scenario with 190 keys, in virtual time, seed 1:

| | Challenge to conviction, in round lengths |
|---|---|
| Before | 0.44 to 0.55 |
| A party keeps the step digests of its latest 32 signatures | 0.18 to 0.29 |
| It also answers from those digests, and from a finished trace, without the device | 0.13 to 0.17 |

The scenario's fault is in the first step, which is the best case. A fault in a random step needs about half an execution instead of one and a half. An honest host that is falsely accused also saves one execution.

**Why no honest key is easier to convict.** A claim comes from a new trace of its step, as before. The party signs it only if that trace ends in the state that it has signed, and it uses the kept digests only if they open its
signed commitment. Otherwise, and after a restart, it executes the whole slot first.

**Cost.** A convicted volunteer must still tell its user that the machine does not reproduce its result, and the game may have ended before the faulty step. It now executes the slot after the conviction, for at most one round length.

**Not built.** Keeping the trace of the challenger's second execution would save its part too, but costs the memory of a trace for every step.

**Tests.** `tests/referee/test_game_latency.py`.
