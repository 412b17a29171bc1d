# The dashboard misled in several states

**Found by** an independent test of the dashboard in Chromium, by a model that had not written the code.

| Symptom | Cause | Fix |
|---|---|---|
| A ban and a pending probation both read "convicted" | The badge read only an active probation | They read "banned" and "probation pending" |
| A banned key's first conviction said only "returned on probation" | The note ignored later convictions | It adds "convicted again" |
| The throughput stayed at its last value at the backlog bound, also in `status` | It was measured up to the last commit | Status has none after a wait of two round lengths |
| "no round in progress" stood beside five open rounds | That text stood for any missing throughput | It reads "no current throughput" |
| After a hand-over, hosts seemed offline and rankings froze | Only the overview named the successor | Every page links to it |
| `hide-name` in a successor left the name in the old run, silently | Only `data exclude` named the parent | It names the parent too |
| A removed replica's page lacked a link to the new leader, and advised its own promotion | The URLs were cached for 60 s, and a replica that has just lost its vote looks like a new one | A change of the nodes renews the URLs, and the advice names its condition |
| Rounds with an advisory or a withdrawal were plain green | Only a round's own page read the incidents | The lists and the lineage mark them |
| A drain was invisible, and a missing page kept the last title | Neither was built | Both are shown |

**Unchanged.** For a checkpoint with an advisory, the overview names `--allow-advisory` beside the command and not in it, so that nobody copies it unread.
Its count of pardons is that of the convictions which a pardon ended, and omits a pardon that only lifts a probation. Rankings start with the participant's index, which identifies a row while ranks can tie.

**Cost.** The list of rounds also reads the incidents.

**Tests.** `tests/integration/test_dashboard_states.py`, whose checks edit the replies of a real run and each failed before. Also `test_status_has_no_throughput_while_new_rounds_wait_for_audits`
and `test_orders_about_participants_say_that_they_do_not_cross_a_hand_over`. Small changes have no test: the advice's wording, rows that froze after a tap, a cut name, two joined sentences, and a darker green, whose computed contrast is at least 4.7.
