# The demo convicted without naming the false operation

**Found** by `make test` on two loaded cores. `test_demo_convicts_exactly_the_cheaters_and_its_export_replays` missed
`step1/layer1.mlp.up` in the output. That run's ledger had both convictions and no fraud proof, and the referee logged the end of each game
at the instant of its conviction.

| Cause | Fix |
|---|---|
| A finished re-execution waits for the game only for `prompt_game_ms`. The demo had raised the move timeout to get 3 s, which a slow machine exceeds | The demo's referee waits for the end of the game. Move timeouts still bound it |
| A game ends when one party is convicted. If one cheater had challenged the other, the first conviction cost the second its proof | The demo's cheaters do not audit |

The second cause appeared in two of three runs after the first was fixed. The referee's defaults are unchanged, because a party must not buy time with slow moves.

**Test.** `tests/integration/test_slow_demo.py` delays each move of one cheater by 2.4 s. Without the fixes, neither conviction had a proof.
