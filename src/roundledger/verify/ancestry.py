"""The runs that a run continues. Their ledgers can gain an advisory after it has started."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import product

from roundledger.client.connection import connect_run
from roundledger.protocol.errors import ForkError, RoundledgerError
from roundledger.protocol.manifest import Manifest, ParentLink
from roundledger.protocol.signatures import PublicKey
from roundledger.verify.certificates import VerifiedCertificate
from roundledger.verify.downloads import fetch_current_certificate

# Short, because the servers of an ancestor are often shut down for good.
ANCESTOR_RETRY_TIMEOUT_MS = 2_000


@dataclass(frozen=True)
class AncestorSources:
    """Where to ask besides the addresses in the manifests. Run ids tell which run is which."""

    urls: Sequence[str] = ()
    owner_keys: Sequence[PublicKey] = ()


@dataclass(frozen=True)
class Ancestry:
    # The current certificates of the parent checkpoint, of its parent, and so on.
    certificates: tuple[VerifiedCertificate, ...] = ()
    # The nearest ancestor for which no replicas signed, or None if there is none.
    unchecked: ParentLink | None = None

    @property
    def unaudited_count(self) -> int:
        checked_count = sum(item.finalization.unaudited_count for item in self.certificates)
        return checked_count + (self.unchecked.unaudited_count if self.unchecked else 0)


async def fetch_ancestry(manifest: Manifest, sources: AncestorSources) -> Ancestry:
    certificates: list[VerifiedCertificate] = []
    while (link := manifest.parent) and (parent := await _fetch_parent(manifest, link, sources)):
        if parent.finalization.checkpoint.compute_digest() != link.checkpoint_digest:
            raise ForkError(
                f"the replicas of run {link.run_id.hex()} certify another checkpoint of round "
                f"{link.round_number} than the one that its successor continues"
            )
        certificates.append(parent)
        manifest = parent.run.manifest
    return Ancestry(tuple(certificates), manifest.parent)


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
        with suppress(RoundledgerError):
            async with connect_run(
                urls, owner_key, system_roots=True, retry_timeout_ms=ANCESTOR_RETRY_TIMEOUT_MS
            ) as connection:
                session, run = connection.session, connection.run
                if run.run_id == link.run_id:
                    return await fetch_current_certificate(session, run, link.round_number)
    return None
