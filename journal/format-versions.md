# Format versions and the independent verifier

## A later version must not look like damage

Every format had a version, but nodes repair whatever they cannot read. Following each reader's error
path for version 2 showed:

| Data | What happened |
|---|---|
| A record frame | The error was a `StorageError`, which several callers handle by rebuilding or retrying |
| The replica's log | Recovery truncated the tail before the version in `log/state` was read |
| A replica's snapshot, a volunteer's weights | Ignored as damaged, then overwritten |
| An export's ledger files and certificate | `export` downloaded them again |
| TOML files | A later file's new key gave "unknown setting" |
| Manifest, checkpoint, load-test history | A decoder's message about an enum value |

`FormatVersionError` is now outside the storage errors, and the version is decoded before the other
fields. The manifest is the exception: it is nested in other records, so its version is checked after
its fields decode. A release that changes its layout must also raise the version of the files that
hold it.

Derived data could have been rebuilt silently. It is refused too, because it shows that a later
release has used the directory.

The compatibility fixture is an archive and not a directory, because git does not keep the mode 0600
that key files need.

## Rejected commands carry no mark

A second implementation cannot tell from an entry whether it took effect. The options were to specify
the whole transition (about 1,900 lines of Python), to export a list of effective entries beside the
ledger, or to state reduced rules whose result is compared with the certificate. The last needs no new
format, so docs/formats.md uses it. Its cost is a possible false alarm when a pass, challenge or verdict
behind a conviction was itself rejected.

A one-off transcription of the reduced rules agreed with the transition on simulator seeds 0 to 59: the
same `finalize`, commit and headers for all 359 final rounds, across 60 rollbacks and 73 rejected
commands, one of them a `finalize`.
