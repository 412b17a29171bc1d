"""The runs that a run continues. Their ledgers can gain an advisory after it has started."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import product, zip_longest

from roundledger.client.connection import connect_run
from roundledger.network.tls import CertificateId
from roundledger.protocol.certificates import Certificate, Finalization
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ForkError, RoundledgerError, VerificationError
from roundledger.protocol.manifest import Manifest, ParentLink
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.signatures import PublicKey
from roundledger.verify.certificates import (
    VerifiedCertificate,
    check_current_certificate,
    verify_certificate,
)
from roundledger.verify.downloads import fetch_current_certificate, fetch_ledger_notice


@dataclass(frozen=True)
class AncestorSources:
    """Where to ask besides the addresses in the manifests. Run ids tell which run is which."""

    urls: Sequence[str] = ()
    owner_keys: Sequence[PublicKey] = ()
    # Set `Ancestry.fork` instead of raising it. The successor's own ledger is not affected.
    allows_fork: bool = False
    # Of the nearest ancestor. Earlier ones have lower key generations.
    revoked: frozenset[CertificateId] = frozenset()


@dataclass(frozen=True)
class Ancestry:
    # The certificates of the parent checkpoint, of its parent, and so on.
    certificates: tuple[VerifiedCertificate, ...] = ()
    # The nearest ancestor for which no replicas signed, or None if there is none.
    unchecked: ParentLink | None = None
    # An ancestor's contradiction of its successor or of a stored certificate. It stays unchecked.
    fork: ForkError | None = None

    @property
    def unaudited_count(self) -> int:
        checked_count = sum(item.finalization.unaudited_count for item in self.certificates)
        # Not `unchecked`, of which a stored certificate can be known.
        link = self.certificates[-1].run.manifest.parent if self.certificates else self.unchecked
        return checked_count + (link.unaudited_count if link else 0)

    @property
    def has_advisory(self) -> bool:
        return any(item.has_advisory for item in self.certificates)

    def get_finalizations(self) -> dict[Digest, Finalization]:
        """Return them by run id."""
        return {item.run.run_id: item.finalization for item in self.certificates}

    def list_unanswered_checks(self) -> tuple[str, ...]:
        return ("ancestors",) if self.unchecked else ()

    def require_checked(self) -> None:
        """Raise `UnavailableError` if an ancestor can have an advisory that nothing here shows."""
        if self.unchecked and not self.fork:
            raise UnavailableError(
                f"no replica of ancestor run {self.unchecked.run_id.hex()} answered, so it may "
                "have an advisory; pass --ancestor-url, or --skip-ancestors if its servers are gone"
            )

    def select_newer(self, other: "Ancestry") -> "Ancestry":
        """Combine what two files say about the ancestors of one run."""
        certificates = (
            max(filter(None, pair), key=lambda item: item.finalization.as_of.log_index)
            for pair in zip_longest(self.certificates, other.certificates)
        )
        longer = max(self, other, key=lambda item: len(item.certificates))
        return Ancestry(tuple(certificates), longer.unchecked)


def verify_ancestry(manifest: Manifest, certificates: Sequence[Certificate]) -> Ancestry:
    """Verify stored certificates. A run id authenticates a manifest, and so its owner's key."""
    parents: list[VerifiedCertificate] = []
    for certificate in certificates:
        parent = verify_certificate(certificate, certificate.manifest.body.owner_key)
        link, round_number = manifest.parent, parent.finalization.round_number
        if not link or (link.run_id, link.round_number) != (parent.run.run_id, round_number):
            raise VerificationError(
                f"round {round_number} of run {parent.run.run_id.hex()} is not the next ancestor"
            )
        _check_parent_checkpoint(link, parent)
        parents.append(parent)
        manifest = parent.run.manifest
    return Ancestry(tuple(parents), manifest.parent)


def _check_parent_checkpoint(link: ParentLink, parent: VerifiedCertificate) -> None:
    if parent.finalization.checkpoint.compute_digest() != link.checkpoint_digest:
        raise ForkError(
            f"the replicas certify another checkpoint of round {link.round_number} than the one "
            "that the successor continues"
        )


async def fetch_ancestry(
    manifest: Manifest, sources: AncestorSources, stored: Ancestry | None = None
) -> Ancestry:
    """A `stored` certificate stands in for a silent ancestor, and names the next one to ask."""
    certificates: list[VerifiedCertificate] = []
    unchecked, held_certificates = None, iter(stored.certificates if stored else ())
    fork = None
    while link := manifest.parent:
        held = next(held_certificates, None)
        try:
            if parent := await _fetch_parent(manifest, link, sources):
                _check_parent_checkpoint(link, parent)
            if parent and held:
                check_current_certificate(held.finalization, parent.finalization)
        except ForkError as error:
            parent, fork = None, fork or ForkError(f"ancestor run {link.run_id.hex()}: {error}")
            if not sources.allows_fork:
                raise fork from error
        if parent is None:
            unchecked = unchecked or link
        if (parent := parent or held) is None:
            break
        certificates.append(parent)
        manifest, sources = parent.run.manifest, replace(sources, revoked=frozenset())
    return Ancestry(tuple(certificates), unchecked, fork)


def _iterate_candidates(
    manifest: Manifest, sources: AncestorSources
) -> Iterator[tuple[Sequence[str], PublicKey]]:
    url_groups = [*([url] for url in sources.urls), manifest.parent_urls]
    owner_keys = [manifest.parent_owner_key or manifest.owner_key, *sources.owner_keys]
    return product(filter(None, url_groups), dict.fromkeys(owner_keys))


async def _fetch_parent(
    manifest: Manifest, link: ParentLink, sources: AncestorSources
) -> VerifiedCertificate | None:
    for urls, owner_key in _iterate_candidates(manifest, sources):
        notice = None
        with suppress(RoundledgerError):
            async with connect_run(
                urls, owner_key, run_id=link.run_id, system_roots=True, revoked=sources.revoked
            ) as connection:
                session, run = connection.session, connection.run
                if run.run_id == link.run_id:
                    with suppress(UnavailableError):
                        return await fetch_current_certificate(session, run, link.round_number)
                    notice = await fetch_ledger_notice(session, run)
        if notice and notice.final_round < link.round_number:
            raise ForkError(
                f"the replicas' last final round is {notice.final_round}, but the successor "
                f"continues round {link.round_number}"
            )
    return None
