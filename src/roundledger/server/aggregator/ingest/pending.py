"""One stripe's verified updates, from their arrival until the ledger accepts or excludes them."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NoReturn

from roundledger.ledger.admission import Admission, judge_header
from roundledger.ledger.transition import Outcome
from roundledger.protocol import entries as commands
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.server.aggregator.endpoints import RelayReply, RelayRequest
from roundledger.server.aggregator.ingest.backpressure import WriteBacklog
from roundledger.server.aggregator.ingest.equivocation import EquivocationDetector
from roundledger.server.aggregator.ingest.relay import Relay, RelayedUpdate
from roundledger.server.aggregator.store.round_store import StoredObject
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.aggregator.tasks import ChangeSignal
from roundledger.server.waiting import ChangeNotifier
from roundledger.storage.disk import StorageError

# A member adopts an update that is still pending after one to two of these intervals.
ADOPTION_INTERVAL_MS = 500
# Frequent commands that cannot change whether a header is admissible.
_NEUTRAL_COMMANDS = (commands.Tick, commands.AssignAudits, commands.RecordPasses)


@dataclass(slots=True)
class PendingUpdate:
    header: SignedHeader
    # The header is not judged until the ledger state reaches this index.
    log_index: int
    is_stored_locally: bool = False
    # Whether this node knows that a majority stores it.
    is_durable: bool = False
    # The undecided quorum writes with its payload, and those that only ask who has stored it.
    write_count: int = 0
    query_count: int = 0
    # Identifies the leadership to which the header was last reported.
    report_key: object = None
    # Whether the header has stopped being admissible.
    is_resolved: bool = False
    # Notified when a quorum write is decided.
    write_changes: ChangeNotifier = field(default_factory=ChangeNotifier)
    # Notified when a quorum write fails, and at the resolution.
    outcome_changes: ChangeNotifier = field(default_factory=ChangeNotifier)

    def has_outcome(self) -> bool:
        return self.is_resolved or not (self.is_durable or self.write_count)


class PendingUpdates:
    def __init__(
        self,
        stripe: Stripe,
        detector: EquivocationDetector,
        reportable: ChangeSignal,
        backlog: WriteBacklog,
    ) -> None:
        self._stripe = stripe
        self._detector = detector
        self._reportable = reportable
        self._backlog = backlog
        self.relay = Relay(stripe, self.store_updates)
        # By slot and executor index.
        self.updates: dict[tuple[Slot, int], PendingUpdate] = {}
        # Those that are new, or that an entry may have affected since they were judged.
        self._unjudged: dict[tuple[Slot, int], PendingUpdate] = {}
        stripe.ledger.entry_listeners.append(self._observe_entry)
        stripe.ledger.reset_listeners.append(lambda: self._unjudged.update(self.updates))

    def restore(self, headers: Iterable[SignedHeader]) -> None:
        """Register the updates that an earlier process stored."""
        for header in headers:
            if pending := self.register(header, log_index=0):
                pending.is_stored_locally = True

    def register(self, header: SignedHeader, log_index: int) -> PendingUpdate | None:
        """Return the entry of `header`, or None if its executor signed another for the slot."""
        key = header.body.slot, header.body.executor_index
        pending = self.updates.get(key)
        if pending is None:
            pending = self.updates[key] = self._unjudged[key] = PendingUpdate(header, log_index)
        elif pending.header.body != header.body:
            self._detector.add_headers([pending.header, header])
            return None
        elif log_index > pending.log_index:
            pending.log_index = log_index
        return pending

    def has_payload(self, header: SignedHeader) -> bool:
        """Return whether the write of this update can finish without its host."""
        pending = self.updates.get((header.body.slot, header.body.executor_index))
        if pending is None or pending.header.body != header.body:
            return False
        return pending.is_durable or pending.write_count > 0 or self._is_stored(pending)

    async def replicate(self, pending: PendingUpdate, update: RelayedUpdate, wait_ms: int) -> None:
        """Return once `pending` is durable or its write has failed. Retries share one write.

        Within `wait_ms`, a durable update also waits for its resolution.
        """
        if update.payload and not (pending.is_durable or pending.write_count):
            self._start_write(pending, update)
        if wait_ms:
            await pending.outcome_changes.wait_until(pending.has_outcome, wait_ms)
        while pending.write_count and not pending.is_durable:
            await pending.write_changes.wait_for_change()

    async def store_updates(self, request: RelayRequest) -> RelayReply:
        """Write verified updates to this disk, whether this node or a peer received them."""
        rounds, final_round = self._stripe.rounds, self._stripe.ledger.state.final_round
        entries = [self.register(header, request.log_index) for header in request.headers]
        written, objects = [], []
        for pending, header, checksum, payload in zip(
            entries, request.headers, request.checksums, request.payloads, strict=True
        ):
            round_number = header.body.slot.round_number
            if pending is None or payload is None or round_number <= final_round:
                continue
            if not self._is_stored(pending):
                written.append(pending)
                objects.append(StoredObject(round_number, header, payload, checksum))
        if objects:
            await rounds.store(objects)
        else:
            self._stripe.changes.notify()  # `reconcile` has yet to judge the entries.
        for pending in written:
            pending.is_stored_locally = True
        return RelayReply(tuple(bool(entry and self._is_stored(entry)) for entry in entries))

    async def reconcile(self) -> None:
        """Resolve the headers that are no longer admissible. Those not accepted are evidence."""
        state = self._stripe.ledger.state
        unaccepted = []
        for key, pending in list(self._unjudged.items()):
            if pending.log_index <= state.log_index:
                admission = judge_header(state, pending.header.body)
                del self._unjudged[key]
                if admission is not Admission.ADMISSIBLE:
                    self._resolve_update(key)
                    if admission is not Admission.ACCEPTED:
                        unaccepted.append(pending.header)
        self._detector.add_headers(unaccepted)

    async def run_adoption(self) -> NoReturn:
        """Complete the writes whose receiver may have died between acknowledging and reporting."""
        while True:
            await self._stripe.changes.wait_until(lambda: self.updates, timeout_ms=None)
            candidates = [entry for entry in self.updates.values() if not entry.is_durable]
            await asyncio.sleep(ADOPTION_INTERVAL_MS / 1000)
            for batch in self._stripe.split_batches(candidates):
                with suppress(StorageError):
                    await self._adopt_updates(batch)

    def _resolve_update(self, key: tuple[Slot, int]) -> None:
        self._unjudged.pop(key, None)
        pending = self.updates.pop(key)
        pending.is_resolved = True
        pending.outcome_changes.notify()

    def _observe_entry(self, outcome: Outcome) -> None:
        state = self._stripe.ledger.state
        command, round_, log_index = outcome.command, state.open_round, state.log_index
        # Without substitutes, no other executor's header is admissible for an accepted slot.
        if isinstance(command, commands.Accept) and round_ and not round_.substitutions:
            for signed in command.headers:
                header = signed.body
                key = header.slot, header.executor_index
                if pending := self.updates.get(key):
                    filled = round_.contributions.get(header.slot.host_index)
                    is_accepted = filled and filled.signed_header.body == pending.header.body
                    if is_accepted and pending.log_index <= log_index:
                        self._resolve_update(key)
                    else:
                        self._unjudged[key] = pending
        elif not isinstance(command, _NEUTRAL_COMMANDS):
            self._unjudged.update(self.updates)

    async def _adopt_updates(self, candidates: Iterable[PendingUpdate]) -> None:
        def needs_adoption(pending: PendingUpdate) -> bool:
            is_settled = pending.is_durable or pending.is_resolved
            return not is_settled and self._is_stored(pending)

        entries = list(filter(needs_adoption, candidates))
        for pending in entries:
            self._start_write(pending, RelayedUpdate(pending.header))
        await _wait_for_writes(entries)
        for pending in filter(needs_adoption, entries):
            header = pending.header.body
            round_number = header.slot.round_number
            (payload,) = await self._stripe.rounds.read(round_number, [header.update_digest])
            self._start_write(pending, RelayedUpdate(pending.header, payload=payload))
        await _wait_for_writes(entries)

    def _is_stored(self, pending: PendingUpdate) -> bool:
        """Return whether the payload is on this disk, and the header there or in the ledger."""
        header, stripe = pending.header.body, self._stripe
        return stripe.rounds.holds(header.slot.round_number, header.update_digest) and (
            pending.is_stored_locally or stripe.ledger.state.find_contribution(header) is not None
        )

    def _start_write(self, pending: PendingUpdate, update: RelayedUpdate) -> None:
        byte_count = len(update.payload or b"")
        if byte_count:
            pending.write_count += 1
        else:
            pending.query_count += 1
        self._backlog.add_bytes(byte_count)
        self.relay.replicate(update, partial(self._finish_write, pending, byte_count))

    def _finish_write(self, pending: PendingUpdate, byte_count: int, is_durable: bool) -> None:
        if byte_count:
            pending.write_count -= 1
        else:
            pending.query_count -= 1
        self._backlog.remove_bytes(byte_count)
        pending.write_changes.notify()
        if is_durable:
            pending.is_durable = True
            self._reportable.notify()
        else:
            pending.outcome_changes.notify()


async def _wait_for_writes(entries: Iterable[PendingUpdate]) -> None:
    for pending in entries:
        while pending.write_count or pending.query_count:
            await pending.write_changes.wait_for_change()
