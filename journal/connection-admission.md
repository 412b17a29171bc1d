# Admitting connections before their TLS handshake

`loop.create_server` tells a protocol of a TLS connection only once the handshake is done. The limit on
connections therefore missed unfinished handshakes, and the peer port had no limit at all. One address
could hold every file descriptor for 30 s at a time, including those that storage needs.

| Option | Verdict |
|---|---|
| Count in the protocol factory | It learns neither the address nor that a handshake failed |
| Accept in plaintext, then `loop.start_tls` | Not built: the hello can reach the plaintext protocol before the upgrade |
| An accept loop that hands admitted sockets to `loop.connect_accepted_socket` | Chosen. Both ports share it, and a refused connection costs no TLS state |

## A burst stalled the event loop

Measuring the new loop showed an older fault. When 1,000 clients connect at once, as after a restart, the
event loop answers all their hellos in one iteration, which lasts several election timeouts.

The first guess was to accept only eight connections per iteration. It changed little, because the
hellos arrive after the accepts. The listener now waits for each hello itself and then starts at most
eight handshakes per iteration, round-robin by address.

One process opened 1,000 loopback connections to another. Each variant ran three times, alternately with
`create_server`, on a loaded machine. The figures are the server's CPU time.

| Listener | Per plaintext connection | Per TLS connection | Longest delay of a 5 ms timer, with TLS |
|---|---|---|---|
| `create_server` (six runs) | 22 to 32 us | 3.2 to 4.4 ms | 601 to 1,939 ms |
| Eight accepts per iteration | 46 to 55 us | 3.5 to 4.1 ms | 512 to 1,354 ms |
| Eight handshakes per iteration | 54 to 76 us | 3.1 to 4.7 ms | 58 to 307 ms |

The client's last handshake message is not paced, which probably explains the remaining delay. These
handshakes predate the [limit on the key exchange](outage-recovery.md), which made them ten times cheaper.
