"""The disk space that aggregators need besides the daily growth of final rounds."""

import math
from collections import Counter
from collections.abc import Callable

from msgspec import Struct

from roundledger.owner.forecast.resources import SECONDS_PER_DAY, estimate_sum_share
from roundledger.owner.setup.archive_defaults import choose_archive_content
from roundledger.owner.setup.placement import plan_placement
from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.sizes import SNAPSHOT_COUNT, StripeSizes
from roundledger.server.aggregator.store.space import SpaceUse


class DiskForecast(Struct, frozen=True):
    # On the fullest machine: the least with which rounds open, and enough for the history bound.
    min_disk_bytes: int
    history_bound_disk_bytes: int
    # The latter on all machines together.
    total_disk_bytes: int
    # On all aggregators: the deltas and stored weights, and either the parities of archived rounds
    # or what retention leaves of old ones.
    permanent_bytes_per_day: int
    # One copy of the updates that `retention_rounds` keeps, or None without that setting.
    retained_update_bytes: int | None
    # On all aggregators, if they have an archive. A short disk deletes the oldest backups.
    backup_bytes_per_day: int
    # On all aggregators: the most updates that backups or retention then keep instead of sums.
    bytes_per_rollback: int


def forecast_disks(
    settings: RunSettings, host_count: int, recipe: Recipe | None = None
) -> DiskForecast:
    recipe, rounds = recipe or settings.training.build_recipe(), settings.rounds
    aggregator = choose_archive_content(settings, recipe).nodes.aggregator
    placement = plan_placement(settings.cluster, recipe.stripe_count)
    machines = {
        node.index: node.host for node in placement.nodes if node.role is NodeRole.AGGREGATOR
    }
    stripes = [StripeSizes(recipe, index) for index in range(recipe.stripe_count)]
    sum_share = estimate_sum_share(recipe, host_count)

    def sum_by_machine(count_bytes: Callable[[StripeSizes], float]) -> Counter[str]:
        totals: Counter[str] = Counter()
        for stripe, group in zip(stripes, placement.stripe_groups, strict=True):
            for index in group:
                totals[machines[index]] += round(count_bytes(stripe))
        return totals

    def count_disk_bytes(non_final_count: int, unarchived_count: int) -> Counter[str]:
        """Return the space with which a new round opens while those rounds are stored."""

        def count_stripe_bytes(stripe: StripeSizes) -> int:
            round_bytes = stripe.count_round_bytes(host_count)
            # The final snapshot can be as far behind the final round as that is behind the head.
            has_sums = stripe.is_sum_worth_storing(host_count)
            sum_bytes = round(sum_share * stripe.weights_bytes)
            replay_bytes = non_final_count * (2 * sum_bytes if has_sums else round_bytes)
            return (
                (non_final_count + unarchived_count + SpaceUse.OPTIONAL) * round_bytes
                + replay_bytes
                + SNAPSHOT_COUNT * stripe.state_bytes
                + stripe.count_finishing_bytes(host_count, non_final_count)
            )

        totals = sum_by_machine(count_stripe_bytes)
        for machine in machines.values():
            totals[machine] += aggregator.min_free_bytes
        return totals

    # Uploading a round takes up to one round length.
    unarchived_count = 1 + math.ceil(aggregator.archive_durability_ms / 1000 / rounds.round_seconds)
    if aggregator.archive_sums:
        unarchived_count += aggregator.retention_rounds or 0

    def count_permanent_bytes(stripe: StripeSizes) -> float:
        byte_count = stripe.delta_bytes + stripe.weights_bytes / stripe.weights_interval_rounds
        if aggregator.archive:
            return byte_count + stripe.payload_bytes
        if aggregator.retention_rounds is None:
            return byte_count
        if stripe.is_sum_worth_storing(host_count):
            return byte_count + sum_share * stripe.weights_bytes
        return byte_count + host_count * stripe.record_bytes

    def count_rollback_bytes(stripe: StripeSizes) -> float:
        round_count = aggregator.keep_backups * rounds.history_bound
        if aggregator.retention_rounds and not aggregator.archive:
            # The conviction can also add advisories to the rounds that await their pruning.
            round_count = rounds.history_bound + aggregator.retention_rounds
        return round_count * max(
            0, host_count * stripe.record_bytes - sum_share * stripe.weights_bytes
        )

    permanent_bytes = sum_by_machine(count_permanent_bytes)
    backup_bytes = sum_by_machine(
        lambda stripe: min(sum_share * stripe.weights_bytes, host_count * stripe.payload_bytes)
    )
    round_bytes = host_count * sum(stripe.payload_bytes for stripe in stripes)
    bound_bytes = count_disk_bytes(rounds.history_bound - 1, unarchived_count)
    return DiskForecast(
        max(count_disk_bytes(0, 0).values()),
        max(bound_bytes.values()),
        bound_bytes.total(),
        round(permanent_bytes.total() * SECONDS_PER_DAY / rounds.round_seconds),
        aggregator.retention_rounds and aggregator.retention_rounds * round_bytes,
        aggregator.keep_backups
        * round(backup_bytes.total() * SECONDS_PER_DAY / rounds.round_seconds),
        sum_by_machine(count_rollback_bytes).total(),
    )
