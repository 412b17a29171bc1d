"""The runs that a run continues. Their ledgers can gain an advisory after it has started."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import count, product, zip_longest

from msgspec import structs

from roundledger.client.calls.connection import connect_run
from roundledger.network.tls import CertificateId
from roundledger.protocol.certificates import AncestorStatus, Certificate, Finalization
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ForkError, RoundledgerError, VerificationError
from roundledger.protocol.manifest import Manifest, ParentLink
from roundledger.protocol.related_runs import build_status, merge_statuses
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.signatures import PublicKey
from roundledger.verify.downloads import fetch_current_certificate, fetch_ledger_notice
from roundledger.verify.evidence.certificates import (
    VerifiedCertificate,
    check_current_certificate,
    verify_certificate,
)
from roundledger.verify.evidence.closings import (
    SignedClosing,
    list_closed_statuses,
    select_closings,
)


@dataclass(frozen=True)
class AncestorSources:
    """Where to ask besides the addresses in the manifests. Run ids tell which run is which."""

    urls: Sequence[str] = ()
    owner_keys: Sequence[PublicKey] = ()
    # Set `Ancestry.fork` instead of raising it. The successor's own ledger is not affected.
    allows_fork: bool = False
    # Of the nearest ancestor. Earlier ones have lower key generations.
    revoked: frozenset[CertificateId] = frozenset()
    # Unverified statements. Each replaces the servers of its run.
    closings: Sequence[SignedClosing] = ()


@dataclass(frozen=True)
class Ancestry:
    # The certificates of the parent checkpoint, of its parent, and so on.
    certificates: tuple[VerifiedCertificate, ...] = ()
    # The nearest ancestor for which no replicas signed, or None if there is none.
    unchecked: ParentLink | None = None
    # An ancestor's contradiction of its successor or of a stored certificate. It stays unchecked.
    fork: ForkError | None = None
    # What the run's own ledger has logged, the parent first.
    logged: tuple[AncestorStatus, ...] = ()
    # The answers of runs behind a closed one, which no chain of certificates reaches.
    detached: tuple[AncestorStatus, ...] = ()
    # The statements that the reader supplied, the nearest run's first. `logged` has their content.
    closings: tuple[SignedClosing, ...] = ()

    @property
    def unaudited_count(self) -> int:
        statuses = self.list_statuses()
        # Not `unchecked`, of which a stored certificate can be known.
        link = statuses[-1].parent if statuses else self.unchecked
        return sum(item.unaudited_count for item in statuses) + (
            link.unaudited_count if link else 0
        )

    @property
    def has_advisory(self) -> bool:
        return any(item.advisories or item.withdrawals for item in self.list_statuses())

    def list_statuses(self) -> list[AncestorStatus]:
        """Combine all that is known of each ancestor, the parent first."""
        statuses: dict[Digest, AncestorStatus] = {}

        def add_statuses(items: Iterable[AncestorStatus]) -> None:
            for item in items:
                held = statuses.get(item.run_id, item)
                # Their ages are unknown, so the counts that claim less prevail.
                statuses[item.run_id] = structs.replace(
                    merge_statuses(held, item, is_newer=False),
                    false_passer_count=max(held.false_passer_count, item.false_passer_count),
                    unaudited_count=max(held.unaudited_count, item.unaudited_count),
                )

        add_statuses(self.logged)
        for item in self.certificates:
            add_statuses((build_status(item.run.manifest, item.finalization),))
            add_statuses(item.finalization.ancestors)
        add_statuses(self.detached)
        return list(statuses.values())

    def find_status(self, link: ParentLink) -> AncestorStatus | None:
        return next((item for item in self.list_statuses() if item.run_id == link.run_id), None)

    def add_logged(self, logged: Sequence[AncestorStatus]) -> "Ancestry":
        """Include what a certificate of the run states. A closed ancestor needs no answer."""
        result = replace(self, logged=(*self.logged, *logged))
        while (link := result.unchecked) and (status := result.find_status(link)):
            if not status.is_closed:
                break
            result = replace(result, unchecked=status.parent)
        return result

    def add_closings(self, manifest: Manifest, closings: Sequence[SignedClosing]) -> "Ancestry":
        """Include those of `closings` whose runs are known to be ancestors of `manifest`."""
        result, link = self, manifest.parent
        while link:
            result = result.add_closing(link, closings)
            link = status.parent if (status := result.find_status(link)) else None
        return result

    def add_closing(self, link: ParentLink, closings: Sequence[SignedClosing]) -> "Ancestry":
        result = self
        for closing in select_closings(closings, link.run_id):
            if closing not in result.closings:
                result = replace(result, closings=(*result.closings, closing))
                result = result.add_logged(list_closed_statuses(closing, link))
        return result

    def get_finalizations(self) -> dict[Digest, Finalization]:
        """Return them by run id."""
        return {item.run.run_id: item.finalization for item in self.certificates}

    def list_unanswered_checks(self) -> tuple[str, ...]:
        return ("ancestors",) if self.unchecked else ()

    def list_failures(self, *, allows_silence: bool = False) -> list[RoundledgerError]:
        """Return the fork, or that an ancestor can have an advisory which nothing here shows."""
        if self.fork:
            return [self.fork]
        if allows_silence or not self.unchecked:
            return []
        message = (
            f"no replica of ancestor run {self.unchecked.run_id.hex()} answered, so it may "
            "have an advisory; pass --ancestor-url, or --closing with the owner's closing "
            "statement, or --skip-ancestors if its servers are gone"
        )
        return [UnavailableError(message)]

    def require_checked(self) -> None:
        """Raise `UnavailableError` for a silent ancestor. The caller reports a fork."""
        if not self.fork and (failures := self.list_failures()):
            raise failures[0]

    def select_newer(self, other: "Ancestry") -> "Ancestry":
        """Combine what two files say about the ancestors of one run."""
        certificates = (
            max(filter(None, pair), key=lambda item: item.finalization.as_of.log_index)
            for pair in zip_longest(self.certificates, other.certificates)
        )
        longer = max(self, other, key=lambda item: len(item.certificates))
        return Ancestry(tuple(certificates), longer.unchecked).add_logged(
            self.logged + other.logged
        )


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
    manifest: Manifest,
    sources: AncestorSources,
    stored: Ancestry | None = None,
    logged: Sequence[AncestorStatus] = (),
) -> Ancestry:
    """Ask each ancestor that is not closed. `logged` is from a certificate of the run.

    A `stored` certificate or a logged status stands in for a silent one, and names the next.
    """
    ancestry, held_certificates = (
        Ancestry(logged=tuple(logged)),
        stored.certificates if stored else (),
    )
    closings = (*sources.closings, *(stored.closings if stored else ()))
    link, urls = manifest.parent, manifest.parent_urls
    owner_key: PublicKey | None = manifest.parent_owner_key or manifest.owner_key
    for depth in count():
        if link is None or owner_key is None:
            break
        held = held_certificates[depth] if depth < len(held_certificates) else None
        parent, is_closed = None, False
        try:
            ancestry = ancestry.add_closing(link, closings)
            is_closed = bool((known := ancestry.find_status(link)) and known.is_closed)
            if not is_closed and (parent := await _fetch_parent(link, urls, owner_key, sources)):
                _check_parent_checkpoint(link, parent)
            if parent and held:
                check_current_certificate(held.finalization, parent.finalization)
        except ForkError as error:
            fork = ancestry.fork or ForkError(f"ancestor run {link.run_id.hex()}: {error}")
            if not sources.allows_fork:
                raise fork from error
            parent, ancestry = None, replace(ancestry, fork=fork)
        if parent is None and not is_closed:
            ancestry = replace(ancestry, unchecked=ancestry.unchecked or link)
        if (parent := parent or held) and depth == len(ancestry.certificates):
            ancestry = replace(ancestry, certificates=(*ancestry.certificates, parent))
        elif parent:
            own = build_status(parent.run.manifest, parent.finalization)
            detached = (*ancestry.detached, own, *parent.finalization.ancestors)
            ancestry = replace(ancestry, detached=detached)
        if (status := ancestry.find_status(link)) is None:
            break
        link, urls, owner_key = status.parent, status.parent_urls, status.parent_owner_key
        sources = replace(sources, revoked=frozenset())
    return ancestry


def _iterate_candidates(
    urls: Sequence[str], owner_key: PublicKey, sources: AncestorSources
) -> Iterator[tuple[Sequence[str], PublicKey]]:
    url_groups = [*([url] for url in sources.urls), urls]
    return product(filter(None, url_groups), dict.fromkeys([owner_key, *sources.owner_keys]))


async def _fetch_parent(
    link: ParentLink, own_urls: Sequence[str], own_key: PublicKey, sources: AncestorSources
) -> VerifiedCertificate | None:
    for urls, owner_key in _iterate_candidates(own_urls, own_key, sources):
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
