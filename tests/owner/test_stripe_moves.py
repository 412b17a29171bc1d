"""`servers drain` while another drain changes the plan. The ledger is a list of plans."""

import asyncio
from types import SimpleNamespace

import pytest

from roundledger.cli import stripe_moves as commands
from roundledger.owner.ordering import signing
from roundledger.owner.servers import nodes, stripe_moves
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.groups import GroupPlan, PlaceStripes, format_aggregator_names


class PlanLedger:
    """Each plan takes effect at once. It also stands in for the `Reader`."""

    def __init__(self):
        self.first_groups = self.groups = ((0, 1, 2),)
        self.orders = []
        self.names = format_aggregator_names(range(5))
        # The groups of another command's order, which follows the next one.
        self.concurrent_groups = None

    async def issue_actions(self, session, owner, actions):
        if self.concurrent_groups:
            actions = [*actions, PlaceStripes(GroupPlan(stripe_groups=self.concurrent_groups))]
        self.orders += [SimpleNamespace(body=SimpleNamespace(action=item)) for item in actions]
        self.groups = actions[-1].plan.stripe_groups

    async def fetch_orders(self, session, run):
        return self.orders

    async def fetch_groups(self, session, manifest):
        return self.groups

    async def fetch_run(self, owner_key):
        return None, {name: f"https://{name}.example.org" for name in self.names}

    async def fetch_status(self):
        healths = [SimpleNamespace(node_name=name, state="active") for name in self.names]
        return SimpleNamespace(nodes=healths, stripe_moves=())


@pytest.fixture
def ledger(monkeypatch):
    ledger = PlanLedger()
    run = SimpleNamespace(manifest=SimpleNamespace(stripe_groups=ledger.first_groups))
    owner = SimpleNamespace(run=run, key=SimpleNamespace(public_key=b""), directory=None)
    for name in "issue_actions", "fetch_orders", "fetch_groups":
        monkeypatch.setattr(stripe_moves, name, getattr(ledger, name))
    monkeypatch.setattr(stripe_moves, "Reader", lambda session: ledger)
    monkeypatch.setattr(signing, "Owner", lambda directory: owner)
    monkeypatch.setattr(nodes, "synchronize_nodes", lambda *_: asyncio.sleep(0))
    monkeypatch.setattr(commands, "prepare_signing", lambda *_: None)
    monkeypatch.setattr(commands, "query_cluster", lambda _, query: asyncio.run(query(None)))
    return ledger


def test_a_drain_refills_a_drained_aggregator_only_as_the_last_option(ledger, capsys):
    for name in "aggregator-0", "aggregator-3":
        commands.drain_aggregators(None, [name])
    assert ledger.groups == ((4, 1, 2),) and "undoes" not in capsys.readouterr().err
    commands.drain_aggregators(None, ["aggregator-4"])
    assert "This undoes the drain of aggregator-0" in capsys.readouterr().err


def test_a_drain_fails_if_a_later_order_gives_the_copy_back(ledger, capsys):
    ledger.concurrent_groups = ledger.first_groups
    with pytest.raises(ConfigurationError, match="drain of aggregator-0 did not finish"):
        commands.drain_aggregators(None, ["aggregator-0"])
    assert "servers remove" not in capsys.readouterr().out


def test_a_drain_prints_the_groups_of_the_ledger(ledger, capsys):
    ledger.concurrent_groups = ((4, 1, 2),)
    commands.drain_aggregators(None, ["aggregator-0"])
    assert "aggregator-1: 1, aggregator-2: 1, aggregator-4: 1." in capsys.readouterr().out
