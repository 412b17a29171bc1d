# The index of an export

## Problems

- A repeated `export` applied the whole ledger and summed every round again to find damaged files.
- An export's snapshots are encoded ledger states. The first change to `LedgerState` after the release made
  every released export with a snapshot fail in `replay`. The released fixture was too short to have one; the
  new fixture showed it at once.
- `replay` decoded a snapshot before the span that proves it had run. A forged one of 286 MB took 4 GB.

## Choices

`index.bin` holds one digest of all files, as they were when `export` had verified them. If it still
matches and the certificate is unchanged, the command is done; with new rounds, the old ones are not summed
again. Any mismatch takes the old path. A digest per file would make repair cheap too, but would outgrow a
record file at 48 stripes and 10,000 rounds. Sizes and modification times would miss a flipped bit.

The index also names the layout of the state, and replay ignores snapshots of another one. They only buy
parallelism, so a migration would not be worth its code.

A snapshot above 4 MiB, and above twice the last large true one, now waits for the span before it. The forged
snapshot is refused in 0.9 s and 55 MiB. A limit from the ledger's size was the first idea, but a long
ledger would allow anything.

## Measurements

`benchmarks.repeated_export`: one version 1 run of 2,400 rounds and 50 hosts, served and exported by each
version, alternately, on an idle 32-core AMD EPYC. Whole commands, in seconds.

| | 4a58692 | 64212b8 |
|---|---|---|
| Repeated export | 10.0, 13.2, 13.6 | 1.56, 1.44, 1.39 |
| Hashing the 60 MB in one thread | 0.14, 0.13, 0.10 | 0.10, 0.12, 0.10 |
| First export | 16.6, 19.5, 19.3 | 22.4, 22.4, 23.6 |

The repeated export is 9 times faster, and still 1.3 s above hashing. That includes the command's start and
connection, and was not profiled. The first export became 16% slower. It now hashes all files once more,
and the servers changed too; the cause was not isolated.

## Mutation testing

To save time, all forks of the mutation runner first shared one finished export. One test then "killed" the
last 88 mutants, whatever they changed, so the shared files had evidently been altered. Those results were
discarded, and each fork got a copy. The rerun found that nothing tested the signature of a logged challenge.
Check which test kills a mutant, not only that one does.

## The rest of a repeated export

A profile showed two costs: `pathlib`, a 256 kB buffer and a thread switch for each of 2,400 small files, and 0.6 s of
imports. `hash_content` now walks with `os.scandir` and uses threads only for large files. Its digest is unchanged.
In three alternating runs on a shared machine it took 0.071, 0.071 and 0.072 s, against 0.47, 0.44 and 0.32 s. That is
below the 0.09 s of a plain loop over the files. The whole command took 0.73, 0.65 and 0.66 s, and its imports alone
0.63, 0.89 and 0.63 s. They do not grow with the run, and aiohttp and NumPy are about half of them, so they stay.
