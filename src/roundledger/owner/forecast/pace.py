"""What limits the round rate: the audits, links, aggregators, the leader and the policy."""

from collections.abc import Iterator
from dataclasses import dataclass

from msgspec import Struct

from roundledger.owner.forecast.audits import MIN_FULL_PACE, AuditForecast
from roundledger.owner.forecast.fleet import MAX_UPPER_DUTY, Workload
from roundledger.owner.forecast.resources import ResourceForecast
from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.levels import RISE_SHARE
from roundledger.protocol.recipe import Recipe
from roundledger.training.layout import get_delta_bytes, get_update_bytes

BYTES_PER_MBIT = 1e6 / 8
# The time per contribution in runs of 6,000 hosts, with a small sample and with full audits.
# See docs/performance.md.
SAMPLED_LEADER_SECONDS, AUDITED_LEADER_SECONDS = 0.0004, 0.0007


@dataclass(frozen=True)
class Links:
    """Rates in Mbit/s: of one host, of all servers in each direction, and into one aggregator."""

    downlink_mbit: float
    uplink_mbit: float
    server_mbit: float
    aggregator_mbit: float

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            if not value >= 1:
                raise ConfigurationError(f"--{name.replace('_', '-')}={value} must be at least 1")

    def compute_download_seconds(self, byte_count: int, participant_count: int) -> float:
        """Return the time until all participants have `byte_count` bytes."""
        mbit = min(self.downlink_mbit, self.server_mbit / participant_count)
        return byte_count / BYTES_PER_MBIT / mbit


def compute_max_duty(settings: RunSettings, recipe: Recipe, links: Links) -> float:
    """Return the longest upper slot that a host chooses, in round lengths."""
    stripe_indexes = range(recipe.stripe_count)
    transfer_seconds = (
        sum(get_delta_bytes(recipe, index) for index in stripe_indexes) / links.downlink_mbit
        + sum(get_update_bytes(recipe, index) for index in stripe_indexes) / links.uplink_mbit
    ) / BYTES_PER_MBIT
    return MAX_UPPER_DUTY - RISE_SHARE * transfer_seconds / settings.rounds.round_seconds


class PaceLimit(Struct, frozen=True):
    # The share of the scheduled round rate at which every host still contributes.
    pace: float
    reason: str


def list_pace_limits(
    settings: RunSettings,
    workload: Workload,
    links: Links,
    resources: ResourceForecast,
    audits: AuditForecast,
) -> list[PaceLimit]:
    """Return each limit that keeps the run below its full pace, the lowest first."""
    rounds, limits = settings.rounds, []
    for name in ("start_host_count", "min_contributions"):
        if (count := getattr(rounds, name)) > workload.host_count:
            limits.append(PaceLimit(0, f"{name} = {count} exceeds --hosts"))
    if audits.pace < MIN_FULL_PACE:
        limits.append(PaceLimit(audits.pace, audits.pace_limit or "the audits delay rounds"))
    for seconds, cause in _iterate_round_times(settings, workload, links, resources):
        if seconds > rounds.round_seconds:
            reason = f"hosts miss rounds below round_seconds = {seconds:,.1f}: {cause}"
            limits.append(PaceLimit(rounds.round_seconds / seconds, reason))
    return sorted(limits, key=lambda limit: limit.pace)


def _iterate_round_times(
    settings: RunSettings, workload: Workload, links: Links, resources: ResourceForecast
) -> Iterator[tuple[float, str]]:
    """Yield the time from a round's opening to its last contribution, under each limit."""
    served_count = 1 if resources.mirror_bytes_per_day else workload.participant_count
    download = links.compute_download_seconds(resources.delta_bytes, served_count)
    is_server_bound = links.server_mbit / served_count < links.downlink_mbit
    download_option = "--server-mbit" if is_server_bound else "--downlink-mbit"
    download_text = f"the delta takes {download:,.1f} s ({download_option})"
    compute_times = sorted(duty * settings.rounds.round_seconds for duty in workload.duties)
    upload = resources.update_bytes / BYTES_PER_MBIT / links.uplink_mbit
    yield (
        download + compute_times[-1] + upload,
        f"{download_text}, the slowest hosts compute for {compute_times[-1]:,.1f} s, and an update "
        f"takes {upload:,.1f} s (--uplink-mbit)",
    )

    mbit_per_daily_byte = 1 / BYTES_PER_MBIT / resources.rounds_per_day
    ingress_mbit = resources.ingress_bytes_per_day * mbit_per_daily_byte
    stored_mbit = resources.aggregator_storage_bytes_per_day * mbit_per_daily_byte
    audit_seconds = settings.audits.audit_rate * (AUDITED_LEADER_SECONDS - SAMPLED_LEADER_SECONDS)
    queues = {
        "the servers receive the updates (--server-mbit)": ingress_mbit / links.server_mbit,
        "the fullest aggregator stores its share (--aggregator-mbit, aggregator_count)": stored_mbit
        / links.aggregator_mbit,
        "the leader logs the contributions (--hosts)": workload.contribution_count
        * (SAMPLED_LEADER_SECONDS + audit_seconds),
    }
    for description, seconds in queues.items():
        # No class of hosts is served before it has computed, and the slower classes follow it.
        end = max(
            compute_seconds + seconds * (1 - index / len(compute_times))
            for index, compute_seconds in enumerate(compute_times)
        )
        # Otherwise the hosts' own path above is the tighter bound on the same delay.
        if end > compute_times[-1] + upload:
            yield download + end, f"{download_text}, and {description} for {seconds:,.1f} s"
