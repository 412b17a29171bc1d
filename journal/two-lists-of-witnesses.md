# `fetch` failed with two lists of witnesses

**Found by** independent tests of verification and of field conditions, by models that had not written the code.

| How it showed | Cause | Fix |
|---|---|---|
| Status 5 although both lists had cosigned round 4, if the owner's list lagged further | `fetch` stepped back only once | It steps back until every list has a majority. A witness that claims a later round than one that it does not sign no longer counts |
| Status 5 for a listed witness that had moved, although `--witness` gave its new URL | The manifest's URL replaced the user's, and each witness's error was discarded | Every URL of a key is asked, and the message has the errors |

**Tests.** `test_fetch_steps_back_for_each_list_of_witnesses` and `test_witness_of_both_lists_is_asked_at_the_given_url` in `tests/watch/test_commands.py`.
