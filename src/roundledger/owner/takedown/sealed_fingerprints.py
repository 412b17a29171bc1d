"""Copies the hashes of excluded data between `owner/` and the aggregators.

A successor's check then also works with an `owner/` from a backup or on another computer. The
copies are encrypted, and stay off the ledger, which nobody can erase.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from typing import TypeVar

from nacl.secret import SecretBox

from roundledger.client.calls.groups import fetch_groups
from roundledger.client.calls.session import Session
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.takedown.documents import (
    DocumentRecord,
    read_applied_records,
    save_applied_ranges,
    save_documents,
)
from roundledger.protocol.api.fingerprints import (
    FINGERPRINT_STRIPE,
    READ_FINGERPRINTS,
    STORE_FINGERPRINTS,
    FingerprintsRead,
    FingerprintsReply,
    ReadFingerprintsRequest,
    SealedFingerprints,
    StoreFingerprintsRequest,
)
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.groups import format_aggregator_names
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.signatures import Signed, verify_signature

T = TypeVar("T")

# With the most ranges that a run can exclude, a part stays below `MAX_SEALED_BYTES`.
FINGERPRINTS_PER_PART = 400
_PURPOSE = "keep the hashes of excluded data"


def _create_box(owner: Owner) -> SecretBox:
    return SecretBox(hash_values("fingerprint-key", owner.get_seed(), owner.run.run_id))


def seal_records(
    owner: Owner, records: Iterable[DocumentRecord]
) -> list[Signed[SealedFingerprints]]:
    """The nonce derives from the content, so a record that is sealed again has the same digest."""
    box, sealed = _create_box(owner), []
    for part in (part for record in records for part in record.split(FINGERPRINTS_PER_PART)):
        nonce = hash_values("fingerprint-nonce", owner.get_seed(), part)[: SecretBox.NONCE_SIZE]
        statement = SealedFingerprints(ciphertext=bytes(box.encrypt(encode(part), nonce)))
        sealed.append(owner.key.sign(owner.run.run_id, statement))
    return sealed


async def upload_records(
    session: Session, manifest: Manifest, records: Iterable[Signed[SealedFingerprints]]
) -> None:
    """Return once a majority of the group has stored all of `records`."""
    requests = list(map(StoreFingerprintsRequest, records))

    async def store_records(node_name: str) -> None:
        for request in requests:
            await session.call([node_name], STORE_FINGERPRINTS, request)

    await call_majority(await _fetch_member_names(session, manifest), _PURPOSE, store_records)


async def download_records(session: Session, owner: Owner) -> None:
    """Save what `owner/` lacks. The aggregators have only records of applied exclusions."""

    async def read_records(node_names: list[str], digest: Digest | None) -> FingerprintsReply:
        read = owner.key.sign(owner.run.run_id, FingerprintsRead(digest=digest))
        return await session.call(node_names, READ_FINGERPRINTS, ReadFingerprintsRequest(read))

    manifest, owner_path = owner.run.manifest, owner.directory.owner_path
    names = await _fetch_member_names(session, manifest)
    listings = await call_majority(names, _PURPOSE, lambda name: read_records([name], None))
    digests = {digest for reply in listings.values() for digest in reply.digests}
    local = seal_records(owner, read_applied_records(owner_path))
    for digest in sorted(digests.difference(item.body.digest for item in local)):
        holders = [name for name, reply in listings.items() if digest in reply.digests]
        sealed = (await read_records(holders, digest)).sealed
        if sealed is None or sealed.body.digest != digest:
            raise VerificationError(f"an aggregator returned another record than {digest.hex()}")
        statement = verify_signature(owner.run.run_id, sealed, manifest.owner_key)
        record = decode(_create_box(owner).decrypt(statement.ciphertext), DocumentRecord)
        save_applied_ranges(owner_path, record.ranges)
        save_documents(owner_path, record)


async def _fetch_member_names(session: Session, manifest: Manifest) -> list[str]:
    return format_aggregator_names((await fetch_groups(session, manifest))[FINGERPRINT_STRIPE])


async def call_majority(
    names: Sequence[str], purpose: str, call_node: Callable[[str], Awaitable[T]]
) -> Mapping[str, T]:
    """Return the results of the first majority of `names` to answer, by node name."""
    results = dict[str, T]()

    async def collect_result(name: str) -> None:
        results[name] = await call_node(name)

    tasks = [asyncio.create_task(collect_result(name)) for name in names]
    errors: list[RequestError] = []
    try:
        for task in asyncio.as_completed(tasks):
            try:
                await task
            except RequestError as error:
                errors.append(error)
            if 2 * len(results) > len(names):
                return results
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    raise UnavailableError(
        f"no majority of {', '.join(names)}, which {purpose}, answered: {errors[0]}"
    )
