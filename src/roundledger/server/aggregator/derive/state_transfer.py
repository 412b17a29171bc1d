"""Copies the head's state from the group, when that is faster than replaying up to it."""

from contextlib import nullcontext

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.stripes import ObjectRead
from roundledger.protocol.identifiers import (
    RoundNumber,
)
from roundledger.protocol.replies import RequestError
from roundledger.server.aggregator.endpoints import FETCH_OBJECT
from roundledger.server.aggregator.pacing import BulkPacer
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.rollback_throttle import MAX_COMMIT_WAIT_ROUND_FRACTION
from roundledger.server.aggregator.store.final_index import LOCAL_LOCATIONS
from roundledger.server.aggregator.store.states import HeldState, StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.training.aggregation import StripeState

# Each missing round costs several round trips, however small it is.
MAX_MISSING_ROUNDS = 64
# A replay that waits for repair for this long, and as long as the last copy took, is given up.
MIN_STALL_TIMEOUT_MS = 2_000
# A low estimate of how fast a member reads and verifies a snapshot.
LOADED_BYTES_PER_MS = 20_000


class StateTransfer:
    def __init__(
        self, store: StripeStore, states: StateStore, peers: PeerGroup, pacer: BulkPacer
    ) -> None:
        self._store = store
        self._states = states
        self._peers = peers
        self._pacer = pacer
        self._copy_duration_ms = 0
        self._is_replaying_run = False
        self._retry_ms = 0
        # Since when the replay has waited for repair.
        self._stall_start_ms: int | None = None
        # Every round up to this one was found on the disk during the present replay.
        self._local_round = 0

    def record_progress(self) -> None:
        self._stall_start_ms, self._store.catalog.awaited_round = None, 0

    async def wait_for_repair(self, round_number: int) -> None:
        """Pause a replay that lacks updates, and have it attempted again."""
        store = self._store
        self._local_round, store.catalog.awaited_round = 0, round_number
        if self._stall_start_ms is None:
            self._stall_start_ms = get_monotonic_ms()
        await store.changes.wait_for_next_change(store.stripe.settings.retry_interval_ms)
        store.changes.notify()

    async def is_preferable(self, start_round: int) -> bool:
        """Return whether to copy instead of replaying the rounds after `start_round`.

        Comparing bytes makes a slow link converge: after one copy, only the rounds that were
        committed during it are missing, and they are replayed.
        """
        store = self._store
        if store.ledger.state.head_round <= start_round or get_monotonic_ms() < self._retry_ms:
            return False
        timeout_ms = max(MIN_STALL_TIMEOUT_MS, self._copy_duration_ms)
        start_ms = self._stall_start_ms
        if start_ms is not None and get_monotonic_ms() - start_ms > timeout_ms:
            return True
        # A rollback can abandon a new member's only snapshot, which must not cost a whole replay.
        is_behind = start_round + 1 < store.ledger.state.final_round
        self._is_replaying_run = is_behind and (self._is_replaying_run or start_round == 0)
        if self._is_replaying_run:
            return True
        missing_bytes = missing_count = 0
        first_round = max(start_round, self._local_round) + 1
        for number in range(first_round, store.ledger.state.head_round + 1):
            if byte_count := await self._estimate_missing_bytes(number):
                missing_bytes, missing_count = missing_bytes + byte_count, missing_count + 1
            elif not missing_count:
                self._local_round = number
            if missing_bytes > store.stripe.state_bytes:
                return True
            if missing_count > MAX_MISSING_ROUNDS and self._copy_duration_ms < timeout_ms:
                return True
        return False

    async def copy_head_state(self) -> HeldState:
        """One large stripe copies at a time, because a sender's step must copy a pinned state."""
        is_large = self._store.stripe.holds_one_state and self._peers.is_member
        async with self._pacer.state_transfer_lock if is_large else nullcontext():
            return await self._copy_head_state()

    async def _copy_head_state(self) -> HeldState:
        store, peers = self._store, self._peers
        max_wait_ms = MAX_COMMIT_WAIT_ROUND_FRACTION * store.ledger.state.policy.round_ms
        # A copy would slow the members that derive the sealed rounds, and be out of date at once.
        await store.changes.wait_until(
            lambda: all(map(store.holds_updates, store.ledger.state.sealed_rounds)),
            int(max(0, store.ledger.round_closed_ms + max_wait_ms - get_monotonic_ms())),
        )
        commit = store.stripe.extract_commit(store.ledger.state.head_commit)
        number, result, start_ms = commit.round_number, commit.result, get_monotonic_ms()

        async def download_state(name: str) -> StripeState:
            # This request pins the state, which the sender's cache would drop within a few rounds.
            probe = ObjectRead(
                store.stripe.index, RoundNumber(number), result.optimizer, max_bytes=1
            )
            await peers.call(name, FETCH_OBJECT, probe)
            with self._pacer.prioritize_state_transfer() if peers.is_member else nullcontext():
                return await self._download_state(name, commit)

        try:
            state = await peers.try_members(peers.rotate_peers(store.stripe.index), download_state)
        except RequestError:
            # The replay gets at least as much time as the attempts, which may wait for timeouts.
            self._retry_ms = 2 * get_monotonic_ms() - start_ms
            raise
        self._copy_duration_ms = get_monotonic_ms() - start_ms
        self._is_replaying_run = False
        store.catalog.record_gap(number)
        return HeldState(commit, state)

    async def _download_state(self, name: str, commit: StripeCommit) -> StripeState:
        """Fill the state's own arrays, so that no part of it is in memory twice."""
        await self._states.discard_states()
        draft = await self._states.allocate_draft()
        for digest, target in zip(commit.state_digests, draft.to_buffers(), strict=True):
            await self._peers.download_into(target, commit.round_number, digest, name)
        return draft.to_state(commit.state_digests)

    async def _estimate_missing_bytes(self, round_number: int) -> int:
        store, state = self._store, self._store.ledger.state
        stored_seal_index = self._states.sums.seal_indexes.get(round_number)
        if round_ := state.rounds.get(RoundNumber(round_number)):
            if stored_seal_index == round_.seal_index or store.holds_updates(round_):
                return 0
            update_count = round_.contribution_count
        else:
            index = await store.history.find_index(round_number)
            if not self._states.needs_updates(round_number) or (
                index and index.location in LOCAL_LOCATIONS
            ):
                return 0
            # Asking a replica for each round would cost more than a wrong estimate.
            update_count = max(1, store.stripe.extract_commit(state.final_commit).update_count)
        missing_count = max(0, update_count - store.rounds.count_headers(round_number))
        return missing_count * store.stripe.payload_bytes
