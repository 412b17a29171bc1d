"""The `[referee]` table of node.toml."""

from msgspec import Struct

from roundledger.client.execution.hash_seeds import HASH_SEED_COUNT
from roundledger.protocol.encoding import Positive, Unsigned


class RefereeSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # The number of whole contributions that are executed at once. Each holds its base weights.
    max_reexecutions: Positive = 2
    # How many new processes must reproduce a plug-in's result before it convicts. A result with two
    # equally likely values convicts with probability 2 ** -n. Built-in programs need one.
    # Fewer than the default omit some volunteers' hash seeds.
    plugin_confirmations: Positive = HASH_SEED_COUNT
    # A finished re-execution waits for the game's small proof until the dispute is this old.
    # Default: a twentieth of the move timeout, and at most 5 seconds.
    prompt_game_ms: Unsigned | None = None
    # "cpu", a device that the run's program supports, or "auto" for the best present. Of a
    # comma-separated list, every second device is the workers', and each runs one execution.
    device: str = "auto"
    # Referee i starts a job after i times this delay, so that healthy referees repeat little work.
    standby_delay_ms: Unsigned = 2_000
    # The delay before a failed job is attempted again.
    retry_interval_ms: Positive = 200
    # Whether to log the held-out loss of each committed round, which needs all of its weights.
    records_loss: bool = True

    def list_own_devices(self) -> list[str]:
        return self.device.split(",")[::2]

    def list_worker_devices(self) -> list[str]:
        return self.device.split(",")[1::2] or [self.device]
