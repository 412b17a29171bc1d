# Repairs after the loss of a group run in the order of their rounds

## Problem

`scenarios/group-loss.toml` failed at its full size of 600 hosts, although its small form passed.

The first run restored one round in 80 s, and the load test's export gave up after 60 s. The first guess, a slow
path in the aggregator, was wrong: timers showed that the referee was idle. The load test paces a referee like its
fastest hosts, here 0.3 s per execution, and 550 executions on two threads take 82 s. The scenario was written when
referees were instant, so it now says so. The integration test that shrinks it keeps the paced referee.

The second run restored seven rounds in 31 s, needed 30 s for round 8, and did not finish round 9 in 90 s.
The files' times showed that stripe 1 was one round ahead of stripe 0. A re-execution needs every stripe of the
previous round's weights, so stripe 1's requests could not succeed yet. The referee admits three repairs at a time,
in order of arrival, and each of those waits for the aggregators before it fails. They were retried at once, and
starved the requests of stripe 0, which alone could restore those weights.

## Options

| Option | Result |
|---|---|
| Fail such a request at once | Not built. An aggregator cannot tell weights that it is about to derive from those that await a repair |
| Let an aggregator wait for all of its own stripes | Not built. Other stripes can belong to other groups |
| Rank repairs by round | Three seeds on eight cores: commits resumed after 41, 38 and 43 s, with no violation |

The stall was seen in one run of one before the change, and its cause was inferred from the files, not traced.

## Left

Aggregators ask the first healthy referee for every repair. Spreading them over all referees would divide the time
of a repair by their number.
