# Priorities on a node's link

**Problem.** Five machines with links of 25 Mbit/s and 50 ms buffers carried rounds that needed 12% of them. With 500 anonymous downloads of a checkpoint, 15 of 105 contributions
committed, and there were six elections; with 50 downloads, 60 to 75 committed. TCP divides a link by connection, and readers had hundreds.
Nothing may depend on a configured rate, and a machine's replica is another process than the aggregator that serves the downloads.

**Method.** Real nodes with TLS in network namespaces, CUBIC, a user-space router with a drop-tail queue per link, 15 hosts and 8 s rounds. All shared four cores of a busy machine.
The spare capacity is 88% of the five links, 13.75 MB/s. Each row is one run.

## Options

| Option | Verdict |
|---|---|
| A fixed number of simultaneous downloads | Not built. Ten per server already lost a third of the contributions, and ten slow readers would leave a fast link idle |
| Pause downloads while a relay or a delta is in flight | Not built. At real size one always is, although they use an eighth of the link. It also does nothing for the replica's process |
| Find the rate at which throughput stops growing | Not built. Socket buffers hide seconds of a slow link, and it cannot tell slow readers from a full link |
| The delay of pings between nodes | Not built. A single machine has no peers, and a private network between servers hides the public link |
| DSCP marks, or a kernel's low-priority congestion control | Not built. The first needs a queue that honours it, the second root |
| Pace downloads in the node, at a rate found from `TCP_INFO` of their own connections | Chosen |

A full link delays or drops the packets of nearly all connections, and a slow client only its own. So the node lowers the rate when two thirds of its samples show delay, loss or a backlog.
Round traffic is not paced by that estimate, which can be wrong. Its bytes are a debt that pauses the downloads at once, without waiting for a signal.

## What each step gave, with 500 readers

| Step | Contributions | Elections | Readers' share of the spare capacity |
|---|---|---|---|
| Before | 15 of 105 | 6 | |
| Smoothed round trip, +40% per 100 ms | 45 of 45, and then the nodes crashed on a closed socket | 1 | 37% |
| The round trip of only the latest acknowledgements; at most +15% | 44 of 45 | 0 | 47% |
| Quick return to the last congested rate; hosts' deltas unpaced | 75 of 75 | 0 | 63% |
| No decrease during a burst of relays in either direction | 75 of 75 | 0 | 72% |
| The same for 57 s each, with 50, 200 and 500 readers | 105 of 105 each | 0 | 78%, 79%, 78% |
| Slower growth above the last congested rate, for the proxy below | 105 of 105 | 0 | 57% |
| Decrease only after two congested intervals; refusals spread over 2.5 to 5 s; growth between the two | 105 of 105, twice | 0 | 79%, 77% |

`roundledger loadtest scenarios/download-surge.toml` has the same load on the proxy's links, with the real reader. Before, a round took about 55 s instead of 8.
Its goodput was 0.892 with the fast growth, 0.992 with the slow one, and 0.998 at the end, with one voluntary change of leader.

## Wrong guesses

- **The kernel's smoothed round trip lags by seconds** on a paced connection, which gets three acknowledgements per turn. The rate overshot to 7.9 MB/s on a link of 3.1, and then fell to 1.0.
  The number of acknowledgements between two readings lets one undo the smoothing.
- **Relays that arrive delay the readers' acknowledgements,** which looked like a full outgoing link, and lowered the rate every 2 s.
- **Clients that read nothing lowered the rate to its minimum.** An existing test with 200 of them timed out. A backlog now counts only on a connection that moves.
- **Growth must be slow just above the last congested rate.** Behind the load test's proxy, whose buffers hide a second of the link, a symmetric gain reached 14 MB/s on a link of 3.1, and caused two elections.
- **Refused readers came back in waves,** whose TLS handshakes filled the link for a moment and lowered the rate to a third of it.
- **Delayed acknowledgements looked like a queue.** A turn of 8 KiB is less than one segment on loopback or with jumbo frames, so the client acknowledged it after 40 ms. A real host on the server's machine
  got 9 to 22 Mbit/s, and four readers of 1 MiB ranges held the estimate at 0.7 to 5 MB/s. A turn now has at least two segments, and the same readers reach 320 MB/s in 4.5 s. Spurious retransmissions no longer count as loss.
- **The slow start cost round 1 on an idle link.** 51 hosts needed 200 MB of weights, and 26 of 117 slots were lost. While only participants wait, the first estimate now gains 60% per interval, and at the first
  congestion returns to its value of three intervals earlier. Two runs then lost 2 and 0 slots.
  A first version let readers inherit that estimate, and ignored round trips to loopback addresses. Rounds of the download surge then took 15 to 35 s instead of 8. Readers now start from the slow estimate, and the second change was dropped.
- **Readers that wait for a core acknowledge late,** by up to 40 ms. Twelve on the server's machine that read every 50 ms held the estimate at 4 to 13 MB/s. Delay and loss no longer count on a connection with loopback's
  segments and round trip, and the estimate reached 1,258 MB/s. The load test's proxy has Ethernet's segments, so its links still show them. The kernel does not tell a remote reader's late acknowledgements from a queue.
- **A queue without a known rate had no timeout,** on the assumption that the rate was growing. Repair and relays can disturb every sample, so that it neither grows nor falls, and a reader then
  reached its own timeout. That may be why one `fetch` exited with 5 beside a wiped aggregator; that run was not reproduced. The wait now ends after at most 9 s.

## Limits

With buffers of 5 ms, which hold ten packets, and the slow growth, 74 of 75 contributions committed with one election, and readers got 35%: every burst loses packets.
The first download after a start needs, by calculation, about 3.5 s to reach 1 Gbit/s. Without a configured rate, relays are not paced, so they can still delay consensus; see [full links](relays-on-full-links.md).
