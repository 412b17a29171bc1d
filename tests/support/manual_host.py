"""A host whose requests for round 1 a test builds and sends itself."""

from msgspec.structs import replace

from roundledger.client.duties.host import build_header
from roundledger.protocol.api import (
    disputes,
    fingerprints,
    health,
    ownership,
    participation,
    related_runs,
    restores,
    stripes,
)
from roundledger.protocol.api.added_data import STORE_SHARD, StorageGrant, StoreShardRequest
from roundledger.protocol.api.common import MAX_WAIT_MS
from roundledger.protocol.api.lost_replicas import DECLARE_LOST, DeclarationRequest, LossDeclaration
from roundledger.protocol.api.servers import DELIVER_BEACON, BeaconDelivery, DeliveryRequest
from roundledger.protocol.audits import AuditPass, Challenge, SlotResult, compute_knowledge_digest
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.certificates import Certificate, Cosignature, Cosigned, Finalization
from roundledger.protocol.closing import ClosingReason, ClosingStatement
from roundledger.protocol.contributions import Slot, hash_header
from roundledger.protocol.enrollment import Invite, build_enrollment
from roundledger.protocol.history import ChainLink
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.orders import EndRun, Order
from roundledger.protocol.related_runs import VerdictNotice, VerdictReport
from roundledger.protocol.signatures import Signed, SigningKey
from roundledger.training.dataset import WholeDataset
from roundledger.training.sequential import SequentialRun
from tests.support.links import build_unauthorized_admissions
from tests.support.related_runs import build_finalization, sign_closing, sign_report
from tests.support.runs import TEST_TEXT, KeyedRun, derive_key

UNENROLLED_INDEX = 99_999


class ManualHost:
    def __init__(self, owner, *, is_auditor=False):
        (invitation,) = owner.create_invitations(1, is_auditor=is_auditor)
        self.run = owner.run
        self.index = invitation.invite.body.participant_index
        self.key = derive_key(f"manual host {self.index}")
        invite_key = SigningKey(invitation.invite_key_seed)
        self.enrollment = build_enrollment(self.run, invitation.invite, invite_key, self.key)
        sequential_run = SequentialRun(self.run.manifest.recipe, WholeDataset(TEST_TEXT))
        self.slot = Slot(1, sequential_run.weights.digest, self.index)
        self.execution = sequential_run.execute_slot(self.index)

    def build_upload(self, execution=None):
        """Sign `execution`, by default the honest one, as the result of this host's slot."""
        execution = execution or self.execution
        header = build_header(self.run.run_id, self.slot, self.index, execution)
        return stripes.StripeUpload(
            self.key.sign(self.run.run_id, header),
            MerkleTree(execution.stripe_digests).build_proof(0),
            memoryview(execution.stripe_payloads[0]),
            wait_ms=MAX_WAIT_MS,
        )


def build_unauthorized_requests(owner, host, accused=None):
    """Yield (endpoint, request) for each signed endpoint: unsigned, unenrolled, for another run.

    `host` has the auditor role too. Its passes, challenges and moves concern `accused`.
    """
    run_id, upload = owner.run.run_id, host.build_upload()
    header = (accused or host).build_upload().header
    header_digest = hash_header(run_id, header.body)
    step_digests = (accused or host).execution.step_digests

    def sign_wrongly(key, statement):
        yield Signed(statement, bytes(64))
        yield derive_key("unenrolled").sign(run_id, statement)
        yield key.sign(bytes(32), statement)

    def sign_statements(build_statement):
        yield from sign_wrongly(host.key, build_statement(host.index))
        yield host.key.sign(run_id, build_statement(UNENROLLED_INDEX))

    def build_own_header(index):
        return build_header(run_id, replace(host.slot, host_index=index), index, host.execution)

    def build_pass(index):
        knowledge_digest = compute_knowledge_digest(run_id, index, step_digests)
        return AuditPass(index, 0, header_digest, knowledge_digest)

    def build_hint(index):
        return disputes.Hint(auditor_index=index, contribution_id=0, header_digest=header_digest)

    for signed in sign_statements(build_own_header):
        yield stripes.UPLOAD_STRIPE, replace(upload, header=signed)
    for signed in sign_statements(lambda index: participation.Presence(index, 1, True)):
        yield participation.POLL_DUTIES, participation.PollRequest(signed)
    for signed in sign_statements(build_pass):
        passes = (participation.PresentedPass(signed, step_digests),)
        yield participation.SUBMIT_PASSES, participation.PassesRequest(passes)
    result = SlotResult(bytes(32), bytes(32))
    for signed in sign_statements(lambda index: Challenge(index, header, result)):
        yield participation.SUBMIT_CHALLENGE, participation.ChallengeRequest(signed)
    move = (disputes.CommitmentQuestion(), disputes.CommitmentAnswer(step_digests))
    for signed in sign_statements(lambda index: disputes.PartyCredential(index, header_digest)):
        yield disputes.SUBMIT_MOVE, disputes.MoveRequest(signed, *move)
    for signed in sign_statements(build_hint):
        yield disputes.SUBMIT_HINT, disputes.HintRequest(signed)
    for signed in sign_wrongly(owner.key, Order(1, EndRun())):
        yield participation.SUBMIT_ORDER, participation.OrderRequest(signed)
    for signed in sign_statements(ownership.InviteClaim):
        yield ownership.CLAIM_INVITE, ownership.ClaimRequest(signed)
    unsigned = KeyedRun(owner.run, b"", derive_key("unenrolled"), [], None)
    yield related_runs.SUBMIT_VERDICTS, related_runs.ReportRequest(sign_report(unsigned))
    closing = sign_closing(unsigned, build_finalization(unsigned))
    yield related_runs.SUBMIT_CLOSING, related_runs.ClosingRequest(closing)
    yield from build_unauthorized_admissions(unsigned, host.index)
    invite_key = derive_key("invite")
    invite = Invite(UNENROLLED_INDEX, True, False, invite_key.public_key)
    for signed in sign_wrongly(owner.key, invite):
        enrollment = build_enrollment(owner.run, signed, invite_key, derive_key("unenrolled"))
        yield participation.ENROLL, participation.EnrollRequest(enrollment)
    for signed in sign_wrongly(owner.key, health.HostQuery("localhost")):
        yield health.MATCH_HOST, health.HostRequest(signed)
    for signed in sign_wrongly(owner.key, fingerprints.FingerprintsRead()):
        yield fingerprints.READ_FINGERPRINTS, fingerprints.ReadFingerprintsRequest(signed)
    for signed in sign_wrongly(owner.key, fingerprints.SealedFingerprints(ciphertext=b"")):
        yield fingerprints.STORE_FINGERPRINTS, fingerprints.StoreFingerprintsRequest(signed)
    grant = StorageGrant(spec=owner.run.manifest.recipe.dataset)
    for signed in sign_wrongly(owner.key, grant):
        yield STORE_SHARD, StoreShardRequest(signed, 0, b"")
    for signed in sign_wrongly(owner.key, LossDeclaration(lost_indexes=(2,), nonces=(1, 1, 0))):
        yield DECLARE_LOST, DeclarationRequest(signed)
    for signed in sign_wrongly(owner.key, BeaconDelivery(chain=BeaconChain((bytes(32),)))):
        yield DELIVER_BEACON, DeliveryRequest(signed)
    yield from _build_wrongly_cosigned_requests(owner, sign_wrongly)


def _build_wrongly_cosigned_requests(owner, sign_wrongly):
    def cosign_wrongly(statement):
        for signed in sign_wrongly(owner.key, statement):
            yield Cosigned(statement, tuple(Cosignature(i, signed.signature) for i in range(3)))

    manifest, link = owner.run.signed_manifest, ChainLink(1, bytes(32))
    checkpoint = owner.run.manifest.initial_checkpoint
    finalization = Finalization(1, checkpoint, bytes(32), 0, 0, 0, 0, link, 0, (), ())
    for cosigned in cosign_wrongly(finalization):
        yield restores.PRESENT_CERTIFICATE, restores.PresentRequest(cosigned)
    for cosigned in cosign_wrongly(VerdictNotice()):
        report = VerdictReport(manifest=manifest, notice=cosigned)
        yield related_runs.SUBMIT_VERDICTS, related_runs.ReportRequest(report)
    closing = ClosingStatement(
        certificate=Certificate(manifest, finalization, ()),
        fully_verified_round=0,
        reason=ClosingReason.RETIRED,
    )
    for signed in sign_wrongly(owner.key, closing):
        yield related_runs.SUBMIT_CLOSING, related_runs.ClosingRequest(signed)
