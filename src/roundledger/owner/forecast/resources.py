"""The payload bytes that a run moves and keeps per day, at its scheduled round rate."""

import math
from collections import Counter

from msgspec import Struct

from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.setup.archive_defaults import choose_archive_content
from roundledger.owner.setup.placement import plan_placement
from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.amendments import LOCAL_STEPS
from roundledger.protocol.progress import count_step_tokens
from roundledger.protocol.recipe import LARGE_MODEL_UPDATE_CODEC, WEIGHT_BYTES, Recipe
from roundledger.server.aggregator.mirror.bucket import WEIGHTS_INTERVAL_FRACTION
from roundledger.server.aggregator.sizes import StripeSizes
from roundledger.training.codecs import create_codec

SECONDS_PER_DAY = 86_400
# Of a pretrained model, after some training.
COMPACT_WEIGHT_BYTES = 1.8


class ResourceForecast(Struct, frozen=True):
    parameter_count: int
    update_bytes: int
    delta_bytes: int
    # What a backup keeps of a round: its sum, or its updates if those are smaller.
    sum_bytes: int
    # What a host downloads when it joins.
    weights_bytes: int
    rounds_per_day: float
    # None if the program does not count tokens.
    tokens_per_day: int | None

    # For a host that takes part in every round.
    host_upload_bytes_per_day: int
    host_download_bytes_per_day: int
    # For all servers together: from hosts, between aggregators, and to hosts and auditors.
    ingress_bytes_per_day: int
    replication_bytes_per_day: int
    egress_bytes_per_day: int
    # What a mirror sends to hosts and auditors instead. The servers then send only its objects.
    mirror_bytes_per_day: int

    # Without an archive: the growth of all aggregators' disks, and of the fullest one.
    storage_bytes_per_day: int
    aggregator_storage_bytes_per_day: int
    # With an archive: its growth, and that of all aggregators' disks.
    archive_bytes_per_day: int
    archived_storage_bytes_per_day: int


def estimate_sum_share(recipe: Recipe, update_count: float) -> float:
    """Return the size of a stored sum over that of the weights."""
    if recipe.update_codec != LARGE_MODEL_UPDATE_CODEC:
        return 1
    # A fit to 40 to 300 updates of a pretrained model. See journal/compact-sums.md.
    return (0.08 * math.log2(max(update_count, 40)) - 0.27) / WEIGHT_BYTES


def _estimate_archived_sum_bytes(
    settings: RunSettings, recipe: Recipe, update_count: float
) -> float:
    """Return 0 if the archive gets a round's updates instead."""
    aggregator = choose_archive_content(settings, recipe).nodes.aggregator
    if not (
        aggregator.archive_sums and StripeSizes(recipe, 0).is_sum_worth_storing(int(update_count))
    ):
        return 0
    return estimate_sum_share(recipe, update_count) * WEIGHT_BYTES * recipe.parameter_count


def forecast_resources(
    settings: RunSettings, workload: Workload, recipe: Recipe | None = None, work_factor: float = 1
) -> ResourceForecast:
    recipe = recipe or settings.training.build_recipe()
    stripe_sizes = [len(recipe.get_stripe_range(index)) for index in range(recipe.stripe_count)]
    update_sizes, delta_sizes = (
        list(map(create_codec(codec).get_encoded_bytes, stripe_sizes))
        for codec in (recipe.update_codec, recipe.delta_codec)
    )
    rounds_per_day = SECONDS_PER_DAY / settings.rounds.round_seconds
    upload_bytes, download_bytes = (
        round(rounds_per_day * sum(sizes)) for sizes in (update_sizes, delta_sizes)
    )
    contribution_count = workload.contribution_count
    ingress_bytes = round(contribution_count * upload_bytes)

    groups = plan_placement(settings.cluster, recipe.stripe_count).stripe_groups
    stored_bytes: Counter[int] = Counter()
    for group, update_size, delta_size in zip(groups, update_sizes, delta_sizes, strict=True):
        round_bytes = contribution_count * update_size + delta_size
        stored_bytes.update(dict.fromkeys(group, round(rounds_per_day * round_bytes)))
    sum_bytes = _estimate_archived_sum_bytes(settings, recipe, contribution_count)
    step_tokens = count_step_tokens(recipe)
    step_count = contribution_count * work_factor * recipe.program.settings.get(LOCAL_STEPS, 1)
    weights_bytes = WEIGHT_BYTES * recipe.parameter_count
    has_mirror = bool(settings.nodes.aggregator.mirror)
    fleet_bytes = download_bytes * workload.participant_count
    # Each member publishes every delta, and one the weights, at intervals that deltas determine.
    weights_share = COMPACT_WEIGHT_BYTES / WEIGHT_BYTES / WEIGHTS_INTERVAL_FRACTION
    published_bytes = round(download_bytes * (len(groups[0]) + weights_share))
    return ResourceForecast(
        parameter_count=recipe.parameter_count,
        update_bytes=sum(update_sizes),
        delta_bytes=sum(delta_sizes),
        sum_bytes=round(
            min(
                contribution_count * sum(update_sizes),
                estimate_sum_share(recipe, contribution_count) * weights_bytes,
            )
        ),
        weights_bytes=weights_bytes,
        rounds_per_day=rounds_per_day,
        tokens_per_day=step_tokens and round(rounds_per_day * step_count * step_tokens),
        host_upload_bytes_per_day=upload_bytes,
        host_download_bytes_per_day=download_bytes,
        ingress_bytes_per_day=ingress_bytes,
        replication_bytes_per_day=ingress_bytes * (len(groups[0]) - 1),
        egress_bytes_per_day=published_bytes if has_mirror else fleet_bytes,
        mirror_bytes_per_day=fleet_bytes if has_mirror else 0,
        storage_bytes_per_day=stored_bytes.total(),
        aggregator_storage_bytes_per_day=max(stored_bytes.values()),
        archive_bytes_per_day=round(rounds_per_day * sum_bytes) + download_bytes
        if sum_bytes
        else ingress_bytes,
        archived_storage_bytes_per_day=download_bytes * len(groups[0]),
    )
