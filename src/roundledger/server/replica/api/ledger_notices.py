"""Cosigned statements about one position of the ledger, for readers who look for a fork."""

from bisect import bisect_right
from collections.abc import Sequence
from functools import reduce

from msgspec.structs import replace

from roundledger.ledger.certification import build_credit_notice, list_key_replacements
from roundledger.ledger.order_effects import find_handover_order
from roundledger.protocol.api.attestations import (
    GET_LEDGER_NOTICE,
    LedgerNoticeRead,
    LedgerNoticeReply,
)
from roundledger.protocol.certificates import LedgerNotice
from roundledger.protocol.entries import extend_chain
from roundledger.protocol.history import ChainLink
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Endpoint, Service
from roundledger.protocol.signatures import SigningKey
from roundledger.server.fair_queues import FairSemaphore
from roundledger.server.replica.api.cosigning import Cosigner
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import PEER_TIMEOUT_MS, CosignReply
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.final_rounds import LOG_READ_BYTES
from roundledger.server.replica.state.history import HistoryStore

COSIGN_LEDGER_NOTICE = Endpoint(
    "cosign_ledger_notice",
    LedgerNoticeRead,
    CosignReply,
    "Sign a ledger notice, with `min_log_index` as the commit index.",
)


class LedgerNoticeService:
    def __init__(
        self, keys: Sequence[SigningKey], cluster: Cluster, applier: Applier, history: HistoryStore
    ) -> None:
        self._cosigner = Cosigner(keys, cluster, applier.state)
        self._log = cluster.log
        self._applier = applier
        self._state = applier.state
        self._history = history
        # Anyone can ask, and each read takes a worker thread that log writes need too.
        # After the timeout, the replica that asked for a cosignature has given up.
        self._read_lock = FairSemaphore(timeout_ms=PEER_TIMEOUT_MS)

    def bind_endpoints(self, service: Service) -> None:
        service.bind(GET_LEDGER_NOTICE, self.get_notice)
        service.bind(COSIGN_LEDGER_NOTICE, self.cosign_notice)

    async def get_notice(self, request: LedgerNoticeRead) -> LedgerNoticeReply:
        await self._applier.synchronize()
        await self._applier.prepare_read(request)
        position = self._state.position
        request = replace(request, min_log_index=position.log_index, epoch=None)
        notice = await self._cosigner.collect_signatures(
            await self._derive_notice(request), COSIGN_LEDGER_NOTICE, request
        )
        return LedgerNoticeReply(position, notice)

    async def cosign_notice(self, request: LedgerNoticeRead) -> CosignReply:
        """The caller has confirmed `min_log_index` as the commit index since it got the nonce."""
        await self._applier.prepare_read(request)
        return self._cosigner.sign_statement(await self._derive_notice(request))

    async def _derive_notice(self, request: LedgerNoticeRead) -> LedgerNotice:
        state, commit_index = self._state, request.min_log_index
        log_index = min(request.log_index or commit_index, commit_index)
        replacement_indexes = state.key_replacement_indexes
        replacements = list_key_replacements(state)
        replacements = replacements[: bisect_right(replacement_indexes, commit_index)]
        earlier_count = bisect_right(replacement_indexes, log_index)
        handover = find_handover_order(state) if state.is_run_complete else None
        index, ancestor_id = request.participant_index, request.ancestor_id
        credit = None
        if index is not None and index in state.participants:
            credit = build_credit_notice(state, index)
        ancestors = (item for item in state.related.ancestors if item.link.run_id == ancestor_id)
        withdrawals = next((item.other_withdrawals for item in ancestors), ())
        async with self._read_lock:
            final_round, link = await self._find_finalization(log_index)
            link = await self._extend_link(link, log_index)
        return LedgerNotice(
            ancestor_id=ancestor_id,
            ancestor_withdrawals=withdrawals,
            credit=credit,
            final_round=final_round,
            handover=handover,
            key_replacement_count=earlier_count,
            key_replacements=replacements,
            link=link,
            nonce=request.nonce,
            requested_index=request.log_index,
        )

    async def _find_finalization(self, log_index: int) -> tuple[int, ChainLink]:
        """Return the latest round that was final at `log_index`, and its `Finalize` entry."""
        lowest, link = 0, ChainLink(0, self._state.run_id)
        # Most requests concern the latest round, so the search starts there.
        highest: int = self._state.final_round
        middle = highest
        while lowest < highest:
            candidate = (await self._history.load_details(middle)).final_round.link
            if candidate.log_index <= log_index:
                lowest, link = middle, candidate
            else:
                highest = middle - 1
            middle = (lowest + highest + 1) // 2
        return lowest, link

    async def _extend_link(self, link: ChainLink, log_index: int) -> ChainLink:
        if self._state.log_index == log_index:
            return self._state.link
        while link.log_index < log_index:
            entries = await self._log.read_entries(link.log_index + 1, LOG_READ_BYTES)
            if not (entries := entries[: log_index - link.log_index]):
                raise UnavailableError(f"the log does not reach log_index={log_index} yet")
            digest = reduce(extend_chain, entries, link.chain_digest)
            link = ChainLink(link.log_index + len(entries), digest)
        return link
