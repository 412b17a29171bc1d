"""The file in which a node, and the owner's commands, store the orders about servers."""

import asyncio
from types import SimpleNamespace

import pytest

from roundledger.protocol.api.servers import NodeOrdersReply
from roundledger.protocol.node_set import create_node_set
from roundledger.protocol.orders import Order
from roundledger.protocol.replies import UnavailableError
from roundledger.server.node import NodeContext
from roundledger.server.node_table import read_node_set, write_node_set
from roundledger.storage.disk import FileDisk
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import SimulatedLoop, wait_until
from tests.support.nodes import build_addition
from tests.support.runs import build_test_run


def test_owner_and_node_may_write_at_the_same_time(tmp_path):
    keyed_run, node_disk, owner_disk = build_test_run(), FileDisk(tmp_path), FileDisk(tmp_path)
    run, rename_file = keyed_run.run, owner_disk.rename_file
    order = keyed_run.owner_key.sign(run.run_id, Order(1, build_addition("replica-3")))
    nodes = create_node_set(run.manifest).apply_order(order)

    def rename_after_the_node(*names):
        write_node_set(node_disk, run, nodes)
        rename_file(*names)

    owner_disk.rename_file = rename_after_the_node
    write_node_set(owner_disk, run, nodes, writer_name="owner")
    assert read_node_set(node_disk, run) == nodes
    assert len(node_disk.list_files()) == 2


@pytest.mark.parametrize("damaged_indexes", [[0], [-1], [0, -1]])
def test_node_recovers_damaged_orders_although_the_first_servers_are_gone(damaged_indexes):
    keyed_run, disk = build_test_run(), MemoryDisk()
    run = keyed_run.run
    order = keyed_run.owner_key.sign(run.run_id, Order(1, build_addition("replica-3")))
    write_node_set(disk, run, nodes := create_node_set(run.manifest).apply_order(order))
    images, names = disk.copy_image(), disk.list_files()
    for name in {names[index] for index in damaged_indexes}:
        disk.flip_bit(name)
    # Only the node.toml of an added node names a later one.
    urls = {"replica-3": "https://replica-3.invalid"} if len(damaged_indexes) == 2 else {}

    async def list_orders(name, *_, timeout_ms):
        if name != "replica-3":
            raise UnavailableError(f"{name} is gone")
        return NodeOrdersReply((order,))

    async def run_scenario():
        transport = SimpleNamespace(call=list_orders)
        table = NodeContext(run, 0, urls, transport, MemoryDisk(), None, node_disk=disk).nodes
        task = asyncio.create_task(table.run("referee-0", transport, lambda: False))
        await wait_until(lambda: table.current == nodes and disk.copy_image() == images, 30_000)
        task.cancel()

    SimulatedLoop(0).run(run_scenario())
