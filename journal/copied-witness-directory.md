# A witness on a copy of its directory

**Problem.** An older copy lacks later cosignatures, so a witness on it could sign a second checkpoint of a forked run. [The first design](witnesses.md) said that no local rule
can detect that. This was wrong for copies of files: replicas already detect them by a file's change time.

| Option | Result |
|---|---|
| Ask the run what the witness has signed | Rejected. The run is the party that a witness distrusts |
| Sign only rounds that become final after the start | Rejected. A fork can go back, and finalize a signed round again |
| One stamp, written with the key | Rejected. `rsync` skips the unchanged file when it restores over the directory |
| **A new stamp before each batch of cosignatures** | Chosen. It costs three small synced writes per batch |

A real move looks the same, so `--moved` declares the copy to be the latest. A snapshot of the whole volume keeps change times, and stays undetectable.

**Test.** `test_witness_refuses_an_older_copy_of_its_directory`, with a plain copy and a restore that skips unchanged files.
