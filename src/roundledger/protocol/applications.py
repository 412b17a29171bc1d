"""A key's request to be admitted through a sign-up link that needs the owner's approval."""

from typing import Annotated

from msgspec import Meta

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Label, Message, NamedRecord, Record, Unsigned
from roundledger.protocol.enrollment import (
    Enrollment,
    Invite,
    InviteId,
    Redemption,
    SignUpLink,
    build_link_invite,
)
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Run, SignedManifest, verify_manifest
from roundledger.protocol.node_set import verify_node_orders
from roundledger.protocol.orders import Order
from roundledger.protocol.profiles import Profile, verify_profile_text
from roundledger.protocol.signatures import (
    NamedStatement,
    PublicKey,
    Signature,
    Signed,
    SigningKey,
    verify_signature,
)

# The orders of a receipt. Each costs a signature check.
MAX_RECEIPT_ORDERS = 2


class MachineSummary(NamedRecord, frozen=True, kw_only=True):
    """The result of `doctor`, as the applicant states it."""

    # Both of the fastest device.
    contribution_ms: Unsigned = 0
    device: Label = ""
    device_count: Unsigned = 0
    # Why the machine cannot contribute.
    problem: Label = ""


class ApplicationForm(NamedStatement, frozen=True, kw_only=True):
    DOMAIN = "application"

    link: Signed[SignUpLink]
    # The run for which the owner has signed `link`.
    link_run_id: Digest
    machine: MachineSummary
    profile: Profile
    public_key: PublicKey

    def build_invite(self, owner_key: PublicKey) -> Invite:
        return build_link_invite(self.link, self.link_run_id, owner_key, self.public_key)


class Application(Record, frozen=True):
    """It becomes an `Enrollment` with one signature of the owner."""

    form: Signed[ApplicationForm]
    redemption_signature: Signature


class Receipt(NamedStatement, frozen=True, kw_only=True):
    """A replica has queued this application. No ledger holds it."""

    DOMAIN = "application-receipt"

    invite_id: InviteId


class SignedReceipt(Message, frozen=True):
    replica_index: Unsigned
    signature: Signature
    # Those that have given the replica its key, unless the manifest names that.
    key_orders: Annotated[tuple[Signed[Order], ...], Meta(max_length=MAX_RECEIPT_ORDERS)] = ()


class ReceiptProof(Message, frozen=True):
    # Of the run whose replica has signed.
    manifest: SignedManifest
    receipt: SignedReceipt


def verify_receipt(proof: ReceiptProof, invite_id: bytes, owner_key: PublicKey) -> None:
    """A key that was replaced since counts too, because a rotation empties every queue."""
    run, receipt = verify_manifest(proof.manifest, owner_key), proof.receipt
    replica_keys = verify_node_orders(run, receipt.key_orders).replica_keys
    if receipt.replica_index not in replica_keys:
        raise VerificationError(f"the receipt's replica_index={receipt.replica_index} is unknown")
    signed = Signed(Receipt(invite_id=invite_id), receipt.signature)
    verify_signature(run.run_id, signed, replica_keys[receipt.replica_index])


def sign_application(run: Run, form: ApplicationForm, key: SigningKey) -> Application:
    redemption = Redemption(form.build_invite(run.manifest.owner_key).holder, key.public_key)
    return Application(key.sign(run.run_id, form), key.sign(run.run_id, redemption).signature)


def verify_application(run: Run, application: Application) -> ApplicationForm:
    form = application.form.body
    if verify_signature(form.link_run_id, form.link, run.manifest.owner_key).party:
        raise VerificationError(f"{form.link.body.name} admits keys without an application")
    verify_signature(run.run_id, application.form, form.public_key)
    redemption = Redemption(form.build_invite(run.manifest.owner_key).holder, form.public_key)
    signed = Signed(redemption, application.redemption_signature)
    verify_signature(run.run_id, signed, form.public_key)
    verify_profile_text(form.profile)
    if not (form.machine.device + form.machine.problem).isprintable():
        raise VerificationError("the machine's device or problem has unprintable characters")
    return form


def approve_application(application: Application, owner_key: SigningKey) -> Enrollment:
    form, signature = application.form.body, application.redemption_signature
    invite = owner_key.sign(form.link_run_id, form.build_invite(owner_key.public_key))
    return Enrollment(invite, form.public_key, signature, signature)
