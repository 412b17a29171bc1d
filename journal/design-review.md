# Reading the whole source for design

## Problem

The packages were written in parallel. All of src/ was read for layering, repeated logic, dead code
and naming. A clone detector and vulture were run as well.

## Changes

| Finding | Change |
|---|---|
| Nodes imported task scopes from `client`. The clock had two functions, and a timed wait three copies | `concurrency.py`. Clients now read whole milliseconds |
| Payload sizes were derived in several modules, as was the size of a weight | `training/layout.py`, `WEIGHT_BYTES` |
| The tested `apply_delta` was not the one that clients ran | One function |
| Copies of the warm-up round, an LRU cache, the majority, the oldest round, the endpoint list and the mebibyte | One of each |
| Packages of up to 30 modules had no starting point | A map in each docstring |
| Nothing kept node roles apart, or the leader's heuristics out of the transition | Two import contracts |
| A slow download retained a whole stripe | See [client limits](client-limits.md) |

Subpackages were rejected for the replica and the aggregator: their groups share one `Stripe` or `Applier`,
so directories would lengthen imports without adding a boundary.

The tools found almost none of this. The clone detector's 60 best pairs were record declarations, imports and
argument lists, and vulture listed callbacks, commands and serialized fields.

## A second reading, after the speed work

The speed work added threads on sockets, uninitialized receive buffers, shared TLS buffers, forked replay
workers and deferred verdicts. Its changes were read again, with the ledger and most of the servers and the client.
Each of these faults passed the test suite, and was reproduced before it was fixed.

| Fault | Why no test saw it | Change |
|---|---|---|
| The referee deferred a verdict if its dispute held any round. An older round then became final with a pass of the key that the referee had already disproved | The accused took part in every round | It defers only while the oldest round is held, and never an advisory |
| The S3 client cut each read at 4 MiB. A larger delta never matched its read-back, so no round was archived | The in-memory archive had no limit | The caller passes the limit, and both archives apply it |
| A relay thread left 1 MiB unsent in the kernel, where it shows no progress. At 500 KB/s, a 3 MB batch timed out after 2 s; the multiplexed connection delivered it | Capped links were tested only on that connection | At most one fragment of 256 KiB stays unsent |
| Parallel replay authenticated the chain last. It refused all of 1,091 edited ledgers, but reported 33 as a false signature or an unknown participant of the run | Edited files failed their checksum first | After any error, the chain is checked and reported first |
| Upload pacing put every upload in one queue before authentication, so an upload waited behind all 1,000 requests of another address | The benchmark's hosts share one address | Each address has at most twelve in that queue |
| Duties said "round 1 is sealed" while the commit waited for lost aggregators | Only status was tested in that state | The leader's reason comes first, as in status |

Two of these come from a second implementation that lacked a limit of the first.

The new code relies on two properties of its libraries, and both hold. Without `read_ahead`, OpenSSL takes
one record at a time from a BIO, so connections can share one. uvloop's TLS layer fills the buffer of one
`get_buffer` call before each `buffer_updated`, so a peer message can be received in place.

The [rewritten tests](deterministic-tests.md) were checked by breaking the production code:

| Mutation | Caught by |
|---|---|
| A trace commitment that depends on the process | The restarted volunteer |
| The backlog bound or the history bound is one too high | The bound tests; the first also by the fleet test |
| A reopened round keeps contributions on the old base | The scenario with leader kills |
| A false pass convicts nobody | The attack by auditors, as a timeout |
| A convicted substitute's slot stays filled | The ledger's rollback tests only. The simulated attack with a forging substitute missed it before the rewrite too |

Ordering the participants of the small scenarios could have emptied their rounds. In one run of each of two
scenarios, the final rounds held 66 and 100 contributions with the ordering, and 66 and 105 without it.

## A third reading: consensus, training, the commands, verification and storage

Every line of `consensus`, `training`, `cli`, `owner`, `verify` and `storage` was read. A built wheel was
then used as the docs describe, with about 90 commands, most of them mistaken on purpose.

| Finding | Found by | Change |
|---|---|---|
| `fetch --allow-non-final` returned before the advisory check. It wrote weights built on a proved fake, and said only "not final" | Reading; a test reproduced it | Both paths call one check |
| After `init --from CHECKPOINT --draft`, the documented `init DIR` signed a run with random initial weights and no parent, without a warning | Use | The parent is a table of the run file, and `create_run` loads it |
| The holder of a `both` invite who joins without `--audit` can stop finality, and was not told | Reading the docs | `join` prints a warning |
| One host reads only one of 32 shards by default; its loss stopped at 2.7 | The dashboard | The first example and the run file say so |
| Only `init` printed the owner key, which every downstream command needs | Use | `status` prints it |
| An `init` option that is not UTF-8 ended in a traceback | Use | An error that names it |
| `init` with options on a signed run advised editing `run.toml` | Use | It says that the directory is in use |
| `verify` on an export printed a missing path twice; a mistyped command printed the whole help | Use | Messages that name the next step |
| A decorator rewrote the signatures of `join` and `audit` | Reading | Two plain signatures, which repeat seven parameters |
| A test asserted the absence of a phrase that no code prints | Reading | It asserts the real line |
| Two test processes ran `npm ci` in one directory | A failure | Each has a copy |
| The majority, the size of a weight and the first round with a fake each stood twice | Reading | One of each |

`consensus` was compared with the rejoin rule clause by clause, and the codecs and the optimizer with
their stated ranges. Neither reading found a fault. The clone detector's best 40 pairs were declarations,
import lists and argument lists again.

A training text and a run file were saved in 54 other ways. Line ends of CRLF and a byte-order mark change
nothing. A text that differs in other bytes, such as trailing spaces or bare CR, is another dataset, as it
must be for a byte-level model. Each refused run file got a message that names the cause.

## Left as it is

- The history checker repeats ledger rules on purpose, and the NumPy operations repeat the kernels.
- `ReadIndexBatcher` resembles `Batcher`, but returns a value and retries for its remaining waiters.
- Three ranged downloads differ in purpose: parallel and resumable, streamed to a file, and from one peer.
- `RecordLog` and the weights cache keep their own few lines of LRU order, since both also remove or scan keys.
- Three benchmarks compute a percentile in one line each. benchmarks/flower_round.py has 474 lines, and
  imports nothing of this project.
