"""Makes pending updates durable on a majority of their group, and stores those of other members."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from itertools import chain, compress
from typing import NoReturn

from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.planning.intervals import compute_remaining_ms
from roundledger.protocol.contributions import Header, SignedHeader
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import caller_node_name
from roundledger.server.aggregator.endpoints import RELAY_UPDATES, RelayReply, RelayRequest
from roundledger.server.aggregator.ingest.backpressure import WriteBacklog
from roundledger.server.aggregator.ingest.pending import PendingUpdate, PendingUpdates, Stage
from roundledger.server.aggregator.ingest.relay import Relay, RelayedUpdate
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.store.records import StoredObject
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.verified import select_verified_updates
from roundledger.server.aggregator.tasks import ChangeSignal
from roundledger.storage.disk import StorageError

# A member adopts an update that is still unconfirmed after one to two of these intervals.
MIN_ADOPTION_INTERVAL_MS = 500
# A large fleet's headers take longer to be accepted, and needless adoptions add to its load.
HOSTS_PER_ADOPTION_MS = 8
# A header is accepted only after its last stripe, so an update of many stripes waits much longer.
ADOPTION_INTERVAL_MS_PER_STRIPE = 200
MAX_ADOPTION_REMAINING_FRACTION = 1 / 4
# On full links, every write is slow, and the questions about it would slow it further.
CONGESTED_ADOPTION_ROUND_FRACTION = 1 / 2
# In the last part of a round, a host may send a second copy although the first is still arriving.
RESEND_ROUND_FRACTION = 1 / 8
WRITER_SEARCH_TIMEOUT_MS = 1_000
# The member that has an update in these stages needs no help with it.
_OWNED_STAGES = (Stage.REPLICATING, Stage.DURABLE)


class Replicator:
    def __init__(
        self,
        store: StripeStore,
        peers: PeerGroup,
        pending: PendingUpdates,
        reportable: ChangeSignal,
        backlog: WriteBacklog,
    ) -> None:
        self._store = store
        self._peers = peers
        self._pending = pending
        self._reportable = reportable
        self._backlog = backlog
        # The undecided ones, by `id`.
        self._writes: dict[int, PendingUpdate] = {}
        self._unanswered_queries: set[asyncio.Event] = set()
        self.admission = backlog.admission
        self.relay = Relay(store.stripe, store.ledger, peers, self._store_own_updates)

    def has_payload(self, header: Header) -> bool:
        """Return whether the write of this update can finish without its host."""
        pending = self._pending.updates.get((header.slot, header.executor_index))
        if pending is None or pending.header.body != header:
            return False
        return pending.stage is not Stage.UNCONFIRMED or self._is_stored(header)

    async def is_written_elsewhere(self, header: SignedHeader) -> bool:
        """Return whether a peer is relaying the update over a busy link, with time to finish."""
        state, peers = self._store.ledger.state, self._peers
        is_late = compute_remaining_ms(state) < RESEND_ROUND_FRACTION * state.policy.round_ms
        is_congested = self.admission.is_congested()
        if not is_congested and (is_late or not peers.is_receiving()):
            return False
        flags: list[bool] = []

        async def ask_peer(name: str) -> None:
            flags.extend(await self._ask_member(name, (header,), state.log_index))

        with suppress(TimeoutError):
            async with asyncio.timeout(None if is_congested else WRITER_SEARCH_TIMEOUT_MS / 1000):
                await run_concurrently(map(ask_peer, peers.peer_names))
        return any(flags)

    async def replicate(
        self, pending: PendingUpdate, stored: StoredObject | None, wait_ms: int
    ) -> None:
        """Return once `pending` is durable or its write has failed. Retries share one write.

        Within `wait_ms`, a durable update also waits for its resolution.
        """
        if stored:
            pending.write_start_ms = min(pending.write_start_ms, get_monotonic_ms())
            self._start_write(pending, stored)
        elif pending.stage is Stage.UNCONFIRMED:
            # The host waits, and on full links `run_adoption` can take a whole round length.
            with suppress(StorageError):
                await self._adopt_updates([pending])
        if wait_ms:
            await pending.wait_while_in(Stage.REPLICATING, Stage.DURABLE, timeout_ms=wait_ms)
        while pending.stage is Stage.REPLICATING:  # A retry may have started another write.
            await pending.wait_while_in(Stage.REPLICATING)

    async def handle_relay(self, request: RelayRequest) -> RelayReply:
        store, headers, source_name = self._store, request.headers, caller_node_name.get()
        entries = [self._pending.register(header, request.log_index) for header in headers]
        rows = zip(entries, headers, request.proofs, request.payloads, strict=True)
        updates = [
            (header, proof, payload)
            for pending, header, proof, payload in rows
            if pending and payload and self._needs_write(header.body)
        ]
        verified = await select_verified_updates(store.stripe, updates)
        store.wrong_value_count += len(updates) - len(verified)
        if verified:
            await store.store_updates(verified)
        else:
            store.changes.notify_routine()  # The new entries have yet to be judged.
        is_stored = tuple(bool(entry and self._is_stored(entry.header.body)) for entry in entries)
        if any(request.payloads):
            for entry in filter(None, compress(entries, request.payloads)):
                entry.source_name = source_name
            return RelayReply(is_stored)
        stages = (entry.stage if entry else None for entry in entries)
        return RelayReply(is_stored, tuple(stage in _OWNED_STAGES for stage in stages))

    def fail_writes(self) -> None:
        """Call this once the relay has stopped, so that no upload waits for it."""
        for pending in list(self._writes.values()):
            self._finish_write(pending, is_durable=False)
        while self._unanswered_queries:
            self._unanswered_queries.pop().set()

    async def run_adoption(self) -> NoReturn:
        """Complete the writes whose receiver may have died between acknowledging and reporting."""
        updates = self._pending.updates
        while True:
            await self._store.changes.wait_until(lambda: updates, timeout_ms=None)
            candidates = [entry for entry in updates.values() if entry.stage is Stage.UNCONFIRMED]
            await asyncio.sleep(self._compute_adoption_interval_ms() / 1000)
            for batch in self._store.stripe.split_batches(candidates):
                with suppress(StorageError):
                    await self._adopt_updates(batch)

    def _compute_adoption_interval_ms(self) -> float:
        if self.admission.is_congested():
            round_ms = self._store.ledger.state.policy.round_ms
            return max(MIN_ADOPTION_INTERVAL_MS, CONGESTED_ADOPTION_ROUND_FRACTION * round_ms)
        interval_ms = min(
            ADOPTION_INTERVAL_MS_PER_STRIPE * self._store.stripe.recipe.stripe_count,
            MAX_ADOPTION_REMAINING_FRACTION * compute_remaining_ms(self._store.ledger.state),
        )
        fleet_ms = len(self._store.ledger.state.active_hosts) // HOSTS_PER_ADOPTION_MS
        return max(MIN_ADOPTION_INTERVAL_MS, fleet_ms, interval_ms)

    async def _store_own_updates(self, updates: Sequence[RelayedUpdate]) -> Sequence[bool]:
        await self._store.store_updates(
            [stored for header, stored, _ in updates if stored and self._needs_write(header.body)]
        )
        return [self._is_stored(update.header.body) for update in updates]

    async def _adopt_updates(self, candidates: Sequence[PendingUpdate]) -> None:
        """Ask who stores each update, and send the payloads of those that lack a majority."""
        store = self._store

        def needs_adoption(pending: PendingUpdate) -> bool:
            return pending.stage is Stage.UNCONFIRMED and self._is_stored(pending.header.body)

        entries = list(filter(self._pending.confirm_signature, filter(needs_adoption, candidates)))
        for is_answered in list(map(self._start_query, entries)):
            await is_answered.wait()
        entries = await self._select_orphans(list(filter(needs_adoption, entries)))
        for pending in filter(needs_adoption, entries):
            header = pending.header.body
            number, digests = header.slot.round_number, [header.update_digest]
            ((label, payload),) = await store.rounds.read_labelled(number, digests)
            update = pending.header, label.siblings, payload
            for stored in await select_verified_updates(store.stripe, [update]):
                self._start_write(pending, stored)
        for pending in entries:
            await pending.wait_while_in(Stage.REPLICATING)

    async def _select_orphans(self, entries: list[PendingUpdate]) -> list[PendingUpdate]:
        """Omit those that their source is still writing. Another copy would only slow it down."""

        async def ask_source(name: str) -> list[PendingUpdate]:
            own = [entry for entry in entries if entry.source_name == name]
            if name not in self._peers.peer_names:
                return own
            headers = tuple(entry.header for entry in own)
            flags = await self._ask_member(name, headers, min(entry.log_index for entry in own))
            return [entry for entry, is_owned in zip(own, flags, strict=True) if not is_owned]

        names = dict.fromkeys(entry.source_name for entry in entries)
        return list(chain.from_iterable(await run_concurrently(map(ask_source, names))))

    async def _ask_member(
        self, name: str, headers: tuple[SignedHeader, ...], log_index: int
    ) -> tuple[bool, ...]:
        """Return for each header whether that member answers, and is writing it to the group."""
        nothing = (None,) * len(headers)
        request = RelayRequest(self._store.stripe.index, log_index, headers, nothing, nothing)
        with suppress(RequestError):
            flags = (await self._peers.call(name, RELAY_UPDATES, request)).is_replicating
            if len(flags) == len(headers):
                return flags
        return (False,) * len(headers)

    def _needs_write(self, header: Header) -> bool:
        state = self._store.ledger.state
        # A member that is further behind than this leaves the round to repair.
        last_round = state.last_opened_round + state.policy.history_bound
        is_current = state.final_round < header.slot.round_number <= last_round
        return is_current and not self._is_stored(header)

    def _is_stored(self, header: Header) -> bool:
        """Return whether the payload is on this disk, and the header there or in the ledger."""
        rounds, state = self._store.rounds, self._store.ledger.state
        return rounds.holds(header.slot.round_number, header.update_digest) and (
            rounds.holds_header(header) or state.find_contribution(header) is not None
        )

    def _start_query(self, pending: PendingUpdate) -> asyncio.Event:
        self._unanswered_queries.add(is_answered := asyncio.Event())

        def finish_query(is_durable: bool) -> None:
            self._unanswered_queries.discard(is_answered)
            is_answered.set()
            if is_durable:
                self._confirm_update(pending)

        self.relay.replicate(RelayedUpdate(pending.header, None, pending.log_index), finish_query)
        return is_answered

    def _start_write(self, pending: PendingUpdate, stored: StoredObject) -> None:
        if pending.stage is Stage.UNCONFIRMED:
            pending.enter_stage(Stage.REPLICATING)
            self._writes[id(pending)] = pending
            self.admission.start_write(id(pending), len(stored.data))
            on_outcome = partial(self._finish_write, pending)
            self.relay.replicate(
                RelayedUpdate(pending.header, stored, pending.log_index), on_outcome
            )

    def _finish_write(self, pending: PendingUpdate, is_durable: bool) -> None:
        del self._writes[id(pending)]
        self._backlog.finish_write(id(pending), is_durable=is_durable)
        if is_durable:
            self._confirm_update(pending)
        else:
            pending.enter_stage(Stage.UNCONFIRMED)

    def _confirm_update(self, pending: PendingUpdate) -> None:
        pending.enter_stage(Stage.DURABLE)
        self._reportable.notify()
