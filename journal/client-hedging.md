# Hedged requests in the participant client

## Problem

A slot is due if its host finishes within 85% of the round. With 3 s rounds, that leaves 450 ms for the
commit, the poll reply, the delta and the upload together. A killed node refuses connections, which
costs one round trip. A machine that is cut off or powered off says nothing, and no ordinary timeout is
short enough. A timeout that is short enough fires on every request once the cluster is merely busy, and
the retries then add to the load.

## Method

Real replicas, aggregators and clients ran in the seeded simulator: five machines, 3 s rounds, 10 hosts.

- **Lost slots.** Every host takes 2,550 ms per slot. One machine's replica and aggregator fail during
  a four-round run: killed or silent, leader or follower, at seven points of the round. That makes 28
  runs and 1,120 due slots.
- **Overload.** No node fails, but every request is delayed by 150 to 450 ms. The figures are requests
  per host and round over ten rounds. The delay does not grow with the load, so this shows the
  amplification and not the collapse that would follow from it.

| Variant | Lost slots | Polls | Delta reads | Uploads |
|---|---|---|---|---|
| Failover only after about 20 s of silence | 161 | 1.05 | 1.05 | 1.00 |
| Hedging, but polls that wait 30 s | 158 | 1.05 | 1.05 | 1.00 |
| Hedge delay of at least 300 ms (1/10 round) | 22 | 1.00 | 1.00 | 1.00 |
| Fixed hedge delay of 60 ms (1/50 round) | 0 | 1.03 | 3.01 | 2.94 |
| The same, and uploads hedge after 1/4 of the remaining time | 0 | 1.09 | 3.04 | 1.00 |
| **The same, and never before 3 times the median latency** | **0** | **1.05** | **1.05** | **1.00** |

## Decision

- **A poll ends when news is due.** Hedging alone gained almost nothing (161 to 158), because silence on
  a long poll looks like a quiet round. A poll therefore waits until the round's deadline plus one hedge
  delay. The next round's opening normally answers it first, so this costs no request.
- **A hedge never aborts the first attempt.** The first reply wins. Each further attempt waits twice as
  long, and a hedged poll does not wait again.
- **Uploads hedge by urgency.** A host with 400 ms left asks a second aggregator after 100 ms. The
  majority, with seconds left, send once (2.94 to 1.00 uploads).
- **The median of the last seven latencies** raises the delay under sustained overload (3.04 to 1.05
  delta reads). A smoothed mean with its deviation, as in TCP, was not built: one slow reply during a
  failover would inflate it for the rounds in which hedging matters most.
- **A node that failed or lost a hedge goes last for 20 to 40 s.** The delta read thereby spares the
  upload its own hedge. Hosts in one fleet process do not share this knowledge, as real hosts could not.
- **The participant index selects a permutation of the nodes.** The hosts of a failed node spread evenly
  over the rest, so with 600 hosts and five replicas each survivor gets 30 new connections.

A round costs a host three requests: one poll, one delta read and one upload that waits for acceptance.
A small model's delta has since been [attached to the poll's reply](round-control-path.md).

## After a pause

A paused volunteer reads, on waking, the reply that announced an earlier round. That had three effects:

- Its next poll waited for that reply's remaining time. If the request was lost, the host missed the open round.
- It started to execute the closed round. An execution cannot be interrupted, so it delayed the right one.
- The pause counted as latency. Polls that end early give no samples, so nothing displaced that one.

| Option | Verdict |
|---|---|
| Count the remaining time from when the reply was due | Built first. It fixed only the first effect. |
| Poll again after any overdue reply | After an outage, that is one more request from every host. |
| Poll again, and drop the sample, if the call's hedge timer is over 250 ms late | Chosen. Only a pause or a starved client does that. It repeats once, so a starved client still gets its duties. |

A machine whose monotonic clock stops during suspension sees no late timer. Its poll ends when a keepalive probe
is answered with a reset; that was not tried on such a machine.

Reading the client found two more waits, each now with a test. An audit's download retried without limit after
the ledger had withdrawn the audit, and held the lock that the host's own load needs. A host also finished an
audit's interrupted snapshot before it applied the round's one delta.

## Limits

- Two silent machines, and links slower than the hedge delay, defeated this first design. See
  [the load test](load-test.md) for the changes.
- A host whose replica falls silent mid-round learns of a rollback only at that round's deadline.
  Substitutes cover its slots meanwhile.

## A first call on a new connection

In `launch.toml`, 4,000 readers arrive at once, and their first replies took 1.5 to 2.4 s behind TLS handshakes. 3,450 of them asked a second replica, which nearly doubled the handshakes.
A call without an earlier latency or a hedge delay of its own now waits 2.5 hedge delays once the node's machine has accepted its connection. A dead machine costs the same as before, and a paused process 1.5 delays more.
Reporting the connection as progress would also have postponed the retry timeout. The gain in that scenario was not measured.
