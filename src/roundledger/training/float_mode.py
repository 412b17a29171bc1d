"""Checks the floating-point mode, which any library can change for a thread and its children."""

import sys

from roundledger.protocol.errors import ConfigurationError

# Variables, so that the compiler does not fold the expressions below.
_SMALLEST_NORMAL = sys.float_info.min
_EPSILON = sys.float_info.epsilon


class FloatModeError(ConfigurationError):
    """This thread would compute other bits than every other machine."""


def check_float_mode() -> None:
    if _SMALLEST_NORMAL / 2 * 2 != _SMALLEST_NORMAL:
        raise FloatModeError(
            "this process flushes subnormal floats to zero, as after "
            "torch.set_flush_denormal(True) or loading a library built with -ffast-math"
        )
    if (1 + _EPSILON / 4, 1 - _EPSILON / 8) != (1, 1):
        raise FloatModeError("this process does not round floats to the nearest value")
