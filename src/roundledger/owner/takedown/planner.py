"""Finds a document in the dataset and the rounds that read it, and builds the orders about it."""

import asyncio
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from roundledger.client.calls.groups import fetch_groups
from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.orders import fetch_orders
from roundledger.owner.takedown.documents import iterate_document_fingerprints
from roundledger.owner.takedown.excluded_data import collect_chunks
from roundledger.owner.takedown.fingerprints import (
    MIN_CHUNK_BYTES,
    Fingerprint,
    build_edge_fingerprint,
    build_fingerprint,
    build_fingerprints,
    build_lf_fingerprints,
    save_fingerprints,
)
from roundledger.owner.takedown.search import (
    find_occurrences,
    list_cr_variants,
    normalize_text,
    select_zeroed_ranges,
)
from roundledger.owner.takedown.served_shards import ServedShards, open_served_additions
from roundledger.owner.takedown.signed_removals import (
    build_removed_chunks,
    map_digests,
    read_saved_digests,
    save_removal,
)
from roundledger.protocol.added_data import (
    DATASET_STRIDE_CHUNKS,
    AddedSpecs,
    count_text_chunks,
    get_byte_offsets,
    get_chunk_indexes,
    select_local_ranges,
)
from roundledger.protocol.amendments import list_added_specs
from roundledger.protocol.api.ownership import Takedowns
from roundledger.protocol.api.stripes import (
    GET_SUM,
    GET_UPDATES,
    ByteRange,
    ObjectRead,
    UpdatesRead,
)
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MEBIBYTE
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.groups import format_aggregator_names
from roundledger.protocol.history import Offence
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.orders import ExcludeData, RemoveData
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.removals import merge_removals, split_removal
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.rpc import Endpoint
from roundledger.protocol.takedowns import (
    MAX_EXCLUDED_RANGES,
    ChunkRange,
    RemovedChunks,
    RoundReaders,
    contains_chunk,
    count_kept_chunks,
    list_range_indexes,
    merge_exclusions,
    merge_ranges,
)
from roundledger.server.aggregator.store.archived_rounds import ARCHIVE_BLOCK_BYTES
from roundledger.storage.dataset_shards import ShardedDataset, open_added_dataset
from roundledger.storage.local_files import read_file
from roundledger.training.dataset import (
    Dataset,
    JoinedDataset,
    PartialDataset,
    hash_chunk,
    verify_text,
)
from roundledger.training.exclusions import reads_chunks
from roundledger.training.registry import load_program

# Replicas take an order of 1 MiB, with its signatures.
MAX_REMOVAL_BYTES = MEBIBYTE - 1024
MAX_DOCUMENT_BYTES = 64 * 1024**2
_ReadT = TypeVar("_ReadT", ObjectRead, UpdatesRead)


def build_exclusion(recipe: Recipe, ranges: tuple[ChunkRange, ...]) -> ExcludeData:
    """Held-out data and the model's files follow the training data, and replace nothing."""
    offsets = [item.start for item in load_program(recipe).get_held_out_ranges()]
    offsets += [recipe.dataset.byte_count, *(item.offset for item in recipe.files)]
    if not (training_chunk_count := min(offsets) // recipe.dataset.chunk_bytes):
        raise ConfigurationError("the dataset has no whole chunk of training data")
    if len(ranges) > MAX_EXCLUDED_RANGES:
        raise ConfigurationError(f"{len(ranges)} ranges exceed the limit of {MAX_EXCLUDED_RANGES}")
    if not count_kept_chunks(ranges, training_chunk_count):
        raise ConfigurationError("the exclusion would leave no training data")
    return ExcludeData(ranges, training_chunk_count)


class TakedownPlanner:
    def __init__(self, directory: RunDirectory, session: Session) -> None:
        self.report_note: Callable[[str], None] = lambda note: None
        # Whether a document that the datasets lack is an error.
        self.requires_documents = True
        # Of the documents that `locate_chunks` has searched for.
        self.fingerprints: list[Fingerprint] = []
        self._directory = directory
        self._session = session
        self._reader = Reader(session)
        self._manifest = manifest = directory.read_run().manifest
        self._spec = manifest.recipe.dataset
        # Known once `_fetch_takedowns` has run.
        self._added: AddedSpecs = ()
        self._program = load_program(manifest.recipe)
        self._downloader = Downloader(session, manifest)

    async def locate_chunks(
        self,
        byte_ranges: Sequence[range],
        paths: Sequence[Path],
        text_field: str,
        includes_erased: bool = False,
    ) -> tuple[ChunkRange, ...]:
        """Return the chunks that overlap `byte_ranges` or any copy of a document in `paths`."""
        await self._check_ranges(byte_ranges)
        found = await self._find_documents(paths, text_field, includes_erased) if paths else []
        size = self._spec.chunk_bytes
        return merge_ranges(
            ChunkRange(item.start // size, -(-item.stop // size)) for item in (*byte_ranges, *found)
        )

    async def _check_ranges(self, byte_ranges: Sequence[range]) -> None:
        """Only a range in an added dataset needs the servers."""
        stride_bytes = DATASET_STRIDE_CHUNKS * self._spec.chunk_bytes
        if any(item.start >= max(stride_bytes, self._spec.byte_count) for item in byte_ranges):
            await self._fetch_takedowns()
        for item in byte_ranges:
            index = item.start // stride_bytes if item.start >= self._spec.byte_count else 0
            if index > len(self._added):
                raise ConfigurationError(f"the run has no added dataset {index}")
            offsets = get_byte_offsets(index, (self._spec, *self._added)[index])
            if item.stop > offsets.stop:
                raise ConfigurationError(
                    f"byte {item.stop - 1 - offsets.start} is beyond the dataset's "
                    f"{len(offsets)} bytes"
                )

    async def _fetch_takedowns(self) -> Takedowns:
        takedowns = await self._reader.fetch_takedowns()
        self._added = list_added_specs(takedowns.training)
        return takedowns

    def _create_cache(self) -> PartialDataset:
        return PartialDataset(self._spec, added=self._added)

    async def select_new_ranges(self, ranges: Sequence[ChunkRange]) -> tuple[ChunkRange, ...]:
        """A range that is excluded again would count twice towards the run's limit."""
        excluded = merge_exclusions((await self._reader.fetch_takedowns()).exclusions)
        return tuple(
            item
            for item in ranges
            if not any(old.start <= item.start and item.stop <= old.stop for old in excluded)
        )

    async def fingerprint_ranges(self, byte_ranges: Sequence[range], is_offline: bool) -> None:
        """A successor can be created after the servers have gone. No failure stops the order."""
        ranges = [item[:MAX_DOCUMENT_BYTES] for item in byte_ranges if len(item) >= MIN_CHUNK_BYTES]
        if not ranges:
            return
        await self._check_ranges(ranges)
        added = (open_added_dataset(self._directory.shards_path, spec) for spec in self._added)
        local, served = JoinedDataset([self._open_local_dataset(), *added]), self._create_cache()
        for item in ranges:
            try:
                try:
                    data = local.read_range(item)
                except RoundledgerError:
                    if not is_offline:
                        await self._downloader.fill_dataset(served, [item])
                    data = served.read_range(item)
                self.fingerprints.append(build_fingerprint(data, is_named=True))
                if not self._manifest.recipe.shards:
                    self.fingerprints += build_lf_fingerprints([data])
            except RoundledgerError as error:
                is_offline |= isinstance(error, UnavailableError)
                self.report_note(
                    f"Not hashed: bytes {item.start}-{item.stop - 1}, so only this run's servers "
                    f"can check a successor for them: {error}"
                )

    def _open_local_dataset(self) -> Dataset:
        if shards := self._manifest.recipe.shards:
            return ShardedDataset(self._directory.shards_path, self._spec, shards)
        with suppress(RoundledgerError):
            node = self._directory.get_node_directory(self._manifest.list_group_names(0)[0])
            return verify_text(self._spec, read_file(node.dataset_path, self._spec.byte_count))
        return PartialDataset(self._spec)

    async def _find_documents(
        self, paths: Sequence[Path], text_field: str, includes_erased: bool
    ) -> list[range]:
        recipe, takedowns = self._manifest.recipe, await self._fetch_takedowns()
        removed, excluded = takedowns.removed, merge_exclusions(takedowns.exclusions)
        dataset: Dataset
        decode_chunk, decode_added_chunk, lost = None, None, dict[int, Digest]()
        # The index of a document, and another form of it.
        variants: list[tuple[int, bytes]] = []
        if recipe.shards:
            from roundledger.owner.models.token_text import TokenText

            local = ShardedDataset(self._directory.shards_path, self._spec, recipe.shards, removed)
            dataset = ServedShards(local, self._downloader)
            text = await asyncio.to_thread(TokenText, recipe, dataset)
            groups = [text.read_documents(path, text_field) for path in paths]
            spelled = (
                text.read_documents(i, text_field, spells_special_tokens=True) for i in paths
            )
            pairs = (pair for pair in zip(chain(*groups), chain(*spelled), strict=True) if pair[0])
            variants += ((index, new) for index, (old, new) in enumerate(pairs) if new != old)
            decode_chunk, decode_added_chunk = text.decode_chunk, text.decode_added_chunk
        else:
            if lost := await self._find_lost_removals(removed):
                known = build_removed_chunks(map_digests(removed) | lost)
                removed = replace(known, ranges=merge_ranges((*removed.ranges, *known.ranges)))
            dataset = await self._downloader.fetch_text(self._spec, removed)
            texts = [read_file(path, MAX_DOCUMENT_BYTES) for path in paths]
            groups = [[normalize_text(item).strip()] for item in texts]
            for index, item in enumerate(texts if b"\r" in dataset.text else ()):
                variants += ((index, variant) for variant in list_cr_variants(item))
        names: list[str] = []
        patterns: list[bytes] = []
        for path, group in zip(paths, groups, strict=True):
            if not any(group):
                raise ConfigurationError(f"{path} holds no document")
            names += [f"document {index} of {path}" for index, item in enumerate(group, 1) if item]
            patterns += filter(None, group)
        indexes, searched = zip(*enumerate(patterns), *variants, strict=True)
        shards_path = self._directory.shards_path
        added = open_served_additions(self._downloader, shards_path, self._added, removed.ranges)
        dataset = JoinedDataset(parts := [dataset, *added])

        def search_datasets() -> Iterator[tuple[int, range]]:
            for part_index, part in enumerate(parts):
                decode = decode_added_chunk if part_index else decode_chunk
                start = get_byte_offsets(part_index, part.spec).start
                ranges = select_local_ranges(excluded, get_chunk_indexes(part_index, part.spec))
                for index, item in find_occurrences(
                    part, searched, decode, includes_erased, ranges
                ):
                    yield indexes[index], range(start + item.start, start + item.stop)

        occurrences = await asyncio.to_thread(set, search_datasets())
        absent = sorted(set(range(len(patterns))) - {index for index, _ in occurrences})
        # A wholly erased document cannot be told from one that does not match.
        # The document of an ancestor's takedown need not be in this run's dataset.
        has_erased = bool(removed.ranges)
        if self._manifest.parent and not has_erased:
            zeroed = partial(select_zeroed_ranges, dataset, list_range_indexes(excluded))
            has_erased = bool(await asyncio.to_thread(zeroed))
        is_required = self.requires_documents and (occurrences or not self._manifest.parent)
        if absent and not has_erased and is_required:
            raise ConfigurationError(
                f"{names[absent[0]]} is not in the dataset; it must match exactly"
            )
        if includes_erased and has_erased and not absent:
            self.report_note("Not searched: copies that lie wholly in erased chunks (--bytes).")
        for index in absent:
            self.report_note(f"Not found: {names[index]} is erased already, or does not match.")
        if includes_erased:
            return [byte_range for _, byte_range in occurrences]
        self.fingerprints += (
            build_fingerprint(item, bool(decode_chunk), is_named=True) for item in patterns
        )
        size = self._spec.chunk_bytes
        # A range of shards is of whole chunks, although the document need not be.
        edge_indexes = {
            (item.start if is_start else item.stop - 1) // size
            for _, item in occurrences
            for is_start in (True, False)
            if decode_chunk or (item.start if is_start else item.stop) % size
        }
        edges = (dataset.get_chunk(index).data for index in sorted(edge_indexes))
        self.fingerprints += await asyncio.to_thread(list, map(build_edge_fingerprint, edges))
        lost_ranges = [range(index * size, (index + 1) * size) for index in lost]
        if lost:
            self.report_note(f"Included: {len(lost)} erased chunks that the ledger does not list.")
        return [*(byte_range for _, byte_range in occurrences), *lost_ranges]

    async def _find_lost_removals(self, removed: RemovedChunks) -> dict[int, Digest]:
        """Return the digests of a text's chunks that are erased, although `removed` lacks them."""
        saved, chunks = read_saved_digests(self._directory.owner_path), self._create_cache()
        lost = {index: saved[index] for index in filter(chunks.get_dataset_indexes, saved)}
        for index in list(lost):
            with suppress(NotFoundError):
                if not contains_chunk(removed.ranges, index):
                    await self._downloader.fill_chunks(chunks, [index])
                del lost[index]
        return lost

    async def list_readers(self, ranges: Sequence[ChunkRange]) -> list[RoundReaders]:
        """Return the contributions to committed rounds, struck ones too, that read `ranges`."""
        last_round = (await self._reader.fetch_status()).head_round
        amendments, readers = (await self._reader.fetch_takedowns()).amendments, []
        for round_number in range(1, last_round + 1):
            reply = await self._reader.fetch_round(round_number)
            headers = (*reply.headers, *(item.header for item in reply.struck))
            if host_indexes := {
                header.body.slot.host_index
                for header in headers
                if reads_chunks(
                    self._program, header.body.slot, amendments.select_header(header), ranges
                )
            }:
                readers.append(RoundReaders(round_number, tuple(sorted(host_indexes))))
        return readers

    async def check_readers(self, removal: RemoveData) -> None:
        """Replicas take the list on trust, and after a restore it can be of the lost history."""
        applied = await self._fetch_removal()
        merged = merge_removals((applied, removal))
        listed, is_applied = merged.hosts_by_round, merged.chunks == applied.chunks
        for item in await self.list_readers(removal.chunks.ranges):
            if set(item.host_indexes).difference(listed.get(item.round_number, ())):
                raise ConfigurationError(
                    f"round {item.round_number} read the data, which the removal does not list; "
                    "repeat `roundledger data remove`"
                )
            if not is_applied:  # The updates can have been lost since the order was signed.
                await self._require_stored_updates(RoundNumber(item.round_number), asks_all=False)

    async def build_removal(self) -> RemoveData:
        """Raise unless every round that read an excluded chunk is final and can be replayed.

        It saves the fingerprints of those chunks, for the check of a successor's dataset.
        """
        takedowns = await self._fetch_takedowns()
        if not takedowns.exclusions:
            raise ConfigurationError("nothing is excluded; run `roundledger data exclude` first")
        last_round = takedowns.exclusions[-1].first_round - 1
        if (await self._reader.fetch_status()).final_round < last_round:
            raise ConfigurationError(f"round {last_round} is not final yet; try again once it is")
        readers = await self.list_readers(ranges := merge_exclusions(takedowns.exclusions))
        for item in readers:
            await self._require_stored_updates(RoundNumber(item.round_number))
        previous, dataset = takedowns.removed, self._create_cache()
        digests = read_saved_digests(self._directory.owner_path) | map_digests(previous)
        indexes = list_range_indexes(ranges)
        new_indexes = sorted(set(indexes).difference(list_range_indexes(previous.ranges), digests))
        shards_path = self._directory.shards_path
        if absent := await collect_chunks(self._downloader, dataset, new_indexes, shards_path):
            self.report_note(
                f"{len(absent)} chunks are erased already, so `hand-over` can recognize them only "
                "by the data next to them."
            )
        fingerprints = build_fingerprints(dataset, list(filter(dataset.has_chunk, new_indexes)))
        fingerprints += iterate_document_fingerprints(self._directory.owner_path, ranges, dataset)
        save_fingerprints(self._directory.owner_path, fingerprints)
        if self._manifest.recipe.shards:
            return RemoveData(RemovedChunks(ranges), tuple(readers))
        digests |= {index: hash_chunk(dataset.get_chunk(index).data) for index in new_indexes}
        save_removal(self._directory.owner_path, {i: digests[i] for i in indexes if i in digests})
        text_digests = tuple(digests[index] for index in indexes[: count_text_chunks(ranges)])
        return RemoveData(RemovedChunks(ranges, text_digests), tuple(readers))

    async def plan_orders(self, removal: RemoveData) -> list[RemoveData]:
        """Return none if `removal` exceeds one order, and is applied already."""
        return split_removal(removal, await self._fetch_removal(), MAX_REMOVAL_BYTES)

    async def _fetch_removal(self) -> RemoveData:
        orders = await fetch_orders(self._session, self._directory.read_run())
        actions = (order.body.action for order in orders)
        return merge_removals(item for item in actions if isinstance(item, RemoveData))

    async def list_proof_indexes(self, removal: RemoveData) -> list[int]:
        """Return the log indexes of the verdicts whose fraud proofs can hold removed data."""
        incidents = await self._reader.fetch_incidents()
        convictions = incidents.list_all_convictions()
        proved = [item for item in convictions if item.offence is Offence.FALSE_OPERATION]
        # A key's later fakes convict nobody, but their verdicts can have a proof too.
        verdicts = [(item.log_index, item.slot) for item in proved]
        verdicts += [(item.log_index, item.slot) for item in incidents.advisories]
        return sorted({index for index, slot in verdicts if removal.includes_slot(slot)})

    async def _require_stored_updates(
        self, round_number: RoundNumber, asks_all: bool = True
    ) -> None:
        """Without `asks_all`, any member answers for its group, so a minority may be down."""
        commit = (await self._reader.fetch_round(round_number)).summary.commit
        if commit is None or not commit.contribution_count:
            return
        groups = await fetch_groups(self._session, self._manifest)
        for stripe_index, result in enumerate(commit.results):
            fields = stripe_index, round_number, result.aggregate
            group = format_aggregator_names(groups[stripe_index])
            for names in [[name] for name in group] if asks_all else [group]:
                with suppress(NotFoundError):
                    await self._probe_blocks(names, GET_UPDATES, UpdatesRead(*fields, max_bytes=1))
                    continue
                try:
                    await self._probe_blocks(names, GET_SUM, ObjectRead(*fields, max_bytes=1))
                except NotFoundError as error:
                    raise ConfigurationError(
                        f"{' or '.join(names)} has neither the updates of round {round_number} nor "
                        f"their sum, so replay needs the excluded data to recompute them: {error}"
                    ) from error

    async def _probe_blocks(
        self, names: Sequence[str], endpoint: Endpoint[_ReadT, ByteRange], request: _ReadT
    ) -> None:
        """To serve one byte, a member verifies the whole archive object that holds it."""
        total_bytes = (await self._session.call(names, endpoint, request)).total_bytes
        for offset in range(ARCHIVE_BLOCK_BYTES, total_bytes, ARCHIVE_BLOCK_BYTES):
            await self._session.call(names, endpoint, replace(request, offset=offset))
