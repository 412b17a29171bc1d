"""Collects what the ancestors of a run have excluded, for `init --from`."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

from roundledger.client.connection import DEFAULT_RETRY_TIMEOUT_MS, connect_run
from roundledger.owner.directory import RunDirectory
from roundledger.owner.excluded_data import ExcludedData, check_fingerprints, fetch_excluded_data
from roundledger.owner.excluded_documents import iterate_document_fingerprints
from roundledger.owner.fingerprints import Fingerprint, build_fingerprints, read_fingerprints
from roundledger.owner.parent import ParentCheckpoint
from roundledger.owner.settings import ParentSettings
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.takedowns import ChunkRange
from roundledger.training.dataset import Dataset, PartialDataset, count_chunks
from roundledger.verify.ancestry import ANCESTOR_RETRY_TIMEOUT_MS
from roundledger.verify.checkpoint_source import read_source


@dataclass
class ParentExclusions:
    settings: ParentSettings
    notes: list[str] = field(default_factory=list)
    excluded: list[ExcludedData] = field(default_factory=list)
    # From the parent's `owner/`.
    saved: set[Fingerprint] = field(default_factory=set)

    async def collect_exclusions(self, path: Path, parent: ParentCheckpoint) -> None:
        """Raise if the parent is known to have exclusions that it does not list now."""
        settings = self.settings
        run_id, source = parent.link.run_id, read_source(path / settings.checkpoint)
        urls, directory = [*parent.urls, *source.replica_urls], None
        if settings.directory:
            directory = _open_directory(path / settings.directory, run_id)
            node_urls = directory.read_urls().urls
            urls += map(node_urls.__getitem__, NodeRole.REPLICA.select_names(node_urls))
            self.saved.update(read_fingerprints(directory.owner_path))
        own = await self._ask_run(
            parent.manifest,
            run_id,
            urls,
            directory,
            bool(parent.urls) and not settings.skip_exclusions,
        )
        if len(own.exclusions if own else ()) < source.exclusion_count:
            if not settings.skip_exclusions:
                raise ConfigurationError(
                    "the parent run had excluded data when the checkpoint was fetched, and no "
                    "replica lists that data now; pass --parent-url, or delete those documents "
                    "from your files and pass --skip-exclusions"
                )
            self.notes.append("Not checked: all of the data that the parent run had excluded.")
        if own and directory:
            self.saved.update(own.list_document_fingerprints(directory.owner_path))
        elif directory:
            chunks = PartialDataset(parent.recipe.dataset)
            ranges = (ChunkRange(0, count_chunks(chunks.spec)),)
            self.saved.update(iterate_document_fingerprints(directory.owner_path, ranges, chunks))
        child = parent.manifest
        for item in parent.ancestry.certificates:
            await self._ask_run(item.run.manifest, item.run.run_id, child.parent_urls, None, False)
            child = item.run.manifest
        if self.excluded and not directory:
            self.notes.append(
                "Not checked: excluded documents outside a whole excluded chunk "
                "(--parent-directory)."
            )

    def check_dataset(self, dataset: Dataset, recipe: Recipe) -> set[Fingerprint]:
        """Return the fingerprints that the new run inherits."""
        check_fingerprints(dataset, recipe, self.saved)
        for item in self.excluded:
            item.check_dataset(dataset)
        return self.saved.union(
            *(build_fingerprints(item.chunks, item.served_indexes) for item in self.excluded)
        )

    async def _ask_run(
        self,
        manifest: Manifest,
        run_id: Digest,
        urls: Sequence[str],
        directory: RunDirectory | None,
        is_required: bool,
    ) -> ExcludedData | None:
        if manifest.format_version == 1:
            return None
        timeout_ms = DEFAULT_RETRY_TIMEOUT_MS if is_required else ANCESTOR_RETRY_TIMEOUT_MS
        connecting = connect_run(
            urls, manifest.owner_key, run_id=run_id, system_roots=True, retry_timeout_ms=timeout_ms
        )
        try:
            async with connecting as connection:
                connection.session.retry_timeout_ms = DEFAULT_RETRY_TIMEOUT_MS
                if not (await connection.fetch_takedowns()).exclusions:
                    return None
                is_required = not self.settings.skip_exclusions
                shards_path = directory.shards_path if directory else None
                excluded = await fetch_excluded_data(connection.session, manifest, shards_path)
        except RoundledgerError as error:
            if is_required:
                raise ConfigurationError(
                    f"cannot read the data that run {run_id.hex()} has excluded: {error}; try "
                    "again, or delete those documents from your files and pass --skip-exclusions"
                ) from error
            self.notes.append(
                f"Not checked: the data that run {run_id.hex()} has excluded: {error}"
            )
            return None
        self.excluded += filter(None, [excluded])
        return excluded


def _open_directory(path: Path, run_id: Digest) -> RunDirectory:
    directory = RunDirectory(path)
    if directory.read_run().run_id != run_id or not directory.owner_path.is_dir():
        raise ConfigurationError(
            f"parent.directory={path} does not have the manifest and owner/ of run {run_id.hex()}"
        )
    return directory
