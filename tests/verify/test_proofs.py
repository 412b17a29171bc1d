from contextlib import suppress
from functools import cache
from itertools import product

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import msgpack
from msgspec.structs import replace

from roundledger.dispute.proofs import verify_equivocation_proof, verify_fraud_proof
from roundledger.protocol.api.attestations import GET_CREDIT
from roundledger.protocol.api.disputes import ClaimsQuestion, WitnessQuestion
from roundledger.protocol.certificates import Cosignature
from roundledger.protocol.contributions import Header
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.enrollment import build_enrollment
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import EquivocationProof, FraudProof
from roundledger.protocol.manifest import PolicyV2, sign_manifest
from roundledger.protocol.orders import Order, Pause, ReplaceReplicaKey, Withdraw
from roundledger.protocol.replies import NotFoundError
from roundledger.verify import downloads
from roundledger.verify.evidence.absence import fetch_absence_evidence
from roundledger.verify.evidence.certificates import verify_certificate
from roundledger.verify.evidence.findings import refresh_findings, verify_evidence, verify_file
from roundledger.verify.evidence.proof_files import ProofFile, read_proof_file, write_proof_file
from tests.dispute.test_game import get_decoder_fixture
from tests.support.games import EXECUTOR
from tests.support.mutation import mutate_message
from tests.support.runs import build_test_run, derive_key
from tests.verify.conftest import CHEATER, EQUIVOCATOR, FAKE_ROUND, HONEST_HOST, LATE_CHEATER

STATEMENTS = {
    "certificate": "is final in round 5",
    "inclusion": "fills the slot of host 3 in round 2",
    "credit": "has credit for 4 of the first 5 rounds, and is convicted",
    "fraud": "signed a false result of operation step0/tokens",
    "equivocation": "signed two different headers",
}


@pytest.fixture(scope="module")
def evidence_by_kind(finished_run):
    query_cluster = finished_run.query_cluster
    return {
        "certificate": read_proof_file(finished_run.export / "certificate.proof"),
        "inclusion": query_cluster(
            lambda session, _: downloads.fetch_inclusion_evidence(session, 2, HONEST_HOST)
        ),
        "credit": query_cluster(downloads.fetch_credit_evidence, LATE_CHEATER),
        "fraud": query_cluster(downloads.fetch_conviction_evidence, CHEATER),
        "equivocation": query_cluster(downloads.fetch_conviction_evidence, EQUIVOCATOR),
    }


@pytest.mark.parametrize("kind", STATEMENTS)
def test_proof_file_verifies_with_the_owner_key_alone(
    finished_run, evidence_by_kind, kind, tmp_path
):
    write_proof_file(tmp_path / "file.proof", evidence_by_kind[kind])
    findings = verify_file(tmp_path / "file.proof", finished_run.owner_key)
    assert findings.kind == kind
    assert STATEMENTS[kind] in findings.statement
    with pytest.raises(VerificationError, match="manifest has owner key"):
        verify_file(tmp_path / "file.proof", derive_key("stranger").public_key)


def normalize_evidence(evidence):
    """Any majority of valid cosignatures, in any order, is an equally valid certificate."""
    tree = msgpack.decode(encode(evidence))
    if tree[0] in ("certificate", "inclusion"):
        (tree[1] if tree[0] == "certificate" else tree[2][0]).pop()
    if tree[0] in ("conviction", "credit"):
        tree[2].pop()
        if tree[1][0] == "equivocation":
            tree[1][3].sort()  # The two signed headers prove the same in either order.
    return tree


@pytest.mark.parametrize("kind", STATEMENTS)
@settings(max_examples=250)
@given(data=st.data())
def test_mutated_proof_is_rejected(finished_run, evidence_by_kind, kind, data):
    original = evidence_by_kind[kind]
    encoded = data.draw(mutate_message(encode(ProofFile(original))))
    try:
        evidence = decode(encoded, ProofFile).evidence
        verify_evidence(evidence, finished_run.owner_key)
    except VerificationError:
        return
    assert normalize_evidence(evidence) == normalize_evidence(original)


@cache
def list_true_statements():
    """Return one honest party's claims and witnesses at the ends of each step of two slots."""
    fixture = get_decoder_fixture()
    claims, witnesses = [], []
    for round_number in (1, 2):
        party = fixture.create_party(EXECUTOR, fixture.program)
        party.slot = replace(fixture.slot, round_number=round_number)
        for step_index in range(fixture.program.step_count):
            last_count = fixture.program.count_operations(step_index)
            counts = tuple(sorted({0, 1, 2, last_count - 1, last_count}))
            for order in (counts, counts[::-1]):
                claims.append(party.answer_question(ClaimsQuestion(step_index, order)).claim)
            for index in counts[:-1]:
                name = fixture.program.graph.get_operation(step_index, index).name
                answer = party.answer_question(WitnessQuestion(step_index, index))
                witnesses.append((name, answer.witness))
    return claims, witnesses


@settings(max_examples=60)
@given(data=st.data())
def test_no_combination_of_true_claims_is_a_fraud_proof(data):
    fixture, (claims, witnesses) = get_decoder_fixture(), list_true_statements()
    claim = data.draw(st.sampled_from(claims))
    index = data.draw(st.sampled_from(claim.body.operation_counts))
    for name, witness in witnesses:
        proof = FraudProof(name, index, claim, witness)
        with pytest.raises(VerificationError):
            verify_fraud_proof(
                fixture.run.run_id, fixture.program, proof, fixture.public_keys[EXECUTOR]
            )


def test_retry_or_recomputation_on_another_base_is_no_equivocation():
    fixture = get_decoder_fixture()
    header = Header(fixture.slot, EXECUTOR, bytes(32), bytes(32))
    other_slot = replace(fixture.slot, base_digest=bytes(32))
    for other in (header, Header(other_slot, EXECUTOR, b"1" * 32, b"1" * 32)):
        signed = [fixture.keyed_run.sign_as(EXECUTOR, item) for item in (header, other)]
        with pytest.raises(VerificationError, match="not two results"):
            verify_equivocation_proof(
                fixture.run.run_id, EquivocationProof(*signed), fixture.public_keys[EXECUTOR]
            )


def test_certificate_needs_a_majority_of_the_current_replica_keys(finished_run, evidence_by_kind):
    keyed_run, certificate = (
        finished_run.cluster.keyed_run,
        evidence_by_kind["certificate"].certificate,
    )
    run_id, old_keys, new_key = keyed_run.run.run_id, keyed_run.replica_keys, derive_key("new")

    def verify_cosigned(signers, *orders):
        finalization = replace(certificate.finalization, orders=orders)
        cosignatures = [
            Cosignature(i, key.sign(run_id, finalization).signature) for i, key in signers
        ]
        cosigned = replace(certificate, finalization=finalization, cosignatures=cosignatures)
        verify_certificate(cosigned, finished_run.owner_key)

    order = Order(1, ReplaceReplicaKey(0, new_key.public_key))
    replacement = keyed_run.owner_key.sign(run_id, order)
    withdrawal = Order(1, Withdraw(1, None, "reason", None, None))
    unknown_index = Order(1, ReplaceReplicaKey(3, new_key.public_key))
    new_signers = [(0, new_key), (1, old_keys[1])]
    verify_cosigned(new_signers, replacement)
    for expected, signers, orders in [
        ("needs 2", new_signers[1:], ()),
        ("repeated", new_signers[1:] * 2, ()),
        ("finalization signature", [*enumerate(old_keys)], (replacement,)),
        ("order signature", new_signers, (new_key.sign(run_id, order),)),
        ("out of sequence", new_signers, (replacement, replacement)),
        ("unknown or repeated", [(3, new_key)], ()),
        ("order signature", [*enumerate(old_keys)], (new_key.sign(run_id, withdrawal),)),
        ("replaces no", new_signers, (keyed_run.owner_key.sign(run_id, unknown_index),)),
        ("replaces no", new_signers, (keyed_run.owner_key.sign(run_id, Order(1, Pause())),)),
    ]:
        with pytest.raises(VerificationError, match=expected):
            verify_cosigned(signers, *orders)


def test_refresh_finds_an_advisory_that_the_file_predates(finished_run):
    findings = verify_file(finished_run.early_export / "certificate.proof", finished_run.owner_key)
    assert not findings.certificate.finalization.advisories
    current = finished_run.query_cluster(
        lambda session, _: refresh_findings(session, findings)
    ).certificate
    assert [item.slot.round_number for item in current.finalization.advisories] == [FAKE_ROUND]


@pytest.mark.parametrize(
    ("index", "expected"), [(HONEST_HOST, "is not convicted"), (LATE_CHEATER, "no short proof")]
)
def test_missing_conviction_proof_is_explained(finished_run, index, expected):
    with pytest.raises(NotFoundError, match=expected):
        finished_run.query_cluster(downloads.fetch_conviction_evidence, index)


def test_holder_of_a_redeemed_invite_cannot_frame_its_participant(finished_run, evidence_by_kind):
    keyed_run, forger = finished_run.cluster.keyed_run, derive_key("forger")
    genuine, owner_key = evidence_by_kind["equivocation"], finished_run.owner_key
    invite, invite_key = keyed_run.sign_invite(EQUIVOCATOR), derive_key("invite", EQUIVOCATOR)
    headers = genuine.offence.proof.first, genuine.offence.proof.second
    offence = replace(
        genuine.offence,
        enrollment=build_enrollment(keyed_run.run, invite, invite_key, forger),
        proof=EquivocationProof(
            *(forger.sign(keyed_run.run.run_id, item.body) for item in headers)
        ),
    )
    notice = replace(
        genuine.notice, body=replace(genuine.notice.body, public_key=forger.public_key)
    )
    for evidence, expected in [
        (
            replace(offence, manifest=build_test_run(PolicyV2()).run.signed_manifest),
            "does not show that the ledger enrolled",
        ),
        (replace(genuine, offence=offence), "did not enroll key"),
        (replace(genuine, offence=offence, notice=notice), "conviction signature"),
    ]:
        with pytest.raises(VerificationError, match=expected):
            verify_evidence(evidence, owner_key)


def test_reply_about_another_round_host_or_participant_is_refused(finished_run, evidence_by_kind):
    replacements = {
        "certificate": evidence_by_kind["certificate"].certificate,
        "proof": evidence_by_kind["inclusion"].proof,
        "notice": evidence_by_kind["fraud"].notice,
    }

    def replace_reply(endpoint, request, reply):
        if endpoint is GET_CREDIT:
            return replace(reply, notice=evidence_by_kind["credit"].notice)
        return replace(reply, **{k: v for k, v in replacements.items() if hasattr(reply, k)})

    def fetch_inclusion(session, _, *slot):
        return downloads.fetch_inclusion_evidence(session, *slot)

    for query, *arguments in [
        (downloads.fetch_verified_certificate, 1),
        (fetch_inclusion, 1, HONEST_HOST),
        (fetch_inclusion, 2, HONEST_HOST + 1),
        (downloads.fetch_conviction_evidence, EQUIVOCATOR),
        (downloads.fetch_credit_evidence, EQUIVOCATOR),
    ]:
        with pytest.raises(VerificationError, match="the server sent"):
            finished_run.query_mirror(replace_reply, query, *arguments)


def test_certificate_of_another_run_of_the_same_owner_is_refused(finished_run):
    keyed_run = finished_run.cluster.keyed_run
    other = sign_manifest(replace(keyed_run.run.manifest, name="other"), keyed_run.owner_key)
    with pytest.raises(VerificationError, match="not requested"):
        finished_run.query_cluster(
            lambda session, _: downloads.fetch_verified_certificate(session, other)
        )


def test_absence_is_proved_for_exactly_the_absent_hosts(finished_run):
    present = {
        item.host_index for item in finished_run.cluster.observer.final_rounds[2].contributions
    }
    proofs = [finished_run.query_cluster(fetch_absence_evidence, 3, host) for host in range(8)]
    neighbors, proved_hosts = [None, *(item.lower for item in proofs)], set()
    for host, lower, higher in product(range(8), set(neighbors), set(neighbors)):
        with suppress(VerificationError):
            verify_evidence(
                replace(proofs[host], lower=lower, higher=higher), finished_run.owner_key
            )
            proved_hosts.add(host)
    assert proved_hosts == set(range(8)) - present == {0, 1, 7}
    assert "holds no slot of host 7" in verify_evidence(proofs[7], finished_run.owner_key).statement
    forged = replace(proofs[2], higher=replace(proofs[2].higher, header=proofs[3].higher.header))
    with pytest.raises(VerificationError, match="Merkle proof"):
        verify_evidence(forged, finished_run.owner_key)


def test_replicas_attribute_a_proof_of_the_first_release(finished_run, evidence_by_kind):
    offline = verify_evidence(evidence_by_kind["fraud"].offence, finished_run.owner_key)
    online = finished_run.query_cluster(lambda session, _: refresh_findings(session, offline))
    assert (online.statement[:13], online.checks_not_run) == (f"Participant {CHEATER}", ())


def test_enrollment_must_be_that_of_the_signer(finished_run, evidence_by_kind):
    evidence = replace(
        evidence_by_kind["inclusion"], enrollment=evidence_by_kind["fraud"].offence.enrollment
    )
    with pytest.raises(VerificationError, match="the enrollment is for participant 0"):
        verify_evidence(evidence, finished_run.owner_key)


def test_credit_of_an_honest_host_names_no_conviction(finished_run):
    evidence = finished_run.query_cluster(downloads.fetch_credit_evidence, HONEST_HOST)
    assert verify_evidence(evidence, finished_run.owner_key).statement.endswith(
        "5 of the first 5 rounds."
    )
