"""Gathers the evidence for the standing of a running replica's ledger, and enforces that standing.

A process is *verified* once it has rejoined a ledger that is known to be no old copy. One such
process proves nothing later on, because the others may commit without it and then be restored.

A process is *confirmed* once the archive or the owner has also ruled out a snapshot of all nodes.
"""

import asyncio
from dataclasses import replace
from typing import Any, NoReturn

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol.api.attestations import GET_ATTESTATION, GET_CREDIT, GET_LEDGER_NOTICE
from roundledger.protocol.api.lost_replicas import DECLARE_LOST
from roundledger.protocol.api.nodes import FollowRequest, StateCheck
from roundledger.protocol.api.participation import SUBMIT_ORDER
from roundledger.protocol.api.reads import GET_STATUS
from roundledger.protocol.api.restores import PRESENT_CERTIFICATE
from roundledger.protocol.checksums import is_intact
from roundledger.protocol.entries import ApplyOrder, Command
from roundledger.protocol.orders import ContinueInPlace
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Binding, Endpoint, NodeRole, Service
from roundledger.server.ledger_identity import decisions, markers
from roundledger.server.ledger_identity.decisions import Activity, Standing
from roundledger.server.node import NodeContext
from roundledger.server.replica.log.view import LogView
from roundledger.server.replica.peer_api import Verification
from roundledger.server.waiting import ChangeNotifier
from roundledger.storage.disk import StorageError

# A follower that finds no ledger with its anchor shows it to every replica, well within this.
ANCHOR_LIFETIME_MS = 5_000
# A poll shows its follower's position for this long. It is below `ANCHOR_LIFETIME_MS`, so polls
# that were queued during a pause of this process expire before `has_heard_followers` holds.
POSITION_LIFETIME_MS = 4_000
REPORT_INTERVAL_MS = 500
# For this long after the replica first serves, proposals wait for the aggregators' anchors.
ANCHOR_TIMEOUT_MS = 2_000
MARKER_RETRY_DELAY_MS = 5_000


_ATTESTING_ENDPOINTS = GET_ATTESTATION, GET_LEDGER_NOTICE, GET_CREDIT
# The leader decides about an order, because the activity depends on its action.
_READING_POSTS = SUBMIT_ORDER, PRESENT_CERTIFICATE, DECLARE_LOST


def _classify_endpoint(endpoint: Endpoint[Any, Any]) -> Activity | None:
    """Return None for the status, and for all but the public endpoints of a replica."""
    route = endpoint.route
    if not route or route.role is not NodeRole.REPLICA or endpoint is GET_STATUS:
        return None
    if endpoint in _ATTESTING_ENDPOINTS:
        return Activity.ATTEST
    is_read = route.method == "GET" or endpoint in _READING_POSTS
    return Activity.READ if is_read else Activity.ADVANCE


def find_continued_nonce(command: Command) -> int | None:
    if isinstance(command, ApplyOrder) and isinstance(
        action := command.order.body.action, ContinueInPlace
    ):
        return action.restore.nonce
    return None


class ForkGuard:
    def __init__(self, context: NodeContext, log: LogView, state: LedgerState) -> None:
        self._state = state
        # Those of the `ContinueInPlace` among the ledger's first `_order_count` orders.
        self._continued_nonces: set[int] = set()
        self._order_count = 0
        self._context = context
        self._log = log
        # By node name: the latest anchor, if the log lacked it, and when it arrived.
        self._anchors: dict[str, tuple[StateCheck, int]] = {}
        # By node name: the log's latest `REJOIN` nonce when it contained that follower's anchor.
        self._acceptances: dict[str, int] = {}
        # By node name. They never expire, because the follower may fail after showing them.
        self._latest_polls: dict[str, FollowRequest] = {}
        # By node name, since this replica last served: when a follower with an anchor last polled.
        self._heard_ms: dict[str, int] = {}
        # The first poll since this replica last served, or had none for `POSITION_LIFETIME_MS`.
        self._first_poll_ms: int | None = None
        self._last_poll_ms = 0
        # The groups at the log's anchor, until the state has reached that index.
        self._anchored_index = 0
        self._anchored_groups: list[list[str]] = []
        self._verified_nonces: set[int] = set()
        self._confirmed_nonces: set[int] = set()
        self._has_seen_fork = False
        self._polls = ChangeNotifier()
        self._deadline_ms: int | None = None

    def judge_ledger(self) -> Standing:
        return Standing.FORKED if self._list_contradicting_names() else self._judge_holds()

    def find_restore_nonce(self) -> int | None:
        """Return the nonce that `ContinueInPlace` must name, if that order would end a hold."""
        return self._log.holds[-1].nonce if self._judge_holds() is Standing.RESTORED else None

    def find_archive_nonce(self) -> int | None:
        """Return the nonce with which `ContinueInPlace` would replace the archive's answer."""
        is_open = self._judge_holds() is Standing.GENUINE and not self.is_history_confirmed()
        return self._find_latest_nonce() if is_open else None

    def explain_refusal(self, activity: Activity) -> str | None:
        if activity in decisions.PERMITTED_ACTIVITIES[standing := self.judge_ledger()]:
            return None
        return decisions.explain_standing(standing, self._list_contradicting_names())

    def require_activity(self, activity: Activity) -> None:
        """A replica that is not available yet may lack entries, so it judges nothing."""
        if (cause := self.explain_refusal(activity)) and self._log.is_available():
            raise UnavailableError(f"this replica is not serving: {cause}")

    def check_command(self, command: Command) -> None:
        """Raise `RejectedCommandError` if a hold forbids logging `command`."""
        nonce, standing = find_continued_nonce(command), self._judge_holds()
        activity = Activity.ADVANCE if nonce is None else Activity.CONTINUE
        if activity not in decisions.PERMITTED_ACTIVITIES[standing]:
            raise RejectedCommandError(decisions.explain_standing(standing, ()))
        if nonce not in (None, self.find_restore_nonce(), self.find_archive_nonce()):
            raise RejectedCommandError(
                f"the order names nonce={nonce}, which is not that of a present restore"
            )

    def observe_poll(self, request: FollowRequest) -> None:
        """Call this even while the replica does not serve, so that it knows before it starts to."""
        now_ms = get_monotonic_ms()
        if now_ms - self._last_poll_ms >= POSITION_LIFETIME_MS:
            self._first_poll_ms = None
        self._first_poll_ms, self._last_poll_ms = self._first_poll_ms or now_ms, now_ms
        self._latest_polls[request.node_name] = request
        if not request.is_provisional:
            self._heard_ms[request.node_name] = now_ms
        if request.anchor and not self._contains(request.anchor):
            self._anchors[request.node_name] = request.anchor, now_ms
            self._acceptances.pop(request.node_name, None)
        else:
            self._anchors.pop(request.node_name, None)
            if not (request.is_provisional or request.is_history_unconfirmed):
                self._acceptances[request.node_name] = self._find_latest_nonce()
        self._polls.notify()

    def has_heard_followers(self) -> bool:
        """Return whether each group, and every follower that is up, has shown its position."""
        now_ms = get_monotonic_ms()
        is_complete = now_ms - (self._first_poll_ms or now_ms) >= ANCHOR_LIFETIME_MS
        has_groups = max(self._state.log_index, self._anchored_index) >= self._log.anchored_index
        names = {name for name, ms in self._heard_ms.items() if now_ms - ms < POSITION_LIFETIME_MS}
        has_majorities = decisions.is_accepted_by_groups(self._list_groups(), names)
        return is_complete and has_groups and has_majorities

    def list_advanced_followers(self) -> list[str]:
        """Return those whose latest poll has shown an entry which the log lacks."""
        return sorted(
            name
            for name, poll in self._latest_polls.items()
            if (poll.first_index or 1) - 1 > self._log.last_index
            or (poll.anchor and not self._contains(poll.anchor))
        )

    def record_anchored_groups(self, state: LedgerState) -> None:
        """`state` is a copy that has applied committed entries beyond this replica's state."""
        self._anchored_index = state.log_index
        self._anchored_groups = [group.member_names for group in state.groups]

    def build_verification(self) -> Verification:
        """Aggregators poll only the leader, and a successor may take over during their outage."""
        if self.is_verified() and self.is_history_confirmed():
            self.confirm_history()
        nonces = self._log.list_member_nonces()
        return Verification(
            tuple(nonces),
            tuple(nonce for nonce in nonces if nonce in self._verified_nonces),
            self._find_latest_nonce(),
            tuple(sorted(self._list_accepting_names())),
            tuple(nonce for nonce in nonces if nonce in self._confirmed_nonces),
        )

    def merge_verification(self, verification: Verification) -> None:
        self._verified_nonces.update(verification.verified_nonces)
        self._confirmed_nonces.update(verification.confirmed_nonces)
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
            self._verified_nonces, self._confirmed_nonces, self._has_seen_fork = set(), set(), True
            return False
        if self._has_first_start_ended():
            self._verified_nonces.add(log.nonce)
        nonces = log.list_member_nonces()
        replica_count = len(log.voter_indexes)
        verified_count = len(self._verified_nonces.intersection(nonces))
        is_verified = (
            decisions.intersects_every_majority(verified_count, replica_count) or self.is_accepted()
        )
        if is_verified and log.is_leader:
            self._verified_nonces.update(nonces)
        return is_verified

    def confirm_history(self) -> None:
        """Mark the active replicas' processes as confirmed. Only a leader knows which they are."""
        if self._log.is_leader:
            self._confirmed_nonces.update(self._log.list_member_nonces())

    def is_history_confirmed(self) -> bool:
        count = len(self._confirmed_nonces.intersection(self._log.list_member_nonces()))
        return decisions.intersects_every_majority(count, len(self._log.voter_indexes))

    async def wait_until_verified(self) -> None:
        """Only the first requests wait. A client would hedge later ones to every replica, and a
        power cut would then leave it without a node to try until their stall timeout.
        """
        if self.is_verified():
            return
        if (wait_ms := (self._deadline_ms or 0) - get_monotonic_ms()) > 0:
            await self._polls.wait_until(
                lambda: self.is_verified() or self.describe_fork(), wait_ms + 1
            )
        self.require_activity(Activity.READ)
        if not self.is_verified():
            raise UnavailableError(
                "after a cold start, the ledger takes no request until a majority of each "
                "aggregator group has shown that it is not an old copy"
            )

    def describe_fork(self) -> str | None:
        return self.explain_refusal(Activity.READ)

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

    def guard_endpoints(self, service: Service) -> None:
        """Call this after the last `bind`."""
        for name, binding in service.bindings.items():
            if activity := _classify_endpoint(binding.endpoint):
                service.bindings[name] = self._guard_binding(binding, activity)

    async def report_problems(self) -> NoReturn:
        log, problems = self._log, self._context.problems
        while True:
            await asyncio.sleep(REPORT_INTERVAL_MS / 1000)
            if self.is_verified():
                self._polls.notify()
            messages: dict[str, str | None] = dict.fromkeys(Standing)
            if log.is_available():
                self._heard_ms, self._first_poll_ms = {}, None
                messages[self.judge_ledger()] = self.explain_refusal(Activity.ADVANCE)
            messages["ledger_conflict"] = self.describe_conflict()
            messages["ledger_missing"] = log.describe_lost_logs()
            for code, message in messages.items():
                if message:
                    is_disabling = code == Standing.FORKED or not log.is_available()
                    problems.report_problem(str(code), message, is_disabling=is_disabling)
                else:
                    problems.clear_problem(code)

    async def record_origin(self) -> None:
        """Call this once the replica is available."""
        context, origin = self._context, self._log.origin
        while disk := context.node_disk:
            try:
                await asyncio.to_thread(
                    markers.write_origin_marker, disk, context.run.run_id, origin
                )
            except StorageError:
                context.problems.report_problem(
                    "node_directory_failing",
                    "cannot create origin.* in its node directory, so it could take a failed mount "
                    "of its data directory for a first start",
                )
                await asyncio.sleep(MARKER_RETRY_DELAY_MS / 1000)
            else:
                context.problems.clear_problem("node_directory_failing")
                return

    def _guard_binding(self, binding: Binding[Any, Any], activity: Activity) -> Binding[Any, Any]:
        async def handle_request(request: object) -> object:
            self.require_activity(activity)
            reply = await binding.handler(request)
            # The handler may have waited for the replica to start serving.
            self.require_activity(activity)
            return reply

        return replace(binding, handler=handle_request)

    def _judge_holds(self) -> Standing:
        if not (holds := self._log.holds):
            return Standing.GENUINE
        for order in self._state.orders[self._order_count :]:
            if isinstance(action := order.body.action, ContinueInPlace):
                self._continued_nonces.add(action.restore.nonce)
        self._order_count = len(self._state.orders)
        return decisions.judge_holds(holds, self._continued_nonces)

    def _list_contradicting_names(self) -> list[str]:
        if not self._anchors:
            return []
        now_ms = get_monotonic_ms()
        self._anchors = {
            name: (anchor, seen_ms)
            for name, (anchor, seen_ms) in self._anchors.items()
            if now_ms - seen_ms < ANCHOR_LIFETIME_MS
            and is_intact(anchor)
            and not self._contains(anchor)
        }
        return decisions.find_contradicting_majority(self._list_groups(), self._anchors)

    def _list_groups(self) -> list[list[str]]:
        if self._state.log_index < self._anchored_index:
            return self._anchored_groups
        return [group.member_names for group in self._state.groups]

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
        return decisions.is_accepted_by_groups(self._list_groups(), self._list_accepting_names())

    def _contains(self, anchor: StateCheck) -> bool:
        log, log_index = self._log, anchor.log_index
        return (
            log_index <= log.last_index and log.find_rejoin_nonce(log_index) == anchor.rejoin_nonce
        )
