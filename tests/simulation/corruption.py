"""The fault of P8: one wrong field in a message between nodes, in a command or in a cache.

A seed arms this fault many times, and only the first that finds its field takes effect.
"""

import math
import re
from collections import defaultdict
from functools import partial
from typing import get_args

from msgspec.structs import replace

from roundledger.protocol import entries
from roundledger.protocol.api.nodes import REPORT_STRIPES, AggregatorReport
from roundledger.protocol.encoding import decode, encode
from tests.simulation.wrong_values import (
    draw_wrong_value,
    iterate_cached_fields,
    iterate_message_fields,
)

ENDPOINTS_PER_FAULT = 3
COMMAND_TYPES_PER_FAULT = 2
# The probability that an armed fault takes a field of a message when it first sees that field.
FIELD_PROBABILITY = 0.04


def _can_corrupt(injector, name):
    return not injector.simulation.monitor.faulty_name and injector.durability.can_lose_data(name)


def _select_fields(injector, name, fields):
    pattern = injector.simulation.configuration.corruption_pattern
    return [item for item in fields if re.search(pattern, f"{name} {item.holder}{item.path}")]


def _corrupt_field(injector, kind, name, field, sender_name=None):
    wrong_value = draw_wrong_value(field.value, injector.random)
    description = f"{name} {field.holder}{field.path}"
    injector.record_fault(kind, description, f"{field.value!r:.80}", f"{wrong_value!r:.80}")
    injector.simulation.monitor.record_wrong_value(name, sender_name, description)
    field.store_value(wrong_value)


async def corrupt_message(injector):
    """Choose the endpoint first, so that rare messages are hit as well as heartbeats."""
    simulation, random = injector.simulation, injector.random
    endpoint_names = {
        name
        for node in simulation.nodes.values()
        for name, binding in node.service.bindings.items()
        if binding.endpoint.route is None or binding.endpoint.route.immutable
    }
    if endpoint_names and not simulation.configuration.corruption_pattern:
        endpoint_names = set(random.choices(sorted(endpoint_names), k=ENDPOINTS_PER_FAULT))
    probability = 0.2 if simulation.configuration.corruption_pattern else FIELD_PROBABILITY
    seen_paths = set()

    def edit_message(source, target, endpoint, message_type, data):
        is_between_nodes = source in simulation.disks and target in simulation.disks
        if not is_between_nodes or endpoint.name not in endpoint_names:
            return data
        if simulation.monitor.faulty_name:
            return data
        messages = [decode(data, message_type)]
        holder = f"{endpoint.name}:{type(messages[0]).__name__}"
        fields = iterate_message_fields(messages[0], holder, messages.append)
        # An aggregator's report can be wrong before it has a checksum.
        is_report = endpoint is REPORT_STRIPES and message_type is AggregatorReport
        name = source if is_report and random.random() < 0.7 else target
        fields = _select_fields(injector, name, fields)
        for field in random.sample(fields, len(fields)):
            if (holder, field.path) not in seen_paths:
                seen_paths.add((holder, field.path))
                if random.random() < probability and _can_corrupt(injector, name):
                    _corrupt_field(injector, "wrong_message_field", name, field, source)
                    return encode(
                        replace(messages[-1], checksum=0) if name == source else messages[-1]
                    )
        return data

    simulation.network.message_editors.append(edit_message)
    await injector.healed.wait()
    simulation.network.message_editors.remove(edit_message)


async def corrupt_command(injector):
    """The leader's copy of a command is wrong by the time that it logs it."""
    simulation, random = injector.simulation, injector.random
    command_types = random.choices(get_args(entries.Command), k=COMMAND_TYPES_PER_FAULT)
    if simulation.configuration.corruption_pattern:
        command_types = get_args(entries.Command)
    if not (name := simulation.find_leader()):
        return
    leader = simulation.nodes[name]._leader
    append_commands = leader._append_commands

    def append_corrupted(planner, commands, *arguments):
        commands = list(commands)
        for index, command in enumerate(commands):
            if (
                type(command) in command_types
                and not injector.healed.is_set()
                and _can_corrupt(injector, name)
            ):
                store_command = partial(commands.__setitem__, index)
                fields = iterate_message_fields(command, type(command).__name__, store_command)
                if fields := _select_fields(injector, name, fields):
                    _corrupt_field(injector, "wrong_command_field", name, random.choice(fields))
        return append_commands(planner, commands, *arguments)

    leader._append_commands = append_corrupted


async def corrupt_cached_value(injector):
    """Choose an attribute, then a path within it, so that large collections do not dominate."""
    simulation, random = injector.simulation, injector.random
    roots = list(simulation.nodes.items())
    for name, participant in simulation.participants_by_name.items():
        if name in simulation.processes:
            roots.append((name, participant.resources.weights_cache))
    for name, members in simulation.gateways.members.items() if simulation.gateways else ():
        roots += [(name, gateway) for gateway, _ in members.values()]
    candidates = defaultdict(lambda: defaultdict(list))
    for name, root in roots:
        if _can_corrupt(injector, name):
            for field in _select_fields(injector, name, iterate_cached_fields(root)):
                candidates[field.holder][field.path].append((name, field))
    if candidates:
        holders = list(candidates.values())
        [fields_by_path] = random.choices(holders, [math.sqrt(len(paths)) for paths in holders])
        name, field = random.choice(random.choice(list(fields_by_path.values())))
        _corrupt_field(injector, "wrong_cached_value", name, field)
