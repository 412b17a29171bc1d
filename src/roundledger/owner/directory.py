"""The layout of a run directory, and its public part."""

import fcntl
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from roundledger.network.tls import CertificateId, ServerTrust
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.manifest import Run
from roundledger.protocol.node_set import NodeSet
from roundledger.protocol.rpc import NodeRole
from roundledger.server.config import MANIFEST_FILE, NodeDirectory, read_manifest
from roundledger.server.node_table import read_node_set
from roundledger.storage.disk import FileDisk
from roundledger.storage.local_files import read_record_file, write_file, write_record_file
from roundledger.storage.settings_files import format_settings, read_settings
from roundledger.storage.staging import STAGING_NAME, check_unused

_REVOCATIONS_KIND = "revoked-certificates"
_EARLIER_STAGING_NAME = ".incomplete"


class ClusterUrls(Struct, frozen=True, forbid_unknown_fields=True):
    """Where the owner's commands and new invites reach the cluster."""

    format_version: Literal[1]
    # Also accept publicly trusted certificates.
    own_certificates: bool
    urls: dict[str, str]
    # By node, the key generation that replaced its earlier certificates. `amend keys` writes it.
    replaced_certificates: dict[str, int] | None = None

    def write(self, path: Path) -> None:
        write_file(path, format_settings(self).encode())


class RunDirectory:
    """Only `owner/` and `nodes/` hold secrets. The rest suffices to read and to submit orders."""

    def __init__(self, path: Path, revoked: frozenset[CertificateId] = frozenset()) -> None:
        """`revoked` adds to the directory's own revocations."""
        self.path = path
        self._revoked = revoked
        self.run_file_path = path / "run.toml"
        self.urls_path = path / "urls.toml"
        # Takes precedence while a local cluster on ephemeral ports holds its lock.
        self.ephemeral_urls_path = path / "ephemeral-urls.toml"
        self.authority_path = path / "ca.pem"
        self.revocations_path = path / "revoked-certificates.bin"
        self.peers_path = path / "peers.pem"
        self.owner_path = path / "owner"
        # Only releases 0.2.0 and 0.3.0 write it.
        self.invite_count_path = path / "invite-count.bin"
        # Tells `invite` of a hand-over after the run's nodes have stopped.
        # The settings with which the run was signed. Releases up to 0.4.0 kept none.
        self.signed_settings_path = self.owner_path / "signed-run.toml"
        self.handover_marker_path = self.owner_path / "handed-over"
        # It holds the absolute path of the run directory that `hand-over` has created.
        self.successor_record_path = self.owner_path / "successor-path"
        self.nodes_path = path / "nodes"
        self.shards_path = path / "shards"
        self.logs_path = path / "logs"
        # Only a backup has it.
        self.history_path = path / "history"

    def list_created_names(self) -> list[str]:
        """Return what `init` creates. The manifest is last, and marks the directory as complete."""
        paths = (
            self.peers_path,
            self.authority_path,
            self.revocations_path,
            self.urls_path,
            self.nodes_path,
            self.shards_path,
        )
        return [*(path.name for path in (*paths, self.owner_path)), MANIFEST_FILE]

    def check_unused(self) -> None:
        """Raise if creating a run here would replace a file that no interrupted attempt wrote."""
        earlier_path, staging_path = self.path / _EARLIER_STAGING_NAME, self.path / STAGING_NAME
        if _is_staged_run(earlier_path) and not staging_path.exists():
            earlier_path.rename(staging_path)  # It can hold the owner's key and the dataset.
        check_unused(self.path, self.list_created_names())

    def read_run(self) -> Run:
        if not (self.path / MANIFEST_FILE).exists():
            raise ConfigurationError(
                f"{self.path} is not a run directory: it has no {MANIFEST_FILE}; "
                "create one with `roundledger init`"
            )
        return read_manifest(self.path)

    def read_nodes(self) -> NodeSet:
        """Return the replicas and aggregators as the last `servers` command found them."""
        run = self.read_run()  # It raises before `FileDisk` would create a missing directory.
        return read_node_set(FileDisk(self.path), run)

    def list_replica_names(self) -> list[str]:
        """Return the replicas of urls.toml, but for those that are known to have no vote."""
        nodes = self.read_nodes()
        learner_names = {*nodes.initial_names, *nodes.added}.difference(nodes.voter_names)
        names = NodeRole.REPLICA.select_names(self.read_urls().urls.keys() - learner_names)
        return names or nodes.voter_names

    def read_urls(self) -> ClusterUrls:
        path = self.ephemeral_urls_path if _is_locked(self.ephemeral_urls_path) else self.urls_path
        return read_settings(path, ClusterUrls)

    @contextmanager
    def publish_ephemeral_urls(self, urls: dict[str, str]) -> Iterator[None]:
        """Override urls.toml until the block ends or this process dies."""
        replace(self.read_urls(), urls=urls).write(self.ephemeral_urls_path)
        with self.ephemeral_urls_path.open("ab") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            try:
                yield
            finally:
                self.ephemeral_urls_path.unlink(missing_ok=True)

    def read_trust(self) -> ServerTrust:
        run, system_roots = self.read_run(), self.read_urls().own_certificates
        return ServerTrust(
            run.manifest.owner_key, system_roots, self.read_revocations(), run.run_id
        )

    def read_revocations(self) -> frozenset[CertificateId]:
        revoked, path = self._revoked, self.revocations_path
        if self.urls_path.exists():
            replaced = read_settings(self.urls_path, ClusterUrls).replaced_certificates or {}
            revoked = revoked.union(replaced.items())
        if path.exists():
            revoked = revoked.union(read_record_file(path, _REVOCATIONS_KIND, list[CertificateId]))
        return revoked

    def revoke_certificates(self, certificate_ids: Iterable[CertificateId]) -> None:
        if revoked := sorted(self.read_revocations().union(certificate_ids)):
            write_record_file(self.revocations_path, _REVOCATIONS_KIND, revoked)
            if self.urls_path.exists():  # A public copy of the directory may have only this file.
                urls = read_settings(self.urls_path, ClusterUrls)
                replace(urls, replaced_certificates=dict(revoked)).write(self.urls_path)

    def get_node_directory(self, node_name: str) -> NodeDirectory:
        return NodeDirectory(self.nodes_path / node_name)


def _is_staged_run(path: Path) -> bool:
    """Download tools use the name `_EARLIER_STAGING_NAME` too."""
    if not {item.name for item in path.glob("*")} <= {"files", "lock", "publishing", "shards"}:
        return False
    staged = RunDirectory(path / "files")
    # The URLs are staged first, and the manifest leaves last.
    for read_part in (staged.read_urls, staged.read_run):
        with suppress(RoundledgerError, OSError):
            read_part()
            return True
    return any(path.glob("shards/shard-v1-*.bin"))


def _is_locked(path: Path) -> bool:
    try:
        with suppress(FileNotFoundError), path.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    return False
