"""Keeps clients from a ledger that the aggregators contradict, and reports lost or forked logs.

A process is *verified* once it has rejoined a ledger that is known to be no old copy. One such
process proves nothing later on, because the others may commit without it and then be restored.
"""

import asyncio
from dataclasses import replace
from typing import Any, NoReturn

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.nodes import FollowRequest, StateCheck
from roundledger.protocol.checksums import is_intact
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Binding
from roundledger.server.node import NodeContext
from roundledger.server.replica.log.replicated_log import ReplicatedLog
from roundledger.server.replica.peer_api import Verification
from roundledger.server.waiting import ChangeNotifier

# A follower that finds no ledger with its anchor polls every replica in turn, well within this.
ANCHOR_LIFETIME_MS = 5_000
REPORT_INTERVAL_MS = 500
# A proposal waits this long for the aggregators to present their anchors.
ANCHOR_TIMEOUT_MS = 2_000


def _intersects_every_majority(count: int, total_count: int) -> bool:
    return total_count - count < compute_majority(total_count)


class ForkGuard:
    def __init__(self, context: NodeContext, log: ReplicatedLog) -> None:
        self._context = context
        self._log = log
        # By node name: the latest anchor, if the log lacked it, and when it arrived.
        self._anchors: dict[str, tuple[StateCheck, int]] = {}
        # By node name: the log's latest `REJOIN` nonce when it contained that follower's anchor.
        self._acceptances: dict[str, int] = {}
        self._verified_nonces: set[int] = set()
        self._has_seen_fork = False
        self._polls = ChangeNotifier()
        self._deadline_ms: int | None = None
        manifest = context.run.manifest
        self._groups = list(map(manifest.list_group_names, range(len(manifest.stripe_groups))))

    def observe_poll(self, request: FollowRequest) -> None:
        """Call this even while the replica does not serve, so that it knows before it starts to."""
        if request.anchor and not self._contains(request.anchor):
            self._anchors[request.node_name] = request.anchor, get_monotonic_ms()
            self._acceptances.pop(request.node_name, None)
        else:
            self._anchors.pop(request.node_name, None)
            if not request.is_provisional:
                self._acceptances[request.node_name] = self._find_latest_nonce()
        self._polls.notify()

    def build_verification(self) -> Verification:
        """Aggregators poll only the leader, and a successor may take over during their outage."""
        self.is_verified()
        nonces = self._log.list_member_nonces()
        return Verification(
            tuple(nonces),
            tuple(nonce for nonce in nonces if nonce in self._verified_nonces),
            self._find_latest_nonce(),
            tuple(sorted(self._list_accepting_names())),
        )

    def merge_verification(self, verification: Verification) -> None:
        self._verified_nonces.update(verification.verified_nonces)
        if self._log.is_leader and verification.rejoin_nonce == self._find_latest_nonce():
            self._acceptances |= dict.fromkeys(
                verification.accepting_names, verification.rejoin_nonce
            )
        self._polls.notify()

    def is_verified(self) -> bool:
        """Return whether the aggregators, or verified replicas, show that this is no old copy."""
        log = self._log
        if not log.is_available():
            return False
        if self.describe_fork():
            self._verified_nonces, self._has_seen_fork = set(), True
            return False
        if self._has_first_start_ended():
            self._verified_nonces.add(log.nonce)
        nonces = log.list_member_nonces()
        replica_count = len(self._context.run.manifest.replica_keys)
        verified_count = len(self._verified_nonces.intersection(nonces))
        is_verified = (
            _intersects_every_majority(verified_count, replica_count) or self.is_accepted()
        )
        if is_verified and log.is_leader:
            self._verified_nonces.update(nonces)
        return is_verified

    async def wait_until_verified(self) -> None:
        await self._polls.wait_until(
            lambda: self.is_verified() or self.describe_fork(), ANCHOR_TIMEOUT_MS
        )
        self.require_no_fork()
        if not self.is_verified():
            raise UnavailableError(
                "after a cold start, the ledger takes no request until a majority of each "
                "aggregator group has shown that it is not an old copy"
            )

    def describe_fork(self) -> str | None:
        """Return the cause if a majority of a group follows another ledger.

        No round can commit then. Fewer followers must not stop the genuine ledger.
        """
        if names := self._list_contradicting_names():
            return (
                f"its ledger lacks committed entries that {', '.join(names)} have applied; "
                "start the replicas on their latest data directories"
            )
        return None

    def describe_conflict(self) -> str | None:
        """Only one side may notice a conflict, and it need not be the side with the right log."""
        conflict = self._log.describe_conflict()
        if conflict and (names := self._list_contradicting_names()):
            return (
                f"{conflict}. This replica's own log lacks committed entries that "
                f"{', '.join(names)} have applied, so keep the others' directories"
            )
        if conflict and self.is_accepted():
            return f"{conflict}. This replica's own log has every entry that the aggregators name"
        return conflict

    def list_contradicting_anchors(self) -> list[StateCheck]:
        """Return the anchors that the log lacks, if a majority of a group presents such ones."""
        return [self._anchors[name][0] for name in self._list_contradicting_names()]

    def guard_binding(self, binding: Binding[Any, Any]) -> Binding[Any, Any]:
        async def handle_request(request: object) -> object:
            self.require_no_fork()
            reply = await binding.handler(request)
            self.require_no_fork()  # The handler may have waited for the replica to start serving.
            return reply

        return replace(binding, handler=handle_request)

    async def report_problems(self) -> NoReturn:
        log, problems = self._log, self._context.problems
        while True:
            await asyncio.sleep(REPORT_INTERVAL_MS / 1000)
            if self.is_verified():
                self._polls.notify()
            for code, message in (
                ("ledger_forked", self.describe_fork() if log.is_available() else None),
                ("ledger_conflict", self.describe_conflict()),
                ("ledger_missing", log.describe_lost_logs()),
            ):
                if message:
                    is_disabling = code == "ledger_forked" or not log.is_available()
                    problems.report_problem(code, message, is_disabling=is_disabling)
                else:
                    problems.clear_problem(code)

    def _list_contradicting_names(self) -> list[str]:
        now_ms = get_monotonic_ms()
        self._anchors = {
            name: (anchor, seen_ms)
            for name, (anchor, seen_ms) in self._anchors.items()
            if now_ms - seen_ms < ANCHOR_LIFETIME_MS
            and is_intact(anchor)
            and not self._contains(anchor)
        }
        for group in self._groups if self._anchors else ():
            names = [name for name in group if name in self._anchors]
            if len(names) >= compute_majority(len(group)):
                return names
        return []

    def _has_first_start_ended(self) -> bool:
        """A new ledger does not wait long for aggregators, which may never have run."""
        if self._deadline_ms is None:
            self._deadline_ms = get_monotonic_ms() + ANCHOR_TIMEOUT_MS
        is_new = self._log.has_begun_ledger and not self._has_seen_fork
        return is_new and get_monotonic_ms() >= self._deadline_ms

    def _find_latest_nonce(self) -> int:
        return self._log.find_rejoin_nonce(self._log.last_index)

    def _list_accepting_names(self) -> set[str]:
        """An anchor from before the latest start of a replica says nothing about a restore."""
        latest_nonce = self._find_latest_nonce()
        return {name for name, nonce in self._acceptances.items() if nonce == latest_nonce}

    def is_accepted(self) -> bool:
        names = self._list_accepting_names()
        return all(
            _intersects_every_majority(len(names.intersection(group)), len(group))
            for group in self._groups
        )

    def require_no_fork(self) -> None:
        if self._log.is_available() and (cause := self.describe_fork()):
            raise UnavailableError(f"this replica is not serving: {cause}")

    def _contains(self, anchor: StateCheck) -> bool:
        log, log_index = self._log, anchor.log_index
        return (
            log_index <= log.last_index and log.find_rejoin_nonce(log_index) == anchor.rejoin_nonce
        )
