"""A replica that makes one value wrong: its state at SIGUSR1, its next commit at SIGUSR2."""

import asyncio
import signal

from msgspec.structs import replace

from roundledger.server import process
from roundledger.server.replica.leader.reports import GroupReports
from roundledger.server.roles import build_node


def corrupt_state(node):
    node.state.lineage_contribution_count ^= 1 << 10


def corrupt_next_commit(find_results=GroupReports.find_results):
    def find_wrong_results(reports, seal_index):
        if results := find_results(reports, seal_index):
            GroupReports.find_results = find_results
            return (replace(results[0], optimizer=bytes(32)),)
        return None

    GroupReports.find_results = find_wrong_results


def build_corruptible_node(*arguments):
    node, loop = build_node(*arguments), asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGUSR1, corrupt_state, node)
    loop.add_signal_handler(signal.SIGUSR2, corrupt_next_commit)
    return node


if __name__ == "__main__":
    process.build_node = build_corruptible_node
    process.main()
