"""Chooses the local steps that fill a round, from the speeds that `doctor` has measured."""

import math
from bisect import bisect_left
from collections.abc import Iterable, Mapping
from contextlib import suppress
from itertools import compress
from pathlib import Path

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from roundledger.client.local.machine_report import MachineReport, read_machine_report
from roundledger.ledger.audits.pool import MAX_SHARE_PERCENT, can_raise_repeat_rate
from roundledger.ledger.levels import compute_audits_ppm, has_audit_capacity
from roundledger.ledger.table.layout import Floats
from roundledger.owner.forecast.pace import BYTES_PER_MBIT
from roundledger.owner.setup.settings import RunSettings
from roundledger.planning.audits.weights import CAPACITY_MARGIN, DUE_SHARE, Devices
from roundledger.protocol.amendments import LOCAL_STEPS
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.levels import CAPACITY_PER_AUDIT, RISE_SHARE, encode_capacity
from roundledger.protocol.manifest import MILLION
from roundledger.protocol.recipe import WEIGHT_BYTES
from roundledger.training.registry import find_program_class

DEFAULT_ADMITTED_SHARE = 0.9
# `plan` shows what these admit, too.
COMPARED_ADMITTED_SHARES = (1, 0.9, 0.75, 0.5)
MAX_REPORT_COUNT = 100_000
# The factor at which the gain in rounds was measured. See journal/work-levels.md.
UPPER_STEP_FACTOR = 4
# Two levels are chosen if they train this multiple of the steps of one.
MIN_LEVEL_GAIN = 1.15
# The upper level must stay open with this multiple of the audits, and of the auditors' number.
LEVEL_LOAD_MARGIN, LEVEL_COUNT_MARGIN = CAPACITY_MARGIN, 1.1
# With two levels, fewer steps can train more, so this many counts are compared.
LEVEL_CANDIDATE_COUNT = 64


class WorkSize(Struct, frozen=True):
    local_steps: int
    # The time for one lower slot of each admitted machine, in increasing order.
    compute_seconds: tuple[float, ...]
    # The names of the reports whose machines would miss the deadline.
    excluded_names: tuple[str, ...]
    # Of the compute of all reported machines.
    useful_share: float
    # More steps would admit the same machines, but leave them too little time for the audits.
    is_audit_bound: bool
    upper_step_factor: int = 1
    # The admitted machines that choose the upper level.
    upper_count: int = 0
    # The share of the passes that a second auditor repeats.
    repeat_rate: float = 0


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
        self._settings, self._policy = settings, settings.audits.build_policy()
        if can_raise_repeat_rate(self._policy):  # The leader then has every pass repeated.
            self._policy = replace(self._policy, repeat_ppm=MILLION)
        self._names, speeds = list(reports), [report.devices[0] for report in reports.values()]
        self._fixed_seconds = np.array([item.fixed_seconds for item in speeds], float)
        self._step_seconds = np.array([item.step_seconds for item in speeds], float)
        self._max_steps = _check_reports(settings, reports)
        report = next(iter(reports.values()))
        # A report has the size of the weights, from which the default codec follows.
        codec = settings.training.select_update_codec(report.weights_bytes // WEIGHT_BYTES)
        self._allows_levels = codec.name.is_spread
        transfer_seconds = (
            report.download_bytes_per_round / downlink_mbit
            + report.upload_bytes_per_round / uplink_mbit
        ) / BYTES_PER_MBIT
        due_seconds = DUE_SHARE * settings.rounds.round_seconds - transfer_seconds
        self._max_seconds = RISE_SHARE * due_seconds

    def choose_size(self, admitted_share: float | None = None) -> WorkSize:
        """Return the size that trains most while that share of the machines is admitted."""
        single = self.choose_one_level(admitted_share)
        max_steps = min(single.local_steps, self._max_steps // UPPER_STEP_FACTOR)
        if not (self._allows_levels and max_steps):
            return single
        counts = np.geomspace(
            max(1, max_steps / UPPER_STEP_FACTOR), max_steps, LEVEL_CANDIDATE_COUNT
        )
        works = {n: self._count_two_level_work(n) for n in map(round, counts.tolist())}
        local_steps = max(works, key=works.__getitem__)
        if works[local_steps] < MIN_LEVEL_GAIN * single.local_steps * len(single.compute_seconds):
            return single
        return self._build_size(local_steps, UPPER_STEP_FACTOR)

    def choose_one_level(self, admitted_share: float | None) -> WorkSize:
        """Return the most steps at which that share of the machines computes and audits in time."""
        admitted_share = DEFAULT_ADMITTED_SHARE if admitted_share is None else admitted_share
        if not 0 < admitted_share <= 1:
            raise ConfigurationError(f"--admitted-share={admitted_share} is not in (0, 1]")
        min_count = math.ceil(round(admitted_share * len(self._names), 6))

        def lacks_hosts(local_steps: int) -> bool:
            return len(self._list_admitted_seconds(local_steps)) < min_count

        def is_too_large(local_steps: int) -> bool:
            return lacks_hosts(local_steps) or not self._can_audit(local_steps)

        local_steps = bisect_left(range(1, self._max_steps + 1), True, key=is_too_large)
        if not local_steps:
            raise ConfigurationError(
                f"with one local step, {min_count} of the {len(self._names)} machines cannot "
                f"compute and audit within round_seconds={self._settings.rounds.round_seconds}; "
                "raise that, or lower --admitted-share"
            )
        is_audit_bound = local_steps < self._max_steps and not lacks_hosts(local_steps + 1)
        return replace(self._build_size(local_steps), is_audit_bound=is_audit_bound)

    def compare_sizes(self) -> list[WorkSize]:
        """Return the distinct sizes of `COMPARED_ADMITTED_SHARES`, also with one level."""
        sizes = []
        for share in COMPARED_ADMITTED_SHARES:
            with suppress(ConfigurationError):
                sizes += [self.choose_one_level(share), self.choose_size(share)]
        return list(dict.fromkeys(sizes))

    def _build_size(self, local_steps: int, step_factor: int = 1) -> WorkSize:
        seconds, admitted = (
            self._measure_seconds(local_steps),
            self._list_admitted_seconds(local_steps),
        )
        upper_count = int((step_factor * admitted <= self._max_seconds).sum()) * (step_factor > 1)
        capacity = float((self._settings.rounds.round_seconds / seconds).sum())
        return WorkSize(
            local_steps=local_steps,
            compute_seconds=tuple(admitted.tolist()),
            excluded_names=tuple(compress(self._names, seconds > self._max_seconds)),
            useful_share=round((len(admitted) + (step_factor - 1) * upper_count) / capacity, 3),
            is_audit_bound=False,
            upper_step_factor=step_factor,
            upper_count=upper_count,
            repeat_rate=self._policy.repeat_ppm / MILLION,
        )

    def _count_two_level_work(self, local_steps: int) -> float:
        """Return the steps of all machines, or 0 unless the ledger keeps the upper level open."""
        upper_seconds = UPPER_STEP_FACTOR * self._list_admitted_seconds(local_steps)
        is_upper = upper_seconds <= self._max_seconds
        own_counts = np.where(is_upper, 1, 1 / UPPER_STEP_FACTOR)
        audit_counts = self._settings.rounds.round_seconds / upper_seconds - own_counts
        audit_rate = compute_audits_ppm(self._policy) / MILLION
        load = round(LEVEL_LOAD_MARGIN * CAPACITY_PER_AUDIT * audit_rate * own_counts.sum())
        capacities = list(map(encode_capacity, audit_counts.tolist()))
        # A machine that is too slow may stay online, and then counts for the cap.
        if not has_audit_capacity(load, capacities, round(LEVEL_COUNT_MARGIN * len(self._names))):
            return 0
        return UPPER_STEP_FACTOR * local_steps * float(own_counts.sum())

    def _measure_seconds(self, local_steps: int) -> Floats:
        return np.asarray(self._fixed_seconds + local_steps * self._step_seconds)

    def _list_admitted_seconds(self, local_steps: int) -> Floats:
        seconds = self._measure_seconds(local_steps)
        return np.sort(seconds[seconds <= self._max_seconds])

    def _can_audit(self, local_steps: int) -> bool:
        """Only admitted machines audit, and none beyond its cap."""
        policy, round_seconds = self._policy, self._settings.rounds.round_seconds
        audit_count = policy.sample_ppm / MILLION * (1 + policy.repeat_ppm / MILLION)
        seconds = self._list_admitted_seconds(local_steps)
        devices = Devices(seconds / round_seconds, np.ones(len(seconds), bool))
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


def apply_size(settings: RunSettings, size: WorkSize) -> RunSettings:
    values = settings.training.program_settings | {LOCAL_STEPS: size.local_steps}
    training = replace(
        settings.training, program_settings=values, upper_step_factor=size.upper_step_factor
    )
    return replace(settings, training=training)


def describe_size(size: WorkSize, max_name_count: int = 5) -> str:
    admitted_count, names = len(size.compute_seconds), size.excluded_names
    has_levels = size.upper_step_factor > 1
    factor_text = f" with upper_step_factor = {size.upper_step_factor}" * has_levels
    upper_text = f" gives {size.upper_count} of them the upper level," * has_levels
    text = (
        f"local_steps = {size.local_steps}{factor_text} admits {admitted_count} of "
        f"{admitted_count + len(names)} machines, which take {size.compute_seconds[0]:,.1f} to "
        f"{size.compute_seconds[-1]:,.1f} s,{upper_text} and turns {size.useful_share:.0%} of the "
        f"compute into training{'; the audits allow no more' * size.is_audit_bound}."
    )
    text += f" {size.repeat_rate:.0%} of the audits are repeated."
    listed = ", ".join(names[:max_name_count]) + " and others" * (len(names) > max_name_count)
    return f"{text} Too slow: {listed}." if names else text
