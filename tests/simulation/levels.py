"""Two work levels, which a share of the seeds of every feature has."""

import dataclasses
from functools import partial

from roundledger.harness.checker.levels import is_upper_slot
from roundledger.protocol.amendments import TrainingChange
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import AmendTraining

LEVELS_SHARE = 0.3
FAST_SHARE = 0.7
# The ranges of the time for a lower slot, in round lengths. Some slow keys miss their upper slots.
FAST_COMPUTE_SHARES, SLOW_COMPUTE_SHARES = (0.01, 0.08), (0.15, 0.4)


def draw_levels(configuration, random):
    """Return a configuration with unequal speeds, or None for a seed with one level."""
    policy = configuration.policy
    if random.random() >= LEVELS_SHARE or not isinstance(policy, PolicyV2):
        return None

    def draw_speed(plan):
        shares = FAST_COMPUTE_SHARES if random.random() < FAST_SHARE else SLOW_COMPUTE_SHARES
        return dataclasses.replace(plan, compute_ms=int(random.uniform(*shares) * policy.round_ms))

    plans = tuple(map(draw_speed, configuration.participants))
    return dataclasses.replace(configuration, participants=plans)


async def enable_levels(injector):
    monitor = injector.simulation.monitor
    monitor.oracle.is_upper_slot = partial(is_upper_slot, monitor.timeline)
    await monitor.changes.wait_until(lambda: monitor.state.rules.amends_training, None)
    await _set_step_factor(injector, injector.random.randint(2, 4))


async def change_step_factor(injector):
    if injector.simulation.monitor.state.rules.amends_training:
        await _set_step_factor(injector, injector.random.randint(1, 4))


async def stop_fast_keys(injector):
    """Slower keys must audit, and fill after a rollback, the upper slots that these leave."""
    simulation = injector.simulation
    plans, round_ms = simulation.configuration.participants, simulation.run.manifest.policy.round_ms
    names = [
        name
        for name, index in simulation.participant_indexes.items()
        if plans[index].compute_ms <= FAST_COMPUTE_SHARES[1] * round_ms
    ]
    injector.record_fault("fast_keys_leave", names)
    injector.kill_processes(names, loses_power=False)
    await injector.hold_fault(injector.random.randint(1, 5) * round_ms)
    injector.start_processes(names)


def count_upper_work(monitor):
    """Show in the runner's counts what the seeds reach."""
    for item in monitor.timeline.contributions:
        slot = item.header.slot
        if is_upper_slot(monitor.timeline, slot.round_number, slot.host_index):
            monitor.counts["upper_slot"] += 1
            monitor.counts["upper_slot_substituted"] += not item.is_own
            monitor.counts["upper_slot_struck"] += item.is_struck
            monitor.counts["upper_slot_refereed"] += item.is_judged


async def _set_step_factor(injector, step_factor):
    injector.record_fault("step_factor", step_factor)
    action = AmendTraining(TrainingChange(upper_step_factor=step_factor))
    await injector.simulation.submit_order(action)


LEVEL_FAULTS = (change_step_factor, stop_fast_keys)
