"""Runs a replica that dies whenever it is the first leader to apply a step of a round."""

import os
import sys
from pathlib import Path
from unittest.mock import patch

from roundledger.protocol import entries
from roundledger.server import process
from roundledger.server.roles import build_node

CRASHES_DIRECTORY = "leader-crashes"
FATAL_COMMANDS = (
    entries.OpenDispute,
    entries.RecordVerdict,
    entries.OpenRound,
    entries.Accept,
    entries.Seal,
    entries.Commit,
    entries.Finalize,
)


def build_crashing_replica(*arguments):
    replica = build_node(*arguments)

    def exit_if_leader(outcome):
        marker_path = (
            Path(sys.argv[1]).parents[1] / CRASHES_DIRECTORY / str(replica.state.log_index)
        )
        is_fatal = isinstance(outcome.command, FATAL_COMMANDS) and not outcome.rejection
        if is_fatal and replica.log.is_leader and not marker_path.exists():
            marker_path.touch()
            os._exit(1)

    replica.applier.entry_listeners.append(exit_if_leader)
    return replica


if __name__ == "__main__":
    with patch.object(process, "build_node", build_crashing_replica):
        process.main()
