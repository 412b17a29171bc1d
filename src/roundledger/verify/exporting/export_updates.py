"""Stores the updates of final rounds in an export: only those that the signed headers name."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from io import BytesIO
from itertools import islice, product
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import BinaryIO, TypeVar

from msgspec.structs import replace

from roundledger.client.calls.groups import call_group
from roundledger.client.calls.session import Session
from roundledger.concurrency import run_concurrently
from roundledger.protocol.api.stripes import (
    GET_SUM,
    GET_UPDATES,
    ByteRange,
    ObjectRead,
    UpdatesRead,
    WholeObjectRange,
)
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.history import CommittedRound, FinalRound
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Transport
from roundledger.storage.local_files import replace_file, write_file
from roundledger.training.aggregation import StripeSum
from roundledger.training.layout import get_update_bytes
from roundledger.training.sum_coding import decode_sum, encode_sum
from roundledger.verify.exporting.export_directory import (
    SUMS_MARKER,
    ExportDirectory,
    get_max_sum_bytes,
    sum_update_file,
)

MAX_PARALLEL_FILES = 8
UPDATES_RANGE_BYTES = 4 * 1024 * 1024
# The combinations of the members' copies grow exponentially with the stripes that have wrong ones.
MAX_COMBINATION_COUNT = 4096

_ReadT = TypeVar("_ReadT", ObjectRead, UpdatesRead)
# The digests of the payloads in one stripe's file.
_Copy = tuple[Digest, ...]


class _DiscardedCopyError(Exception):
    """Keeps `replace_file` from storing a download."""


def match_headers(copies: Sequence[_Copy], update_digests: Sequence[Digest]) -> bool:
    rows = zip(zip(*copies, strict=True), update_digests, strict=True)
    return all(compute_merkle_root(list(leaves)) == digest for leaves, digest in rows)


def _check_replaceable(path: Path) -> None:
    if path.parent.is_symlink() and path.exists():
        raise ConfigurationError(
            f"{path} is not this run's file, and `export` replaces nothing through a symbolic "
            "link; if it is only damaged, delete it and repeat the command"
        )


@dataclass(frozen=True)
class _SumTransport:
    """A member that has not pruned a round has no sum, although the other members may have one."""

    transport: Transport
    updates_probe: UpdatesRead

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        try:
            return await self.transport.call(node_name, endpoint, request, timeout_ms=timeout_ms)
        except NotFoundError as error:
            await self.transport.call(
                node_name, GET_UPDATES, self.updates_probe, timeout_ms=timeout_ms
            )
            raise UnavailableError(f"{node_name} has not pruned the round yet") from error


def _list_rotations(manifest: Manifest, commit: CommittedRound, stripe_index: int) -> range:
    """Return the rotations that prefer each member of the group once."""
    member_count = len(manifest.stripe_groups[stripe_index])
    return range(commit.round_number, commit.round_number + member_count)


async def download_ranges(
    session: Session,
    manifest: Manifest,
    write: Callable[[Buffer], object],
    endpoint: Endpoint[_ReadT, ByteRange],
    request: _ReadT,
    stop_offset: int,
    rotation: int,
) -> None:
    """Write from `request.offset` range by range, because updates can be larger than memory."""
    for offset in range(request.offset, stop_offset, UPDATES_RANGE_BYTES):
        byte_count = min(UPDATES_RANGE_BYTES, stop_offset - offset)
        request = replace(request, offset=offset, max_bytes=byte_count)
        reply = await call_group(
            session, manifest, request.stripe_index, endpoint, request, rotation=rotation
        )
        if isinstance(reply, WholeObjectRange):
            await asyncio.to_thread(write, reply.whole_data[offset:stop_offset])
            return
        await asyncio.to_thread(write, reply.data[:byte_count])


async def fetch_sum(
    session: Session, manifest: Manifest, commit: CommittedRound, stripe_index: int
) -> StripeSum:
    """Return the committed sum that has replaced the updates of a pruned round."""
    recipe, round_number = manifest.recipe, commit.round_number
    request = ObjectRead(stripe_index, round_number, commit.results[stripe_index].aggregate)
    transport = _SumTransport(
        session.transport,
        UpdatesRead(stripe_index, round_number, request.digest, commit.seal_index, max_bytes=1),
    )
    for rotation in _list_rotations(manifest, commit, stripe_index):
        probe = await call_group(
            session,
            manifest,
            stripe_index,
            GET_SUM,
            replace(request, max_bytes=1),
            rotation=rotation,
            transport=transport,
        )
        total_bytes, file = (
            min(probe.total_bytes, get_max_sum_bytes(recipe, stripe_index)),
            BytesIO(),
        )
        with suppress(VerificationError):
            await download_ranges(
                session, manifest, file.write, GET_SUM, request, total_bytes, rotation
            )
            stripe_sum = await asyncio.to_thread(
                decode_sum, recipe, stripe_index, file.getbuffer(), commit.contribution_count
            )
            if await asyncio.to_thread(stripe_sum.compute_digest) == request.digest:
                return stripe_sum
    raise VerificationError(
        f"no aggregator sent the committed sum of stripe {stripe_index} in round {round_number}"
    )


async def compute_round_sum(
    session: Session,
    manifest: Manifest,
    commit: CommittedRound,
    stripe_index: int,
    scratch_path: Path,
) -> StripeSum:
    """Return the unverified sum of a round's updates, or else the result of `fetch_sum`."""
    count, aggregate = commit.contribution_count, commit.results[stripe_index].aggregate
    request = UpdatesRead(stripe_index, commit.round_number, aggregate, commit.seal_index)
    total_bytes = count * get_update_bytes(manifest.recipe, stripe_index)
    with suppress(NotFoundError), NamedTemporaryFile(dir=scratch_path) as file:
        await download_ranges(session, manifest, file.write, GET_UPDATES, request, total_bytes, 0)
        file.flush()
        arguments = Path(file.name), manifest.recipe, stripe_index, count
        return (await asyncio.to_thread(sum_update_file, *arguments))[0]
    return await fetch_sum(session, manifest, commit, stripe_index)


class UpdateExporter:
    def __init__(self, session: Session, directory: ExportDirectory) -> None:
        self._session = session
        self._directory = directory
        self._manifest = directory.run.manifest
        self._permits = asyncio.Semaphore(MAX_PARALLEL_FILES)

    async def ensure_round(self, final_round: FinalRound, update_digests: Sequence[Digest]) -> None:
        """The servers may have only the sums, or nothing if audits re-executed every update."""
        pruned_path = self._directory.get_pruned_path(final_round.commit.round_number)
        try:
            await self._ensure_updates(final_round.commit, update_digests)
        except NotFoundError:
            marker = b""
            with suppress(NotFoundError):
                for index in range(self._manifest.recipe.stripe_count):
                    await self._ensure_sum(final_round.commit, index)
                marker = SUMS_MARKER
            if not (marker or all(item.is_reexecuted for item in final_round.contributions)):
                raise
            await asyncio.to_thread(write_file, pruned_path, marker)
        else:
            pruned_path.unlink(missing_ok=True)

    async def _ensure_sum(self, commit: CommittedRound, stripe_index: int) -> None:
        """No re-execution restores a fake, so only the sum gives the checkpoint of its round."""
        directory, recipe, round_number = (
            self._directory,
            self._manifest.recipe,
            commit.round_number,
        )
        with suppress(VerificationError):
            await asyncio.to_thread(directory.read_sum, commit, stripe_index)
            return None
        _check_replaceable(path := directory.get_sum_path(round_number, stripe_index))
        path.unlink(missing_ok=True)  # If no server has the sum, replay must not read this file.
        # Each group prunes by itself, so this one may still have the updates.
        with suppress(NotFoundError):
            await self._ensure_stripe(commit, stripe_index)
            source = directory.get_updates_path(round_number, stripe_index)
            stripe_sum, _ = await asyncio.to_thread(
                sum_update_file, source, recipe, stripe_index, commit.contribution_count
            )
            return await asyncio.to_thread(lambda: write_file(path, encode_sum(stripe_sum)))
        stripe_sum = await fetch_sum(self._session, self._manifest, commit, stripe_index)
        return await asyncio.to_thread(lambda: write_file(path, encode_sum(stripe_sum)))

    async def _ensure_updates(
        self, commit: CommittedRound, update_digests: Sequence[Digest]
    ) -> None:
        indexes = range(self._manifest.recipe.stripe_count)
        stored = await run_concurrently(self._ensure_stripe(commit, index) for index in indexes)
        if await asyncio.to_thread(match_headers, stored, update_digests):
            return
        # A header covers all stripes of an update, so it does not show which file is wrong.
        served = await run_concurrently(self._list_copies(commit, index) for index in indexes)
        choices = (
            dict.fromkeys([own, *others]) for own, others in zip(stored, served, strict=True)
        )
        for copies in islice(product(*choices), MAX_COMBINATION_COUNT):
            if match_headers(copies, update_digests):
                for index in indexes:
                    if copies[index] != stored[index]:
                        await self._replace_stripe(commit, index, copies[index])
                return
        raise VerificationError(
            f"no aggregator sent the updates that the headers of round {commit.round_number} name"
        )

    async def _ensure_stripe(self, commit: CommittedRound, stripe_index: int) -> _Copy:
        path = self._directory.get_updates_path(commit.round_number, stripe_index)
        with suppress(VerificationError):
            async with self._permits:
                return await asyncio.to_thread(self._verify_sum, path, commit, stripe_index)
        return await self._replace_stripe(commit, stripe_index)

    async def _replace_stripe(
        self, commit: CommittedRound, stripe_index: int, expected: _Copy | None = None
    ) -> _Copy:
        path = self._directory.get_updates_path(commit.round_number, stripe_index)
        _check_replaceable(path)
        for rotation in _list_rotations(self._manifest, commit, stripe_index):
            with suppress(VerificationError, _DiscardedCopyError), replace_file(path) as target:
                copy = await self._download_stripe(target, commit, stripe_index, rotation)
                if expected not in (None, copy):
                    raise _DiscardedCopyError
                return copy
        raise VerificationError(f"no aggregator sent the committed updates for {path}")

    async def _list_copies(self, commit: CommittedRound, stripe_index: int) -> list[_Copy]:
        """Return what each member serves, if it has the committed sum."""
        path, copies = self._directory.get_updates_path(commit.round_number, stripe_index), []
        for rotation in _list_rotations(self._manifest, commit, stripe_index):
            with suppress(VerificationError, _DiscardedCopyError), replace_file(path) as target:
                copies.append(await self._download_stripe(target, commit, stripe_index, rotation))
                raise _DiscardedCopyError
        return copies

    async def _download_stripe(
        self, path: Path, commit: CommittedRound, stripe_index: int, rotation: int
    ) -> _Copy:
        update_bytes = get_update_bytes(self._manifest.recipe, stripe_index)
        total_bytes = commit.contribution_count * update_bytes
        aggregate = commit.results[stripe_index].aggregate
        request = UpdatesRead(stripe_index, commit.round_number, aggregate, commit.seal_index)
        async with self._permits:
            with path.open("wb") as file:
                await self.download_ranges(file, GET_UPDATES, request, total_bytes, rotation)
            return await asyncio.to_thread(self._verify_sum, path, commit, stripe_index)

    async def download_ranges(
        self,
        file: BinaryIO,
        endpoint: Endpoint[_ReadT, ByteRange],
        request: _ReadT,
        total_bytes: int,
        rotation: int,
    ) -> None:
        source = self._session, self._manifest
        await download_ranges(*source, file.write, endpoint, request, total_bytes, rotation)

    def _verify_sum(self, path: Path, commit: CommittedRound, stripe_index: int) -> _Copy:
        recipe, count = self._manifest.recipe, commit.contribution_count
        stripe_sum, digests = sum_update_file(path, recipe, stripe_index, count)
        if stripe_sum.compute_digest() != commit.results[stripe_index].aggregate:
            raise VerificationError(f"{path} does not sum to the committed aggregate")
        return tuple(digests)
