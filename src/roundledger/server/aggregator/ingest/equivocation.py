"""Finds equivocation: two different headers that one executor signed for one slot.

The ledger holds every header that it has accepted. The detector keeps all others, durably, and
compares each with the ledger. It also forwards each to a majority of stripe 0's group. Two
majorities overlap, so two headers meet even if they went to different nodes and neither was ever
accepted.
"""

import asyncio
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from operator import attrgetter

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.admission import Admission, is_eligible, judge_header
from roundledger.ledger.audits.pardons import can_convict_equivocator, is_punishable
from roundledger.ledger.suspicions import (
    build_equivocation_command,
    exceeds_suspicion_limit,
    uses_suspicions,
)
from roundledger.ledger.transition import Outcome
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.contributions import Header, SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.entries import Accept, RecordEquivocation, SuspectEquivocation
from roundledger.protocol.evidence import EquivocationProof
from roundledger.protocol.groups import AdvanceMove
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.endpoints import FORWARD_HEADERS, ForwardedHeaders
from roundledger.server.aggregator.ingest.abandoned_headers import AbandonedHeaders
from roundledger.server.aggregator.ledger_view import LedgerView, RoundContent
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.header_log import HeaderLog, KeptHeader
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS, ChangeSignal, RetrySchedule
from roundledger.server.node import NodeContext

FILE_NAME = "headers.segment"
# Slots that an executor may fill in a non-final round do not count: the ledger bounds those.
MAX_HEADERS_PER_EXECUTOR = 16
MAX_FORWARDED_HEADERS = 1024
# Other tasks run after this many headers of a file or of an abandoned round.
HEADERS_PER_ITERATION = 1024
# During an outage of the peers, the unsettled headers' signatures are verified at most this often.
VERIFICATION_INTERVAL_MS = 5_000

# Only headers whose signatures name the same amendments and level can conflict.
_Key = tuple[Slot, Digest | None]


def _get_key(signed: SignedHeader) -> _Key:
    return signed.body.slot, signed.exclusions_digest


def _list_host_headers(content: RoundContent, slot: Slot) -> list[SignedHeader]:
    """Return the accepted and the struck headers of `slot.host_index` in a final round."""
    headers = filter(None, (content.find_header(slot.host_index), *content.struck_headers))
    return [item for item in headers if item.body.slot.host_index == slot.host_index]


class EquivocationDetector:
    def __init__(
        self, context: NodeContext, settings: AggregatorSettings, ledger: LedgerView
    ) -> None:
        self._ledger = ledger
        self._retry_interval_ms = settings.retry_interval_ms
        self._group = PeerGroup(context, ledger, 0, settings.peer_timeout_ms)
        # The members to which the settled headers went. A restart assumes those of the manifest.
        self._forwarded_names = self._group.member_names
        self._log = HeaderLog(context.disk, FILE_NAME, self._list_kept_headers)
        self._abandoned = AbandonedHeaders(ledger)
        self._changes = ChangeSignal()
        # By executor index, oldest first.
        self._headers: dict[int, dict[_Key, SignedHeader]] = {}
        # Those that have yet to be compared with the up-to-date ledger and forwarded.
        self._unsettled: dict[SignedHeader, None] = {}
        # For each abandoned round: the batches of its headers that have yet to be added.
        self._abandoned_batches: deque[Iterator[list[SignedHeader]]] = deque()
        # By executor index and slot, because a pardon exempts only some of an executor's slots.
        self._proofs: dict[tuple[int, Slot], EquivocationProof] = {}
        self._proof_retries: RetrySchedule[tuple[int, Slot]] = RetrySchedule(settings)
        self._epoch = self._final_round = self._next_verification_ms = 0

    async def recover(self) -> None:
        """Load the stored headers. The ledger must be current."""
        for count, kept in enumerate(await self._log.recover(), 1):
            self.add_headers([kept.header], is_settled=kept.is_settled)
            if count % HEADERS_PER_ITERATION == 0:
                await asyncio.sleep(0)
        self._keep_abandoned_headers()
        self._follow_group()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._log.run())
            for reconcile in (
                self._add_abandoned_batches,
                self._log.flush,
                self._settle_headers,
                self._propose_proofs,
            ):
                tasks.create_task(self._changes.run_reconciler(reconcile, self._retry_interval_ms))

    def count_headers(self) -> int:
        return sum(map(len, self._headers.values()))

    def add_headers(self, headers: Iterable[SignedHeader], *, is_settled: bool = False) -> None:
        """Keep verified headers. They become durable in the background."""
        state = self._ledger.state
        for signed in headers:
            header, executor_index = signed.body, signed.body.executor_index
            if self._compare_header(signed) or judge_header(state, header) is Admission.ACCEPTED:
                continue
            kept = self._headers.setdefault(executor_index, {})
            self._evict_settled_headers(kept)
            kept[_get_key(signed)] = signed
            # This state may lack a pardon, so a convicted key's header awaits a read barrier.
            if not is_settled or executor_index in state.convictions:
                self._unsettled[signed] = None
            self._log.add_header(signed)
            self._compare_with_state(header)
            self._changes.notify()

    def offer_header(self, signed: SignedHeader) -> bool:
        """Keep a header from a client. Return False if its executor has too many unsettled ones."""
        kept = self._headers.get(signed.body.executor_index, {})
        if is_kept := (
            self._compare_header(signed)
            or self._is_fillable(signed.body)
            or self._evict_settled_headers(kept)
        ):
            self.add_headers([signed])
        return is_kept

    async def keep_header(self, header: SignedHeader) -> None:
        """Offer a refused header, and wait until it is durable unless the disk fails."""
        if not self.offer_header(header):
            # The ledger's own headers bound the number of those that conflict with one.
            with suppress(*RECOVERABLE_ERRORS):
                held = await self._fetch_ledger_headers(header.body)
                held += await self._fetch_abandoned_headers(header.body)
                if any(item.body != header.body for item in held):
                    self.add_headers([header])
        with suppress(UnavailableError):
            await self._log.flush()

    async def flush_headers(self) -> None:
        await self._log.flush()

    async def handle_forwarded(self, request: ForwardedHeaders) -> Empty:
        self.add_headers(request.headers, is_settled=True)
        await self._log.flush()
        return Empty()

    def observe_entry(self, outcome: Outcome) -> None:
        if isinstance(outcome.command, Accept) and self._headers:
            for header in outcome.command.headers:
                self._compare_header(header)
        self._keep_abandoned_headers()
        if isinstance(outcome.command, AdvanceMove):
            self._follow_group()

    def observe_reset(self) -> None:
        """Compare again the headers whose slots the skipped entries could have filled."""
        for kept in self._headers.values():
            for signed in kept.values():
                if signed.body.slot.round_number > self._final_round:
                    self._unsettled[signed] = None
        self._keep_abandoned_headers()
        self._follow_group()
        self._changes.notify()

    def _follow_group(self) -> None:
        """A majority of other members need not include one of those that have a header."""
        if (names := self._group.member_names) != self._forwarded_names:
            self._forwarded_names = names
            for kept in self._headers.values():
                self._unsettled |= dict.fromkeys(kept.values())
            self._changes.notify()

    def _keep_abandoned_headers(self) -> None:
        """The ledger state drops these when their rounds reopen. All members see them here."""
        state = self._ledger.state
        self._final_round = state.final_round
        if self._epoch != state.epoch:
            self._epoch = state.epoch
            for round_ in state.rounds.values():
                if round_.phase is Phase.ABANDONED:
                    batches = state.table.iterate_header_batches(
                        round_.list_rows(), HEADERS_PER_ITERATION
                    )
                    self._abandoned_batches.append(batches)
                    self._changes.notify()

    async def _add_abandoned_batches(self) -> None:
        while self._abandoned_batches:
            for batch in self._abandoned_batches.popleft():
                # The state no longer has the headers of a round that has become final meanwhile.
                is_final = batch[0].body.slot.round_number <= self._ledger.state.final_round
                self.add_headers(batch, is_settled=not is_final)
                await asyncio.sleep(0)

    def _is_fillable(self, header: Header) -> bool:
        state, slot = self._ledger.state, header.slot
        round_ = state.rounds.get(slot.round_number)
        if round_ is None or slot.base_digest not in round_.stripe_weights:
            return False
        return slot.host_index == header.executor_index or is_eligible(
            state, round_, slot.host_index, header.executor_index
        )

    def _evict_settled_headers(self, kept: dict[_Key, SignedHeader]) -> bool:
        """Evict an executor's oldest settled header if necessary. Return False if none is."""
        if len(kept) < MAX_HEADERS_PER_EXECUTOR:
            return True
        counted = [signed for signed in kept.values() if not self._is_fillable(signed.body)]
        excess_count = max(0, len(counted) + 1 - MAX_HEADERS_PER_EXECUTOR)
        evicted = [signed for signed in counted if signed not in self._unsettled][:excess_count]
        for signed in evicted:
            del kept[_get_key(signed)]
        return len(evicted) == excess_count

    def _compare_header(self, signed: SignedHeader) -> bool:
        """Record a proof if a kept header conflicts. Return whether the slot has a kept header."""
        header = signed.body
        kept = self._headers.get(header.executor_index)
        if not kept or (other := kept.get(_get_key(signed))) is None:
            return False
        if other.body != header and (header.executor_index, header.slot) not in self._proofs:
            self._proofs[header.executor_index, header.slot] = EquivocationProof(other, signed)
            self._log.add_header(signed)
            self._changes.notify()
        return True

    def _compare_with_state(self, header: Header) -> None:
        round_ = self._ledger.state.rounds.get(header.slot.round_number)
        for record in round_.list_records(header.slot.host_index) if round_ else ():
            self._compare_header(record.signed_header)

    def _list_kept_headers(self) -> list[KeptHeader]:
        # A header of a non-final round has to be compared again after a restart.
        final_round = self._ledger.state.final_round
        proofs = self._proofs.values()
        return [
            KeptHeader(signed, False) for proof in proofs for signed in (proof.first, proof.second)
        ] + [
            KeptHeader(signed, slot.round_number <= final_round and signed not in self._unsettled)
            for kept in self._headers.values()
            for (slot, _), signed in kept.items()
        ]

    async def _propose_proofs(self) -> None:
        if keys := list(self._proofs):
            await self._ledger.synchronize()
            await self._proof_retries.attempt_all(keys, self._propose_proof)

    async def _propose_proof(self, key: tuple[int, Slot]) -> None:
        ledger, proof, executor_index = self._ledger, self._proofs[key], key[0]
        # Relayed, forwarded and cached headers can have changed since they were verified.
        pair = proof.first, proof.second
        if damaged := list(filter(ledger.has_wrong_signature, pair)):
            del self._proofs[key]
            self._drop_headers(damaged)
            self.add_headers(signed for signed in pair if signed not in damaged)
            return
        command = await self._build_command(proof)
        if command and can_convict_equivocator(ledger.state, proof.first.body):
            if exceeds_suspicion_limit(ledger.state, command):
                raise UnavailableError(f"executor {executor_index} has too many open suspicions")
            await ledger.propose(command)
        del self._proofs[key]
        kept = self._headers.get(executor_index, {})
        for signed in [item for item in kept.values() if item not in self._unsettled]:
            if not is_punishable(ledger.state, signed.body.executor_index, signed.body.slot):
                del kept[_get_key(signed)]

    async def _build_command(
        self, proof: EquivocationProof
    ) -> RecordEquivocation | SuspectEquivocation | None:
        """Only a plug-in's run needs the final round, so no other proof waits for a read."""
        ledger, header = self._ledger, proof.first.body
        if header.slot.round_number > ledger.state.final_round or not uses_suspicions(ledger.state):
            return build_equivocation_command(ledger.state, proof)
        content = await ledger.fetch_round(header.slot.round_number)
        is_held = bool(await self._fetch_ledger_headers(header))
        return build_equivocation_command(ledger.state, proof, is_held, content.base_digest)

    async def _fetch_ledger_headers(self, header: Header) -> list[SignedHeader]:
        """Return the accepted and the struck headers with the slot and executor of `header`."""
        ledger, slot = self._ledger, header.slot
        if round_ := ledger.state.rounds.get(slot.round_number):
            held = [record.signed_header for record in round_.list_records(slot.host_index)]
        elif slot.round_number <= ledger.state.final_round:
            held = _list_host_headers(await ledger.fetch_round(slot.round_number), slot)
        else:
            return []
        key = slot, header.executor_index
        return [item for item in held if (item.body.slot, item.body.executor_index) == key]

    async def _fetch_abandoned_headers(self, header: Header) -> list[SignedHeader]:
        logged = await self._abandoned.fetch_headers(header.slot)
        return [item for item in logged if item.body.executor_index == header.executor_index]

    def _drop_headers(self, damaged: Sequence[SignedHeader]) -> None:
        """Search by value, because a wrong value also changes a header's keys."""
        self._unsettled = {item: None for item in self._unsettled if item not in damaged}
        self._headers = {
            index: {slot: item for slot, item in kept.items() if item not in damaged}
            for index, kept in self._headers.items()
        }

    async def _settle_headers(self) -> None:
        # In this order, each final round and each abandoned base is fetched once.
        get_base = attrgetter("body.slot.round_number", "body.slot.base_digest")
        while headers := sorted(self._unsettled, key=get_base):
            await self._ledger.synchronize()
            failed: list[SignedHeader] = []
            for start in range(0, len(headers), MAX_FORWARDED_HEADERS):
                failed += await self._settle_batch(headers[start : start + MAX_FORWARDED_HEADERS])
                await asyncio.sleep(0)
            await self._log.discard_stale_records(len(headers) - len(failed), self.count_headers())
            if failed:
                await self._drop_damaged_headers(failed)
                raise UnavailableError(f"{len(failed)} headers are not settled")

    async def _drop_damaged_headers(self, headers: Sequence[SignedHeader]) -> None:
        """Peers cannot decode a batch in which one header has a value that is out of range."""
        if get_monotonic_ms() >= self._next_verification_ms:
            self._next_verification_ms = get_monotonic_ms() + VERIFICATION_INTERVAL_MS
            is_damaged = self._ledger.has_wrong_signature
            self._drop_headers(await asyncio.to_thread(list, filter(is_damaged, headers)))

    async def _settle_batch(self, batch: Sequence[SignedHeader]) -> list[SignedHeader]:
        """Return the headers that remain unsettled."""
        forwarded, failed, failed_round = [], [], None
        for signed in batch:
            try:
                if signed.body.slot.round_number == failed_round:
                    failed.append(signed)
                elif await self._compare_with_ledger(signed):
                    forwarded.append(signed)
                else:
                    self._unsettled.pop(signed, None)
            except RECOVERABLE_ERRORS:
                failed_round = signed.body.slot.round_number
                failed.append(signed)
        if forwarded and not await self._forward_headers(forwarded):
            return failed + forwarded
        for signed in forwarded:
            self._unsettled.pop(signed, None)
        return failed

    async def _compare_with_ledger(self, signed: SignedHeader) -> bool:
        """Return whether the header remains evidence: it is not final, nor its key banned."""
        header, slot = signed.body, signed.body.slot
        if not is_punishable(self._ledger.state, header.executor_index, slot):
            self._headers.get(header.executor_index, {}).pop(_get_key(signed), None)
            return False
        self._compare_with_state(header)
        for item in await self._fetch_abandoned_headers(header):
            self._compare_header(item)
        if slot.round_number <= self._ledger.state.final_round:
            content = await self._ledger.fetch_round(slot.round_number)
            held = _list_host_headers(content, slot)
            for item in held:
                self._compare_header(item)
            if any(item.body == header for item in held):
                self._headers.get(header.executor_index, {}).pop(_get_key(signed), None)
                return False
        return True

    async def _forward_headers(self, headers: Sequence[SignedHeader]) -> bool:
        """Return whether a majority has stored `headers`."""
        group, request = self._group, ForwardedHeaders(tuple(headers))

        async def send_headers(name: str) -> bool:
            with suppress(*RECOVERABLE_ERRORS):
                if name == group.own_name:
                    await self._log.flush()
                else:
                    await group.call(name, FORWARD_HEADERS, request)
                return True
            return False

        names = group.member_names
        stored_count = sum(await asyncio.gather(*map(send_headers, names)))
        return stored_count >= group.majority and names == group.member_names
