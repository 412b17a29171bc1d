"""A node whose `fsync` blocks while its directory holds a file named `stall`."""

import os
import sys
import time
from pathlib import Path

from roundledger.server.process import main


def sync_after_stall(descriptor, fsync=os.fsync):
    while Path(sys.argv[1], "stall").exists():
        time.sleep(0.05)
    fsync(descriptor)


if __name__ == "__main__":
    os.fsync = sync_after_stall
    main()
