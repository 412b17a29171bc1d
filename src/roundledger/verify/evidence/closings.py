"""What a closing statement tells a reader, in place of the servers of a finished run."""

from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace

from roundledger.client.calls.session import Session
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.related_runs import GET_CLOSINGS
from roundledger.protocol.certificates import AncestorStatus
from roundledger.protocol.closing import ClosingStatement, build_closed_status, verify_closing
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ForkError
from roundledger.protocol.manifest import ParentLink, compute_run_id
from roundledger.protocol.replies import RequestError
from roundledger.protocol.signatures import Signed
from roundledger.verify.evidence.certificates import VerifiedCertificate, verify_certificate

SignedClosing = Signed[ClosingStatement]


def find_closing(closings: Iterable[SignedClosing], run_id: Digest) -> SignedClosing | None:
    """Return the verified statement of that run. A run id authenticates its owner's key."""
    for closing in closings:
        manifest = closing.body.certificate.manifest.body
        if compute_run_id(manifest) == run_id:
            verify_closing(closing, run_id, manifest.owner_key)
            return closing
    return None


def _check_checkpoint(closing: ClosingStatement, round_number: int, digest: Digest) -> None:
    if not closing.admits_checkpoint(round_number, digest):
        raise ForkError(
            f"the owner closed the run with final_round={closing.final_round}, and without that "
            f"checkpoint of round {round_number}"
        )


def list_closed_statuses(closing: SignedClosing, link: ParentLink) -> list[AncestorStatus]:
    """Return the status of the closed ancestor of `link`, and what it had logged of its own."""
    _check_checkpoint(closing.body, link.round_number, link.checkpoint_digest)
    logged = closing.body.certificate.finalization.ancestors
    return [build_closed_status(closing.body, link.round_number), *logged]


def add_closing(
    certificate: VerifiedCertificate, closings: Iterable[SignedClosing]
) -> VerifiedCertificate:
    """Return `certificate` with its run's statement, if that is among `closings`."""
    if not (closing := find_closing(closings, certificate.run.run_id)):
        return certificate
    finalization = certificate.finalization
    digest = finalization.checkpoint.compute_digest()
    _check_checkpoint(closing.body, finalization.round_number, digest)
    return replace(certificate, closing=closing)


def get_last_certificate(closing: SignedClosing) -> VerifiedCertificate:
    certificate = closing.body.certificate
    return replace(
        verify_certificate(certificate, certificate.manifest.body.owner_key), closing=closing
    )


async def fetch_closings(session: Session) -> tuple[SignedClosing, ...]:
    """Return unverified statements. Their absence proves nothing, so a failure is none."""
    with suppress(RequestError):
        return (await session.call_replica(GET_CLOSINGS, Read())).closings
    return ()
