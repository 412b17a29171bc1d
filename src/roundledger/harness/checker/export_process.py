"""Runs `check_export` beside the check of the calls, and prints its encoded violations."""

import sys
from pathlib import Path

from roundledger.harness.checker.export_check import check_export
from roundledger.protocol.encoding import encode

if __name__ == "__main__":
    sys.stdout.buffer.write(encode(check_export(Path(sys.argv[1]))))
