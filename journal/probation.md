# Probation: a false header costs the work, not the volunteer

**Problem.** One transient error of a host's hardware gives a false header, and no verdict can tell that from fraud. The key was banned until the owner noticed and pardoned
it, and its client exited. P4 needs only that the work is removed. The ban was policy.

| Option | Result |
|---|---|
| Hosts compute twice before they sign | Not built. It halves the useful compute, and a persistent fault gives the same wrong value twice |
| No conviction for a first false header | Not built. Striking, voiding passes, certificates and exports all hang on the conviction, so each would need a second path |
| The conviction stays, and the leader later ends it as a pardon does | Chosen. The rules against replayed headers and challenges after a pardon apply unchanged |

**Decisions.**

- *The key returns one challenge window later.* Meanwhile others repeat its voided passes, so a false passer is usually known before it could return. Waiting for the finality of its
  rounds instead would deadlock a run whose `min_contributions` needs that host. In a complete run it returns at once, so that a successor inherits it.
- *It audits nothing.* Drawing it for audits whose passes do not count would only delay them. Leaving the set of active auditors also lets the referee take over if it was the only one.
- *Several struck fakes still give one probation.* A fault can span rounds before the first verdict. A persistently wrong machine therefore costs two rollbacks instead of one.
- *The referee's count of recent convictions includes keys on probation.* Otherwise a wrong referee would never reach the threshold of its self-check.

**A plug-in's equivocation** that no referee could try was dropped, because a conviction would have banned honest clones of a key whose program is random. With probation that
conviction is cheap, so it is logged as `untried_equivocation`. The same entry ends suspicions that have held finality for 16 round lengths in succession. A timer per suspicion would let
keys take turns without a bound. The key's struck work still waits for a referee, like any other. The transition could have inferred "untried" from the absence of a suspicion, but whether a
program is built in depends on the release, and replay must not.

**Collusion.** `python -m benchmarks.collusion`, 30 fast keys of 600:

| Attack | Seeds | Fakes submitted | Keys that returned | Fakes finalized |
|---|---|---|---|---|
| Without probation (c4fc33ff) | 20 | 18.3 | 0 | 0.25 |
| Keys on probation fake last | 20 | 18.7 | 14.6 | 0.20 |
| The same | 60 | 19.0 | 14.6 | 0.45 |
| They fake first (`--probation-first`) | 60 | 23.7 | 10.4 | 0.37 |
| The first 20 of those seeds | 20 | 23.9 | 10.5 | 0.50 |

Twenty seeds have a standard error of about 0.13, so these runs do not resolve whether probation helps the attacker. The attack ends when its passers are gone, and those never return. A returned key needs two partners at once, so it mostly exposes the first.

**What we got wrong.** `state.convictions` now forgets a key, so every test that ended with "nobody is convicted" could pass although an honest key had been convicted and
readmitted. Those read `tests/support/convictions.py` now. The checker judges each conviction at its entry, and was not affected. The changed timing also showed that a referee's
routine pass postponed its next self-check by a round length, so a wrong referee convicted a fifth key. It no longer does.

**Tests.** `tests/audits/test_probation.py`, `tests/referee/test_probation.py` and `tests/referee/test_suspicions.py`. The simulator's cheaters return, and each seed ends only when every due probation has started.

## The trial of a returned key

**Problem.** A machine that is still faulty fakes again when it returns. In `fleet.toml`, that second conviction restarted a round and cost 0.43 to 0.65 round lengths, as much as the first,
although the referee checked the key's first contribution at once: a header that arrives at 0.93 of a round is summed before any verdict.

| Option | Result |
|---|---|
| Strike it at the seal if it has no pass | Not built. An accepted contribution of an honest key could then be lost, against the promise of `accepted` |
| Refuse its late headers | Not built. A slow honest key would never return |
| Delay the seal | Costs what the restart costs |
| **Log the header without accepting it, until the referee has re-executed one** | Chosen. `stored` promises no slot, and a false header convicts its signer whether or not a round holds it |

On real processes the second conviction no longer appears in `delays_by_round`, in `fleet.toml` and in `uplinks/late-cheater.toml`. Returns no longer need spacing either.
A hostile key can compute its trial honestly and fake later, which costs one restart as before.

**What failed.** With a trial for every header, the second conviction of the documentation's cheater had no fraud proof, because nobody plays a game about a trial.
Exempting a header in the first tenth of a round restored that proof, and let every fast faulty machine cause a second rollback: an audit can take longer than a round, however short the slot is.
The proof was never lost, because the key's first conviction has one. `roundledger proof` now takes the latest offence that has a short proof, and no header is exempt.
The first version also exempted recomputed slots, and a returned key faked one as a substitute.

**A trial is a pass.** The confirmed header stays in the state, and its acceptance records the referee's pass. Before, two auditors repeated it, and certificates did not count the referee's execution.

## A restore turned a probation into a ban

An independent check on real processes found it. Volunteers save the run's report at the rollback, when the probation is still pending, and the restored run imported that conviction as a ban and ignored later reports of it.
A verdict now says whether a pending or active probation follows it, so the order of the reports does not matter. A key that has had its own probation in the importing run is banned, and one that inherited this very probation is not convicted again.
The checker had no rule for imported probations, and the simulator drew none; both now do (`tests/ledger/test_lost_probation.py`).
