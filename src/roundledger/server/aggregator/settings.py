"""The `[aggregator]` table of node.toml."""

from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from roundledger.network.tls import normalize_url
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MEBIBYTE, Positive, Unsigned
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.mirror import MirrorUrl
from roundledger.protocol.signatures import SigningKey


class ArchiveSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """An existing bucket of an S3-compatible server, to which final rounds' updates move."""

    endpoint_url: Annotated[str, Meta(pattern=r"^https?://\S+$")]
    bucket: Annotated[str, Meta(min_length=1)]
    # Omit it for temporary credentials. `secret_key_file` then holds JSON with AccessKeyId,
    # SecretAccessKey and SessionToken, and is read again while the node runs.
    access_key_id: Annotated[str, Meta(min_length=1)] | None = None
    # A file that holds the secret access key, relative to the directory of node.toml.
    secret_key_file: str = "keys/archive.secret"
    region: Annotated[str, Meta(pattern=r"^[a-zA-Z0-9-]+$")] = "us-east-1"
    timeout_ms: Positive = 30_000
    # Accepts an http:// endpoint on another machine, whose replies anyone on the path can forge.
    allow_plain_http: bool = False
    # "virtual" puts the bucket's name before the host name of `endpoint_url`.
    addressing_style: Literal["path", "virtual"] = "path"


class MirrorSettings(ArchiveSettings, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """An existing bucket that anyone can read, from which clients download deltas and weights."""

    # Where clients read the bucket: its own address, or that of a CDN in front of it.
    public_url: Annotated[str, Meta(min_length=1)]
    # A file that holds the secret access key, relative to the directory of node.toml.
    secret_key_file: str = "keys/mirror.secret"
    # The owner's signature of `public_url`, from `init` or `roundledger amend mirror-url`.
    public_url_signature: Annotated[str, Meta(pattern=r"^([0-9a-fA-F]{128})?\Z")] = ""


def format_mirror_url(public_url: str, run_id: Digest) -> str:
    return f"{normalize_url(public_url)}/{run_id.hex()}"


def sign_mirror_url(public_url: str, run_id: Digest, owner_key: SigningKey) -> str:
    """Return the value of `public_url_signature`."""
    statement = MirrorUrl(url=format_mirror_url(public_url, run_id))
    return owner_key.sign(run_id, statement).signature.hex()


def _identify_bucket(settings: ArchiveSettings) -> tuple[str, str]:
    return settings.endpoint_url.rstrip("/").lower(), settings.bucket


class AggregatorSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # How often the report to the leader is repeated when nothing changes.
    report_interval_ms: Positive = 200
    # How long a call to another node may make no progress.
    peer_timeout_ms: Positive = 2_000
    # The delay before failed background work is attempted again.
    retry_interval_ms: Positive = 200
    # The memory for weights and deltas that are kept ready to serve, besides those of the head.
    cache_bytes: Positive = 1024 * MEBIBYTE
    # The free space to keep beyond what the aggregators of a file system reserve.
    min_free_bytes: Unsigned = 64 * MEBIBYTE
    # The rate at which stored files are read again to find damage.
    scrub_bytes_per_second: Positive = 16 * MEBIBYTE
    # The delay between the end of one pass over the stored files and the next.
    scrub_interval_ms: Positive = 60_000
    # Without an archive, every accepted update stays on this disk.
    archive: ArchiveSettings | None = None
    # A second bucket, at another provider or site, for the backups. A short disk deletes a backup
    # only once this bucket has it.
    backup_archive: ArchiveSettings | None = None
    # True declares that the archive keeps an independent copy of every object, so that a short disk
    # may delete backups without a `backup_archive`.
    is_archive_replicated: bool = False
    # Local copies stay until the archive has kept theirs for this long. A store can acknowledge and
    # serve unsynced bytes, which Linux writes back within 35 s.
    archive_durability_ms: Unsigned = 60_000
    # The rate at which archived objects are checked for loss.
    archive_scrub_requests_per_second: Positive = 4
    # Keeps the sum of each archived round as a backup. Turn it off only if the archive cannot lose
    # data. See journal/archived-round-backups.md.
    keep_backups: bool = True
    # Fully re-executed rounds lose their updates once this many later rounds are final. That stops
    # nearly all growth of storage, but their replay then takes a re-execution, so it is off by
    # default. Set it if storage costs more than that. See journal/aggregator-retention.md.
    retention_rounds: Positive | None = None
    # Uploads a round's sum at finality, and its updates only if retention keeps them.
    # `init` sets this and `retention_rounds` for a large, fully audited run with an archive. Other
    # runs keep their updates, so that anyone can check any sum. See journal/compact-sums.md.
    archive_sums: bool | None = None
    # Without a mirror, the aggregators send every delta and all weights themselves.
    mirror: MirrorSettings | None = None
    # The processes that serve clients. By default, only thousands of small uploads get any.
    gateway_count: Annotated[int, Meta(ge=0, le=64)] | None = None

    def __post_init__(self) -> None:
        if mirror := self.mirror:
            try:
                normalize_url(mirror.public_url)
            except ConfigurationError as error:
                raise ValueError(f"mirror.public_url: {error}") from error
            private = filter(None, (self.archive, self.backup_archive))
            if _identify_bucket(mirror) in map(_identify_bucket, private):
                raise ValueError(
                    f"mirror needs a bucket of its own, because anyone could read the archived "
                    f"updates in {mirror.bucket!r}"
                )
        if self.archive_sums and not self.retention_rounds:
            raise ValueError("archive_sums needs retention_rounds")
        if not (second := self.backup_archive):
            return
        if not (self.archive and self.keep_backups):
            raise ValueError("backup_archive needs an archive, and keep_backups = true")
        if _identify_bucket(self.archive) == _identify_bucket(second):
            raise ValueError(f"backup_archive and archive are the same bucket, {second.bucket!r}")

    def sign_mirror(self, run_id: Digest, owner_key: SigningKey) -> "AggregatorSettings":
        if self.mirror is None:
            return self
        signature = sign_mirror_url(self.mirror.public_url, run_id, owner_key)
        return replace(self, mirror=replace(self.mirror, public_url_signature=signature))

    def list_archives(self) -> list[ArchiveSettings]:
        return [item for item in (self.archive, self.backup_archive, self.mirror) if item]
