"""What `doctor --json` prints, and what `plan` and `init` read to size a run's work."""

from pathlib import Path

import msgspec

from roundledger.protocol.errors import ConfigurationError
from roundledger.storage.local_files import read_file

MAX_REPORT_BYTES = 1024**2


class DeviceSpeed(msgspec.Struct, frozen=True):
    device: str
    step_seconds: float
    # Loading the base weights, encoding the update and rehashing the inputs.
    fixed_seconds: float
    # Of the steps alone. None for a program without `batch_size` and `context_length`.
    tokens_per_second: float | None = None

    def apply_duty_cycle(self, duty_cycle: float) -> "DeviceSpeed":
        seconds = self.step_seconds / duty_cycle, self.fixed_seconds / duty_cycle
        rate = self.tokens_per_second and self.tokens_per_second * duty_cycle
        return DeviceSpeed(self.device, *seconds, rate)

    def compute_contribution_seconds(self, local_steps: int) -> float:
        return self.fixed_seconds + local_steps * self.step_seconds


class MachineReport(msgspec.Struct, frozen=True, kw_only=True):
    can_contribute: bool
    # Why it cannot.
    problem: str | None = None
    program: str
    # The speeds hold for another run only if these differ in no more than `local_steps`.
    program_settings: dict[str, int]
    round_seconds: float
    # The best first. Empty if the machine failed before the measurement.
    devices: tuple[DeviceSpeed, ...] = ()
    # The first download, and each round's transfers.
    weights_bytes: int
    upload_bytes_per_round: int
    download_bytes_per_round: int


def read_machine_report(path: Path) -> MachineReport:
    """Return a report that has at least one device."""
    try:
        text = read_file(path, MAX_REPORT_BYTES).decode("utf-8-sig")
        report = msgspec.json.decode(text, type=MachineReport)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConfigurationError(f"{path} is not the output of `doctor --json`: {error}") from error
    if not report.devices:
        raise ConfigurationError(f"{path} has no measured device: {report.problem}")
    if not all(item.step_seconds > 0 and item.fixed_seconds >= 0 for item in report.devices):
        raise ConfigurationError(f"{path} needs step_seconds > 0 and fixed_seconds >= 0")
    return report
