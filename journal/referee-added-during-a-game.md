# A referee that is added during a game logs its parties as silent (open)

**Found by** an independent test of disputes, by a model that had not written the code. It killed the only referee after a verdict, and added another. In two of two runs, the `game` entry named both online parties as silent, and `proof` exited with 1.
With a restart of the first referee instead, the game was proved. No standing or credit changes.

**Cause.** A party polls the referees that it knew when it joined the game. It also learns new URLs only at its next refresh, after 5 to 300 s, and the new referee's move timeout does not wait for that.

**A failed fix.** Polling added referees made the auditor answer, but the cheater was still logged as silent, probably because it lacked the URL. A complete fix also needs a refresh after a failed poll, or a longer first timeout at a new referee.

**Test.** The expected failure of `test_another_referee_plays_the_game_of_a_lost_one` in `tests/referee/test_late_games.py` shows only the first cause.
