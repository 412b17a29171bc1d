"""Saves the updates that read removed data, because no re-execution can restore them later."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from io import BytesIO
from pathlib import Path

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.protocol.api.stripes import GET_STRUCK_UPDATE, GET_UPDATES, ObjectRead, UpdatesRead
from roundledger.protocol.contributions import Header
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.history import CommittedRound, Finding
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.takedowns import RoundReaders
from roundledger.server.aggregator.store.saved_updates import (
    SAVED_DIRECTORY_NAME,
    build_payload_tree,
    format_saved_name,
    list_payload_sizes,
)
from roundledger.storage.local_files import read_file, write_file
from roundledger.training.sum_coding import encode_sum
from roundledger.verify.exporting.export_updates import compute_round_sum, download_ranges


class UpdateSaver:
    def __init__(self, session: Session, manifest: Manifest, run_path: Path) -> None:
        self._session = session
        self._manifest = manifest
        self._run_path = run_path
        self._payload_sizes = list_payload_sizes(manifest.recipe)

    async def save_updates(self, readers: Sequence[RoundReaders]) -> None:
        """If retention has replaced a round's updates, save its sums."""
        (self._run_path / SAVED_DIRECTORY_NAME).mkdir(exist_ok=True)
        struck_headers: list[Header] = []
        for item in readers:
            reply = await Reader(self._session).fetch_round(item.round_number)
            if (commit := reply.summary.commit) is None:
                raise VerificationError(f"final round {item.round_number} has no commit")
            host_indexes = set(item.host_indexes)
            correct = (i.header.body for i in reply.struck if i.finding is Finding.CORRECT)
            struck_headers += (i for i in correct if i.slot.host_index in host_indexes)
            try:
                for update_index, header in enumerate(reply.headers):
                    if header.body.slot.host_index in host_indexes:
                        download = partial(self._download_update, commit, update_index)
                        await self._save_update(header.body, download)
            except NotFoundError:
                await self._save_sums(commit)
        for body in struck_headers:  # Replay needs those on which a final update's base rests.
            await self._save_update(body, partial(self._download_struck_update, body))

    async def _save_update(
        self, header: Header, download: Callable[[int], Awaitable[bytes]]
    ) -> None:
        digest = header.update_digest
        recipe, path = self._manifest.recipe, self._run_path / format_saved_name(digest)
        with suppress(ConfigurationError):
            if build_payload_tree(recipe, read_file(path, sum(self._payload_sizes))).root == digest:
                return
        for rotation in range(max(map(len, self._manifest.stripe_groups))):
            data = await download(rotation)
            if build_payload_tree(recipe, data).root == digest:
                await asyncio.to_thread(write_file, path, data)
                return
        raise VerificationError(
            f"no aggregator sent update {digest.hex()} of round {header.slot.round_number}"
        )

    async def _download_struck_update(self, header: Header, rotation: int) -> bytes:
        file = BytesIO()
        source = self._session, self._manifest, file.write, GET_STRUCK_UPDATE
        for index, size in enumerate(self._payload_sizes):
            request = ObjectRead(index, header.slot.round_number, header.update_digest)
            await download_ranges(*source, request, size, rotation)
        return file.getvalue()

    async def _download_update(
        self, commit: CommittedRound, update_index: int, rotation: int
    ) -> bytes:
        file = BytesIO()
        source = self._session, self._manifest, file.write, GET_UPDATES
        for index, size in enumerate(self._payload_sizes):
            fields = index, commit.round_number, commit.results[index].aggregate, commit.seal_index
            request = UpdatesRead(*fields, offset=update_index * size)
            await download_ranges(*source, request, request.offset + size, rotation)
        return file.getvalue()

    async def _save_sums(self, commit: CommittedRound) -> None:
        for index, result in enumerate(commit.results):
            stripe_sum = await compute_round_sum(
                self._session, self._manifest, commit, index, self._run_path
            )
            if await asyncio.to_thread(stripe_sum.compute_digest) != result.aggregate:
                raise VerificationError(
                    f"the updates of stripe {index} in round {commit.round_number} have another sum"
                )
            data = await asyncio.to_thread(encode_sum, stripe_sum)
            path = self._run_path / format_saved_name(result.aggregate)
            await asyncio.to_thread(write_file, path, data)
