# A referee's outage made two online parties look silent

**Found** by an independent test of games after verdicts, by a model that had not written the code. The referee was down for 60 s, with rounds of 3 s, while a game was open. After its return it logged that both parties had not answered, and the fraud proof was lost. An outage of 5 s gave the proof.

**Cause.** A party ended its polls after eight move timeouts without a question, even if every poll had failed, and never started them again.

**Fix.** After that time, an idle party frees its weights and its trace, and the game no longer delays its exit. It keeps polling for as long as it runs and the ledger lists the game.

**Cost.** Up to four failed polls per second for each open game and absent referee. A party that has exited meanwhile, such as a banned one, is still recorded as silent.

**Test.** `test_restarted_referee_plays_the_game_again`, with an outage of 20 move timeouts.
