"""Asks the run's ancestors and its successor for their verdicts, and logs what is new."""

import asyncio
import itertools
from collections.abc import Iterable, Iterator
from contextlib import AsyncExitStack, suppress
from typing import NamedTuple

from roundledger.concurrency import run_concurrently
from roundledger.ledger.authentication import verify_command_signatures
from roundledger.ledger.order_effects import find_handover
from roundledger.ledger.related_runs.ancestors import count_own_ancestors
from roundledger.ledger.related_runs.authority import check_new_related_command
from roundledger.ledger.related_runs.commands import NoEffectError
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.network.tls import revoke_node_certificate
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.nodes import ProposeRequest
from roundledger.protocol.api.related_runs import (
    GET_CLOSINGS,
    GET_VERDICTS,
    SUBMIT_VERDICTS,
    ReportRequest,
    VerdictsRead,
)
from roundledger.protocol.digests import Digest
from roundledger.protocol.entries import RecordClosing, RecordReport
from roundledger.protocol.errors import RoundledgerError, VerificationError
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.manifest import compute_run_id
from roundledger.protocol.nodes import AddNode
from roundledger.protocol.orders import Order
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import Transport
from roundledger.protocol.signatures import PublicKey, Signed, verify_signature
from roundledger.server.replica.cluster import Cluster
from roundledger.server.replica.peer_api import LEADER_PROPOSE

POLL_INTERVAL_MS = 1_000
CALL_TIMEOUT_MS = 2_000
# A run whose replicas have all failed twice is asked only once in this many polls.
MAX_SKIPPED_POLL_COUNT = 8
# A successor starts some time after its hand-over, so only a long silence is a problem.
MIN_REPORTED_FAILURE_COUNT = 16
POLLS_PER_URL = 8
PROBLEM_CODE = "related_run"


class _Source(NamedTuple):
    urls: tuple[str, ...]
    owner_key: PublicKey
    # Both are None for the successor, of which the ledger knows only the URLs.
    run_id: Digest | None = None
    round_number: RoundNumber | None = None

    @property
    def name(self) -> str:
        return f"ancestor run {self.run_id.hex()}" if self.run_id else "the successor run"


def _iterate_added_urls(state: LedgerState, run_ids: Iterable[Digest]) -> Iterator[str]:
    """Yield those of the replicas that this run's owner has added to other runs."""
    for run_id in run_ids:
        for order in state.related.additions.get(run_id, ()):
            with suppress(VerificationError):
                action = verify_signature(run_id, order, state.manifest.owner_key).action
                if isinstance(action, AddNode):
                    yield action.node.url


def _refuse_removed_nodes(state: LedgerState) -> None:
    owner_keys = {item.link.run_id: item.owner_key for item in state.related.ancestors}
    for run_id, names in state.related.removed_names.items():
        owner_key = owner_keys.get(Digest(run_id), state.manifest.owner_key)
        for name in names:
            revoke_node_certificate(owner_key, run_id, name)


def _iterate_sources(state: LedgerState) -> Iterator[_Source]:
    """A replica contacts only URLs that its own owner has signed."""
    related = state.related
    for item in related.ancestors[: count_own_ancestors(state) + 1]:
        if item.urls and not item.is_closed:
            urls = *_iterate_added_urls(state, [item.link.run_id]), *item.urls
            yield _Source(urls, item.owner_key, item.link.run_id, item.link.round_number)
    if state.is_run_complete and not state.is_retired and (handover := find_handover(state)):
        run_ids = sorted(related.additions.keys() - {i.link.run_id for i in related.ancestors})
        urls = *_iterate_added_urls(state, run_ids), *handover.replica_urls
        yield _Source(urls, state.manifest.owner_key)


class RelatedRunPoller:
    def __init__(self, cluster: Cluster, state: LedgerState) -> None:
        self._cluster = cluster
        self._context = cluster.context
        self._state = state
        # Since the last answer of each source.
        self._failure_counts: dict[_Source, int] = {}
        self._url_indexes: dict[_Source, int] = {}
        self._transports: dict[tuple[str, PublicKey], Transport] = {}
        self._exit_stack = AsyncExitStack()
        # The successor's run id, and the `voter_additions` that it has confirmed.
        self._announced: tuple[Digest, tuple[Signed[Order], ...]] | None = None

    async def run(self) -> None:
        async with self._exit_stack:
            for poll_count in itertools.count():
                await self._poll_sources(poll_count)
                await asyncio.sleep(POLL_INTERVAL_MS / 1000)

    async def _poll_sources(self, poll_count: int) -> None:
        is_leading = self._cluster.log.is_ready_leader() and self._state.rules.logs_ancestors
        if is_leading and (closing := self._context.parent_closing):
            try:
                for item in (closing, *self._context.ancestor_closings):
                    await self._log_command(RecordClosing(item))
            except RoundledgerError as error:
                message = f"cannot log an ancestor's closing statement: {error}"
                self._context.problems.report_problem(PROBLEM_CODE, message)
        sources = list(_iterate_sources(self._state)) if is_leading else []
        if sources:
            _refuse_removed_nodes(self._state)
        for source in [item for item in self._failure_counts if item not in sources]:
            self._record_answer(source)
        await run_concurrently(
            self._poll_source(item, poll_count)
            for item in sources
            if self._is_due(item, poll_count)
        )

    def _is_due(self, source: _Source, poll_count: int) -> bool:
        has_tried_all = self._failure_counts.get(source, 0) >= 2 * len(source.urls)
        return not has_tried_all or poll_count % MAX_SKIPPED_POLL_COUNT == 0

    async def _poll_source(self, source: _Source, poll_count: int) -> None:
        url_index = self._url_indexes.get(source, 0)
        url = source.urls[url_index % len(source.urls)]
        try:
            transport = await self._open_transport(url, source.owner_key)
            request = VerdictsRead(source.round_number)
            reply = await transport.call(url, GET_VERDICTS, request, timeout_ms=CALL_TIMEOUT_MS)
            run_id = compute_run_id(reply.report.manifest.body)
            if source.run_id not in (None, run_id):
                raise RejectedCommandError(f"{url} serves run {run_id.hex()}")
            await self._log_command(RecordReport(reply.report))
            if source.run_id:
                await self._copy_closings(transport, url)
            else:
                await self._announce_voters(transport, url, run_id)
        except RoundledgerError as error:
            self._url_indexes[source] = url_index + 1
            count = self._failure_counts[source] = self._failure_counts.get(source, 0) + 1
            if count >= MIN_REPORTED_FAILURE_COUNT:
                message = f"cannot log the verdicts of {source.name}: {error}"
                self._context.problems.report_problem(PROBLEM_CODE, message, subject=source.name)
        else:
            self._record_answer(source)
            # A removed replica could repeat its last report, which does not list its removal.
            self._url_indexes[source] = url_index + (poll_count % POLLS_PER_URL == 0)

    async def _copy_closings(self, transport: Transport, url: str) -> None:
        """Only its statement tells whether a closed ancestor was retired or restored."""
        related = self._state.related
        run_ids = {item.link.run_id for item in related.ancestors if item.is_closed}
        if not (run_ids := run_ids - related.closings.keys()):
            return
        reply = await transport.call(url, GET_CLOSINGS, Read(), timeout_ms=CALL_TIMEOUT_MS)
        for closing in reply.closings:
            if (run_id := compute_run_id(closing.body.certificate.manifest.body)) in run_ids:
                run_ids.remove(run_id)
                await self._log_command(RecordClosing(closing))

    async def _announce_voters(self, transport: Transport, url: str, run_id: Digest) -> None:
        """The successor may know only removed replicas. A report names the present ones."""
        cluster, additions = self._cluster, self._state.nodes.voter_additions
        if not additions or self._announced == (run_id, additions):
            return
        with suppress(RequestError):  # The next poll repeats it.
            own = await cluster.call_replica(cluster.node_name, GET_VERDICTS, VerdictsRead())
            request = ReportRequest(own.report)
            await transport.call(url, SUBMIT_VERDICTS, request, timeout_ms=CALL_TIMEOUT_MS)
            self._announced = run_id, additions

    async def _open_transport(self, url: str, owner_key: PublicKey) -> Transport:
        """Keep it, because a TLS context takes tens of milliseconds of the event loop."""
        if (key := (url, owner_key)) not in self._transports:
            connection = self._context.connect_url(url, owner_key)
            self._transports[key] = await self._exit_stack.enter_async_context(connection)
        return self._transports[key]

    def _record_answer(self, source: _Source) -> None:
        self._failure_counts.pop(source, None)
        self._context.problems.clear_problem(PROBLEM_CODE, subject=source.name)

    async def _log_command(self, command: RecordReport | RecordClosing) -> None:
        """A proposal that fails is repeated after the next poll."""
        with suppress(NoEffectError, RequestError):
            check_new_related_command(self._state, command)
            verify_command_signatures(self._context.run, self._state, command)
            await self._cluster.call_leader(LEADER_PROPOSE, ProposeRequest(command))
