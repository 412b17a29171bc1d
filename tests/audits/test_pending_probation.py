"""A second offence bans a key whose probation is pending, and one fault counts once."""

import pytest

from roundledger.ledger.suspicions import build_equivocation_command
from roundledger.protocol import entries
from roundledger.protocol.contributions import Slot
from roundledger.protocol.evidence import EquivocationProof, FraudProof, TraceClaim, Verdict
from roundledger.protocol.probation import ProbationStatus
from roundledger.protocol.signatures import Signed
from tests.audits.test_presumptions import list_violations
from tests.audits.test_probation import FAULTY, create_script, disprove_header, get_status
from tests.ledger.script import SIGNATURE, build_header, compute_result
from tests.oracle.test_transition import compare_transitions

OTHER_SLOT = Slot(1, bytes(32), FAULTY)


def build_proof(slot):
    return EquivocationProof(*(build_header(slot, FAULTY, variant) for variant in "ab"))


def check_outcome(script, is_banned):
    script.advance_time(script.state.policy.window_ms)
    script.settle_rounds()
    expected = ProbationStatus.EXHAUSTED if is_banned else ProbationStatus.ACTIVE
    assert (get_status(script), FAULTY in script.state.convictions) == (expected, is_banned)
    compare_transitions(script.keyed_run.run.signed_manifest, script.encoded_entries)
    assert "participant" not in list_violations(script, None)


@pytest.mark.parametrize("has_proof", [False, True])
@pytest.mark.parametrize("revision", [2, 3])
def test_false_challenge_exhausts_a_pending_probation(revision, has_proof):
    script = create_script(revision)
    script.open_round()
    script.accept_hosts(fakes=[FAULTY])
    correct = script.get_header(1, 1)
    script.apply(script.build_challenge(FAULTY, correct, "fake"))
    script.reexecute_header(script.get_header(1, FAULTY))
    script.close_round()
    claim = Signed(TraceClaim(FAULTY, correct.body.slot, 0, (), ()), SIGNATURE)
    proofs = (FraudProof("operation", 0, claim, b""),) * has_proof
    script.apply(entries.RecordVerdict(Verdict(correct, proofs, compute_result(correct.body.slot))))
    check_outcome(script, is_banned=revision == 3)


@pytest.mark.parametrize("revision", [2, 3])
def test_equivocation_exhausts_a_pending_probation(revision):
    script = create_script(revision)
    disprove_header(script)
    conviction, epoch = script.state.convictions[FAULTY], script.state.epoch
    script.append(entries.RecordEquivocation(build_proof(OTHER_SLOT)))
    assert (script.state.convictions[FAULTY], script.state.epoch) == (conviction, epoch)
    check_outcome(script, is_banned=revision == 3)


def test_second_header_for_the_slot_of_the_conviction_exhausts_nothing():
    script = create_script()
    disprove_header(script)
    proof = build_proof(script.state.convictions[FAULTY].slot)
    script.expect_rejection(entries.RecordEquivocation(proof), "is convicted")
    check_outcome(script, is_banned=False)


def test_second_false_header_of_one_incident_exhausts_nothing():
    script = create_script()
    script.run_rounds(2, fakes=[FAULTY])
    for header in [script.get_header(number, FAULTY) for number in (2, 1)]:
        script.reexecute_header(header)
    assert get_status(script) is ProbationStatus.PENDING


def test_untried_pair_of_a_plug_in_exhausts_nothing(monkeypatch):
    script, proof = create_script(), build_proof(OTHER_SLOT)
    disprove_header(script)
    monkeypatch.setattr("roundledger.ledger.suspicions.BUILT_IN_PROGRAMS", ())
    assert build_equivocation_command(script.state, proof) is None
    for command_type in (entries.RecordUntriedEquivocation, entries.SuspectEquivocation):
        script.expect_rejection(command_type(proof), "is convicted")
    check_outcome(script, is_banned=False)


def test_checker_notices_the_return_of_an_equivocator(monkeypatch):
    monkeypatch.setattr("roundledger.ledger.disputes.record_equivocation", lambda *_: None)
    script = create_script()
    disprove_header(script)
    script.apply(entries.RecordEquivocation(build_proof(OTHER_SLOT)))
    script.advance_time(script.state.policy.window_ms)
    assert "participant 0 returned" in list_violations(script, None)
