"""`up` warns of a ledger's problem only if that keeps the node from becoming ready."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from roundledger.harness.cluster import LocalCluster
from roundledger.protocol.api.health import Problem


@pytest.mark.parametrize("is_disabling", [False, True])
def test_only_a_disabling_problem_is_logged(caplog, is_disabling):
    health = Mock(problems=[Problem("ledger_restored", "serves only reads", 0, is_disabling)])
    cluster = Mock(transport=Mock(call=AsyncMock(return_value=health)))
    asyncio.run(LocalCluster._log_problems(cluster, "replica-0", set()))
    assert ("replica-0 is not ready" in caplog.text) == is_disabling
