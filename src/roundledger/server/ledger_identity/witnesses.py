"""Stops a ledger that lacks a certificate which a volunteer presents.

A snapshot of every machine leaves no trace on the servers, so only clients can expose it. The
proof is a pair of statements by the current replica keys: the certificate, and a ledger notice
with another link at its index. A majority signs that notice after a read barrier, so neither a
lagging replica nor one wrong value can produce it.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

from roundledger.ledger.certification import list_key_replacements
from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome
from roundledger.protocol.api import restores
from roundledger.protocol.api.attestations import LedgerNoticeRead, LedgerNoticeReply
from roundledger.protocol.api.common import Empty, Read
from roundledger.protocol.certificates import (
    NONCE_BYTES,
    Certificate,
    Cosigned,
    Finalization,
    LedgerNotice,
)
from roundledger.protocol.checksums import CheckedMessage
from roundledger.protocol.cosignatures import verify_cosignatures
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import ChainLink
from roundledger.protocol.manifest import Run, compute_majority
from roundledger.protocol.nodes import ChangeReplicas
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.rpc import Service, define_replica_endpoint
from roundledger.protocol.signatures import Signed, verify_signature
from roundledger.server.caching import LruCache
from roundledger.server.ledger_identity.decisions import Standing
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import PEER_TIMEOUT_MS
from roundledger.server.replica.state.applier import Applier

# A certificate lists advisories and key replacements, at about 200 bytes each.
MAX_REQUEST_BYTES = 1024 * 1024
# A volunteer's certificate can be as many rounds old as the run has hosts.
CACHED_LINK_COUNT = 4_096


_KeyedT = TypeVar("_KeyedT", Finalization, LedgerNotice)


class _Contradiction(CheckedMessage, frozen=True):
    finalization: Cosigned[Finalization]
    notice: Cosigned[LedgerNotice]


_LEADER_HOLD = define_replica_endpoint(
    "leader_hold", _Contradiction, Empty, "Log that the ledger lacks a certificate."
)


def _has_current_majority(run: Run, state: LedgerState, cosigned: Cosigned[_KeyedT]) -> bool:
    """A replaced key may have leaked, so its signature counts for nothing.

    A restored ledger may lack the owner's latest changes of the keys, which the statement lists.
    """
    known, listed = list_key_replacements(state), cosigned.body.key_replacements
    if len(listed) > len(known) and listed[: len(known)] == known:
        with suppress(VerificationError):
            return bool(verify_cosignatures(run, cosigned, listed))
    signatures = {item.replica_index: item.signature for item in cosigned.cosignatures}
    valid_count = 0
    for index, key in state.nodes.replica_keys.items():
        if index in signatures:
            try:
                verify_signature(state.run_id, Signed(cosigned.body, signatures[index]), key)
            except VerificationError:
                continue
            valid_count += 1
    return valid_count >= compute_majority(len(state.nodes.voters))


def _is_proved(run: Run, state: LedgerState, proof: _Contradiction) -> bool:
    link, notice = proof.finalization.body.as_of, proof.notice.body
    return (
        notice.requested_index == link.log_index
        and notice.link != link
        and _has_current_majority(run, state, proof.finalization)
        and _has_current_majority(run, state, proof.notice)
    )


class WitnessService:
    def __init__(
        self,
        cluster: Cluster,
        applier: Applier,
        fetch_notice: Callable[[LedgerNoticeRead], Awaitable[LedgerNoticeReply]],
    ) -> None:
        self._cluster = cluster
        self._applier = applier
        self._state = applier.state
        self._fetch_notice = fetch_notice
        # Links of this ledger that a certificate can name.
        self._links: LruCache[ChainLink, bool] = LruCache(CACHED_LINK_COUNT)
        self._missing: Certificate | None = None
        applier.entry_listeners.append(self._record_link)

    def bind_endpoints(self, service: Service) -> None:
        service.bind(
            restores.PRESENT_CERTIFICATE, self._check_presented, max_request_bytes=MAX_REQUEST_BYTES
        )
        service.bind(restores.GET_RESTORE, self._get_restore)
        service.bind(_LEADER_HOLD, self._hold_ledger)

    def _record_link(self, outcome: Outcome) -> None:
        if outcome.final_round or self._state.certificate_link.log_index == self._state.log_index:
            self._links.put(self._state.link, True)

    async def _get_restore(self, request: Read) -> restores.RestoreReply:
        await self._applier.synchronize()
        await self._applier.prepare_read(request)
        forks = self._cluster.forks
        return restores.RestoreReply(
            self._state.position,
            forks.find_restore_nonce(),
            self._is_contradicted(),
            self._missing,
            forks.find_archive_nonce(),
        )

    async def _check_presented(self, request: restores.PresentRequest) -> restores.PresentReply:
        await self._cluster.wait_until_serving()
        cosigned, link = request.finalization, request.finalization.body.as_of
        is_known = self._links.get(link) or link == self._state.certificate_link
        if not is_known and not (self._missing and self._missing.finalization.as_of == link):
            await self._applier.synchronize()  # A lagging replica lacks the current keys.
            later_orders = list_key_replacements(self._state)[len(cosigned.body.key_replacements) :]
            if _has_current_majority(self._cluster.context.run, self._state, cosigned):
                await self._compare_with_ledger(cosigned)
            # A certificate of former voters proves nothing, but an honest client may hold one.
            elif not any(isinstance(item.body.action, ChangeReplicas) for item in later_orders):
                raise InvalidRequestError("no majority of the current replica keys has signed it")
        return restores.PresentReply(self._is_contradicted())

    async def _compare_with_ledger(self, cosigned: Cosigned[Finalization]) -> None:
        link = cosigned.body.as_of
        reply = await self._fetch_notice(LedgerNoticeRead(bytes(NONCE_BYTES), link.log_index))
        if reply.notice.body.link == link:
            self._links.put(link, True)
            return
        await self._cluster.call_leader(_LEADER_HOLD, _Contradiction(cosigned, reply.notice))
        await self._applier.synchronize()
        if not self._missing or self._missing.finalization.as_of.log_index < link.log_index:
            manifest = self._cluster.context.run.signed_manifest
            self._missing = Certificate(manifest, cosigned.body, cosigned.cosignatures)

    async def _hold_ledger(self, proof: _Contradiction) -> Empty:
        log = self._cluster.log
        if not log.is_ready_leader() or not _is_proved(
            self._cluster.context.run, self._state, proof
        ):
            raise UnavailableError(f"{self._cluster.node_name} cannot confirm the contradiction")
        await self._applier.wait_for_index(log.hold_contradicted_log(), PEER_TIMEOUT_MS)
        if not self._is_contradicted():
            raise UnavailableError(f"{self._cluster.node_name} could not commit the hold")
        return Empty()

    def _is_contradicted(self) -> bool:
        return self._cluster.forks.judge_ledger() is Standing.CONTRADICTED
