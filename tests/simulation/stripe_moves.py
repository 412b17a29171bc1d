"""The owner adds, drains and removes aggregators, and changes the plan while copies move."""

from functools import partial

from roundledger.ledger.groups import holds_stripes
from roundledger.owner.servers.stripe_plans import plan_balance, plan_drain
from roundledger.protocol.groups import AdvanceMove, GroupPlan, PlaceStripes, create_groups
from roundledger.protocol.nodes import parse_node_name
from roundledger.protocol.rpc import NodeRole
from tests.simulation.checkers.backups import check_released_backups, watch_node_backups
from tests.simulation.injector import DURATIONS_MS
from tests.simulation.node_changes import add_node, finish_node_changes, remove_node
from tests.simulation.restores import restore_backup

MAX_AGGREGATOR_COUNT = 7


def _list_indexes(names):
    return [parse_node_name(name).index for name in NodeRole.AGGREGATOR.select_names(names)]


def _list_live_indexes(simulation):
    return _list_indexes({*simulation.node_names} - {*simulation.destroyed_names})


def _get_plan(simulation):
    return tuple(group.planned_indexes for group in simulation.monitor.state.groups)


async def _add_aggregator(simulation):
    watch_node_backups(simulation, await add_node(simulation, NodeRole.AGGREGATOR))


async def _drain_aggregators(simulation, indexes):
    """Return the plan. Each aggregator has a machine of its own."""
    while len({*_list_live_indexes(simulation)} - {*indexes}) < len(_get_plan(simulation)[0]):
        await _add_aggregator(simulation)
    machines = {index: str(index) for index in _list_indexes(simulation.node_names)}
    groups = create_groups(_get_plan(simulation))
    return plan_drain(groups, machines, indexes, _list_live_indexes(simulation))


async def _draw_plan(injector):
    simulation, random = injector.simulation, injector.random
    if len(_list_indexes(simulation.node_names)) < MAX_AGGREGATOR_COUNT and random.random() < 0.5:
        await _add_aggregator(simulation)
    groups, targets = _get_plan(simulation), _list_live_indexes(simulation)
    kind = random.choice(["balance", "drain", "drain", "arbitrary", "reversal"])
    injector.record_fault(f"stripe_plan_{kind}")
    if kind == "balance":
        machines = {index: str(index) for index in _list_indexes(simulation.node_names)}
        return plan_balance(create_groups(groups), machines, targets)
    if kind == "arbitrary" and len(targets) >= len(groups[0]):
        return tuple(tuple(random.sample(targets, len(group))) for group in groups)
    initial_groups = simulation.run.manifest.stripe_groups
    if kind == "reversal" and set(targets).issuperset(sum(initial_groups, ())):
        return initial_groups
    lost_indexes = _list_indexes(simulation.destroyed_names)
    return await _drain_aggregators(simulation, lost_indexes or [random.choice(sum(groups, ()))])


def _observe_entry(simulation, command):
    counts, states = simulation.monitor.counts, simulation.monitor.timeline.states
    if isinstance(command, AdvanceMove):
        index = command.move_id.stripe_index
        previous = states[-2].terms.groups[index]
        counts["promoted_copy" if previous.learner else "released_copy"] += 1
        for name in () if previous.learner else previous.leaving:
            counts["released_dead_aggregator"] += name in simulation.destroyed_names
            arguments = simulation, index, name, previous.target
            simulation.monitor.guard_check(check_released_backups, *arguments)
    groups = states[-1].terms.groups
    counts["rollback_during_move"] += states[-1].epoch > states[-2].epoch and any(
        group.target for group in groups
    )
    counts["move_of_incomplete_member"] += any(i.learner and i.leaving for i in groups)


async def _order_plan(simulation, groups):
    listeners = simulation.monitor.entry_listeners
    if not any(getattr(item, "func", None) is _observe_entry for item in listeners):
        listeners.append(partial(_observe_entry, simulation))
    await simulation.submit_order(PlaceStripes(GroupPlan(stripe_groups=groups)))


async def _isolate_targets(injector):
    """A simulated stripe is copied within milliseconds. These targets only follow the ledger."""
    simulation = injector.simulation
    groups = simulation.monitor.timeline.states[-1].terms.groups
    names = sorted({group.target for group in groups if group.target})
    injector.record_fault("isolated_target", names)
    other_names = NodeRole.AGGREGATOR.select_names(simulation.node_names)
    with injector.block_links(injector.list_links(names, other_names)):
        await injector.hold_fault(DURATIONS_MS[-1])


async def move_stripes(injector):
    simulation, state = injector.simulation, injector.simulation.monitor.state
    if state.rules.changes_nodes and not simulation.node_lock.locked():
        async with simulation.node_lock:
            for index in _list_indexes(simulation.node_names):
                if not holds_stripes(state, index) and injector.random.random() < 0.3:
                    injector.record_fault("aggregator_removal", index)
                    await remove_node(simulation, NodeRole.AGGREGATOR.format_name(index))
            await _order_plan(simulation, await _draw_plan(injector))
            # Most moves get as far as their next step.
            for _ in range(injector.random.choice([0, 1, 1, 2])):
                if injector.random.random() < 0.5:
                    await _isolate_targets(injector)
                await injector.wait_for_command(AdvanceMove)


async def drain_lost_aggregators(simulation):
    """A move to a destroyed machine never ends."""
    lost_indexes = _list_indexes(simulation.destroyed_names)
    if lost_indexes and simulation.monitor.state.rules.changes_nodes:
        await _order_plan(simulation, await _drain_aggregators(simulation, lost_indexes))
    await finish_node_changes(simulation)


async def check_finished_moves(simulation):
    """Every move ends, and each live node then has the files of its own stripes only."""
    state = simulation.monitor.state

    def find_defect():
        for stripe_index, group in enumerate(state.groups):
            if group.move:
                return f"stripe {stripe_index} is still moving: {group}"
            for index in set(_list_live_indexes(simulation)).difference(group.member_indexes):
                files = simulation.disks[NodeRole.AGGREGATOR.format_name(index)].copy_image()
                if any(name.startswith(f"stripe-{stripe_index}/") for name in files):
                    return f"aggregator-{index} keeps files of stripe {stripe_index}"
        return None

    await simulation.wait_until_healthy(find_defect, "progress")
    await simulation.wait_for_repair()
    await restore_backup(simulation)
