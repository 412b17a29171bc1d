"""Seeds that show an open bug of docs/known-issues.md."""

import pytest

from tests.simulation.checkers import ViolationError
from tests.simulation.scenario import Scenario


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="audits delay the last rounds")
def test_last_round_becomes_final_in_time():
    Scenario(52001615).run()
