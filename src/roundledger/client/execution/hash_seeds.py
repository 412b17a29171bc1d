"""Limits the hash seeds under which a plug-in runs, so that a referee can try every one of them.

A result that depends on set order then either varies on the referee or is the same on every
volunteer. See journal/referee-confirmation.md.
"""

import os
import subprocess
import sys
from collections.abc import Mapping
from contextlib import suppress
from typing import NoReturn

from roundledger.protocol.errors import ConfigurationError

HASH_SEED_VARIABLE = "PYTHONHASHSEED"
HASH_SEED_COUNT = 8
# A restart repeats the seed here, because a script may overwrite `HASH_SEED_VARIABLE`.
_RESTART_VARIABLE = "ROUNDLEDGER_RESTART_HASH_SEED"
_PROBE_TEXT = "roundledger"


def select_hash_seed(index: int) -> int:
    return 1 + index % HASH_SEED_COUNT


def has_pinned_hash_seed() -> bool:
    """The variable does not suffice: `python -I` ignores it, and a script may set it too late."""
    pinned_values = [str(select_hash_seed(index)) for index in range(HASH_SEED_COUNT)]
    hash_seed = os.environ.get(_RESTART_VARIABLE) or os.environ.get(HASH_SEED_VARIABLE, "")
    if hash_seed not in pinned_values:
        return False
    arguments = [sys.executable, "-P", "-S", "-c", f"print(hash({_PROBE_TEXT!r}))"]
    environment = os.environ | {HASH_SEED_VARIABLE: hash_seed}
    return int(subprocess.check_output(arguments, env=environment)) == hash(_PROBE_TEXT)


def restart_with_hash_seed(invite_number: int, *, may_restart: bool) -> NoReturn:
    """Start this command again with the seed of an invite. Python reads it only at start."""
    hash_seed = str(select_hash_seed(invite_number))
    if not may_restart or sys.flags.ignore_environment or _RESTART_VARIABLE in os.environ:
        raise ConfigurationError(
            f"the run's program is a plug-in, whose results may depend on the hash seed: start "
            f"Python with {HASH_SEED_VARIABLE}={hash_seed} and without -E, -I or -R"
        )
    restart_command(os.environ | {HASH_SEED_VARIABLE: hash_seed, _RESTART_VARIABLE: hash_seed})


def restart_command(environment: Mapping[str, str] = os.environ) -> NoReturn:
    if sys.stdout:
        with suppress(OSError):
            sys.stdout.flush()
    arguments = [sys.executable, *sys.orig_argv[1:]]
    if sys.platform == "win32":
        # There, `execve` detaches the new process from the console's command.
        sys.exit(subprocess.call(arguments, env=environment))
    os.execve(sys.executable, arguments, environment)
