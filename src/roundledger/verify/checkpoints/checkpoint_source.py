"""Where a checkpoint came from and what its run had excluded, for `init --from` and `restore`."""

from contextlib import suppress
from pathlib import Path
from typing import Annotated

from msgspec import Meta

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.network.tls import select_valid_urls
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.ownership import LIST_ORDERS, OrdersRead
from roundledger.protocol.api.reads import GET_RUN
from roundledger.protocol.encoding import Record, Unsigned
from roundledger.protocol.manifest import MAX_REPLICA_COUNT, Run
from roundledger.protocol.orders import ExcludeData, Order
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed, verify_signature
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.verify.evidence.certificates import VerifiedCertificate
from roundledger.verify.reporting import require_regular_file

# Hidden, because `verify` of release 0.2.0 must accept the directory. Nobody signs it.
SOURCE_NAME = ".source.bin"


class CheckpointSource(Record, frozen=True):
    replica_urls: Annotated[tuple[str, ...], Meta(max_length=MAX_REPLICA_COUNT)] = ()
    exclusion_count: Unsigned = 0
    # Unverified. Releases before 0.4.0 wrote only their count.
    exclusion_orders: tuple[Signed[Order], ...] = ()

    def verify_exclusions(self, run: Run) -> list[ExcludeData]:
        owner_key, orders = run.manifest.owner_key, dict.fromkeys(self.exclusion_orders)
        actions = (verify_signature(run.run_id, item, owner_key).action for item in orders)
        return [item for item in actions if isinstance(item, ExcludeData)]


async def fetch_source(
    session: Session, certificate: VerifiedCertificate | None
) -> CheckpointSource | None:
    """Return None if no run can continue the checkpoint, or its run cannot exclude data."""
    if certificate is None or not certificate.run.manifest.rules.allows_takedowns:
        return None
    urls, exclusion_count, orders = dict[str, str](), 0, list[Signed[Order]]()
    with suppress(RequestError):
        urls = select_valid_urls((await session.call_replica(GET_RUN, Read())).node_urls)
        if certificate.attestation:  # A mirror would only time out.
            exclusion_count = len((await Reader(session).fetch_takedowns()).exclusions)
            orders = await _fetch_exclusion_orders(session, certificate.run, exclusion_count)
    replica_urls = tuple(map(urls.__getitem__, NodeRole.REPLICA.select_names(urls)))[
        :MAX_REPLICA_COUNT
    ]
    return CheckpointSource(replica_urls, exclusion_count, tuple(orders))


async def _fetch_exclusion_orders(session: Session, run: Run, count: int) -> list[Signed[Order]]:
    orders, after_number = list[Signed[Order]](), 0
    while len(orders) < count:
        page = (await session.call_replica(LIST_ORDERS, OrdersRead(after_number))).orders
        if not page or page[-1].body.sequence_number <= after_number:
            break
        after_number = verify_signature(
            run.run_id, page[-1], run.manifest.owner_key
        ).sequence_number
        orders += (item for item in page if isinstance(item.body.action, ExcludeData))
    return orders


def write_source(directory: Path, source: CheckpointSource | None) -> None:
    if source:
        write_record_file(directory / SOURCE_NAME, "source", source)
    else:
        (directory / SOURCE_NAME).unlink(missing_ok=True)


def read_source(checkpoint_path: Path) -> CheckpointSource:
    path = (checkpoint_path if checkpoint_path.is_dir() else checkpoint_path.parent) / SOURCE_NAME
    if not require_regular_file(path).exists():
        return CheckpointSource()
    return read_record_file(path, "source", CheckpointSource)
