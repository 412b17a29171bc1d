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
format, so docs/reference/formats.md uses it. Its cost is a possible false alarm when a pass, challenge or verdict
behind a conviction was itself rejected.

A one-off transcription of the reduced rules agreed with the transition on simulator seeds 0 to 59: the
same `finalize`, commit and headers for all 359 final rounds, across 60 rollbacks and 73 rejected
commands, one of them a `finalize`.

## Manifest version 2

Records are positional and reject unknown fields, so a released record cannot gain one. Three ways to add
settings were considered:

| Option | Result |
|---|---|
| Append fields with defaults | Old bytes decode, but encode to other bytes, so the run id and the signature break |
| Convert version 1 to version 2 when loading | Certificates and replies must carry the original bytes for volunteers of 0.1.0, so both forms would travel together |
| Subclasses in a union whose tag is `format_version` (chosen) | The version was already the first element, so version 1 keeps its bytes. A property on the released class gives each new setting its old meaning |

Two checks of compatibility:

- Release 0.1.0 generated 400 random ledgers with untimely entries. The new transition gives the same
  rejections, epochs, convictions, audits and final rounds at every entry. Twelve of them are a fixture.
- A five-replica run of 0.1.0 with 42 hosts, 4 auditors and 20 readers of that release was stopped in round
  10 with a dispute open, and started with the new release, under load. A volunteer of each release
  took part until round 24. The cheater was convicted, none of 959 due slots was lost, the history checker of
  0.1.0 found no violation, `replay --reexecute` passed from round 1, and `fetch` of 0.1.0 worked. One run.
