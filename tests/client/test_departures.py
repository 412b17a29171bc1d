"""When a participant stops, keeps or deletes its key, and gives up a call, on scripted replies."""

import asyncio
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from roundledger.client import volunteer
from roundledger.client.calls.connection import _raise_version_error
from roundledger.client.calls.session import Session
from roundledger.client.duties import auditor
from roundledger.client.duties import participant as participant_module
from roundledger.client.duties.context import ParticipantSettings, RunResources
from roundledger.client.duties.participant import Departure, Participant
from roundledger.protocol.api.stripes import GET_DELTA, ObjectRead
from roundledger.protocol.manifest import UnsupportedManifestError
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.versions import FormatVersionError
from roundledger.training.execution import ExecutionFailedError
from tests.simulation.loop import SimulatedLoop
from tests.support.runs import build_test_run

DISPUTE = Mock(has_verdict=False, **{"header.body.slot.round_number": 1})


def build_duties(**fields):
    defaults = {"is_convicted": False, "is_run_complete": True, "disputes": (), "round_ms": None}
    defaults |= {"assignment": None, "audits": (), "exclusions": (), "final_round": 0}
    defaults |= {"host_count": 1, "exclusions_digest": None, "move_timeout_ms": None}
    return Mock(levels=None, **(defaults | fields))


class ScriptedParticipant:
    """It receives `duties` in order. Its host, auditor and responders are mocks."""

    def __init__(self, monkeypatch, duties, *, has_role=False, is_auditor=True):
        self.poll = AsyncMock(side_effect=duties)
        self.parts = {
            name: Mock(return_value=Mock(run=AsyncMock(), fetch_duties=self.poll))
            for name in ("Host", "Auditor", "DisputeResponder", "DutyPoller", "DevicePriorities")
        }
        for name, part in self.parts.items():
            monkeypatch.setattr(participant_module, name, part)
        monkeypatch.setattr(Participant, "_enroll_key", AsyncMock())
        keyed_run = build_test_run()
        self.resources = RunResources(keyed_run.run, ())
        self.participant = Participant(
            self.resources,
            keyed_run.build_enrollment(0, is_auditor=has_role),
            keyed_run.get_participant_key(0),
            ParticipantSettings(is_auditor=is_auditor),
            random=Random(0),
            **{name: Mock() for name in ("transport", "engine", "runner", "on_event")},
        )


@pytest.mark.parametrize("method_name", ["run", "answer_disputes"])
def test_participant_stays_until_its_dispute_ends(monkeypatch, method_name):
    script = ScriptedParticipant(
        monkeypatch, [*[build_duties(disputes=(DISPUTE,))] * 2, build_duties()]
    )
    asyncio.run(getattr(script.participant, method_name)())
    assert (script.poll.await_count, script.parts["DisputeResponder"].call_count) == (3, 1)


@pytest.mark.parametrize(("has_role", "is_auditor"), [(True, True), (True, False), (False, True)])
def test_participant_follows_its_role_and_duties_until_it_is_convicted(
    monkeypatch, has_role, is_auditor
):
    duties = [build_duties(is_run_complete=False), build_duties(is_convicted=True, round_ms=7)]
    script = ScriptedParticipant(monkeypatch, duties, has_role=has_role, is_auditor=is_auditor)
    assert asyncio.run(script.participant.run()) is Departure.CONVICTED
    presence = script.parts["DutyPoller"].call_args.args[1].body
    assert (
        script.parts["Auditor"].called == bool(presence.audit_capacity) == (has_role and is_auditor)
    )
    assert script.resources.round_ms == 7


def test_participant_follows_amended_timing(monkeypatch):
    duties = build_duties(round_ms=600_000, move_timeout_ms=7)
    script = ScriptedParticipant(monkeypatch, [duties])
    asyncio.run(script.participant.run())
    context = script.parts["Host"].call_args.args[0]
    assert (context.resources.move_timeout_ms, context.downloader.round_ms) == (7, 600_000)
    assert context.session.min_hedge_ms == participant_module.MAX_HEDGE_MS
    assert (
        context.session.suspects.suspicion_ms == participant_module.MIN_SUSPICION_ROUNDS * 600_000
    )


@pytest.mark.parametrize(("is_new", "is_enrolled"), [(True, False), (True, True), (False, False)])
def test_refused_enrollment_deletes_only_a_new_key(tmp_path, is_new, is_enrolled):
    (tmp_path / "key").touch()
    participant = SimpleNamespace(
        enroll=AsyncMock(side_effect=InvalidRequestError("redeemed")),
        is_key_enrolled=AsyncMock(return_value=is_enrolled),
    )
    with pytest.raises(InvalidRequestError):
        asyncio.run(volunteer._enroll_key(participant, tmp_path / "key", is_new=is_new))
    assert (tmp_path / "key").exists() == (is_enrolled or not is_new)


def test_chosen_audit_with_varying_results_challenges_nobody(monkeypatch):
    context, header = MagicMock(load_inputs=AsyncMock()), Mock()
    context.session.call_replica = AsyncMock(return_value=Mock(headers=[header]))
    context.resources.discard_corrupt_inputs.return_value.__exit__.return_value = False
    monkeypatch.setattr(auditor, "fetch_base_weights", AsyncMock())
    monkeypatch.setattr(auditor, "reexecute_header", AsyncMock(return_value=None))
    with pytest.raises(ExecutionFailedError):
        asyncio.run(auditor.audit_contribution(context, 1, header.body.slot.host_index))


def test_unavailable_object_is_retried_but_a_local_error_is_not():
    errors = [UnavailableError("restarting"), MemoryError()]
    session = Session(SimpleNamespace(call=AsyncMock(side_effect=errors)), (), Random(0))
    session.on_retry = Mock()
    with pytest.raises(MemoryError):
        SimulatedLoop(0).run(session.call(["a"], GET_DELTA, ObjectRead(0, 1, bytes(32))))
    session.on_retry.assert_called_once_with(errors[0])


def test_run_of_a_later_release_is_not_retried():
    error = UnavailableError("malformed reply")
    _raise_version_error(error)
    error.__cause__ = UnsupportedManifestError("version 3")
    with pytest.raises(FormatVersionError, match="later release"):
        _raise_version_error(error)
