"""Injects faults into the nodes of a local cluster, and undoes them."""

import asyncio
import itertools
import os
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

from roundledger.concurrency import run_concurrently
from roundledger.harness.cluster import NODE_MODULE, LocalCluster
from roundledger.harness.links import CLIENTS, parse_machine_index
from roundledger.harness.loadtest import faulty_machine, paced_referee
from roundledger.harness.loadtest.faulty_machine import MachineConditions, write_conditions
from roundledger.harness.loadtest.scenario import Fault, FaultKind, Scenario
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import NodeRole

LINK_KINDS = {
    FaultKind.ISOLATE,
    FaultKind.BLOCK_OUTGOING,
    FaultKind.BLOCK_INCOMING,
    FaultKind.SLOW_NETWORK,
}
MACHINE_KINDS = {
    FaultKind.POWER_LOSS,
    FaultKind.FULL_DISK,
    FaultKind.SLOW_DISK,
    FaultKind.CLOCK_JUMP,
}

# A throttled node runs for this long between two stops.
THROTTLED_RUN_SECONDS = 0.002

Undo = Callable[[], None]


def build_target_table(node_names: Sequence[str], leader_index: int) -> dict[str, list[str]]:
    """Return the nodes that each target stands for. Machine i holds node i of each role."""
    table = {"all": list(node_names)}
    for name in node_names:
        table[name] = [name]
        table.setdefault(f"machine-{parse_machine_index(name)}", []).append(name)
    indexes = sorted(map(parse_machine_index, NodeRole.REPLICA.select_names(node_names)))
    indexes.sort(key=lambda index: index < leader_index)
    replica_count = len(indexes)
    for offset, index in enumerate(indexes):
        role = f"follower-{offset}" if offset else "leader"
        table[role] = table[f"replica-{index}"]
        table[f"{role}-machine"] = table[f"machine-{index}"]
        if offset < replica_count - compute_majority(replica_count):
            table.setdefault("minority", []).extend(table[f"machine-{index}"])
    return table


class NodeFaults:
    """Creates `cluster`, with proxies and with wrapped nodes only if the faults need them."""

    def __init__(self, run_directory: Path, scenario: Scenario) -> None:
        kinds = {fault.kind for fault in scenario.faults}
        self.cluster = LocalCluster(
            run_directory,
            use_proxies=bool(kinds & LINK_KINDS),
            machine_rates=scenario.list_machine_rates(),
            node_module=faulty_machine.__name__ if kinds & MACHINE_KINDS else NODE_MODULE,
        )
        for name in NodeRole.REFEREE.select_names(self.cluster.nodes):
            compute_seconds = scenario.get_referee_compute_seconds()
            paced_referee.write_compute_seconds(self.cluster.nodes[name].directory, compute_seconds)
            self.cluster.node_modules[name] = paced_referee.__name__
        self._random = Random(scenario.seed)
        # Faults may overlap, so a link or a node recovers when its last fault is undone.
        self._block_counts: Counter[tuple[str, str]] = Counter()
        self._kill_counts: Counter[str] = Counter()
        names = list(self.cluster.nodes)
        self._conditions = dict.fromkeys(names, MachineConditions())
        self._tracks_unsynced_writes = FaultKind.POWER_LOSS in kinds
        self._change_conditions(names, tracks_unsynced_writes=self._tracks_unsynced_writes)

    async def resolve_targets(self, targets: Sequence[str]) -> list[str]:
        leader_index = 0
        if any(target.startswith(("leader", "follower", "minority")) for target in targets):
            leader_index = parse_machine_index(await self.cluster.find_leader())
        table = build_target_table(list(self.cluster.nodes), leader_index)
        return list(dict.fromkeys(name for target in targets for name in table[target]))

    async def list_status_problems(self) -> tuple[str, ...]:
        """Return "NODE: CODE" for each problem that a majority of the replicas reports."""
        replica_names = NodeRole.REPLICA.select_names(self.cluster.nodes)
        counts: Counter[str] = Counter()

        async def count_problems(replica_name: str) -> None:
            with suppress(RequestError):
                for node in (await self.cluster.fetch_status(replica_name)).nodes:
                    counts.update({f"{node.node_name}: {item.code}" for item in node.problems})

        await run_concurrently(map(count_problems, replica_names))
        majority = compute_majority(len(replica_names))
        return tuple(sorted(text for text, count in counts.items() if count >= majority))

    async def copy_disks(self, names: Sequence[str], copy_directory: Path) -> None:
        for name in names:
            await self.cluster.copy_node_data(name, copy_directory / name)

    def add_node(self, name: str) -> None:
        """Start a node that the owner has added."""
        self.cluster.add_node(name)
        self._conditions[name] = MachineConditions()
        self._change_conditions([name], tracks_unsynced_writes=self._tracks_unsynced_writes)

    def kill_nodes(self, names: Sequence[str]) -> Undo:
        self._kill_counts.update(names)
        self.cluster.kill_nodes(*names)
        return partial(self._restart_nodes, names)

    async def inject_fault(self, fault: Fault, names: Sequence[str], copy_directory: Path) -> Undo:
        cluster = self.cluster
        others = [name for name in (*cluster.nodes, CLIENTS) if name not in names]
        outgoing, incoming = itertools.product(names, others), itertools.product(others, names)
        match fault.kind:
            case FaultKind.KILL | FaultKind.WIPE | FaultKind.RESTORE | FaultKind.POWER_LOSS:
                undo = self.kill_nodes(names)
                for name in names:
                    await self._damage_disk(fault.kind, name, copy_directory)
                return undo
            case FaultKind.PAUSE:
                cluster.pause_nodes(*names)
                return partial(cluster.resume_nodes, *names)
            case FaultKind.SLOW_CPU:
                is_undone = threading.Event()
                arguments = (names, fault.slowdown_factor, is_undone)
                threading.Thread(target=self._throttle_nodes, args=arguments, daemon=True).start()
                return is_undone.set
            case FaultKind.ISOLATE:
                return self._block_links([*outgoing, *incoming])
            case FaultKind.BLOCK_OUTGOING:
                return self._block_links([*outgoing])
            case FaultKind.BLOCK_INCOMING:
                return self._block_links([*incoming])
            case FaultKind.SLOW_NETWORK:
                self._delay_links(names, others, fault.latency_seconds or 0)
                return partial(self._delay_links, names, others, 0)
            case FaultKind.FLIP_BITS:
                for name, _ in itertools.product(names, range(fault.bit_count or 0)):
                    await asyncio.to_thread(self._flip_bit, cluster.nodes[name].data_directory)
                return lambda: None
            case FaultKind.FULL_DISK:
                return self._change_conditions(names, is_disk_full=True)
            case FaultKind.SLOW_DISK:
                return self._change_conditions(names, sync_latency_seconds=fault.latency_seconds)
            case FaultKind.CLOCK_JUMP:
                return self._change_conditions(names, clock_offset_seconds=fault.offset_seconds)
        raise ValueError(f"kind={fault.kind} is not a fault of nodes")

    async def _damage_disk(self, kind: FaultKind, name: str, copy_directory: Path) -> None:
        if kind is FaultKind.WIPE:
            await self.cluster.wipe_node(name)
        elif kind is FaultKind.RESTORE:
            await self.cluster.restore_node_data(name, copy_directory / name)
        elif kind is FaultKind.POWER_LOSS:
            directory = self.cluster.nodes[name].data_directory
            await asyncio.to_thread(faulty_machine.discard_unsynced_writes, directory, self._random)

    def _throttle_nodes(
        self, names: Sequence[str], factor: float, is_undone: threading.Event
    ) -> None:
        while not is_undone.is_set():
            for signal_number, share in (signal.SIGSTOP, factor - 1), (signal.SIGCONT, 1):
                for node in map(self.cluster.nodes.__getitem__, names):
                    if (process := node.process) and not node.is_paused:
                        process.send_signal(signal_number)
                time.sleep(share * THROTTLED_RUN_SECONDS)

    def _restart_nodes(self, names: Sequence[str]) -> None:
        self._kill_counts.subtract(names)
        self.cluster.start_nodes(*(name for name in names if not self._kill_counts[name]))

    def _block_links(self, links: Sequence[tuple[str, str]]) -> Undo:
        def change_counts(increment: int) -> None:
            self._block_counts.update(dict.fromkeys(links, increment))
            self.cluster.links.set_blocked_links(+self._block_counts)

        change_counts(1)
        return partial(change_counts, -1)

    def _delay_links(self, names: Sequence[str], others: Sequence[str], seconds: float) -> None:
        self.cluster.links.shape_traffic(names, others, delay_ms=1000 * seconds)
        self.cluster.links.shape_traffic(others, names, delay_ms=1000 * seconds)

    def _change_conditions(self, names: Sequence[str], **changes: Any) -> Undo:
        def apply_changes(values: dict[str, Any]) -> None:
            for name in names:
                self._conditions[name] = self._conditions[name]._replace(**values)
                write_conditions(self.cluster.nodes[name].directory, self._conditions[name])

        apply_changes(changes)
        return partial(apply_changes, {key: getattr(MachineConditions(), key) for key in changes})

    def _flip_bit(self, data_directory: Path) -> None:
        """Every file is equally likely, so that small files of metadata are hit as well."""
        paths = sorted(path for path in data_directory.rglob("*") if path.is_file())
        self._random.shuffle(paths)
        for path in paths:
            with suppress(FileNotFoundError), path.open("r+b") as file:
                offset = self._random.randrange(max(1, os.fstat(file.fileno()).st_size))
                if data := os.pread(file.fileno(), 1, offset):
                    mask = 1 << self._random.randrange(8)
                    os.pwrite(file.fileno(), bytes([data[0] ^ mask]), offset)
                    return
