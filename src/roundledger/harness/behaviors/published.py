"""Reads what a cheater can copy: the headers and updates of committed rounds."""

from collections.abc import Awaitable, Callable
from typing import Literal, TypeVar

from roundledger.client.calls.groups import call_group
from roundledger.client.calls.reader import Reader
from roundledger.concurrency import retry_until_success
from roundledger.harness.observer import LedgerObserver
from roundledger.protocol.api.stripes import GET_UPDATES, StripeUpload, UpdatesRead
from roundledger.protocol.digests import hash_object
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.replies import NotFoundError
from roundledger.training.layout import get_update_bytes

RETRY_INTERVAL_MS = 50

T = TypeVar("T")


async def retry_until_found(read_value: Callable[[], Awaitable[T]]) -> T:
    """A replica can lag, and a rollback can abandon a round until it is derived again."""
    return await retry_until_success(read_value, NotFoundError, RETRY_INTERVAL_MS)


async def wait_for_round(
    observer: LedgerObserver, round_number: int, phase: Literal["committed", "final"]
) -> None:
    await observer.wait_for_state(
        lambda state: (state.final_round if phase == "final" else state.head_round) >= round_number
    )


async def fetch_uploads(
    reader: Reader,
    manifest: Manifest,
    round_number: int,
    rank_host: Callable[[ParticipantIndex], float],
) -> list[StripeUpload]:
    """Rebuild the requests that delivered the contribution whose host has the lowest rank."""
    reply = await reader.fetch_round(round_number)
    commit, headers = reply.summary.commit, reply.headers
    if commit is None or not headers:
        raise NotFoundError(f"round {round_number} has no committed contribution")
    header = min(headers, key=lambda item: rank_host(item.body.slot.host_index))
    recipe, payloads = manifest.recipe, []
    for index, result in enumerate(commit.results):
        size = get_update_bytes(recipe, index)
        request = UpdatesRead(
            index,
            RoundNumber(round_number),
            result.aggregate,
            commit.seal_index,
            offset=headers.index(header) * size,
            max_bytes=size,
        )
        byte_range = await call_group(reader.session, manifest, index, GET_UPDATES, request)
        payloads.append(byte_range.data)
    tree = MerkleTree(list(map(hash_object, payloads)))
    return [
        StripeUpload(header, tree.build_proof(index), item) for index, item in enumerate(payloads)
    ]
