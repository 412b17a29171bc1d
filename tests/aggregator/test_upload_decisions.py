"""The steps and the answer that `decide_upload` gives, without an aggregator."""

import pytest

from roundledger.protocol.api.stripes import StripeUpload
from roundledger.protocol.contributions import Slot
from roundledger.protocol.entries import Accept
from roundledger.protocol.merkle import MerkleProof
from roundledger.protocol.orders import Pardon
from roundledger.protocol.replies import RequestError
from roundledger.server.aggregator.ingest.decisions import Step, UploadProgress, decide_upload
from roundledger.server.aggregator.ingest.pending import PendingUpdate, Stage
from tests.audits.script import AuditScript
from tests.ledger.script import build_header

VALIDATE, STORE, SYNCHRONIZE = Step.VALIDATE, Step.STORE, Step.SYNCHRONIZE


@pytest.fixture
def script():
    script = AuditScript(host_count=2, auditor_count=0)
    script.open_round()
    return script


def sign_header(script, executor_index=0, variant="honest", slot=None):
    slot = slot or Slot(1, script.state.rounds[1].base_digest, executor_index)
    return script.keyed_run.sign_as(
        executor_index, build_header(slot, executor_index, variant).body
    )


def list_decisions(script, header, stage=Stage.DURABLE, **step_effects):
    """`stage` is None if another header is pending. `step_effects` are callables by step name."""
    upload = StripeUpload(header, MerkleProof(0, 1, ()), memoryview(b""), script.state.log_index)
    progress, decisions = UploadProgress(), []
    try:
        while isinstance(decision := decide_upload(script.state, upload, progress), Step):
            decisions.append(decision)
            progress.is_synchronized |= decision is SYNCHRONIZE
            progress.is_authenticated |= decision is VALIDATE
            if decision is STORE:
                progress.is_written = True
                progress.pending = stage and PendingUpdate(header, 0, stage)
            step_effects.get(decision.name, lambda: None)()
    except RequestError as error:
        decision = error.code
    return [*decisions, decision]


def test_an_upload_that_is_accepted_in_time_needs_no_barrier(script):
    header = sign_header(script)
    decisions = list_decisions(script, header, STORE=lambda: script.apply(Accept((header,))))
    assert decisions == [VALIDATE, STORE, "accepted"]
    assert list_decisions(script, header) == [VALIDATE, "accepted"]


@pytest.mark.parametrize(
    ("stage", "expected"),
    [
        (Stage.DURABLE, [SYNCHRONIZE, "stored"]),
        (Stage.UNCONFIRMED, ["unavailable"]),
        (Stage.RESOLVED, ["unavailable"]),
        (None, ["invalid"]),
    ],
)
def test_the_write_decides_about_a_header_that_stays_admissible(script, stage, expected):
    assert list_decisions(script, sign_header(script), stage) == [VALIDATE, STORE, *expected]


def test_one_barrier_serves_the_whole_request(script):
    decisions = list_decisions(script, sign_header(script, 7), SYNCHRONIZE=lambda: script.enroll(7))
    assert decisions == [SYNCHRONIZE, VALIDATE, STORE, "stored"]


def test_only_a_refusal_that_a_later_entry_can_undo_needs_a_barrier(script):
    stale, late = sign_header(script, slot=Slot(1, bytes(32), 0)), sign_header(script, 1)
    assert list_decisions(script, stale) == [VALIDATE, SYNCHRONIZE, "stale_base"]
    script.apply(Accept((sign_header(script),)))
    second = sign_header(script, variant="other")
    assert list_decisions(script, second) == [VALIDATE, "invalid"]
    script.seal_round()
    assert list_decisions(script, late) == [VALIDATE, "round_closed"]


def test_a_pending_header_from_before_a_pardon_makes_no_upload_invalid(script):
    script.convict_participant(0)
    script.apply_order(Pardon((0,)))
    assert list_decisions(script, sign_header(script), None) == [VALIDATE, STORE, "unavailable"]
