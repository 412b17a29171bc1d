"""Writes, checks and uploads a dataset that the owner adds to a running run."""

import asyncio
import shutil
from collections.abc import Callable, Iterable, Sequence
from contextlib import nullcontext, suppress
from functools import partial
from itertools import accumulate
from pathlib import Path

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.concurrency import TaskScope, run_concurrently
from roundledger.owner.ordering.orders import present_credential
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.repeated_data import RepeatCheck
from roundledger.owner.servers.nodes import synchronize_nodes
from roundledger.owner.setup.creation import read_text_parts
from roundledger.owner.takedown.documents import iterate_document_fingerprints, read_signed_ranges
from roundledger.owner.takedown.excluded_data import (
    ExcludedDataError,
    check_fingerprints,
    fetch_excluded_data,
)
from roundledger.owner.takedown.fingerprints import read_fingerprints
from roundledger.owner.takedown.sealed_fingerprints import call_majority
from roundledger.owner.takedown.search import ChunkDecoder
from roundledger.owner.takedown.served_shards import ServedShards
from roundledger.owner.takedown.shared_text import check_unless_shared
from roundledger.protocol.added_data import (
    MAX_ADDED_DATASETS,
    MAX_WEIGHT_PPM,
    AddedDataset,
    get_byte_offsets,
)
from roundledger.protocol.amendments import TrainingAmendment, TrainingChange
from roundledger.protocol.api.added_data import (
    LEASE_MS,
    STORE_SHARD,
    StorageGrant,
    StoreShardRequest,
)
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.orders import AmendTraining
from roundledger.protocol.recipe import DatasetSpec, Recipe
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed
from roundledger.storage.dataset_shards import (
    ShardedDataset,
    open_added_dataset,
    write_added_dataset,
)
from roundledger.storage.disk import lock_directory
from roundledger.storage.local_files import read_file
from roundledger.training.dataset import Dataset, PartialDataset
from roundledger.training.llama.dimensions import Dimensions
from roundledger.training.registry import load_program

MAX_PARALLEL_SHARDS = 4
RENEWALS_PER_LEASE = 24


def check_mixing(recipe: Recipe, byte_count: int) -> None:
    """Raise unless the run's program would read such a dataset, which no node checks."""
    spec = DatasetSpec(bytes(32), byte_count, recipe.dataset.chunk_bytes)
    change = TrainingChange(dataset=AddedDataset(index=1, spec=spec, weight_ppm=MAX_WEIGHT_PPM))
    amendment = TrainingAmendment(change=change, first_round=1)
    byte_ranges = load_program(recipe).amend_training((amendment,)).select_data_ranges(1, 0)
    if not any(item.start in get_byte_offsets(1, spec) for item in byte_ranges):
        raise ConfigurationError(
            f"program {recipe.program.name!r} reads nothing of an added dataset of "
            f"{byte_count:,} bytes; it must hold one window, and the program must use `DataMix`"
        )


async def upload_shards(
    session: Session,
    node_names: Sequence[str],
    grant: Signed[StorageGrant],
    shard_count: int,
    read_shard: Callable[[int], bytes],
) -> None:
    """Return once a majority of the aggregators `node_names` has stored every shard."""

    async def store_shard(node_name: str, index: int) -> None:
        data = await asyncio.to_thread(read_shard, index)
        await session.call([node_name], STORE_SHARD, StoreShardRequest(grant, index, data))

    async def store_dataset(node_name: str) -> None:
        shard_indexes = iter(range(shard_count))

        async def store_shards() -> None:
            for index in shard_indexes:
                await store_shard(node_name, index)

        await run_concurrently(store_shards() for _ in range(MAX_PARALLEL_SHARDS))

    async def renew_lease(node_name: str) -> None:
        """A node that has finished may wait long for the others."""
        while True:
            await asyncio.sleep(LEASE_MS / RENEWALS_PER_LEASE / 1000)
            with suppress(RequestError):
                await store_shard(node_name, shard_count - 1)

    async with TaskScope() as scope:
        for name in node_names:
            scope.create_task(renew_lease(name))
        await call_majority(node_names, "store added datasets", store_dataset)


class DatasetAddition:
    """Each step can be repeated. None changes the run before the order of `store_dataset`."""

    def __init__(self, owner: Owner, report_note: Callable[[str], None]) -> None:
        self._owner = owner
        self._manifest = owner.run.manifest
        self._report_note = report_note
        self._decode_chunk: ChunkDecoder | None = None
        self._paths: list[Path] = []
        # The new dataset, and then any other tokens that release 0.4.0 gave the same files. The
        # values are the offsets at which the files end.
        self._forms: dict[ShardedDataset, list[int]] = {}
        if not self._manifest.rules.allows_amendments:
            raise ConfigurationError("the data of a version 1 run is fixed; start a successor run")
        check_mixing(self._manifest.recipe, 2**30)

    def select_files(self, names: Sequence[str], text_field: str) -> None:
        if self._manifest.recipe.shards:
            from roundledger.owner.models.added_files import check_added_files

            self._paths = check_added_files(names, text_field, self._report_note)
        else:
            self._paths = list(map(Path, names))

    async def write_dataset(self, session: Session, text_field: str) -> None:
        """Convert the selected files as `init` did, into the run directory's shards."""
        recipe, shards_path = self._manifest.recipe, self._owner.directory.shards_path
        await Reader(session).fetch_takedowns()  # A stopped run fails before the long part.
        with lock_directory(shards_path.with_suffix(".lock")):
            if recipe.shards:
                local = ShardedDataset(shards_path, recipe.dataset, recipe.shards)
                served = ServedShards(local, Downloader(session, self._manifest))
                await asyncio.to_thread(self._tokenize_files, served, text_field)
            else:
                parts = read_text_parts(Path(), list(map(str, self._paths)))
                dataset = await asyncio.to_thread(self._write_parts, parts)
                self._forms[dataset] = list(accumulate(map(len, parts)))

    async def store_dataset(self, session: Session, weight_ppm: int) -> AmendTraining | None:
        """Return the order to issue, or None if the run has the dataset with that weight."""
        takedowns = await Reader(session).fetch_takedowns()
        added = [item.change.dataset for item in takedowns.training if item.change.dataset]
        forms = {form.spec: form for form in self._forms}
        known = next((item for item in added if item.spec in forms), None)
        dataset = forms[known.spec] if known else next(iter(self._forms))
        kept_specs = {dataset.spec, *(item.spec for item in added)}
        try:
            for form, file_stops in () if known else self._forms.items():
                await self._check_dataset(session, form, len(added))
                downloader = Downloader(session, self._manifest)
                check = RepeatCheck(downloader, self._manifest.recipe, takedowns)
                await check.check_dataset(form, self._paths, file_stops)
        except ConfigurationError:
            kept_specs.remove(dataset.spec)
            raise
        finally:
            for spec in forms.keys() - kept_specs:
                shutil.rmtree(forms[spec].directory, ignore_errors=True)
        if known and known.weight_ppm != weight_ppm:
            raise ConfigurationError(
                f"the run has these files as dataset {known.index}, with the weight "
                f"{known.weight_ppm / MAX_WEIGHT_PPM:g}, which cannot be changed"
            )
        owner, layout = self._owner, dataset.layout
        max_bytes = len(layout.get_chunk_indexes(0)) * layout.record_bytes
        present_credential(session, owner.format_credential())
        self._report_note(f"Storing {layout.chunk_count * layout.record_bytes:,} bytes of shards.")
        await upload_shards(
            session,
            (await synchronize_nodes(session, owner.directory)).list_names(NodeRole.AGGREGATOR),
            owner.key.sign(owner.run.run_id, StorageGrant(spec=dataset.spec)),
            layout.shard_count,
            lambda index: read_file(dataset.get_path(index), max_bytes),
        )
        if known:
            return None
        addition = AddedDataset(index=len(added) + 1, spec=dataset.spec, weight_ppm=weight_ppm)
        return AmendTraining(TrainingChange(dataset=addition))

    def _write_parts(self, parts: Iterable[bytes]) -> ShardedDataset:
        shards_path, first_spec = self._owner.directory.shards_path, self._manifest.recipe.dataset
        if (spec := write_added_dataset(shards_path, parts, first_spec.chunk_bytes)) is None:
            raise ConfigurationError(f"{', '.join(map(str, self._paths)):.500} holds no data")
        return open_added_dataset(shards_path, spec)

    def _tokenize_files(self, first_dataset: Dataset, text_field: str) -> None:
        from roundledger.owner.models.added_files import load_run_tokenizer
        from roundledger.owner.models.token_text import TokenText

        recipe = self._manifest.recipe
        self._decode_chunk = TokenText(recipe, first_dataset).decode_added_chunk
        token_bytes = Dimensions(**recipe.program.settings).token_bytes
        for is_spelled in False, True:
            tokenizer = load_run_tokenizer(
                recipe, first_dataset, text_field, spells_special_tokens=is_spelled
            )
            dataset = self._write_parts(tokenizer.encode_files(self._paths, token_bytes))
            self._forms[dataset] = [token_bytes * stop for stop in tokenizer.file_stops]
            if not tokenizer.has_read_added_token:
                break

    async def _check_dataset(self, session: Session, dataset: Dataset, added_count: int) -> None:
        recipe = self._manifest.recipe
        if dataset.spec.root == recipe.dataset.root:
            raise ConfigurationError("these files are the dataset that the run started with")
        if added_count >= MAX_ADDED_DATASETS:
            raise ConfigurationError(f"a run can add {MAX_ADDED_DATASETS} datasets")
        check_mixing(recipe, dataset.spec.byte_count)
        try:
            await self._check_exclusions(session, dataset)
        except ExcludedDataError as error:
            raise ConfigurationError(
                "the files hold data that this run or an ancestor has excluded, at about byte "
                f"{min(error.offsets.values()):,} of {error.byte_count:,}; delete those documents"
            ) from error

    async def _check_exclusions(self, session: Session, dataset: Dataset) -> None:
        manifest, directory = self._manifest, self._owner.directory
        owner_path, shards_path = directory.owner_path, directory.shards_path
        source = nullcontext(session), manifest, shards_path, owner_path
        excluded = await fetch_excluded_data(session, manifest, shards_path, owner_path)
        no_chunks, ranges = PartialDataset(manifest.recipe.dataset), read_signed_ranges(owner_path)
        saved = {
            *read_fingerprints(owner_path),
            *iterate_document_fingerprints(owner_path, ranges, no_chunks),
        }
        if excluded:
            saved.update(excluded.list_document_fingerprints(owner_path))
            await check_unless_shared(partial(excluded.check_dataset, dataset), *source, saved)
        check = partial(check_fingerprints, dataset, manifest.recipe, saved, self._decode_chunk)
        await check_unless_shared(check, *source, saved)
