"""An in-memory copy of the ledger state, for nodes that are not replicas."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.ledger.snapshots import compute_layout_digest
from roundledger.ledger.state import create_state, decode_state
from roundledger.ledger.transition import Outcome, apply_entry
from roundledger.network.node_health import NodeHealth
from roundledger.planning.intervals import compute_batching_ms, scale_timeout_ms
from roundledger.protocol.api import nodes
from roundledger.protocol.api.common import Empty
from roundledger.protocol.checksums import is_intact
from roundledger.protocol.entries import Command
from roundledger.protocol.errors import CorruptMemoryError, DecodingError
from roundledger.protocol.replies import InvalidRequestError, RequestError, UnavailableError
from roundledger.protocol.rpc import CheckedTransport, Endpoint, NodeRole, ReplyT, RequestT
from roundledger.server.ledger_identity.follower_anchor import ANCHOR_NAME, LedgerAnchor
from roundledger.server.node import NodeContext, RestartRequestedError
from roundledger.server.state_digests import StateDigests
from roundledger.server.waiting import AbortableCalls, Batcher, ChangeNotifier

# Polls are short, so that they also detect a replica that has stopped answering.
POLL_WAIT_MS = 100
# A poll times out this long after its wait. The margin doubles at each timeout and decays at
# each reply, so an overloaded cluster settles on a margin that it can meet.
MIN_POLL_MARGIN_MS = 200
MAX_POLL_MARGIN_MS = 6_400
# The margin also covers this many round trips, whose estimate rises by one step per reply.
ROUND_TRIPS_PER_MARGIN = 3
ROUND_TRIP_STEP_MS = 4
# How long a replica that timed out is tried last.
TIMEOUT_PENALTY_MS = 3_000
RETRY_DELAY_MS = 20
UNREADABLE_RETRY_DELAY_MS = 1_000
CALL_TIMEOUT_MS = 5_000
# Also the timeout of an announcement. Two intervals must fit into `ANCHOR_LIFETIME_MS`.
ANNOUNCEMENT_INTERVAL_MS = 1_000
# Longer than an election, so that a node keeps serving through a failover.
MAX_STALENESS_MS = 2_000
# A follower that is further behind loads a snapshot instead of applying entries.
MAX_LAG_ENTRIES = 2_000
# In a large fleet, a verdict takes milliseconds to apply.
ENTRIES_PER_ITERATION = 64
# A state that is wrong more often points to a wrong value outside it, which no reload replaces.
MAX_RELOAD_COUNT = 2

logger = logging.getLogger(__name__)


class LedgerFollower:
    """Listeners run synchronously. A reset replaces `state`, so do not keep it across an await."""

    def __init__(self, context: NodeContext, role: NodeRole) -> None:
        self.state = create_state(context.run)
        # Called after each applied entry.
        self.entry_listeners: list[Callable[[Outcome], None]] = []
        # Called after a snapshot replaced `state`: at the start, and after a long absence.
        self.reset_listeners: list[Callable[[], None]] = []
        # While it returns True, the replicas take this node's anchor as no proof of their ledger.
        self.is_history_unconfirmed: Callable[[], bool] = lambda: False
        self.leader_name: str | None = None
        self.leadership_id = 0
        self._node_name = role.format_name(context.node_index)
        self._transport = CheckedTransport(context.transport)
        self._problems = context.problems
        self._constants = context.constants
        self._ledger_listeners = context.ledger_listeners
        self._anchor = LedgerAnchor(context.disk)
        # Apart from the state, so that a wrong `state.log_index` cannot stop the checks.
        self._applied_index = 0
        self._digests = StateDigests()
        names = self._voter_names = context.nodes.voter_names
        context.nodes.listeners.append(self._follow_voters)
        first_index = context.node_index % len(names)
        # In order of preference.
        self._replica_names = names[first_index:] + names[:first_index]
        self._health = NodeHealth(TIMEOUT_PENALTY_MS)
        self._min_margin_ms = scale_timeout_ms(context.run.manifest, MIN_POLL_MARGIN_MS)
        self._max_staleness_ms = scale_timeout_ms(context.run.manifest, MAX_STALENESS_MS)
        self._poll_margin_ms = self._min_margin_ms
        self._round_trip_ms = 0
        self._has_snapshot = False
        self._reload_count = 0
        # Whether the latest answer to a poll came from a ledger that contains the anchor.
        self._is_anchored = False
        # The replicas that have rejected the anchor since one last accepted it.
        self._rejecting_names: set[str] = set()
        self._caught_up_ms: int | None = None
        self._calls = AbortableCalls(context.transport)
        self._changes = ChangeNotifier()
        self._barriers: Batcher[None] = Batcher(self._run_barrier)

    def defer_first_anchor(self) -> None:
        """Store no first anchor until `confirm_ledger`. Call this before `run`."""
        self._anchor.is_provisional = True

    def confirm_ledger(self) -> None:
        self._anchor.confirm_ledger()

    def get_applied_index(self) -> int:
        return self._applied_index

    @property
    def is_current(self) -> bool:
        """Whether the state has lately been as new as that of a serving replica."""
        return (
            self._caught_up_ms is not None
            and get_monotonic_ms() - self._caught_up_ms < self._max_staleness_ms
        )

    async def run(self) -> None:
        await self._anchor.load()
        self._is_anchored = self._anchor.get_check() is None
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._anchor.save_changes())
            tasks.create_task(self._barriers.run())
            tasks.create_task(self._announce_positions())
            while True:
                try:
                    await self._follow_replica(self._rank_replicas()[0])
                except DecodingError as error:
                    message = (
                        f"cannot decode the ledger, which a later release may have written: {error}"
                    )
                    self._problems.report_problem("ledger_unreadable", message, is_disabling=True)
                    self._caught_up_ms = None
                    self._replica_names.append(self._replica_names.pop(0))
                    await asyncio.sleep(UNREADABLE_RETRY_DELAY_MS / 1000)

    async def wait_for_change(self) -> None:
        """Wait until the state or the leadership changes, or `is_current` becomes true."""
        await self._changes.wait_for_change()

    async def wait_for_index(self, log_index: int, timeout_ms: int = CALL_TIMEOUT_MS) -> None:
        """Wait until `log_index` is applied, or raise `UnavailableError`."""
        if not await self._changes.wait_until(
            lambda: self.state.log_index >= log_index, timeout_ms
        ):
            raise UnavailableError(f"log_index={self.state.log_index} is behind {log_index}")

    async def synchronize(self) -> None:
        """Wait for every entry committed before this call, or raise `UnavailableError`."""
        await self._barriers.submit_item(None)

    async def propose(self, command: Command) -> nodes.ProposeReply:
        """Log `command` and wait until `state` includes it, or raise `UnavailableError`."""
        request = nodes.ProposeRequest(command)
        self._constants.verify_values()
        reply = await self.call_replica(nodes.PROPOSE, request)
        await self.wait_for_index(reply.position.log_index)
        return reply

    async def call_replica(
        self,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int = CALL_TIMEOUT_MS,
    ) -> ReplyT:
        """Try each replica once, the leader first. Raise `UnavailableError` if none answers."""
        if not self._is_anchored:
            raise UnavailableError("no replica has shown the ledger that this node followed before")
        failures: dict[str, str] = {}
        while untried_names := [name for name in self._rank_replicas() if name not in failures]:
            name = untried_names[0]
            try:
                return await self._calls.call(name, endpoint, request, timeout_ms=timeout_ms)
            except UnavailableError as error:
                failures[name] = str(error)
        raise UnavailableError(f"no replica served {endpoint.name}: {'; '.join(failures.values())}")

    def _follow_voters(self) -> None:
        names = dict.fromkeys([*self._replica_names, *self._voter_names])
        self._replica_names = [name for name in names if name in self._voter_names]

    def _rank_replicas(self) -> list[str]:
        """Omit the replicas that lately timed out, unless all did."""
        now_ms = get_monotonic_ms()
        names = [
            name for name in self._replica_names if not self._health.is_suspected(name, now_ms)
        ]
        return names or self._replica_names

    async def _run_barrier(self, _: list[None]) -> None:
        reply = await self.call_replica(nodes.GET_COMMIT_POSITION, Empty())
        await self.wait_for_index(reply.position.log_index)

    async def _announce_positions(self) -> NoReturn:
        """Polls try one replica at a time, so a few dead ones hide this node from the others."""

        async def announce_position(name: str) -> None:
            request = self._build_poll(self._get_next_index(), 0)
            with suppress(RequestError):
                await self._transport.call(
                    name, nodes.ANNOUNCE_POSITION, request, timeout_ms=ANNOUNCEMENT_INTERVAL_MS
                )

        while True:
            await asyncio.sleep(ANNOUNCEMENT_INTERVAL_MS / 1000)
            if not self.is_current:
                await run_concurrently(map(announce_position, self._replica_names))

    def _get_next_index(self) -> int | None:
        return self._applied_index + 1 if self._has_snapshot else None

    def _build_poll(self, first_index: int | None, wait_ms: int) -> nodes.FollowRequest:
        return nodes.FollowRequest(
            self._node_name,
            first_index,
            self.leadership_id,
            wait_ms,
            self._anchor.get_check(),
            self._anchor.is_provisional,
            self.is_history_unconfirmed(),
        )

    async def _follow_replica(self, name: str) -> None:
        max_wait_ms = max(POLL_WAIT_MS, compute_batching_ms(self.state))
        timeout_ms = max_wait_ms + self._poll_margin_ms
        first_index = self._get_next_index()
        wait_ms = max_wait_ms if self.is_current else 0
        start_ms = get_monotonic_ms()
        try:
            reply = await self._poll_replica(name, first_index, wait_ms, timeout_ms)
            if first_index is None or reply.position.log_index - first_index > MAX_LAG_ENTRIES:
                await self._load_snapshot(name)
                return
        except RequestError:
            self._replica_names.sort(key=lambda other_name: other_name == name)
            # Timers may fire a millisecond early.
            if get_monotonic_ms() - start_ms >= timeout_ms - 1:
                self._record_timeout(name)
            else:
                await asyncio.sleep(RETRY_DELAY_MS / 1000)
            return
        # A reply with entries may have waited for them, so this is an upper bound.
        sample_ms = get_monotonic_ms() - start_ms - (0 if reply.entries else wait_ms)
        self._round_trip_ms = max(0, min(sample_ms, self._round_trip_ms + ROUND_TRIP_STEP_MS))
        min_margin_ms = max(self._min_margin_ms, ROUND_TRIPS_PER_MARGIN * self._round_trip_ms)
        self._poll_margin_ms = max(min_margin_ms, self._poll_margin_ms * 31 // 32)
        self._replica_names.sort(key=lambda other_name: other_name != reply.leader_name)
        await self._apply_reply(reply)
        self._problems.clear_problem("ledger_unreadable")
        if self._anchor.is_unverified:
            result = await self._check_anchor(name, self._anchor.get_check())
            if result and result.is_verified:
                self._anchor.mark_verified()

    async def _check_anchor(
        self, name: str, anchor: nodes.StateCheck | None
    ) -> nodes.AnchorReply | None:
        request, timeout_ms = nodes.AnchorRequest(anchor), self._poll_margin_ms
        with suppress(RequestError):
            return await self._transport.call(
                name, nodes.CHECK_ANCHOR, request, timeout_ms=timeout_ms
            )
        return None

    async def _leave_abandoned_ledger(self, name: str, rejection: InvalidRequestError) -> None:
        """Restart without an anchor that is provisional, or that the run has decided against."""
        self._rejecting_names.add(name)
        if len(self._rejecting_names) < min(2, len(self._replica_names)):
            return  # One replica may hold a wrong value.
        if self._anchor.is_provisional:
            raise RestartRequestedError(
                f"it followed an unconfirmed ledger: {rejection}"
            ) from rejection
        if self._anchor.is_unverified:
            result = await self._check_anchor(name, self._anchor.fallback)
            if result and result.is_accepted:
                raise RestartRequestedError(
                    f"it followed a ledger that the run has abandoned: {rejection}",
                    self._anchor.restore_fallback,
                ) from rejection

    def _record_timeout(self, name: str) -> None:
        self._health.suspect_node(name, get_monotonic_ms())
        self._poll_margin_ms = min(MAX_POLL_MARGIN_MS, 2 * self._poll_margin_ms)
        self._calls.abort_calls(name)

    async def _poll_replica(
        self, name: str, first_index: int | None, wait_ms: int, timeout_ms: int
    ) -> nodes.FollowReply:
        request = self._build_poll(first_index, wait_ms)
        try:
            reply = await self._transport.call(
                name, nodes.FOLLOW_LEDGER, request, timeout_ms=timeout_ms
            )
        except InvalidRequestError as error:
            self._is_anchored = False
            await self._leave_abandoned_ledger(name, error)
            advice = (
                "start the replicas on their latest data directories, or restore this node from "
                f"the same backup as them. Deleting its {ANCHOR_NAME} suffices only if no round "
                "has become final since that backup. If this node followed a backup, and the "
                "replicas have their latest directories again, stop it and delete that file"
            )
            self._problems.report_problem("ledger_forked", f"{error}: {advice}", is_disabling=True)
            # Every replica must see the anchor soon, so that it refuses its clients.
            self._health.clear_nodes()
            raise UnavailableError(str(error)) from error
        self._problems.clear_problem("ledger_forked")
        self._is_anchored = True
        self._rejecting_names.clear()
        return reply

    async def _load_snapshot(self, name: str) -> None:
        """Bring a confirmed state up to date before it replaces `state`, which never goes back."""
        request = nodes.SnapshotRequest(compute_layout_digest())
        reply = await self._transport.call(
            name, nodes.GET_SNAPSHOT, request, timeout_ms=CALL_TIMEOUT_MS
        )
        state = decode_state(reply.encoded_state)
        is_at_check = True
        while state.log_index < max(reply.position.log_index, self._applied_index):
            feed = await self._poll_replica(name, state.log_index + 1, 0, CALL_TIMEOUT_MS)
            if not feed.entries:
                raise UnavailableError(f"{name} is behind log_index={self._applied_index}")
            for encoded_entry in feed.entries:
                apply_entry(state, encoded_entry)
                await asyncio.sleep(0)
            is_at_check = not feed.entries[-1]
        self.state, self._applied_index, self._has_snapshot = state, state.log_index, True
        self._digests = StateDigests()
        if is_at_check:
            self._digests.hash_state(state, self._applied_index)
        for listener in self.reset_listeners:
            listener()
        self._changes.notify()

    async def _apply_reply(self, reply: nodes.FollowReply) -> None:
        if reply.entries or reply.leadership_id > self.leadership_id or not self.is_current:
            self._changes.notify()
        if reply.leadership_id >= self.leadership_id:
            if self.leader_name and self.leader_name != reply.leader_name:
                # A leader that has lost power resets no connection.
                self._calls.abort_calls(self.leader_name)
            self.leader_name, self.leadership_id = reply.leader_name, reply.leadership_id
        numbered = list(enumerate(reply.entries, self._applied_index + 1))
        check_index = max((index for index, payload in numbered if not payload), default=0)
        for offset, (log_index, encoded_entry) in enumerate(numbered):
            if offset and offset % ENTRIES_PER_ITERATION == 0:
                await asyncio.sleep(0)
                self._changes.notify()
            outcome = apply_entry(self.state, encoded_entry)
            self._applied_index = log_index
            if log_index == check_index:
                self._digests.hash_state(self.state, log_index)
            for listener in self.entry_listeners:
                listener(outcome)
        if self._applied_index >= reply.position.log_index:
            self._caught_up_ms = get_monotonic_ms()
            for ledger_listener in self._ledger_listeners:
                ledger_listener(self.state)
        if (check := reply.state_check) and is_intact(check):
            self._anchor.advance(check)
            if self._digests.contradicts(check, self.state, self._applied_index):
                if self._reload_count == MAX_RELOAD_COUNT:
                    raise CorruptMemoryError(f"the state is wrong after {MAX_RELOAD_COUNT} reloads")
                self._reload_count += 1
                logger.error("reloading the state: it was wrong at log_index=%d", check.log_index)
                self._has_snapshot, self._caught_up_ms = False, None
