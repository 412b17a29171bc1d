"""A key's request to be admitted through a sign-up link that needs the owner's approval."""

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Label, NamedRecord, Record, Unsigned
from roundledger.protocol.enrollment import (
    Enrollment,
    Invite,
    Redemption,
    SignUpLink,
    build_link_invite,
)
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.profiles import Profile, verify_profile_text
from roundledger.protocol.signatures import (
    NamedStatement,
    PublicKey,
    Signature,
    Signed,
    SigningKey,
    verify_signature,
)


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
