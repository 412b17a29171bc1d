"""Runs an unchanged referee whose device is as slow as the scenario says."""

import asyncio
import sys
from pathlib import Path
from typing import Any
from unittest.mock import patch

from roundledger.harness.loadtest.faulty_machine import install_conditions
from roundledger.protocol.amendments import get_work_factor
from roundledger.protocol.audits import SlotResult
from roundledger.server import process
from roundledger.server.config import NodeConfig, NodeDirectory
from roundledger.server.node import Node, NodeContext
from roundledger.server.referee.node import Referee
from roundledger.server.roles import build_node

COMPUTE_SECONDS_FILE = "compute-seconds.txt"


def write_compute_seconds(node_directory: Path, compute_seconds: float) -> None:
    (node_directory / COMPUTE_SECONDS_FILE).write_text(str(compute_seconds))


def pace_referee(referee: Referee, compute_seconds: float) -> None:
    """Make each lower slot take `compute_seconds`, in the referee and in its workers."""
    execute_slot = referee.confirmer.execute_slot

    async def execute_slowly(
        program: Any, slot: Any, weights: Any, dataset: Any, worker_index: int
    ) -> SlotResult:
        loop = asyncio.get_running_loop()
        end_time = loop.time() + compute_seconds * get_work_factor(dataset.training)
        result = await execute_slot(program, slot, weights, dataset, worker_index)
        await asyncio.sleep(end_time - loop.time())
        return result

    referee.engine.pace = lambda job: compute_seconds
    patch.object(referee.confirmer, "execute_slot", execute_slowly).start()


def _build_paced_node(directory: NodeDirectory, config: NodeConfig, context: NodeContext) -> Node:
    compute_seconds = float((Path(sys.argv[1]) / COMPUTE_SECONDS_FILE).read_text())
    node = build_node(directory, config, context)
    if isinstance(node, Referee):
        pace_referee(node, compute_seconds)
    return node


if __name__ == "__main__":
    install_conditions(Path(sys.argv[1]))
    with patch.object(process, "build_node", _build_paced_node):
        process.main()
