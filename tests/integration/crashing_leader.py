"""Runs a replica that exits at a crash point while it leads. Each point is used once per run."""

import os
import sys
import threading
import time
from enum import StrEnum
from pathlib import Path
from unittest.mock import patch

from roundledger.harness.cluster import RESTART_INTERVAL_SECONDS
from roundledger.planning.warmup import load_ledger_kernels
from roundledger.protocol import entries
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import decode, encode
from roundledger.server import process
from roundledger.server.replica import node  # noqa: F401
from roundledger.server.replica.log.replicated_log import ReplicatedLog
from roundledger.server.replica.log.store import LogStore
from roundledger.server.roles import build_node

CRASHES_DIRECTORY = "leader-crashes"
MODE_VARIABLE = "LEADER_CRASH_MODE"
FATAL_COMMANDS = (
    entries.OpenDispute,
    entries.RecordVerdict,
    entries.OpenRound,
    entries.Accept,
    entries.Seal,
    entries.Commit,
    entries.Finalize,
)


class CrashMode(StrEnum):
    # After it has applied a committed step of a round or of a dispute.
    STEP = "step"
    # At the log write that follows the first proposal of any command: just before or just after it.
    WRITE = "write"


def format_marker_name(command):
    return hash_object(encode(command)).hex()


def build_crashing_replica(*arguments):
    replica, armed_event = build_node(*arguments), threading.Event()
    propose, write_log = ReplicatedLog.propose, LogStore.write
    crashes_path = Path(sys.argv[1]).parents[1] / CRASHES_DIRECTORY

    def exit_after_step(outcome):
        marker_path = crashes_path / str(replica.state.log_index)
        is_fatal = isinstance(outcome.command, FATAL_COMMANDS) and not outcome.rejection
        if is_fatal and replica.log.is_leader and not marker_path.exists():
            marker_path.touch()
            os._exit(1)

    def propose_and_arm(log, payloads, term):
        for payload in filter(None, payloads):  # The entry of a state check has no command.
            marker_path = crashes_path / format_marker_name(decode(payload, entries.Entry).command)
            if not marker_path.exists():
                marker_path.touch()
                armed_event.set()
        return propose(log, payloads, term)

    def exit_at_write(store, write):
        if not armed_event.is_set():
            return write_log(store, write)
        if len(list(crashes_path.iterdir())) % 2:
            write_log(store, write)
        os._exit(1)

    if os.environ[MODE_VARIABLE] == CrashMode.STEP:
        replica.applier.entry_listeners.append(exit_after_step)
    else:
        ReplicatedLog.propose, LogStore.write = propose_and_arm, exit_at_write
    return replica


def fork_replicas():
    """Return in a new child after each exit. Imports would dominate 200 restarts."""
    load_ledger_kernels()
    while child_pid := os.fork():
        os.waitpid(child_pid, 0)
        time.sleep(RESTART_INTERVAL_SECONDS)


if __name__ == "__main__":
    fork_replicas()
    with patch.object(process, "build_node", build_crashing_replica):
        process.main()
