"""Limits the hash seeds under which a plug-in runs, so that a referee can try every one of them.

A result that depends on set order then either varies on the referee or is the same on every
volunteer. See journal/referee-confirmation.md.
"""

import os
import sys

HASH_SEED_VARIABLE = "PYTHONHASHSEED"
HASH_SEED_COUNT = 8


def select_hash_seed(index: int) -> int:
    return 1 + index % HASH_SEED_COUNT


def restart_with_hash_seed(participant_index: int) -> None:
    """Replace this process unless it has the participant's seed. Python reads it only at start."""
    hash_seed = str(select_hash_seed(participant_index))
    # On Windows, `execve` starts another process and detaches it from the console's command.
    if os.name == "posix" and os.environ.get(HASH_SEED_VARIABLE) != hash_seed:
        sys.stdout.flush()
        arguments = [sys.executable, *sys.orig_argv[1:]]
        os.execve(sys.executable, arguments, os.environ | {HASH_SEED_VARIABLE: hash_seed})
