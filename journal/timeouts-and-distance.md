# Timeouts that follow the distance, and blame that follows the loss

## Problem

With replicas 80 to 150 ms apart, one retransmission silences a leader for longer than the election timeout of 250 ms, and the manual told operators to raise it by hand.
The timeouts also followed only the manifest's `start_host_count`, so a run that grew to thousands of hosts kept those of a small one. On full links, queues made
leaders hand over two to four times a run. And 10% packet loss at one machine marked four healthy aggregators `cut_off`.

## Decisions

| Subject | Chosen | Not chosen |
|---|---|---|
| The round trip | The leader takes it from its heartbeats, and tells each follower. The estimate falls to any lower sample and rises by 1 ms per reply | Pings of their own add traffic. A follower's estimate from echoed times is off by up to a heartbeat interval. A mean follows queues |
| The timeout | Four round trips, to the nearest majority or to that follower. Below 63 ms nothing changes | The farthest replica would let one slow machine lengthen every failover |
| Hand-over | Only after every probe of a whole round length was slow, because load recurs with the rounds | A larger margin also keeps a distant leader. The minimum of a second's samples does not outlast a queue of ten seconds |
| `cut_off` | Of a failing pair, the node with more failing peers in the last minute, or else with more jitter | The latest probes alone show one pair at a time, which blames both |

In a simulation of three regions with 1% loss and in-order delivery, a follower lost its leader within 30 s without the first two rows, and none did with them.
The price of the third is one round with a slow leader.
