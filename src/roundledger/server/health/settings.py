"""How often a node checks itself and the others."""

from msgspec import Struct

from roundledger.protocol.encoding import Positive


class HealthSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """Probes only inform status and alerts. No decision of the cluster depends on them."""

    peer_interval_ms: Positive = 1_000
    # Between two checks of this node's disk, processor and certificate.
    self_check_interval_ms: Positive = 5_000
    url_interval_ms: Positive = 10_000
    # Turn this off if the servers cannot reach their own public URLs, as behind some routers.
    probes_urls: bool = True
    probe_timeout_ms: Positive = 3_000
    # A small synced write that takes longer counts as a stalled disk.
    disk_timeout_ms: Positive = 15_000
