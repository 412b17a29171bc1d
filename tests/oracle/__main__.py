"""Copies modules of `roundledger.ledger`, named by their paths in it, into `frozen/`."""

import subprocess
import sys
from pathlib import Path

from roundledger import ledger

FROZEN_PACKAGE = "tests.oracle.frozen"
FROZEN_DIRECTORY = Path(__file__).with_name("frozen")


def freeze_module(relative_path):
    source = (Path(ledger.__file__).parent / relative_path).read_text()
    target = FROZEN_DIRECTORY / relative_path
    target.write_text(source.replace(ledger.__name__, FROZEN_PACKAGE))
    for arguments in ("check", "--fix", "--select", "I"), ("format",):
        subprocess.run([sys.executable, "-m", "ruff", *arguments, "--quiet", target], check=True)


if __name__ == "__main__":
    for path in sys.argv[1:]:
        freeze_module(path)
