"""Strict expected failures. README.md lists the open bugs, and docs/known-issues.md the limits."""

import pytest


def expect_failure(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


def check_precondition(condition, description):
    """Unlike an `assert`, a failure here does not count as the expected one."""
    if not condition:
        pytest.fail(f"the precondition does not hold: {description}")
