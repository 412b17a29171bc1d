"""The `[replica]` table of node.toml."""

from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from roundledger.consensus.settings import LogSettings
from roundledger.planning.intervals import scale_timeout_ms
from roundledger.protocol.encoding import Positive, Unsigned
from roundledger.protocol.manifest import Manifest


class ReplicaSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # A restart applies at most about this many entries after loading the state snapshot.
    snapshot_interval_entries: Positive = 1_000
    # The most ledger time that a failover can lose, unless 1% of a round is longer.
    tick_interval_ms: Positive = 200
    # After aggregators have reported to a new leader, hosts of a dead machine have this long
    # to upload elsewhere before a deadline can seal the round.
    failover_grace_ms: Unsigned = 400
    # A round with less than this share of the previous round's contributions at its deadline stays
    # open for one round length after hosts return. 0: it seals at the deadline.
    min_round_share_percent: Annotated[int, Meta(ge=0, le=100)] = 40
    # An aggregator's report counts as a confirmation for this long.
    report_timeout_ms: Positive = 2_000
    # The processes that serve clients. By default, it follows the fleet and the machine's cores.
    gateway_count: Annotated[int, Meta(ge=0, le=64)] | None = None
    log: LogSettings = LogSettings()

    def compute_tick_interval_ms(self, round_ms: int) -> int:
        return max(self.tick_interval_ms, round_ms // 100)

    def scale_log_settings(self, manifest: Manifest) -> LogSettings:
        names = "heartbeat_interval_ms", "election_timeout_ms", "slow_disk_timeout_ms"
        values_ms = {name: scale_timeout_ms(manifest, getattr(self.log, name)) for name in names}
        return replace(self.log, **values_ms)
