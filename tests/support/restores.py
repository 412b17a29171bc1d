"""Restores that replicas cannot detect by themselves."""

from roundledger.server.ledger_identity.markers import STAMP_FILE_NAME, write_stamp
from roundledger.storage.disk import FileDisk


def imitate_volume_snapshot(path):
    """Make the copied data directories under `path` look like their originals."""
    for stamp_path in path.rglob(STAMP_FILE_NAME):
        write_stamp(FileDisk(stamp_path.parents[1]))
