"""What all faults share: choosing targets, waiting, and acting on processes, links and disks."""

import asyncio
import itertools
import logging
from contextlib import contextmanager, suppress

DURATIONS_MS = (5, 50, 300, 700, 1_200, 2_500)

logger = logging.getLogger(__name__)


class FaultInjector:
    def __init__(self, simulation, random):
        self.simulation = simulation
        self.random = random
        self.durability = simulation.monitor.durability
        self.healed = asyncio.Event()
        self._partitions = []
        self._last_names = []

    async def hold_fault(self, duration_ms=None):
        """Wait for `duration_ms`, by default a random one, or until the faults end."""
        duration_ms = duration_ms or self.random.choice(DURATIONS_MS) * self.random.uniform(
            0.7, 1.3
        )
        with suppress(TimeoutError):
            async with asyncio.timeout(duration_ms / 1000):
                await self.healed.wait()

    async def wait_for_command(self, command_type):
        """Return True just after the next entry of `command_type`, or False if the faults end."""
        listeners, applied = self.simulation.monitor.entry_listeners, asyncio.Event()
        listeners.append(lambda command: isinstance(command, command_type) and applied.set())
        waiters = [asyncio.create_task(event.wait()) for event in (applied, self.healed)]
        await asyncio.wait(waiters, return_when=asyncio.FIRST_COMPLETED)
        await asyncio.sleep(self.random.choice([0, self.random.uniform(0, 10)]) / 1000)
        return not self.healed.is_set()

    def record_fault(self, kind, *details):
        logger.info("fault %s %s", kind, details)
        self.simulation.monitor.counts[kind] += 1

    def list_machine(self, node_name):
        """Nodes with equal indexes share a machine."""
        suffix = node_name[node_name.rindex("-") :]
        return [name for name in self.simulation.node_names if name.endswith(suffix)]

    def draw_nodes(self):
        """Return one node, one machine or any subset. The leader and the last result recur."""
        simulation, random = self.simulation, self.random
        names = [name for name in simulation.node_names if name not in simulation.destroyed_names]
        if random.random() < 0.15:
            return random.sample(names, random.randint(2, len(names)))
        if not self._last_names or random.random() < 0.75:
            name = (random.random() < 0.3 and simulation.find_leader()) or random.choice(names)
            self._last_names = random.choice([[name], self.list_machine(name)])
        return self._last_names

    def draw_participants(self):
        names = list(self.simulation.participant_indexes)
        return self.random.sample(names, self.random.choice([1, 1, 2, len(names)]))

    def kill_processes(self, names, *, loses_power):
        simulation = self.simulation
        for name in names:
            if name in simulation.processes:
                simulation.kill_process(name, loses_power=loses_power)
            elif loses_power and name in simulation.disks:
                simulation.disks[name].crash()

    def start_processes(self, names):
        for name in names:
            self.simulation.start_process(name)

    def add_partition(self, links):
        self._partitions.append(links)
        self.simulation.network.blocked_links.update(links)

    def remove_partition(self, links):
        self._partitions.remove(links)
        self.simulation.network.blocked_links = set().union(*self._partitions)

    @contextmanager
    def block_links(self, links):
        self.add_partition(links)
        yield
        self.remove_partition(links)

    def list_links(self, names, other_names=None, *, is_two_way=True):
        """Return the links from `names` to `other_names`, by default to every other process."""
        simulation = self.simulation
        if other_names is None:
            other_names = [*simulation.node_names, *simulation.participant_indexes]
        links = list(itertools.product(names, set(other_names).difference(names)))
        return links + [link[::-1] for link in links if is_two_way]

    def draw_links(self, names, *, is_two_way):
        node_names = self.simulation.node_names
        # In the second case, clients reach both sides. In the third, so do some nodes.
        some_names = self.random.sample(node_names, len(node_names) // 2)
        other_names = self.random.choice([None, node_names, some_names])
        links = self.list_links(names, other_names, is_two_way=is_two_way)
        is_reversed = self.random.random() < 0.5
        arrow = "<->" if is_two_way else "<-" if is_reversed else "->"
        logger.info("blocking %s %s %s", names, arrow, other_names or "all")
        return [link[::-1] for link in links] if is_reversed else links

    def replace_disk(self, name, kind, image):
        """Kill a node and give it the disk content `image`, if the fault model allows that."""
        if name not in self.simulation.destroyed_names and self.durability.can_lose_data(name):
            self.record_fault(kind, name)
            self.kill_processes([name], loses_power=True)
            self.durability.record_data_loss(name)
            # The count alternates the two kinds of restore without a draw.
            is_file_copy = bool(self.simulation.monitor.counts[kind] % 2)
            self.simulation.disks[name].restore_image(image, is_file_copy=is_file_copy)
