"""Sign-up links of a `KeyedRun`, and the enrollments and applications of their keys."""

from roundledger.client.enrollment.link_tokens import LinkToken, PartySeeds
from roundledger.protocol.api import admission
from roundledger.protocol.applications import (
    ApplicationForm,
    MachineSummary,
    ReceiptProof,
    SignedReceipt,
    sign_application,
)
from roundledger.protocol.enrollment import Party, SignUpLink, build_enrollment, build_link_id
from roundledger.protocol.profiles import EMPTY_PROFILE, Profile, ProfileChange
from roundledger.protocol.signatures import SigningKey
from tests.support.runs import derive_seed

# In the year 2514.
DISTANT_EXPIRY_SECONDS = 2**34


def build_link_token(keyed_run, number, *, is_party, run_id=None, **terms):
    """`number` selects the link's id. `run_id` is that of an ancestor."""
    owner_key, run_id = keyed_run.owner_key, run_id or keyed_run.run.run_id
    seeds = PartySeeds(derive_seed("link", number), derive_seed("party", number))
    party = Party(
        SigningKey(seeds.link_seed).public_key, SigningKey(seeds.operator_seed).public_key
    )
    link = SignUpLink(
        link_id=build_link_id(owner_key.public_key, number.to_bytes(8)),
        party=party if is_party else None,
        **{"expiry_seconds": DISTANT_EXPIRY_SECONDS, "quota": 2, **terms},
    )
    signed_link = owner_key.sign(run_id, link)
    return LinkToken(
        (), run_id, owner_key.public_key, False, signed_link, seeds if is_party else None
    )


def build_party_enrollment(run, token, key):
    invitation = token.issue_invitation(key.public_key)
    return build_enrollment(run, invitation.invite, SigningKey(invitation.invite_key_seed), key)


def build_application(run, token, key, profile=EMPTY_PROFILE):
    form = ApplicationForm(
        link=token.link,
        link_run_id=token.run_id,
        machine=MachineSummary(contribution_ms=1500, device="cpu", device_count=1),
        profile=profile,
        public_key=key.public_key,
    )
    return sign_application(run, form, key)


def build_unauthorized_admissions(stranger_run, participant_index):
    """Yield (endpoint, request) with the signature of `stranger_run.owner_key`, a stranger."""
    run, key = stranger_run.run, stranger_run.owner_key
    token = build_link_token(stranger_run, 0, is_party=False)
    application = build_application(run, token, key)
    yield admission.APPLY, admission.ApplyRequest(application)
    proof = ReceiptProof(run.signed_manifest, SignedReceipt(0, bytes(64)))
    yield admission.REAPPLY, admission.ReapplyRequest(application, proof)
    change = ProfileChange(
        change_number=1, participant_index=participant_index, profile=Profile(name="forged")
    )
    yield admission.CHANGE_PROFILE, admission.ProfileRequest(key.sign(run.run_id, change))
    for endpoint in admission.LIST_APPLICATIONS, admission.GET_INHERITANCE:
        yield endpoint, endpoint.request_type(key.sign(run.run_id, admission.OwnerProof()))
