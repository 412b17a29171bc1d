"""Checks of docs/promises.md that share no predicate with the code under test."""


class ViolationError(AssertionError):
    """`promise` is one of P1 to P7, "progress" or "repair"."""

    def __init__(self, promise, message):
        super().__init__(f"{promise}: {message}")
        self.promise = promise


def convert_violation(check, message):
    """Return the error for a violation of the history checker's `check`."""
    promise, _, name = check.partition(" ")
    return ViolationError(promise, f"{name}: {message}")


def require_condition(condition, promise, message_format, *values):
    """Raise unless `condition` holds. Only a failure pays for formatting the message."""
    if not condition:
        raise ViolationError(promise, message_format % values)


def require_equal(actual, expected, promise, subject):
    require_condition(
        actual == expected, promise, "%s is %r; expected %r", subject, actual, expected
    )
