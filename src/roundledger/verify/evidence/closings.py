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
from roundledger.protocol.node_set import verify_node_orders
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.signatures import Signed
from roundledger.verify.evidence.certificates import VerifiedCertificate, verify_certificate

SignedClosing = Signed[ClosingStatement]


def select_closings(closings: Iterable[SignedClosing], run_id: Digest) -> list[SignedClosing]:
    """Return the verified statements of that run. A run id authenticates its owner's key."""
    selected: list[SignedClosing] = []
    for closing in closings:
        manifest = closing.body.certificate.manifest.body
        if compute_run_id(manifest) == run_id and closing not in selected:
            verify_closing(closing, run_id, manifest.owner_key)
            selected.append(closing)
    return selected


def find_closing(closings: Iterable[SignedClosing], run_id: Digest) -> SignedClosing | None:
    return next(iter(select_closings(closings, run_id)), None)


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
    """Return `certificate` with its run's statements among `closings`, besides those it has."""
    selected = select_closings((*certificate.closings, *closings), certificate.run.run_id)
    finalization = certificate.finalization
    for closing in selected:
        digest = finalization.checkpoint.compute_digest()
        _check_checkpoint(closing.body, finalization.round_number, digest)
    return replace(certificate, closings=tuple(selected))


def check_closing_keys(certificate: VerifiedCertificate, *, is_stored: bool) -> None:
    """Raise unless the replica keys that its closing statements name vouch for `certificate`.

    The run's servers sign with their last keys. A stored certificate can precede a replacement, so
    it needs only one signer whose key has stayed. A statement itself vouches for its last round.
    """
    run, finalization = certificate.run, certificate.finalization
    own_orders = finalization.key_replacements
    own_keys = verify_node_orders(run, own_orders).replica_keys
    signer_keys = {own_keys[item.replica_index] for item in certificate.certificate.cosignatures}
    for closing in certificate.closings:
        orders = closing.body.certificate.finalization.key_replacements
        if (
            finalization.round_number == closing.body.final_round
            or own_orders[: len(orders)] == orders
        ):
            continue
        last_keys = verify_node_orders(run, orders).replica_keys.values()
        if not is_stored or signer_keys.isdisjoint(last_keys):
            raise UnavailableError(
                f"the closing statement shows that the owner has replaced the replica keys that "
                f"certify round {finalization.round_number}, so that checkpoint may be of another "
                "history; ask the run's last servers, or use `replay --checkpoint` with an export"
            )


def get_last_certificate(closing: SignedClosing) -> VerifiedCertificate:
    certificate = closing.body.certificate
    verified = verify_certificate(certificate, certificate.manifest.body.owner_key)
    return replace(verified, closings=(closing,))


async def fetch_closings(session: Session) -> tuple[SignedClosing, ...]:
    """Return unverified statements. Their absence proves nothing, so a failure is none."""
    with suppress(RequestError):
        return (await session.call_replica(GET_CLOSINGS, Read())).closings
    return ()
