# `audit --round` waited minutes for a silent cheater

**Found by** `tests/integration/test_ancestors.py`, which hung in five of five runs once [games continued after the verdict](games-after-verdicts.md).

**Cause.** The command stayed for the game, whose other party had left. The referee waits a move timeout for each answer, which is two round lengths.

**A wrong fix.** The test first got a move timeout of 5 s. That hid a wait that users would have had too, and was reverted.

**Fix.** Once it has the verdict, the command waits for each question only four times as long as its own audit took, and at least 10 s. A cheater that is slower than that leaves no fraud proof, and the game's entry then names the auditor as silent.

**Test.** That test, unchanged.
