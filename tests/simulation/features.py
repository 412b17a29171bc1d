"""Groups of faults that need a configuration of their own. A seed has one feature."""

import dataclasses
from collections.abc import Callable
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from roundledger.protocol.manifest import MILLION
from tests.simulation.added_data import add_data
from tests.simulation.archive import SYNC_DELAY_MS, cut_archive_power, stop_archive
from tests.simulation.corruption import corrupt_cached_value, corrupt_command, corrupt_message
from tests.simulation.failing_replica import check_progress_after_replica_fault, shorten_suspension
from tests.simulation.faults import cut_all_power, restore_old_disks, wipe_disks
from tests.simulation.fleet import add_paced_fleet
from tests.simulation.incidents import add_incident
from tests.simulation.mirror import add_mirror, count_mirror_reads, disturb_cdn, stop_mirror
from tests.simulation.node_changes import change_replicas, finish_node_changes, prepare_node_changes
from tests.simulation.owner_orders import (
    amend_training,
    order_probation,
    redeem_invite,
    take_data_down,
    withdraw_rounds,
)
from tests.simulation.progress import add_unresponsive_keys, check_bounded_progress
from tests.simulation.related_runs import add_parent, close_runs, prove_fake_in_parent
from tests.simulation.restores import move_run, restore_backup, take_backup
from tests.simulation.sign_up import SIGN_UP_FAULTS, draw_sign_up_fault
from tests.simulation.stripe_moves import check_finished_moves, drain_lost_aggregators, move_stripes
from tests.simulation.successors import (
    HandOverSuccession,
    RestoreSuccession,
    back_up_run,
    hand_over_run,
    lose_run,
    require_lost_run,
)
from tests.simulation.workload import amend_timing

# The features with a successor have a draw of their own, from this seed on, so others keep theirs.
SUCCESSION_SHARE, FIRST_SUCCESSION_SEED = 0.08, 1_000


class Feature(NamedTuple):
    # Its share of the seeds.
    weight: int
    faults: tuple = ()
    adjust_configuration: Callable = lambda configuration, random: configuration
    # If set, this coroutine function replaces the faults and the checks that follow them.
    check_run: Callable | None = None
    # If set, this coroutine function runs once the faults have ended.
    continue_run: Callable | None = None
    # If set, this coroutine function runs once the run is complete.
    finish_run: Callable | None = None
    # If set, this `Succession` creates a successor, which then runs under faults too.
    succession_type: type | None = None


def _prepare_corruption(configuration, random):
    """P8 needs three copies. Only the decoder fills the caches of weights."""
    groups = tuple(group if len(group) >= 3 else (0, 1, 2) for group in configuration.stripe_groups)
    uses_decoder = configuration.uses_decoder or random.random() < 0.2
    return dataclasses.replace(configuration, stripe_groups=groups, uses_decoder=uses_decoder)


def _read_data(configuration, random):
    """Only the decoder reads the dataset."""
    return dataclasses.replace(configuration, uses_decoder=True)


def _add_archive(configuration, random):
    settings = replace(
        configuration.aggregator_settings, archive_durability_ms=SYNC_DELAY_MS * 3 // 2
    )
    return dataclasses.replace(
        configuration,
        has_archive=True,
        archive_sync_delay_ms=SYNC_DELAY_MS,
        aggregator_settings=settings,
    )


def _add_paced_fleet_and_archive(configuration, random):
    return _add_archive(add_paced_fleet(configuration, random), random)


def _add_retention(configuration, random):
    """Only re-executed rounds before a final snapshot are deleted."""
    if random.random() < 0.5:
        configuration = _add_archive(configuration, random)
    policy, retention_rounds = configuration.policy, random.choice([1, 1, 3])
    snapshot_limit = "server.aggregator.store.states:SNAPSHOT_INTERVAL_ROUNDS"
    return dataclasses.replace(
        configuration,
        policy=replace(policy, audit=replace(policy.audit, sample_ppm=MILLION)),
        aggregator_settings=replace(
            configuration.aggregator_settings, retention_rounds=retention_rounds
        ),
        reduced_limits=(*configuration.reduced_limits, snapshot_limit),
    )


def _prepare_stripe_moves(configuration, random):
    add_storage = random.choice([None, _add_archive, _add_archive, _add_retention, add_mirror])
    configuration = add_storage(configuration, random) if add_storage else configuration
    return prepare_node_changes(configuration, random)


def _prepare_restore(configuration, random):
    add_storage = random.choice([None, _add_archive, _add_archive, _add_retention])
    return add_storage(configuration, random) if add_storage else configuration


FEATURES = {
    "none": Feature(2),
    "mirror": Feature(1, (disturb_cdn, stop_mirror), add_mirror, finish_run=count_mirror_reads),
    "retention": Feature(1, (restore_old_disks, cut_all_power), _add_retention),
    "paced_fleet": Feature(
        1, (stop_archive, cut_archive_power, amend_timing), _add_paced_fleet_and_archive
    ),
    "wrong_message": Feature(1, (corrupt_message,), _prepare_corruption),
    "wrong_cache": Feature(1, (corrupt_cached_value,), _prepare_corruption),
    "wrong_command": Feature(1, (corrupt_command,), _prepare_corruption),
    "archive": Feature(1, (stop_archive, cut_archive_power), _add_archive),
    "owner_orders": Feature(
        1,
        (take_data_down, withdraw_rounds, redeem_invite, order_probation, amend_training, add_data),
        _read_data,
    ),
    "sign_up": Feature(1, (*SIGN_UP_FAULTS, take_data_down), _read_data),
    "related_runs": Feature(
        1, (prove_fake_in_parent, draw_sign_up_fault), add_parent, finish_run=close_runs
    ),
    "restores": Feature(
        1,
        (take_backup, amend_training, add_data, draw_sign_up_fault),
        continue_run=move_run,
        finish_run=restore_backup,
    ),
    "unresponsive_keys": Feature(1, (), add_unresponsive_keys, check_bounded_progress),
    "failing_replica": Feature(1, (), shorten_suspension, check_progress_after_replica_fault),
    "stripe_moves": Feature(
        1,
        (*[move_stripes] * 5, change_replicas, wipe_disks, take_backup, take_data_down, add_data),
        _prepare_stripe_moves,
        continue_run=drain_lost_aggregators,
        finish_run=check_finished_moves,
    ),
    "incident": Feature(1, (amend_training, add_data), add_incident),
    "replica_changes": Feature(
        1,
        (change_replicas, change_replicas, change_replicas, take_backup, take_data_down),
        prepare_node_changes,
        continue_run=finish_node_changes,
        finish_run=restore_backup,
    ),
    "hand_over": Feature(
        0,
        (amend_training, order_probation),
        continue_run=hand_over_run,
        succession_type=HandOverSuccession,
    ),
    "lost_run": Feature(
        0,
        (back_up_run, back_up_run, lose_run, amend_training, order_probation),
        _prepare_restore,
        finish_run=require_lost_run,
        succession_type=RestoreSuccession,
    ),
}


def draw_feature(seed, name=None):
    random = Random(f"successions-{seed}")
    if not name and seed >= FIRST_SUCCESSION_SEED and random.random() < SUCCESSION_SHARE:
        name = random.choice([key for key, item in FEATURES.items() if item.succession_type])
    features = list(FEATURES.values())
    [drawn] = Random(f"feature-{seed}").choices(features, [item.weight for item in features])
    return FEATURES[name] if name else drawn
