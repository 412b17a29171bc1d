"""The servers that a run needs, and what they cost. See journal/sizing-the-servers.md."""

import math
from collections import Counter
from dataclasses import dataclass
from itertools import chain

from msgspec import Struct
from msgspec.structs import replace

from roundledger.owner.forecast.disks import DiskForecast
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.forecast.pace import Links, PaceLimit
from roundledger.owner.forecast.resources import ResourceForecast, forecast_resources
from roundledger.owner.setup.placement import choose_aggregator_count, plan_placement
from roundledger.owner.setup.settings import MAX_NODE_COUNT, RunSettings
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import Recipe
from roundledger.server.aggregator.memory_budget import count_spare_arrays
from roundledger.server.aggregator.sizes import StripeSizes
from roundledger.server.aggregator.stripe import MAX_CACHED_OBJECT_COUNT

DAYS_PER_MONTH = 365.25 / 12
GIGABYTE, TERABYTE = 1e9, 1e12
# Most of a round's work falls into its last third, and a machine may have to catch up.
MAX_MEAN_LOAD = 1 / 3
# The peak of a rollback takes the rest.
MAX_MEMORY_SHARE = 0.7


@dataclass(frozen=True)
class UnitCosts:
    """Every measured coefficient. `python -m benchmarks.real_size` gives the totals."""

    # The cores that a replica, any other node and a copy of a stripe use without contributions.
    replica_load: float = 0.1
    follower_load: float = 0.03
    stripe_load: float = 0.007
    # CPU seconds per contribution, of each of the same three.
    replica_contribution_seconds: float = 0.0012
    follower_contribution_seconds: float = 0.0003
    stripe_contribution_seconds: float = 0.0009
    # CPU seconds of each copy: per gigabyte of updates, and per round and billion parameters.
    update_gigabyte_seconds: float = 6
    step_gigaparameter_seconds: float = 12
    # CPU seconds per gigabyte that is sent to hosts or to a bucket. This one is an estimate.
    sent_gigabyte_seconds: float = 1
    node_bytes: float = 270e6
    # Of each copy.
    stripe_bytes: float = 20e6
    parameter_bytes: float = 13
    # The encoded sums and the batches of repairs, beside `MemoryBudget`'s spare arrays.
    repair_parameter_bytes: float = 2.5


UNIT_COSTS = UnitCosts()


def _check_range(name: str, value: float, minimum: float) -> None:
    if not minimum <= value < math.inf:
        raise ConfigurationError(f"--{name.replace('_', '-')}={value} must be at least {minimum}")


@dataclass(frozen=True)
class ServerSize:
    server_cores: float
    server_gb: float

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            _check_range(name, value, 1)


@dataclass(frozen=True)
class Prices:
    """Per month, in any currency: of one server, and of one terabyte."""

    server_price: float = 0
    disk_price: float = 0
    egress_price: float = 0
    archive_price: float = 0
    mirror_price: float = 0

    def __post_init__(self) -> None:
        for name, value in vars(self).items():
            _check_range(name, value, 0)


class CapacityForecast(Struct, frozen=True):
    # Of all nodes together, without the referees' re-executions.
    core_seconds_per_round: float
    core_count: int
    memory_bytes: int
    # Of the aggregator with the most stripes, in any repair or rollback.
    aggregator_peak_bytes: int
    server_count: int
    # While all hosts of one class upload, with the relayed copies, and while all get the delta.
    peak_ingress_mbit: float
    peak_egress_mbit: float
    host_bytes_per_month: int


class MonthlyCost(Struct, frozen=True):
    month: int
    servers: float
    disks: float
    egress: float
    archive: float
    mirror: float
    total: float


def estimate_load(
    settings: RunSettings,
    recipe: Recipe,
    workload: Workload,
    resources: ResourceForecast,
    costs: UnitCosts = UNIT_COSTS,
) -> tuple[float, float]:
    """Return the CPU seconds per round and the memory of all nodes in `settings.cluster`."""
    placement = plan_placement(settings.cluster, recipe.stripe_count)
    node_count, replica_count = len(placement.nodes), settings.cluster.count_replicas()
    follower_count, copy_count = node_count - replica_count, len(placement.stripe_groups[0])
    idle_load = (
        replica_count * costs.replica_load
        + follower_count * costs.follower_load
        + copy_count * recipe.stripe_count * costs.stripe_load
    )
    contribution_seconds = (
        replica_count * costs.replica_contribution_seconds
        + follower_count * costs.follower_contribution_seconds
        + copy_count * recipe.stripe_count * costs.stripe_contribution_seconds
        + copy_count * resources.update_bytes / GIGABYTE * costs.update_gigabyte_seconds
    )
    sent_bytes = _count_sent_bytes(settings, resources) / resources.rounds_per_day
    core_seconds = (
        idle_load * settings.rounds.round_seconds
        + workload.contribution_count * contribution_seconds
        + copy_count * recipe.parameter_count / 1e9 * costs.step_gigaparameter_seconds
        + sent_bytes / GIGABYTE * costs.sent_gigabyte_seconds
    )
    state_bytes = copy_count * (
        recipe.stripe_count * costs.stripe_bytes + recipe.parameter_count * costs.parameter_bytes
    )
    return core_seconds, node_count * costs.node_bytes + state_bytes


def estimate_aggregator_peak_bytes(
    settings: RunSettings, recipe: Recipe, costs: UnitCosts = UNIT_COSTS
) -> int:
    groups = plan_placement(settings.cluster, recipe.stripe_count).stripe_groups
    stripe_count = max(Counter(chain.from_iterable(groups)).values())
    sizes = max(
        (StripeSizes(recipe, index) for index in range(recipe.stripe_count)),
        key=lambda item: item.parameter_count,
    )
    # `parameter_bytes` has a state without error feedback, and the sum.
    stripe_bytes = sizes.state_bytes - 2 * sizes.weights_bytes + costs.stripe_bytes
    stripe_bytes += sizes.parameter_count * (costs.parameter_bytes + costs.repair_parameter_bytes)
    spare_bytes = count_spare_arrays(stripe_count) * sizes.weights_bytes
    # Smaller stripes keep earlier states instead, as far as the caches have room.
    cache_bytes = settings.nodes.aggregator.cache_bytes // 2
    cached_bytes = min(cache_bytes, MAX_CACHED_OBJECT_COUNT * stripe_count * sizes.state_bytes)
    return round(costs.node_bytes + stripe_count * stripe_bytes + max(spare_bytes, cached_bytes))


def forecast_capacity(
    settings: RunSettings, recipe: Recipe, workload: Workload, links: Links, size: ServerSize
) -> CapacityForecast:
    cluster, resources = settings.cluster, forecast_resources(settings, workload, recipe)
    core_seconds, memory_bytes = estimate_load(settings, recipe, workload, resources)
    core_count = math.ceil(core_seconds / settings.rounds.round_seconds / MAX_MEAN_LOAD)
    copy_count = len(plan_placement(cluster, recipe.stripe_count).stripe_groups[0])
    server_count = max(
        cluster.count_replicas(),
        copy_count,
        math.ceil(core_count / size.server_cores),
        math.ceil(memory_bytes / MAX_MEMORY_SHARE / size.server_gb / GIGABYTE),
    )
    upload_mbit = workload.contribution_count / len(workload.duties) * links.uplink_mbit
    # Members relay updates at the rate at which they receive them.
    egress_mbit = (copy_count - 1) * upload_mbit
    if not resources.mirror_bytes_per_day:
        egress_mbit = max(egress_mbit, workload.participant_count * links.downlink_mbit)
    daily_bytes = resources.host_upload_bytes_per_day + resources.host_download_bytes_per_day
    return CapacityForecast(
        core_seconds,
        core_count,
        round(memory_bytes),
        estimate_aggregator_peak_bytes(settings, recipe),
        server_count,
        min(links.server_mbit, copy_count * upload_mbit),
        min(links.server_mbit, egress_mbit),
        round(DAYS_PER_MONTH * daily_bytes),
    )


def assume_machines(
    settings: RunSettings, recipe: Recipe, workload: Workload, links: Links, size: ServerSize
) -> RunSettings:
    """Lay the run out as `init` would on the fewest machines that suffice."""
    machine_count = forecast_capacity(settings, recipe, workload, links, size).server_count
    while True:
        machines = tuple(f"server-{index}" for index in range(min(machine_count, MAX_NODE_COUNT)))
        cluster = choose_aggregator_count(replace(settings.cluster, machines=machines), recipe)
        assumed = replace(settings, cluster=cluster)
        needed_count = forecast_capacity(assumed, recipe, workload, links, size).server_count
        if needed_count <= machine_count:
            return assumed
        machine_count = needed_count


def list_server_limits(
    settings: RunSettings, capacity: CapacityForecast, size: ServerSize
) -> list[PaceLimit]:
    """Return what the machines that the run file names lack."""
    if not (count := len(settings.cluster.machines)):
        return []
    limits, seconds = [], capacity.core_seconds_per_round / (count * size.server_cores)
    machine_bytes = max(capacity.memory_bytes / count, capacity.aggregator_peak_bytes)
    if machine_bytes > size.server_gb * GIGABYTE:
        limits.append(PaceLimit(0, f"the {count} machines lack memory (--server-gb)"))
    if seconds > settings.rounds.round_seconds:
        reason = f"the {count} machines compute for {seconds:,.0f} s per round (--server-cores)"
        limits.append(PaceLimit(settings.rounds.round_seconds / seconds, reason))
    return limits


def _count_sent_bytes(settings: RunSettings, resources: ResourceForecast) -> int:
    """Return what the servers send to others per day."""
    return resources.egress_bytes_per_day + _count_archived_bytes(settings, resources)


def _count_archived_bytes(settings: RunSettings, resources: ResourceForecast) -> int:
    """Return the daily growth of both buckets. The second one gets only the backups."""
    aggregator = settings.nodes.aggregator
    sum_bytes = round(resources.sum_bytes * resources.rounds_per_day)
    return (
        bool(aggregator.archive) * resources.archive_bytes_per_day
        + bool(aggregator.backup_archive) * sum_bytes
    )


def forecast_cost(
    settings: RunSettings,
    prices: Prices,
    server_count: int,
    resources: ResourceForecast,
    disks: DiskForecast,
    month: int,
) -> MonthlyCost:
    """Storage is that at the middle of `month`. Traffic between the servers is taken as free."""
    aggregator, day_count = settings.nodes.aggregator, (month - 0.5) * DAYS_PER_MONTH
    keeps_updates = not (aggregator.archive or aggregator.retention_rounds)
    disk_bytes = disks.total_disk_bytes + day_count * (
        resources.storage_bytes_per_day if keeps_updates else disks.permanent_bytes_per_day
    )
    archive_bytes = day_count * _count_archived_bytes(settings, resources)
    parts = (
        server_count * prices.server_price,
        disk_bytes / TERABYTE * prices.disk_price,
        DAYS_PER_MONTH * _count_sent_bytes(settings, resources) / TERABYTE * prices.egress_price,
        archive_bytes / TERABYTE * prices.archive_price,
        DAYS_PER_MONTH * resources.mirror_bytes_per_day / TERABYTE * prices.mirror_price,
    )
    return MonthlyCost(month, *parts, sum(parts))
