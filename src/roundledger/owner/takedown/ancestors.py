"""Collects what the ancestors of a new run have excluded, and checks its dataset."""

from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from roundledger.client.calls.connection import connect_run
from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.network.tls import CertificateId
from roundledger.owner.directory import RunDirectory
from roundledger.owner.setup.parent import ParentCheckpoint
from roundledger.owner.setup.settings import ParentSettings
from roundledger.owner.takedown.documents import (
    iterate_document_fingerprints,
    read_applied_ranges,
    read_signed_ranges,
)
from roundledger.owner.takedown.excluded_data import (
    ExcludedData,
    check_fingerprints,
    fetch_excluded_data,
    name_unconfirmed_records,
)
from roundledger.owner.takedown.fingerprints import (
    Fingerprint,
    build_fingerprints,
    read_fingerprints,
)
from roundledger.owner.takedown.shared_text import check_unless_shared, ignore_chunk_matches
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.takedowns import ChunkRange, merge_exclusions
from roundledger.training.dataset import Dataset, PartialDataset
from roundledger.verify.checkpoints.checkpoint_source import read_source
from roundledger.verify.evidence.ancestry import Ancestry


@dataclass(frozen=True)
class _Ancestor:
    manifest: Manifest
    run_id: Digest
    urls: Sequence[str]
    shards_path: Path | None = None
    revoked: frozenset[CertificateId] = frozenset()
    owner_path: Path | None = None

    @asynccontextmanager
    async def open_session(self) -> AsyncIterator[Session]:
        if not self.urls:
            raise ConfigurationError("no URL of that run is known (--parent-url, --ancestor-url)")
        async with connect_run(
            self.urls,
            self.manifest.owner_key,
            run_id=self.run_id,
            system_roots=True,
            revoked=self.revoked,
        ) as connection:
            yield connection.session


@dataclass
class ParentExclusions:
    # Go on if exclusions cannot be read. `skip_option` is the command's option for that.
    skips_failures: bool
    skip_option: str = "--skip-exclusions"
    notes: list[str] = field(default_factory=list)
    excluded: list[tuple[_Ancestor, ExcludedData]] = field(default_factory=list)
    # From the `owner/` of `_parent`.
    saved: set[Fingerprint] = field(default_factory=set)
    _parent: _Ancestor | None = None
    # What the parent's ledger excludes.
    _listed_ranges: Sequence[ChunkRange] = ()

    async def collect_exclusions(
        self, path: Path, settings: ParentSettings, parent: ParentCheckpoint
    ) -> None:
        """For `init --from`. Raise if the parent had exclusions that it does not list now."""
        run_id, source = parent.link.run_id, read_source(path / settings.checkpoint)
        urls, directory = [*parent.urls, *source.replica_urls], None
        if settings.directory:
            directory = _open_directory(path / settings.directory, run_id)
            node_urls = directory.read_urls().urls
            urls += map(node_urls.__getitem__, NodeRole.REPLICA.select_names(node_urls))
            self.saved.update(read_fingerprints(directory.owner_path))
        shards_path = directory.shards_path if directory else None
        revoked = directory.read_revocations() if directory else frozenset()
        owner_path = directory.owner_path if directory else None
        self._parent = _Ancestor(parent.manifest, run_id, urls, shards_path, revoked, owner_path)
        own = await self._ask_run(self._parent, is_required=bool(parent.urls))
        listed = own.exclusions if own else ()
        if len(listed) < source.exclusion_count:
            if not self.skips_failures:
                raise ConfigurationError(
                    "the parent run had excluded data when the checkpoint was fetched, and no "
                    "replica lists that data now; pass --parent-url, or delete those documents "
                    f"from your files and pass {self.skip_option}"
                )
            self.notes.append("Not checked: all of the data that the parent run had excluded.")
        if directory:
            chunks = own.chunks if own else PartialDataset(parent.recipe.dataset)
            self._listed_ranges = merge_exclusions(listed)
            ranges = (*self._listed_ranges, *read_signed_ranges(directory.owner_path))
            self.saved.update(iterate_document_fingerprints(directory.owner_path, ranges, chunks))
        await self.ask_ancestors(parent.manifest, parent.ancestry)
        if self.excluded and not directory:
            self.notes.append(
                "Not checked: excluded documents outside a whole excluded chunk "
                "(--parent-directory)."
            )

    async def ask_ancestors(
        self,
        manifest: Manifest,
        ancestry: Ancestry,
        urls: Sequence[str] = (),
        revoked: frozenset[CertificateId] = frozenset(),
    ) -> None:
        """`revoked` is of the nearest ancestor. Earlier ones have lower key generations."""
        for run in (item.run for item in ancestry.certificates):
            ancestor = _Ancestor(
                run.manifest, run.run_id, [*urls, *manifest.parent_urls], revoked=revoked
            )
            await self._ask_run(ancestor, is_required=False)
            manifest, revoked = run.manifest, frozenset()
        if link := manifest.parent:
            self.notes.append(
                f"Not checked: the exclusions and advisories of ancestor run {link.run_id.hex()}."
            )

    async def check_dataset(
        self, dataset: Dataset, recipe: Recipe, ignores_chunks: bool
    ) -> set[Fingerprint]:
        """Return the fingerprints that the new run inherits."""
        checks = [(run, partial(item.check_dataset, dataset)) for run, item in self.excluded]
        if self._parent:
            checks.append((self._parent, partial(check_fingerprints, dataset, recipe, self.saved)))
        for run, check in checks:
            source = run.open_session(), run.manifest, run.shards_path, run.owner_path
            with (
                name_unconfirmed_records(run.owner_path, self._listed_ranges),
                ignore_chunk_matches(ignores_chunks, self.notes.append),
            ):
                await check_unless_shared(check, *source, self.saved)
        return self.saved.union(
            *(build_fingerprints(item.chunks, item.served_indexes) for _, item in self.excluded)
        )

    async def _ask_run(self, run: _Ancestor, is_required: bool) -> ExcludedData | None:
        if not run.manifest.rules.allows_takedowns:
            return None
        applied = read_applied_ranges(run.owner_path) if run.owner_path else ()
        signed = read_signed_ranges(run.owner_path) if run.owner_path else ()
        try:
            async with run.open_session() as session:
                if not ((await Reader(session).fetch_takedowns()).exclusions or signed):
                    return None
                is_required = True
                excluded = await fetch_excluded_data(
                    session, run.manifest, run.shards_path, run.owner_path
                )
        except RoundledgerError as error:
            subject = f"the data that run {run.run_id.hex()} has excluded: {error}"
            if (is_required or applied) and not self.skips_failures:
                raise ConfigurationError(
                    f"cannot read {subject}; try again, or delete those documents from your files "
                    f"and pass {self.skip_option}"
                ) from error
            self.notes.append(f"Not checked: {subject}")
            return None
        if excluded:
            self.excluded.append((run, excluded))
        return excluded


def _open_directory(path: Path, run_id: Digest) -> RunDirectory:
    directory = RunDirectory(path)
    if directory.read_run().run_id != run_id or not directory.owner_path.is_dir():
        raise ConfigurationError(
            f"parent.directory={path} does not have the manifest and owner/ of run {run_id.hex()}"
        )
    return directory
