"""An in-memory copy of the ledger state, for nodes that are not replicas."""

import asyncio
from collections.abc import Callable

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.state import create_state, decode_state
from roundledger.ledger.transition import Outcome, apply_entry
from roundledger.protocol.api import nodes
from roundledger.protocol.api.common import Empty
from roundledger.protocol.entries import Command
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Endpoint, NodeRole, ReplyT, RequestT
from roundledger.server.node import NodeContext
from roundledger.server.waiting import AbortableCalls, Batcher, ChangeNotifier

# Polls are short, so that they also detect a replica that has stopped answering.
POLL_WAIT_MS = 100
# A poll times out this long after its wait. The margin doubles at each timeout and decays at
# each reply, so an overloaded cluster settles on a margin that it can meet.
MIN_POLL_MARGIN_MS = 200
MAX_POLL_MARGIN_MS = 6_400
# How long a replica that timed out is tried last.
TIMEOUT_PENALTY_MS = 3_000
RETRY_DELAY_MS = 20
CALL_TIMEOUT_MS = 5_000
# Longer than an election, so that a node keeps serving through a failover.
MAX_STALENESS_MS = 2_000
# A follower that is further behind loads a snapshot instead of applying entries.
MAX_LAG_ENTRIES = 2_000


class LedgerFollower:
    """Listeners run synchronously. A reset replaces `state`, so do not keep it across an await."""

    def __init__(self, context: NodeContext, role: NodeRole) -> None:
        self.state = create_state(context.run)
        # Called after each applied entry.
        self.entry_listeners: list[Callable[[Outcome], None]] = []
        # Called after a snapshot replaced `state`: at the start, and after a long absence.
        self.reset_listeners: list[Callable[[], None]] = []
        self.leader_name: str | None = None
        self.leadership_id = 0
        self._node_name = role.format_name(context.node_index)
        self._transport = context.transport
        names = context.run.manifest.list_replica_names()
        first_index = context.node_index % len(names)
        # In order of preference.
        self._replica_names = names[first_index:] + names[:first_index]
        self._penalty_end_ms = dict.fromkeys(names, 0)
        self._poll_margin_ms = MIN_POLL_MARGIN_MS
        self._has_snapshot = False
        self._caught_up_ms: int | None = None
        self._calls = AbortableCalls(context.transport)
        self._changes = ChangeNotifier()
        self._barriers: Batcher[None] = Batcher(self._run_barrier)

    @property
    def is_current(self) -> bool:
        """Whether the state has lately been as new as that of a serving replica."""
        return (
            self._caught_up_ms is not None
            and get_monotonic_ms() - self._caught_up_ms < MAX_STALENESS_MS
        )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._barriers.run())
            while True:
                await self._follow_replica(self._rank_replicas()[0])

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
        reply = await self.call_replica(nodes.PROPOSE, nodes.ProposeRequest(command))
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
        failures: dict[str, str] = {}
        while untried_names := [name for name in self._rank_replicas() if name not in failures]:
            name = untried_names[0]
            try:
                return await self._calls.call(name, endpoint, request, timeout_ms=timeout_ms)
            except UnavailableError as error:
                failures[name] = str(error)
        raise UnavailableError(f"no replica served {endpoint.name}: {'; '.join(failures.values())}")

    def _rank_replicas(self) -> list[str]:
        """Omit the replicas that lately timed out, unless all did."""
        now_ms = get_monotonic_ms()
        names = [name for name in self._replica_names if self._penalty_end_ms[name] <= now_ms]
        return names or self._replica_names

    async def _run_barrier(self, _: list[None]) -> None:
        reply = await self.call_replica(nodes.GET_COMMIT_POSITION, Empty())
        await self.wait_for_index(reply.position.log_index)

    async def _follow_replica(self, name: str) -> None:
        timeout_ms = POLL_WAIT_MS + self._poll_margin_ms
        first_index = self.state.log_index + 1 if self._has_snapshot else None
        wait_ms = POLL_WAIT_MS if self.is_current else 0
        request = nodes.FollowRequest(self._node_name, first_index, self.leadership_id, wait_ms)
        start_ms = get_monotonic_ms()
        try:
            reply = await self._transport.call(
                name, nodes.FOLLOW_LEDGER, request, timeout_ms=timeout_ms
            )
            if first_index is None or reply.position.log_index - first_index > MAX_LAG_ENTRIES:
                await self._load_snapshot(name)
                return
        except UnavailableError:
            self._replica_names.sort(key=lambda other_name: other_name == name)
            # Timers may fire a millisecond early.
            if get_monotonic_ms() - start_ms >= timeout_ms - 1:
                self._record_timeout(name)
            else:
                await asyncio.sleep(RETRY_DELAY_MS / 1000)
            return
        self._poll_margin_ms = max(MIN_POLL_MARGIN_MS, self._poll_margin_ms * 31 // 32)
        self._replica_names.sort(key=lambda other_name: other_name != reply.leader_name)
        self._apply_reply(reply)

    def _record_timeout(self, name: str) -> None:
        self._penalty_end_ms[name] = get_monotonic_ms() + TIMEOUT_PENALTY_MS
        self._poll_margin_ms = min(MAX_POLL_MARGIN_MS, 2 * self._poll_margin_ms)
        self._calls.abort_calls(name)

    async def _load_snapshot(self, name: str) -> None:
        reply = await self._transport.call(
            name, nodes.GET_SNAPSHOT, Empty(), timeout_ms=CALL_TIMEOUT_MS
        )
        if reply.position.log_index >= self.state.log_index:
            self.state, self._has_snapshot = decode_state(reply.encoded_state), True
            for listener in self.reset_listeners:
                listener()
            self._changes.notify()

    def _apply_reply(self, reply: nodes.FollowReply) -> None:
        if reply.entries or reply.leadership_id > self.leadership_id or not self.is_current:
            self._changes.notify()
        if reply.leadership_id >= self.leadership_id:
            self.leader_name, self.leadership_id = reply.leader_name, reply.leadership_id
        for encoded_entry in reply.entries:
            outcome = apply_entry(self.state, encoded_entry)
            for listener in self.entry_listeners:
                listener(outcome)
        if self.state.log_index >= reply.position.log_index:
            self._caught_up_ms = get_monotonic_ms()
