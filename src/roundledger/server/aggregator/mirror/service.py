"""Runs the mirror's publishers of one process, and answers the clients' lookups."""

from msgspec.structs import replace

from roundledger.protocol.api.mirror import DeltaLookup, MirrorLocation, WeightsLookup
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.mirror import verify_mirror_url
from roundledger.protocol.rpc import NodeRole, caller_node_name
from roundledger.server.aggregator.member import GroupMember, SharedComponents
from roundledger.server.aggregator.mirror.publisher import MirrorPublisher
from roundledger.server.aggregator.settings import MirrorSettings, format_mirror_url
from roundledger.server.aggregator.store.archive import Archive, ArchiveClient


def _read_signed_url(settings: MirrorSettings, run: Run) -> tuple[str, bytes]:
    url = format_mirror_url(settings.public_url, run.run_id)
    signature = bytes.fromhex(settings.public_url_signature)
    try:
        verify_mirror_url(run.run_id, run.manifest.owner_key, url, signature)
    except VerificationError as error:
        raise ConfigurationError(
            f"the owner has not signed mirror.public_url={settings.public_url!r} for this run; "
            "set the public_url_signature that `roundledger amend mirror-url` prints"
        ) from error
    return url, signature


class MirrorService:
    def __init__(
        self, shared: SharedComponents, bucket: Archive | None, settings: MirrorSettings | None
    ) -> None:
        self._shared = shared
        self.client = None
        self._url, self._url_signature = "", b""
        # By stripe index.
        self._publishers: dict[int, MirrorPublisher] = {}
        if bucket and settings:
            self._url, self._url_signature = _read_signed_url(settings, shared.context.run)
            self.client = ArchiveClient(shared.context, bucket, "mirror")

    async def run_publisher(self, member: GroupMember) -> None:
        if self.client:
            publisher = MirrorPublisher(member, self._shared, self.client, self._url)
            self._publishers[member.stripe.index] = publisher
            try:
                await publisher.run()
            finally:
                del self._publishers[member.stripe.index]

    async def locate_delta(self, member: GroupMember, request: DeltaLookup) -> MirrorLocation:
        if publisher := self._find_publisher(member):
            return self._add_signature(await publisher.deltas.locate_delta(request))
        return MirrorLocation()

    async def locate_weights(self, member: GroupMember, request: WeightsLookup) -> MirrorLocation:
        if publisher := self._find_publisher(member):
            return self._add_signature(publisher.weights.locate_weights(request))
        return MirrorLocation()

    def record_download(self, member: GroupMember, round_number: int, byte_count: int) -> None:
        if publisher := self._find_publisher(member):
            publisher.deltas.record_download(round_number, byte_count)

    def _add_signature(self, location: MirrorLocation) -> MirrorLocation:
        return replace(location, url_signature=self._url_signature)

    def _find_publisher(self, member: GroupMember) -> MirrorPublisher | None:
        """A node, such as a referee, has no mirror: its transport reaches only other nodes."""
        is_node = any(role.select_names([caller_node_name.get()]) for role in NodeRole)
        return None if is_node else self._publishers.get(member.stripe.index)
