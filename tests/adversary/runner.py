"""Plays one attack on real processes or on the simulated cluster, and checks its outcome."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from roundledger.client.duties.context import ParticipantSettings
from roundledger.concurrency import run_concurrently
from roundledger.harness.behaviors import Leave
from roundledger.harness.behaviors.base import FakeCreated, ForgeryAnswered
from roundledger.harness.scripted import ParticipantEnded, ParticipantSpec
from roundledger.owner.setup.settings import (
    AuditSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.history import Offence
from roundledger.protocol.orders import EndRun, Order, Pause, Revoke
from roundledger.training.registry import build_recipe
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.cluster.support import SYNTHETIC_TRAINING, start_test_run
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import SimulatedLoop, wait_until
from tests.support.commands import TIMEOUT_SECONDS
from tests.support.convictions import get_convictions, list_convictions
from tests.support.runs import TEST_TEXT, build_test_run


@dataclass(frozen=True)
class Party:
    behaviors: tuple = ()
    # A challenger is enrolled as an auditor, but asks for no audits. A volunteer has both roles.
    role: str = "host"
    # It starts once the ledger state satisfies this. None: before round 1.
    start_condition: Callable | None = None

    # What it must be convicted of: one of these. Empty: it must not be convicted.
    offences: tuple = ()
    operation_name: str | None = None
    # By the description of a forged request: a part of the error that must answer it.
    refusals: dict = field(default_factory=dict)


@dataclass(frozen=True)
class Attack:
    # By participant index, from 0 and without gaps.
    parties: dict
    audits: AuditSettings
    round_settings: dict = field(default_factory=dict)
    training: TrainingSettings = field(default_factory=lambda: SYNTHETIC_TRAINING)
    allows_final_fakes: bool = False
    # The parties that accept substitution. None: all.
    substitute_indexes: tuple | None = None

    def count_hosts(self):
        return sum(_get_roles(party)["is_host"] for party in self.parties.values())

    def build_round_settings(self):
        """Rounds wait for every host, so no outcome depends on the machine's speed."""
        return {
            "round_seconds": TIMEOUT_SECONDS,
            "window_seconds": 0.2,
            "seal_when_complete": True,
            "history_bound": 5,
        } | self.round_settings


class _Director:
    """`cluster` is a `ProcessRun` or a `SimulatedCluster`."""

    def __init__(self, attack, cluster, owner_key, start_party):
        self._attack = attack
        self._parties = attack.parties
        self._cluster = cluster
        self._session = cluster.observer.reader.session
        self._owner_key = owner_key
        self._start_party = start_party

    async def play_attack(self, export_directory):
        """Return the number of fakes that became final."""
        cluster = self._cluster
        await run_concurrently([self._revoke_leavers(), *map(self._schedule_party, self._parties)])
        await cluster.wait_for_state(self._has_expected_outcome)
        await self._submit_order(Order(2, Pause()))
        fakes = {event.header for event in cluster.list_events(FakeCreated)}
        final_fake_count = await cluster.observer.count_finalized(fakes)
        assert self._attack.allows_final_fakes or not final_fake_count
        await cluster.wait_for_state(lambda state: len(state.advisories) == final_fake_count)
        await self._submit_order(Order(3, EndRun()))
        self._check_convictions(await cluster.wait_for_state(lambda state: state.is_run_complete))
        await export_run(self._session, cluster.run, export_directory)
        return final_fake_count

    async def _submit_order(self, order):
        signed_order = self._owner_key.sign(self._cluster.run.run_id, order)
        await self._session.call_replica(SUBMIT_ORDER, OrderRequest(signed_order))

    async def _schedule_party(self, index):
        party = self._parties[index]
        if party.start_condition:
            await self._cluster.wait_for_state(party.start_condition)
        elif party.role == "host":
            # The referee would audit a run that has no auditor yet.
            auditors = {
                key
                for key, item in self._parties.items()
                if item.role != "host" and not item.start_condition
            }
            await self._cluster.wait_for_state(lambda state: auditors <= state.active_auditors)
        settings = ParticipantSettings(
            is_auditor=party.role != "challenger",
            accepts_substitution=index in (self._attack.substitute_indexes or self._parties),
        )
        await self._start_party(index, party, settings)

    async def _revoke_leavers(self):
        """A round would otherwise wait for them until its deadline."""
        indexes = tuple(
            index
            for index, party in self._parties.items()
            if any(isinstance(behavior, Leave) for behavior in party.behaviors)
        )
        await wait_until(
            lambda: all(self._cluster.list_events(ParticipantEnded, index) for index in indexes),
            timeout_ms=1000 * TIMEOUT_SECONDS,
        )
        await self._submit_order(Order(1, Revoke(indexes)))

    def _has_expected_outcome(self, state):
        def is_refused(index, description, text):
            events = self._cluster.list_events(ForgeryAnswered, index)
            return any(
                item.description == description and text in (item.refusal or "") for item in events
            )

        return all(
            (index in get_convictions(state) or not party.offences)
            and all(is_refused(index, *refusal) for refusal in party.refusals.items())
            for index, party in self._parties.items()
        )

    def _check_convictions(self, state):
        assert get_convictions(state).keys() == {
            key for key, item in self._parties.items() if item.offences
        }
        for conviction in list_convictions(state):
            party = self._parties[index := conviction.participant_index]
            if conviction.offence not in (Offence.FALSE_HEADER, Offence.FALSE_OPERATION):
                assert state.convictions.get(index) == conviction, "only a false result ends"
            # Another cheater's conviction strikes a slot that this one faked as its substitute,
            # and the referee's check of that slot can precede this one's dispute.
            host_index = conviction.slot.host_index
            host_conviction = get_convictions(state).get(host_index)
            is_struck = host_conviction and host_conviction.log_index < conviction.log_index
            # On probation, the referee can re-execute a fake before any auditor has challenged it.
            is_repeated = conviction != get_convictions(state)[index]
            if (is_struck or is_repeated) and conviction.offence is Offence.FALSE_HEADER:
                continue
            assert conviction.offence in party.offences, (party, conviction)
            assert party.operation_name in (None, conviction.operation_name), (party, conviction)
        forgers = {index for index, party in self._parties.items() if party.refusals}
        for final_round in self._cluster.observer.final_rounds:
            assert final_round.contributions[0].host_index == 0
            assert all(
                forgers.isdisjoint(item.auditor_indexes) for item in final_round.contributions
            )


def _get_roles(party):
    return {"is_host": party.role in ("host", "volunteer"), "is_auditor": party.role != "host"}


def _replay_attack(attack, export_directory, final_fake_count):
    report = replay_export(export_directory, reexecute=not final_fake_count)
    convictions = (*report.convictions, *(item.conviction for item in report.probations))
    offenders = {item.participant_index for item in convictions}
    assert len(offenders) == sum(bool(party.offences) for party in attack.parties.values())
    assert len(report.advisories) == final_fake_count
    return report


def play_on_processes(attack, directory):
    async def play_attack():
        async with start_test_run(
            directory / "run",
            attack.count_hosts(),
            training=attack.training,
            audits=attack.audits,
            **attack.build_round_settings(),
        ) as test_run:
            owner, parties = test_run.owner, attack.parties.values()
            invitations = [owner.create_invitations(1, **_get_roles(party))[0] for party in parties]

            async def start_party(index, party, settings):
                spec = ParticipantSpec(invitations[index], party.behaviors, settings)
                await test_run.fleet.start_participants([spec])

            return await _Director(attack, test_run, owner.key, start_party).play_attack(
                directory / "export"
            )

    return _replay_attack(attack, directory / "export", asyncio.run(play_attack()))


def play_in_simulation(attack, directory, seed):
    training = attack.training
    rounds = RoundSettings(start_host_count=attack.count_hosts(), **attack.build_round_settings())
    recipe = build_recipe(
        training.program, training.program_settings, TEST_TEXT, stripe_count=training.stripe_count
    )
    policy = RunSettings(rounds=rounds, audits=attack.audits).build_policy()
    keyed_run = build_test_run(policy, recipe=recipe, seed=seed)
    cluster = SimulatedCluster(SimulatedLoop(seed), keyed_run)

    async def start_party(index, party, settings):
        cluster.start_participant(
            index, behaviors=party.behaviors, settings=settings, **_get_roles(party)
        )

    async def play_attack():
        cluster.network.duplication_rate = 0.05
        cluster.start_nodes()
        return await _Director(attack, cluster, keyed_run.owner_key, start_party).play_attack(
            directory
        )

    return _replay_attack(attack, directory, cluster.loop.run(play_attack()))
