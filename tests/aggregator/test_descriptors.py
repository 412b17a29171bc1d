"""Clients get only the file descriptors that the non-final rounds cannot need."""

import asyncio
from types import SimpleNamespace

import pytest

from roundledger.network import runtime
from roundledger.network.fair_share import FairShare
from roundledger.protocol.errors import ConfigurationError
from roundledger.server import descriptors
from roundledger.server.problems import ProblemRegistry
from tests.network.support import wait_until


def build_state(held_count):
    groups = [SimpleNamespace(holder_indexes=(0, 1))] * held_count
    groups += [SimpleNamespace(holder_indexes=(1, 2))] * 500
    return SimpleNamespace(groups=groups, policy=SimpleNamespace(history_bound=16))


def create_budget(monkeypatch, file_limit):
    monkeypatch.setattr(runtime, "raise_file_limit", lambda: file_limit)
    share, problems = FairShare(max_count := file_limit * 3 // 4), ProblemRegistry()
    return descriptors.DescriptorBudget(0, max_count, share, problems), share, problems


def test_node_names_the_limit_on_open_files_that_it_needs(monkeypatch):
    with pytest.raises(ConfigurationError, match=r"40 stripes .* need 1774 open files, .* 1024"):
        create_budget(monkeypatch, 1024)[0].verify_limit(build_state(40))
    create_budget(monkeypatch, 1774)[0].verify_limit(build_state(40))


def test_connections_leave_the_descriptors_of_stripes_that_move_to_the_node(monkeypatch):
    budget, share, problems = create_budget(monkeypatch, 4096)

    def count_available_connections():
        count = sum(share.try_acquire(str(index)) for index in range(4096))
        share.release_all()
        return count

    async def scenario():
        budget.verify_limit(state := build_state(4))
        assert count_available_connections() == 3072
        task = asyncio.create_task(budget.follow_ledger(lambda: state))
        state = build_state(40)
        await wait_until(lambda: count_available_connections() == 4096 - 512 - 128 - 2 * 40 * 17)
        assert not problems.list_problems()
        state = build_state(400)
        await wait_until(problems.list_problems)
        assert [item.code for item in problems.list_problems()] == ["open_files"]
        task.cancel()

    monkeypatch.setattr(descriptors, "CHECK_INTERVAL_SECONDS", 0.001)
    asyncio.run(scenario())
