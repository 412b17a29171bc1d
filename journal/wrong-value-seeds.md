# More seeds with wrong values (K11, C1)

Earlier work admitted that no batch of 10,000 such seeds had been clean, and that the faulty node's replies were never judged.

The simulator now judges a faulty replica's replies once it has restarted, and keeps every upload in the history. Aggregators and
referees are still judged only after the final restart of all nodes.

Seeds 30,000,000 to 30,003,999 ran with `--check-history`: 2,000 of `wrong_cache`, 1,600 of `wrong_message` and 400 of
`wrong_command`. None failed. They ran in batches of 250 on the then latest commit, all after the fix of
[early reveals](confirmed-reveals.md). The shared machine had no time for 10,000, and at the earlier rate of one failure in 5,000,
4,000 clean seeds prove little.

Settings, keys, the manifest and the counters of consensus have [their own checks](wrong-counters.md).
