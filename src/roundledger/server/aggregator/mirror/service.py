"""Runs the mirror's publishers of one process, and answers the clients' lookups."""

from collections.abc import Mapping

from roundledger.concurrency import run_concurrently
from roundledger.protocol.api.mirror import DeltaLookup, MirrorLocation, WeightsLookup
from roundledger.protocol.rpc import NodeRole, caller_node_name
from roundledger.server.aggregator.member import GroupMember, SharedComponents
from roundledger.server.aggregator.mirror.publisher import MirrorPublisher
from roundledger.server.aggregator.settings import MirrorSettings
from roundledger.server.aggregator.store.archive import Archive, ArchiveClient


class MirrorService:
    def __init__(
        self,
        shared: SharedComponents,
        members: Mapping[int, GroupMember],
        bucket: Archive | None,
        settings: MirrorSettings | None,
    ) -> None:
        self.client = None
        # By stripe index.
        self._publishers: dict[int, MirrorPublisher] = {}
        if bucket and settings:
            self.client = client = ArchiveClient(shared.context, bucket, "mirror")
            self._publishers = {
                index: MirrorPublisher(member, shared, client, settings.public_url)
                for index, member in members.items()
            }

    async def run(self) -> None:
        await run_concurrently(publisher.run() for publisher in self._publishers.values())

    async def locate_delta(self, member: GroupMember, request: DeltaLookup) -> MirrorLocation:
        publisher = self._find_publisher(member)
        return await publisher.deltas.locate_delta(request) if publisher else MirrorLocation()

    async def locate_weights(self, member: GroupMember, request: WeightsLookup) -> MirrorLocation:
        publisher = self._find_publisher(member)
        return publisher.weights.locate_weights(request) if publisher else MirrorLocation()

    def record_download(self, member: GroupMember, round_number: int, byte_count: int) -> None:
        if publisher := self._find_publisher(member):
            publisher.deltas.record_download(round_number, byte_count)

    def _find_publisher(self, member: GroupMember) -> MirrorPublisher | None:
        """A node, such as a referee, has no mirror: its transport reaches only other nodes."""
        is_node = any(role.select_names([caller_node_name.get()]) for role in NodeRole)
        return None if is_node else self._publishers.get(member.stripe.index)
