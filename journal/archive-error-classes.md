# Which errors of the archive mean a loss

**Problem.** Every error except throttling counted as a loss if it lasted 20 s while a probe worked. A mock store that answered 403 `InvalidObjectState`, as AWS does
after a transition to Glacier, made the referee re-execute all 20 contributions and the members overwrite every object. A denied prefix, a disabled KMS key and a
proxy that times out on large bodies do the same.

| Option | Verdict |
|---|---|
| Exempt `InvalidObjectState` | It fixes one code of an open-ended list |
| Count only `NoSuchKey` and wrong bytes | SeaweedFS reports lost data as `InternalError` or a truncated body, so [real losses](archive-object-losses.md) would stay |
| Count those two as well, and nothing else | Chosen. In both the store accepted the read and failed to produce the bytes, and the repair only writes verified bytes again |

A cold object causes no backoff, or the scrubber would keep all reads failing. For other refusals the probe ends the backoff.

**Versioned buckets.** A deletion without a version only adds a marker, so retention freed nothing, silently; every Backblaze B2 bucket is versioned.
If the reply names a marker, the versions of that key are now listed and deleted, markers last. Asking for the bucket's versioning first would need another permission for every owner.
A refusal is reported and not retried, because a locked object must not keep a disk full. Overwritten versions stay: they are small indexes and repaired blocks, and the new write may be unsynced.
