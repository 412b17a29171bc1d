# Reading the code against its libraries

## Problem

The simulator replaces sockets and disks, and the other tests use fast loopback links and well-behaved
peers. Neither shows where the code assumes something that a library does not do. The network, storage,
archive, checkpoint, codec and public request code was therefore read against uvloop 0.24, httptools 0.9,
botocore 1.45, Numba 0.68, msgspec 0.23 and safetensors 0.8. Figures are from a shared machine with a
load average near 90, and are single runs unless stated.

## Mismatches fixed

| Assumption | What happens | Fix |
|---|---|---|
| A returned write is progress | The kernel and the TLS layer accepted 3.4 MB unobserved. With the 20 s stall timeout, a large upload below 170 KB/s could time out while it moved | `TCP_NOTSENT_LOWAT`, a 64 KiB write buffer and 64 KiB writes: 0.2 MB unobserved |
| `make install` keeps kernels fresh | Numba hashes only the kernel's own file, so an upgrade without `make` ran old callees and constants | The cache file's name has a hash of all dependencies |
| A request count bounds CPU time | 600 signed headers take 10.4 ms as JSON and 0.27 ms as MessagePack, so 25 anonymous reads outlast an election timeout | `max_json_ms_per_second`, divided by address |
| 32 threads leave one for `fsync` | Anonymous reads of old entries entered the same queue without a limit | Four at a time |
| Each response is final | llhttp completes a message for a 1xx. The call failed, and the connection could return to the pool with the real response still due | Skip informational responses |
| Chunked bodies are refused | Only for POST, and after a callback per chunk | Refused at the end of the head |
| At most 64 headers | Repeated names counted once | Count every header |
| An ignored `Upgrade` is harmless | httptools skips the body, which read as a truncated request | An error that names the cause |
| `should_keep_alive` decides | An HTTP/1.0 client also needs a confirming header | Close after one request |
| botocore raises its own errors | A TLS error within a body is urllib3's, which the archiver treats as fatal. The body had no size limit | Every failure is `unavailable`; reads end after one block |
| A missing object gives `NoSuchKey` | AWS answers 403 without `s3:ListBucket` | Documented |
| A directory's parent can be synced | Opening it needs read permission. The lock also created ancestors without syncing them | Skip an inaccessible parent; sync new ancestors |
| `save_file` writes in place | It leaves a file of mode 0600 | Restore the mode |

The shorter writes cost CPU. For a 7 MB upload, client and server together, the best of 40 in three
alternating runs went from 33, 24 and 29 ms to 35, 35 and 35 ms with TLS, and from 9, 17 and 6 ms to
10, 12 and 10 ms without. Bodies up to 256 KiB are still one write. A stalled TLS download now holds
606 KiB instead of 1,030 KiB.

## Wrong guesses

- msgspec might allocate an array from its declared length. Versions 0.19 to 0.23 reject 2^32 - 1
  declared elements in microseconds.
- botocore might leak its XML parser's error for an HTML 403. It does not.

## Read without a finding

Short writes, rollback after a failed `fsync`, and the order of sync and rename. The TLS pin, the peer
handshake's direction binding, and the separation of routed and internal endpoints. No log call names a
secret, and tracebacks show no locals. Every codec kernel is behind a size check, and top-k clamps its
counts and indexes. The referee runs NumPy on inputs of checked size and range. The archive never lists,
so it has no paging.

## Not fixed

The first four were [fixed later](client-limits.md).

- A waiting TLS upload holds 0.9 to 1.1 MiB of buffers, bounded only by `max_connections`. Charging buffers
  to a share would lower that bound about fivefold, by estimate, but would also throttle thousands of hosts
  behind one address. docs/reference/security.md gives the sizing.
- MessagePack reads are limited by count, not by time. Anonymous long polls for entries and questions
  all wake on every change.
- Anyone can fill the queue of 32 weight rebuilds, each linear in the number of rounds.
- A client that delays the rest of its TLS hello bypasses the pacing of handshakes.
- Numba numbers cache files without a lock, so two processes that compile different signatures of one
  kernel at once can collide. The warm-up avoids that.

## The specification

The verifier in examples/node_verifier was written from docs/reference/formats.md and its vectors before any source
was read. It accepted the vectors and a released export on its first run. The page had left six details
implicit, among them the first sequence number and which Ed25519 signatures count as valid.
