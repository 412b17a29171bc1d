"""The `[aggregator]` table of node.toml."""

from typing import Annotated

from msgspec import Meta, Struct

from roundledger.protocol.encoding import MEBIBYTE, Positive, Unsigned


class ArchiveSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """An existing bucket of an S3-compatible server, to which final rounds' updates move."""

    endpoint_url: Annotated[str, Meta(pattern=r"^https?://\S+$")]
    bucket: Annotated[str, Meta(min_length=1)]
    access_key_id: Annotated[str, Meta(min_length=1)]
    # A file that holds the secret access key, relative to the directory of node.toml.
    secret_key_file: str
    region: Annotated[str, Meta(pattern=r"^[a-zA-Z0-9-]+$")] = "us-east-1"
    timeout_ms: Positive = 30_000


class AggregatorSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # How often the report to the leader is repeated when nothing changes.
    report_interval_ms: Positive = 200
    # How long a call to another node may make no progress.
    peer_timeout_ms: Positive = 2_000
    # The delay before failed background work is attempted again.
    retry_interval_ms: Positive = 200
    # The memory for weights and deltas that are kept ready to serve, besides those of the head.
    cache_bytes: Positive = 1024 * MEBIBYTE
    # With less free space than this plus two rounds, the aggregator reports a full disk.
    min_free_bytes: Unsigned = 64 * MEBIBYTE
    # The rate at which stored files are read again to find damage.
    scrub_bytes_per_second: Positive = 16 * MEBIBYTE
    # The delay between the end of one pass over the stored files and the next.
    scrub_interval_ms: Positive = 60_000
    # Without an archive, every accepted update stays on this disk.
    archive: ArchiveSettings | None = None
