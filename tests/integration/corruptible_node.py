"""A replica that makes one value wrong: its state at SIGUSR1, its next commit at SIGUSR2.

SIGRTMIN and the next signals change a setting, a signing key, a beacon chain, the manifest and
a peer's address and key. The one after those makes the event loop spin.
"""

import asyncio
import signal

from msgspec import Struct
from msgspec.structs import force_setattr, replace

from roundledger.server import process, watchdog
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


def spin_forever():
    watchdog.MAX_ITERATION_CPU_SECONDS = 1
    while True:
        pass


def build_corruptible_node(*arguments):
    node, loop = build_node(*arguments), asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGUSR1, corrupt_state, node)
    loop.add_signal_handler(signal.SIGUSR2, corrupt_next_commit)
    for offset, (holder, name, value) in enumerate(
        [
            (node._settings, "report_timeout_ms", 1),
            (node._keys[0], "_secret_key", bytes(64)),
            (node._beacons[0], "stored_values", node._beacons[0].stored_values[:-1]),
            (node._context.run.signed_manifest, "signature", bytes(64)),
        ]
    ):
        set_value = force_setattr if isinstance(holder, Struct) else setattr
        loop.add_signal_handler(signal.SIGRTMIN + offset, set_value, holder, name, value)
    transport = node._context.transport
    peer, peer_keys = transport._peers["replica-1"], transport._identity.peer_keys
    loop.add_signal_handler(signal.SIGRTMIN + 4, setattr, peer, "port", 0)
    loop.add_signal_handler(signal.SIGRTMIN + 5, peer_keys.update, {"replica-1": bytes(32)})
    loop.add_signal_handler(signal.SIGRTMIN + 6, spin_forever)
    return node


if __name__ == "__main__":
    process.build_node = build_corruptible_node
    process.main()
