# Summing rounds again

## Problem

A conviction that taints nothing only removes one update from each non-final round. At 1.2 billion parameters,
adding the other 599 again costs 4.4 ms per payload: 2.6 core-seconds per stripe and round, or 95 for the nine
stripes of a machine and four rounds. Larger batches do not help much (3.6 ms in batches of 120), because
decoding alone takes about 2.8 ms.

## Options

| Option | Per stripe of 25 million parameters and round | Verdict |
|---|---|---|
| Add the updates again | 2.6 s, and 245 MB read | Still the fallback |
| Keep sums in memory | 100 MB | 3.6 GB per machine for four rounds, and lost at a restart |
| Keep sums on the disk, and subtract (chosen) | 25 to 100 MB, at the narrowest integer width | Written after the delta's distribution, and only if there is room |
| Advance a snapshot of the final round at each finalization | 250 MB read and written, and a second optimizer step | Halves the stored sums, but doubles the disk's writes |

A stored sum names its updates, so one that a rollback has made stale is still a starting point. It is checked
against its aggregate digest when it is loaded. Sums also replace the updates of final rounds in a replay, which
lets those move to the archive at once.

All sealed rounds are derived in a row and reported together. Only the last state must stay in memory, so a
large model needs no more of it for four rounds than for one.
