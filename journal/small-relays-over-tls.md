# Relays of small updates stalled aggregators inside TLS

**Found** in [a run of 20,000 hosts](faults-among-twenty-thousand-hosts.md), by a model that had not written the code. After a power cut, four aggregators stalled for 1.9 to 3.0 s, each in `ssl.SSLObject.read` or `write` on a peer connection.

**Cause.** A relay has two buffers per update, so that no large payload is copied. Each buffer became a TLS record, and each record releases the interpreter lock at both ends. The store's threads were parsing records at the time, and a thread that takes the lock keeps it
for up to 5 ms. One callback handles megabytes, so with updates of 1.3 kB it released the lock thousands of times. The stacks show where the loop waited; that it waited for the lock is an inference.

**Fix.** A frame whose parts average at most 16 KiB is joined first. Two relays of 300 such updates beside a busy thread stalled a loop for 0.10, 0.31 and 0.11 s before, and for 0.01, 0.08 and 0.07 s after, in alternating runs on one machine. The stalls of seconds were not reproduced there.

`encode_buffers` could have joined them, but it also produces the bytes of the state's digest.

**Cost.** One copy of a frame that has only small parts. The fix has not run at that size.

**A second bug** in the same logs: after a stall, a connection's timer ran seven times between a TLS transport's loss of its socket and `connection_lost`, and logged an `AttributeError`. The timer now skips such a transport.

**Tests.** `tests/network/test_peer_frames.py`.
