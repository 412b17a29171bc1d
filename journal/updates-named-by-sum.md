# Updates were named only by their sum

**Found** by an independent check of clients' histories, by a model that had not written the code. A substitute exchanged
the first chunks of two updates, which keeps the aggregate digest, and was convicted. A new member then copied those fakes
from a member that lagged behind the rollback, and after two more replacements no member had the signed updates. A cache
kept the fakes under the final round's URL in the same way.

**Cause.** The URL names the aggregate digest, and repair checked only the sum. Two commits of a round can share it.

**Fix.**

- A request can name the commit's `seal_index`. Repair always does, and a member answers only for that commit.
- The updates of a non-final round are sent with `no-store` and without an ETag. A final round has one commit, so its URL is unique.
- A member whose compacted copy has the right sum no longer overwrites intact archived blocks that also have it. Both stay,
  and it reports `archive_conflict`. An upload segment may still overwrite them, because it was checked against the headers.

A member cannot check a compacted payload against its header: the update digest is a Merkle root over all stripes, and those
files have no proofs. Only `export`, which has all stripes, finds wrong copies that an earlier release stored.

**The URL without `seal_index`.** The first fix left it serving two contents, one before and one after the rollback, and only
narrowed the promise. It now answers `unavailable`, with the `seal_index` to use, until the round is final. A client of an earlier release
retries, and gets the final bytes. The project's own clients name the commit or read only final rounds.

Two other scripts read a non-final round's updates on the way, and now need `seal_index` for that read.

| Alternative | Why not |
|---|---|
| Serve the final bytes from the start, as the script of the find expects | They do not exist yet: the hosts compute them after the conviction |
| Redirect to the URL with `seal_index` | A client that follows redirects still joins ranges of two commits |
| Bind the URL to its first commit | The final round's URL would then fail for good |

**Tests.** `tests/aggregator/test_stale_views.py`, `tests/network/test_temporary_objects.py`, and the conflict in
`tests/aggregator/test_archive_losses.py`. **Cost.** Caches that an earlier release filled must be emptied once. A third party that reads non-final updates must add `seal_index`.

Once the simulator's readers named a `seal_index`, seed 31004577 (`wrong_cache`, `--check-history`) reported an untrue `not_found`. The reply was right: that
commit was abandoned, and a later one had the same sum. The history checker ignored `seal_index`. It now compares it, also for served ranges.
