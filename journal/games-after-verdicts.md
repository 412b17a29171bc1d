# A conviction had no operation and no fraud proof

**Found by** an independent test of a run's lineage, by a model that had not written the code.

**Symptom.** With default settings and an execution of about a tenth of a round, 0 of 8 convictions of cheaters that answered every move had a proof.

**Cause.** The verdict of the re-execution closed the dispute, and the referee and both parties cancelled the game. A party must execute the slot up to the disputed step, so a game takes about as long as that re-execution.

**Fix.** Under revision 3, a verdict without fraud proofs leaves the dispute in `open_games`, which no other rule reads. A `game` entry later logs the operation and its proof, or how and where the game ended.
It sets the conviction's `operation_name`, and changes nothing else. The parties' jobs then rank below every slot, and a banned key exits only after its game.

| Option | Result |
|---|---|
| Let the verdict wait | Every host trains on the fake meanwhile. `prompt_game_ms` still allows it |
| Continue only the games of logged disputes | 3 of 4 convictions had a proof on real processes. A hint's verdict overtook the fourth challenge. The other three won by 18 to 479 ms |
| **Also accept the overtaken challenge** | Chosen: 4 of 4. The auditor finishes its second execution, and a `late_game` entry opens a game without a dispute. It needs an assigned auditor and the verdict's result, so it has no liability. A hint alone has no game |
| Let the referee play the honest side | Not built. It would take a lane from the checks that a rollback waits for, and the memory of a trace |
| Rank the game below all audits | Not built. A busy auditor's queue is never empty |
| Expire games in the ledger | Not built. Ledger time advances only while something waits for it. After eight move timeouts without a question, a game [holds no memory and delays no exit](game-after-a-referees-outage.md) |

**A second dispute on a small machine.** A party reserved the memory of a trace before its first poll, and kept it until the dispute closed. With memory for one trace, a second dispute got no answer.
A game that outlasts its verdict would have made that common. A party now reserves it at the first question that needs a trace, and gives it up while it waits for a question and another dispute needs it.

**Cost.** Nothing waits for a game. Each conviction costs one or two entries, and each party up to one execution that the verdict used to cancel, ahead of its non-urgent audits. An overtaken auditor also finishes its second execution.
On a machine without memory for a suspended execution, a game's second attempt keeps the device, like an audit's. `audit --round` returns only after its game.
A run that 0.1.0 created takes no revision, so its games still end with the verdict.

The simulator ran 26 hosts with the speeds of `scenarios/fleet.toml`, three referees and a late cheater that delays its moves, with and without this rule. In 20 pairs of seeds, the verdict came at the same time,
each run had one rollback, and round 12 committed within 8 ms. On real processes, two of three runs of that scenario had a second rollback after this cheater's conviction, and none of three did before this change and those that landed with it. Its cause was not found.

**Tests.** `tests/referee/test_late_games.py`, `tests/ledger/test_games.py`, and `test_game_after_the_verdict` in `tests/integration/test_node_verifier.py`.
