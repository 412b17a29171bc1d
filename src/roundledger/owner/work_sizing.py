"""Chooses the local steps that fill a round, from the speeds that `doctor` has measured."""

import math
from bisect import bisect_left
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import numpy as np
from msgspec import Struct

from roundledger.client.machine_report import MachineReport, read_machine_report
from roundledger.ledger.audits.pool import MAX_SHARE_PERCENT
from roundledger.owner.forecast.pace import BYTES_PER_MBIT
from roundledger.owner.settings import RunSettings
from roundledger.planning.audits.weights import CAPACITY_MARGIN, DUE_SHARE, Devices
from roundledger.protocol.amendments import LOCAL_STEPS
from roundledger.protocol.errors import ConfigurationError
from roundledger.training.registry import find_program_class

DEFAULT_ADMITTED_SHARE = 0.9
# `plan` shows what these admit, too.
COMPARED_ADMITTED_SHARES = (1, 0.9, 0.75, 0.5)
# Of the time that a host has for computing. The rest absorbs a slower execution.
MAX_COMPUTE_FRACTION = 0.8
MAX_REPORT_COUNT = 100_000


class WorkSize(Struct, frozen=True):
    local_steps: int
    # The time for one contribution of each admitted machine, in increasing order.
    compute_seconds: tuple[float, ...]
    # The names of the reports whose machines would miss the deadline.
    excluded_names: tuple[str, ...]
    # Of the compute of all reported machines.
    useful_share: float
    # More steps would admit the same machines, but leave them too little time for the audits.
    is_audit_bound: bool


def read_reports(paths: Iterable[Path]) -> dict[str, MachineReport]:
    """A directory stands for its files that end in .json."""
    files = [
        item
        for path in paths
        for item in (sorted(path.glob("*.json")) if path.is_dir() else [path])
    ]
    if not 1 <= len(files) <= MAX_REPORT_COUNT:
        raise ConfigurationError(
            f"--machine-report names {len(files)} reports, not 1 to {MAX_REPORT_COUNT}"
        )
    return {str(path): read_machine_report(path) for path in files}


class WorkSizer:
    """Each report stands for an equal part of the fleet, and for its machine's best device."""

    def __init__(
        self,
        settings: RunSettings,
        reports: Mapping[str, MachineReport],
        downlink_mbit: float = 100,
        uplink_mbit: float = 20,
    ) -> None:
        self._settings = settings
        self._speeds = {name: report.devices[0] for name, report in reports.items()}
        self._max_steps = _check_reports(settings, reports)
        report = next(iter(reports.values()))
        transfer_seconds = (
            report.download_bytes_per_round / downlink_mbit
            + report.upload_bytes_per_round / uplink_mbit
        ) / BYTES_PER_MBIT
        due_seconds = DUE_SHARE * settings.rounds.round_seconds - transfer_seconds
        self._max_seconds = MAX_COMPUTE_FRACTION * due_seconds

    def choose_size(self, admitted_share: float | None = None) -> WorkSize:
        """Return the most steps at which that share of the machines computes and audits in time."""
        admitted_share = DEFAULT_ADMITTED_SHARE if admitted_share is None else admitted_share
        if not 0 < admitted_share <= 1:
            raise ConfigurationError(f"--admitted-share={admitted_share} is not in (0, 1]")
        min_count = math.ceil(round(admitted_share * len(self._speeds), 6))

        def lacks_hosts(local_steps: int) -> bool:
            return len(self._list_admitted_seconds(local_steps)) < min_count

        def is_too_large(local_steps: int) -> bool:
            return lacks_hosts(local_steps) or not self._can_audit(local_steps)

        local_steps = bisect_left(range(1, self._max_steps + 1), True, key=is_too_large)
        if not local_steps:
            raise ConfigurationError(
                f"with one local step, {min_count} of the {len(self._speeds)} machines cannot "
                f"compute and audit within round_seconds={self._settings.rounds.round_seconds}; "
                "raise that, or lower --admitted-share"
            )
        seconds = self._measure_seconds(local_steps)
        admitted = self._list_admitted_seconds(local_steps)
        capacity = sum(self._settings.rounds.round_seconds / item for item in seconds.values())
        return WorkSize(
            local_steps=local_steps,
            compute_seconds=tuple(admitted),
            excluded_names=tuple(name for name in seconds if seconds[name] > self._max_seconds),
            useful_share=round(len(admitted) / capacity, 3),
            is_audit_bound=local_steps < self._max_steps and not lacks_hosts(local_steps + 1),
        )

    def compare_sizes(self) -> list[WorkSize]:
        """Return the distinct sizes of `COMPARED_ADMITTED_SHARES` that exist."""
        sizes = []
        for share in COMPARED_ADMITTED_SHARES:
            with suppress(ConfigurationError):
                sizes.append(self.choose_size(share))
        return list(dict.fromkeys(sizes))

    def _measure_seconds(self, local_steps: int) -> dict[str, float]:
        speeds = self._speeds.items()
        return {name: item.compute_contribution_seconds(local_steps) for name, item in speeds}

    def _list_admitted_seconds(self, local_steps: int) -> list[float]:
        seconds = self._measure_seconds(local_steps).values()
        return sorted(item for item in seconds if item <= self._max_seconds)

    def _can_audit(self, local_steps: int) -> bool:
        """Only admitted machines audit, and none beyond its cap."""
        audits, round_seconds = self._settings.audits, self._settings.rounds.round_seconds
        audit_count = audits.audit_rate * (1 + audits.repeat_rate)
        seconds = self._list_admitted_seconds(local_steps)
        devices = Devices(np.array(seconds) / round_seconds, np.ones(len(seconds), bool))
        capacities = devices.compute_capacities(np.zeros(len(seconds), int))
        max_count = audit_count * MAX_SHARE_PERCENT / 100
        total_count = float(np.minimum(max_count, capacities / CAPACITY_MARGIN).sum())
        return total_count >= audit_count * len(seconds)


def _check_reports(settings: RunSettings, reports: Mapping[str, MachineReport]) -> int:
    """Raise unless the speeds hold for the run. Return the program's most local steps."""
    training = settings.training
    known = find_program_class(training.program).SETTINGS
    if LOCAL_STEPS not in known:
        raise ConfigurationError(f"program {training.program!r} has no setting {LOCAL_STEPS!r}")
    defaults = {name: item.default for name, item in known.items() if not item.is_derived}
    expected = next(iter(reports.values())).program_settings | defaults | training.program_settings
    for path, report in reports.items():
        if report.program != training.program:
            raise ConfigurationError(
                f"{path} measures program {report.program!r}, not {training.program!r}"
            )
        for name, value in report.program_settings.items():
            if name != LOCAL_STEPS and value != expected.get(name):
                raise ConfigurationError(
                    f"{path} was measured with {name}={value}, not {expected.get(name)}"
                )
    return known[LOCAL_STEPS].maximum


def describe_size(size: WorkSize, max_name_count: int = 5) -> str:
    admitted_count, names = len(size.compute_seconds), size.excluded_names
    text = (
        f"local_steps = {size.local_steps} admits {admitted_count} of "
        f"{admitted_count + len(names)} machines, which take {size.compute_seconds[0]:,.1f} to "
        f"{size.compute_seconds[-1]:,.1f} s, and turns {size.useful_share:.0%} of the compute "
        f"into training{'; the audits allow no more' * size.is_audit_bound}."
    )
    listed = ", ".join(names[:max_name_count]) + " and others" * (len(names) > max_name_count)
    return f"{text} Too slow: {listed}." if names else text
