"""The file in which a node, and the owner's commands, store the orders about servers."""

from roundledger.protocol.node_set import create_node_set
from roundledger.protocol.orders import Order
from roundledger.server.node_table import read_node_set, write_node_set
from roundledger.storage.disk import FileDisk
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
    assert len(node_disk.list_files()) == 1
