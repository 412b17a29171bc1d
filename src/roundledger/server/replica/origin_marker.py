"""Records in the node directory that this replica has held the run's ledger.

An empty data directory alone cannot tell a first start from a failed mount. The marker is a file
name, so a damaged block cannot alter it.
"""

import asyncio
import re
from contextlib import closing

from roundledger.consensus.membership import UNUSED_NONCE
from roundledger.server.node import NodeContext
from roundledger.storage.disk import Disk, StorageError

RETRY_DELAY_MS = 5_000
# Only beside this file does a missing marker prove a first start. Releases up to 0.2.0 wrote
# neither, whether or not the run had begun.
TRACKING_FILE_NAME = "origin-tracked"


def _format_prefix(context: NodeContext) -> str:
    return f"origin.{context.run.run_id.hex()[:16]}."


def read_origin_marker(context: NodeContext) -> int:
    """Return the origin of the log that this replica has held, or `UNUSED_NONCE`."""
    pattern = re.compile(re.escape(_format_prefix(context)) + "([0-9a-f]{14})")
    names = context.node_disk.list_files() if context.node_disk else []
    return next(
        (int(match[1], 16) for match in map(pattern.fullmatch, names) if match), UNUSED_NONCE
    )


def is_origin_tracked(context: NodeContext) -> bool:
    return not context.node_disk or TRACKING_FILE_NAME in context.node_disk.list_files()


async def write_origin_marker(context: NodeContext, origin: int) -> None:
    """Call this once the replica is active. Earlier, a crash could leave a marker and no log."""
    for name in f"{_format_prefix(context)}{origin:014x}", TRACKING_FILE_NAME:
        await _retry_file_creation(context, name)


async def _retry_file_creation(context: NodeContext, name: str) -> None:
    while context.node_disk:
        try:
            await asyncio.to_thread(_create_file, context.node_disk, name)
        except StorageError:
            context.problems.report_problem(
                "node_directory_failing",
                f"cannot create {name} in its node directory, so it could take a failed mount of "
                "its data directory for a first start",
            )
            await asyncio.sleep(RETRY_DELAY_MS / 1000)
        else:
            context.problems.clear_problem("node_directory_failing")
            return


def _create_file(disk: Disk, name: str) -> None:
    with closing(disk.open_file(name, create=True)) as file:
        file.sync()
