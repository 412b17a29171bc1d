# Where audits and disputes fall short of the requirements

These come from a comparison of the documents with the requirements, by a model that had not written the code.
`tests/referee/test_known_issues.py` has an expected failure for the first row.

## Open

| Gap | Why it stays |
|---|---|
| Colluding auditors finalize 0.35 to 0.45 fakes per attack, and a key in a run sampled at 5% about 19 | Only a re-execution tells a fake from an update, and any volunteer's pass may be false. Zero needs a trusted node to re-execute everything, which an owner gets by inviting only hosts. A fake that is proved later cannot leave a final checkpoint without breaking P3, so it gets an advisory |
| A final contribution that lost its passes stays unverified in version 1, or once its data is removed | Version 1 has no entry for a recheck, and without the data nobody can execute the slot. Certificates then count it as not re-executed, which is true |
| Faulty hardware convicts | [No rule tells it from fraud](plugin-convictions.md) |

## Intended

| Behaviour | Reason |
|---|---|
| A rollback recomputes only tainted rounds | See [selective re-derivation](selective-rederivation.md). `rederivation = "full"` gives the required rule |
| The referee's re-execution can decide before the game | A party can stall or quit a game, so only the re-execution bounds a dispute |
| A varying slot convicts nobody, and `pardon` readmits a key | P7 |
| A `stored` upload can miss its round, and a varying slot leaves the roster | `stored` is no acceptance, and a slot without a single result cannot be replayed |
| A round that is summed again keeps its window and audits | Challenges and audits are about headers, which have not changed. A recomputed slot restarts the window |
| The backlog bound counts only first audits | A pending repeat or coverage audit holds finality, so the history bound limits those |

## Fixed or corrected

| Change |
|---|
| [A version 1 run strikes a varying slot](version-1-varying-slots.md) |
| [A copied result no longer clears a challenger](copied-challenges.md) |
| [The referee takes over](auditors-that-do-not-audit.md) after 40 round lengths. The threat model states the bound for a silent auditor |
| [A program's error ends its dispute](program-errors-that-held-finality.md). The sentence now names its condition, a working referee |
| The threat model omitted pardons, the other kinds of coverage and the referee's passes |
