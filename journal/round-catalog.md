# One owner for the state of a stored round

**Problem.** A stored round's condition was seven sets and three cursors, which nine files wrote. Their invariants were implicit: a round with only its sum had to be irreparable,
and an irreparable one incomplete, although a late recomputation could mark a completed round. Eleven loops listed, ordered and retried final rounds in their own ways, and two scrubbers also repaired.

**Design.**

| Part | Owns |
|---|---|
| `store/catalog.py` | One of five states per round, with a table of ten transitions; the requested tasks; the cursors |
| `repair/queue.py` | Listing, ranking, workers, retries and logging. A `Repair` only lists its rounds and repairs one |
| `repair/scrubber.py` | The passes. A check only reports |
| `repair/maintenance.py` | Which of these a stripe's settings need |

| Option | Verdict |
|---|---|
| One heap with shared workers | Rejected. A hanging archive would take every worker, and a re-execution can need a delta that a less urgent repair must derive first. Each kind has its own workers, and optional copies wait for urgent rounds |
| Push a job at each event | Rejected. A round's rank depends on how far the replay has come, so rounds are ranked when they are listed |
| One pass over all objects | Rejected. The archive's rate is in requests and the disk's in bytes, and an outage would stop the checks of the disk. There is one pass per medium |

**A wrong guess.** Starting with eight workers let a new member copy old rounds before its state transfer had claimed the link, and `test_catch_up.py` failed. Repairs start with one worker.

**Cost.** No lines were saved: the loops were short, and the queue is as long as they were together. Backups now share the disk's pass and rate instead of having their own. No file format changed.
The snapshots, the non-final rounds, the evictor and the dataset keep loops of their own.
