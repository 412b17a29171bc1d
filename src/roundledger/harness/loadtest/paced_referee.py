"""Runs an unchanged referee whose device is as slow as the scenario says."""

import sys
from pathlib import Path
from unittest.mock import patch

from roundledger.harness.loadtest.faulty_machine import install_conditions
from roundledger.server import process
from roundledger.server.config import NodeConfig, NodeDirectory
from roundledger.server.node import Node, NodeContext
from roundledger.server.referee.node import Referee
from roundledger.server.roles import build_node

COMPUTE_SECONDS_FILE = "compute-seconds.txt"


def write_compute_seconds(node_directory: Path, compute_seconds: float) -> None:
    (node_directory / COMPUTE_SECONDS_FILE).write_text(str(compute_seconds))


def _build_paced_node(directory: NodeDirectory, config: NodeConfig, context: NodeContext) -> Node:
    compute_seconds = float((Path(sys.argv[1]) / COMPUTE_SECONDS_FILE).read_text())
    node = build_node(directory, config, context)
    if isinstance(node, Referee):
        node.engine.pace = lambda job: compute_seconds
    return node


if __name__ == "__main__":
    install_conditions(Path(sys.argv[1]))
    with patch.object(process, "build_node", _build_paced_node):
        process.main()
