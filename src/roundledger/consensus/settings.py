"""The timeouts and limits of the replicated log. Safety depends on none of them."""

from msgspec import Struct

from roundledger.protocol.encoding import MEBIBYTE, Positive

MIN_HEARTBEATS_PER_ELECTION_TIMEOUT = 4
HANGING_DISK_DIVISOR = 6


class LogSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # The interval between ticks. A leader sends a heartbeat on each.
    heartbeat_interval_ms: Positive = 50
    # A follower campaigns after 1 to 1.6 times this much silence. Needless elections double it.
    election_timeout_ms: Positive = 250
    # How long a replica may be unreachable before a cold start stops waiting for it.
    suspend_timeout_ms: Positive = 30_000
    # A leader yields when its own disk is this far behind the commit index.
    slow_disk_timeout_ms: Positive = 1_000
    # How long a call to another replica may make no progress.
    peer_timeout_ms: Positive = 2_000
    # The delay before a failed write, read or repair is attempted again.
    retry_interval_ms: Positive = 100
    # The delay between two batches that are read again to find damage.
    scrub_interval_ms: Positive = 2_000
    # A batch that is sent, read or delivered ends with the entry that reaches this size.
    max_batch_bytes: Positive = 1 * MEBIBYTE
    # The memory for recent durable entries. Older ones are read from disk.
    max_tail_bytes: Positive = 8 * MEBIBYTE
    # The memory for entries that are not durable yet. Beyond it, a replica takes no more.
    max_unsaved_bytes: Positive = 64 * MEBIBYTE

    @property
    def hanging_disk_timeout_ms(self) -> int:
        """A read or write that takes this long counts as failed until it ends."""
        return max(self.suspend_timeout_ms // HANGING_DISK_DIVISOR, self.slow_disk_timeout_ms)

    def __post_init__(self) -> None:
        min_timeout_ms = MIN_HEARTBEATS_PER_ELECTION_TIMEOUT * self.heartbeat_interval_ms
        if self.election_timeout_ms < min_timeout_ms:
            raise ValueError(
                f"election_timeout_ms is {self.election_timeout_ms}; with heartbeat_interval_ms "
                f"{self.heartbeat_interval_ms} it must be at least {min_timeout_ms}"
            )
