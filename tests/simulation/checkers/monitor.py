"""Connects the checkers to the steps that can change their outcome.

Those are an entry that a replica applies, a reply of any node, and a removal of durable bytes.
"""

import logging
from collections import Counter

from roundledger.harness.checker import violations
from roundledger.ledger.conditions import find_open_blocker
from roundledger.protocol import entries
from roundledger.protocol.api.nodes import GET_COMMIT_POSITION, PROPOSE, REPORT_STRIPES
from roundledger.protocol.api.reads import CertificateReply
from roundledger.protocol.api.stripes import UPLOAD_STRIPE
from roundledger.protocol.games import OpenLateGame, RecordGame
from roundledger.protocol.replies import RequestError, UnavailableError, build_error
from roundledger.protocol.rpc import NodeRole
from roundledger.server.waiting import ChangeNotifier
from tests.simulation.checkers import convert_violation, require_condition
from tests.simulation.checkers.durability import DurabilityChecker
from tests.simulation.checkers.ledger import LedgerChecker
from tests.simulation.checkers.oracle import Oracle
from tests.simulation.checkers.replies import ReplyChecker
from tests.simulation.checkers.retention import RetentionModel

# The ledger time that a leader may count before it notices a pause or a step of its clock.
MAX_CLOCK_ERROR_MS = 250

logger = logging.getLogger(__name__)


def is_memory_exhausted(error):
    """Not even a wrong value excuses this, because other nodes may share the machine."""
    return bool(ExceptionGroup("", [error]).subgroup(MemoryError))


class Monitor:
    def __init__(self, cluster, honest_indexes):
        self._loop = cluster.loop
        self._cluster = cluster
        self._disks = cluster.disks
        # Those of the replicated log after the entries of `log`.
        self.voter_names = cluster.run.manifest.list_replica_names()
        self._manifest = cluster.run.manifest
        # How often the run reached each notable situation.
        self.counts = Counter()
        # The entries that any replica has applied.
        self.log = []
        # Both are notified after each new entry, the listeners with its command.
        self.changes = ChangeNotifier()
        self.entry_listeners = []
        # Ledger time must be at least this far behind the true time.
        self.min_clock_lag_ms = 0
        self.oracle = oracle = Oracle(cluster.keyed_run)
        self._ledger = LedgerChecker(cluster.run, oracle, honest_indexes)
        # The production state after those entries, and the independent model of them.
        self.state, self.timeline = self._ledger.state, self._ledger.timeline
        self.durability = DurabilityChecker(cluster, self.guard_check)
        self.replies = ReplyChecker(self.timeline, oracle, self.durability)
        self.replies.eligible_indexes.update(honest_indexes)
        retention_rounds = cluster.aggregator_settings.retention_rounds
        self.retention = RetentionModel(retention_rounds, self.timeline, self.durability)
        # An ordered set.
        self._lineage_headers = {}
        self._outage_start_seconds = None
        # Those of every replica process so far, also of killed ones.
        self._replicated_logs = []
        # The process that holds the one wrong value of P8. Only what others take from it is judged.
        self.faulty_name = self.wrong_value_description = self.healed_seconds = None

    def record_wrong_value(self, name, sender_name, description):
        self.faulty_name, self.wrong_value_description = name, description
        self.durability.unreliable_names.update({name, sender_name or name})

    def observe_replicas(self, is_any_running):
        """Ledger time must stand still while every replica is dead or paused."""
        now_seconds, start_seconds = self._loop.get_true_time(), self._outage_start_seconds
        if is_any_running and start_seconds is not None:
            self.min_clock_lag_ms += max(
                0, 1000 * (now_seconds - start_seconds) - MAX_CLOCK_ERROR_MS
            )
            self._outage_start_seconds = None
        elif not is_any_running and start_seconds is None:
            self._outage_start_seconds = now_seconds

    def guard_check(self, check, *arguments):
        """Run `check` from within a node, which must not be able to handle its failure."""
        try:
            check(*arguments)
        except violations.ViolationError as error:
            self._loop.call_exception_handler({"exception": convert_violation(error.check, error)})
        except Exception as error:
            self._loop.call_exception_handler({"exception": error})

    def watch_node(self, name, node):
        """Return the service to attach in place of `node.service`."""
        if name.startswith(NodeRole.REPLICA):
            self._watch_log(name, node.log)
        elif name.startswith(NodeRole.REFEREE):
            self._ledger.referee_engines[name] = node.engine
        # A referee's replies carry no ledger data.
        start_index = 0 if name.startswith(NodeRole.REFEREE) else len(self.log)
        # A replica stores only confirmed states, so a restart must heal it.
        has_healed = name == self.faulty_name and name.startswith(NodeRole.REPLICA)
        self.counts["replies_judged_after_healing"] += has_healed
        if has_healed and self.healed_seconds is None:
            self.healed_seconds = self._loop.get_true_time()
        return _CheckedService(self, name, node.service, start_index, has_healed)

    def _watch_log(self, name, log):
        follow_log = log.follow
        self._replicated_logs.append(log)

        async def follow_checked():
            async for batch in follow_log():
                for log_index, encoded_entry in batch:
                    self.guard_check(self._check_applied, name, log_index, bytes(encoded_entry))
                    if log_index == len(self.log) and not encoded_entry and self.state.nodes.orders:
                        self.guard_check(self._follow_voters, log, log_index)
                yield batch

        log.follow = follow_checked

    def _is_replicated(self, name, encoded_entry):
        other_names = set(self.voter_names) - {name}
        return any(self._disks[other].is_durable(encoded_entry) for other in other_names)

    def _check_applied(self, name, log_index, encoded_entry):
        if name == self.faulty_name and not (
            log_index == len(self.log) + 1 and self._is_replicated(name, encoded_entry)
        ):
            return
        if log_index <= len(self.log):
            is_equal = encoded_entry == self.log[log_index - 1]
            require_condition(is_equal, "P1", "%s applies another entry %d", name, log_index)
            return
        self.log.append(encoded_entry)
        if encoded_entry:
            self._require_entry(log_index, self._find_committing_voters(encoded_entry))
        state = self.state
        command = self._ledger.apply_entry(encoded_entry)
        max_time_ms = 1000 * self._loop.get_true_time() - self.min_clock_lag_ms
        is_plausible = state.time_ms <= max_time_ms
        require_condition(is_plausible, "P6", "time_ms=%d exceeds %d", state.time_ms, max_time_ms)
        self._update_obligations(command)
        self.retention.observe_entry()
        self._count_situations(command)
        for listener in list(self.entry_listeners):
            listener(command)
        self.changes.notify()

    def _require_entry(self, log_index, voter_names):
        entry = self.log[log_index - 1]
        self.durability.add_obligation(log_index, f"entry {log_index}", entry, voter_names)

    def _find_committing_voters(self, encoded_entry):
        """A leader counts the voters of a later change as soon as it has appended it."""
        ordered_names = self.state.nodes.voter_names
        if ordered_names != self.voter_names and any(
            list(map(NodeRole.REPLICA.format_name, log.voter_indexes)) == ordered_names
            for log in self._replicated_logs
        ):
            count = sum(self.durability.has_stored(name, encoded_entry) for name in ordered_names)
            if 2 * count > len(ordered_names):
                return ordered_names
        return self.voter_names

    def _follow_voters(self, log, log_index):
        """A change gives the voters that the owner has ordered, and they hold the whole ledger."""
        indexes = log._core.log.build_membership(log_index).voter_indexes
        if (names := list(map(NodeRole.REPLICA.format_name, indexes))) == self.voter_names:
            return
        is_ordered = names == self.state.nodes.voter_names
        require_condition(is_ordered, "voters", "no order names %s", names)
        # A learner that lost its disk after the last check copies what it lacks as a voter. Until
        # then it is among those that have lost data, and the earlier voters keep their obligation.
        durability, added_names = self.durability, {*names}.difference(self.voter_names)
        wiped_names = list(filter(durability.has_lost_data, added_names))
        for name in added_names.difference(wiped_names, durability.unreliable_names):
            self._require_complete_learner(name)
        self.voter_names = names
        self.counts["voter_change"] += 1
        for index, encoded_entry in enumerate(self.log, 1):
            if encoded_entry and all(durability.has_stored(i, encoded_entry) for i in wiped_names):
                self._require_entry(index, names)

    def _require_complete_learner(self, name):
        """It had caught up before the order of its promotion, and so after that of its addition."""
        for index, state in enumerate(self.timeline.states[1:], 1):
            entry = self.log[index - 1]
            has_entry = not entry or self.durability.has_stored(name, entry)
            require_condition(has_entry, "voters", "%s votes without entry %d", name, index)
            if name in state.terms.nodes.members:
                return

    def _update_obligations(self, command):
        """Aggregators must keep the updates of the current lineage, and every committed delta."""
        previous, latest = self.timeline.states[-2:]
        self.durability.follow_groups(latest.terms.groups, latest.last_opened_round)
        groups = self.durability.stripe_groups
        if isinstance(command, entries.Commit):
            description = f"the delta of seal_index={command.seal_index}"
            for stripe_index, delta in enumerate(self.oracle.lineage[-1].stripe_deltas):
                key = command.seal_index, stripe_index
                group_names, number = groups[stripe_index], latest.head.round_number
                self.durability.add_obligation(key, description, delta, group_names, number)
        if previous.epoch == latest.epoch and not isinstance(
            command, entries.Accept | entries.OpenRound
        ):
            return
        attempts = self.timeline.lineage
        headers = {item.header: None for attempt in attempts for item in attempt.slots.values()}
        for header in self._lineage_headers.keys() - headers.keys():
            for stripe_index in range(self._manifest.recipe.stripe_count):
                self.durability.release_obligation((header, stripe_index))
        for header in headers:
            if header not in self._lineage_headers:
                slot = header.slot
                description = f"the update of host {slot.host_index} in round {slot.round_number}"
                for stripe_index, payload in enumerate(self.oracle.list_payloads(header)):
                    key, group_names = (header, stripe_index), groups[stripe_index]
                    self.durability.add_obligation(
                        key, description, payload, group_names, slot.round_number
                    )
        self._lineage_headers = headers

    def _count_situations(self, command):
        state, counts = self.state, self.counts
        counts["dispute"] += isinstance(command, entries.OpenDispute)
        counts["late_game"] += isinstance(command, OpenLateGame)
        if isinstance(command, RecordGame):
            counts[f"game_{command.result.summary.outcome}"] += 1
        counts["presumption"] += isinstance(command, entries.PresumeFakes)
        counts["final_round"] = state.final_round
        counts["rollback"] = state.epoch
        if isinstance(command, entries.Accept):
            counts["substituted_slot"] = sum(
                not item.is_own for item in self.timeline.contributions
            )
        previous, latest = self.timeline.states[-2:]
        if latest.epoch > previous.epoch:
            head_round = previous.head.round_number
            counts["rollback_of_four_rounds"] += head_round - state.head_round >= 4
            counts["conviction_during_rederivation"] += head_round + 1 < state.last_opened_round
        counts["base_differs_from_parent"] += latest.head.base is not latest.head.parent
        counts["deletable_round"] = len(self.retention.deletable_rounds)
        counts["advisory"] = len(state.advisories)
        for conviction in state.convictions.values():
            counts[f"conviction_for_{conviction.offence}"] += (
                conviction.log_index == state.log_index
            )
        blocker = find_open_blocker(state) if isinstance(command, entries.Commit) else None
        if blocker and blocker.code.endswith("_bound"):
            counts[f"{blocker.code}_reached"] += 1


class _CheckedService:
    def __init__(self, monitor, node_name, service, start_index, has_healed):
        self._monitor = monitor
        self._node_name = node_name
        self._service = service
        # A node catches up with what was committed before its start, and only then answers.
        self._start_index = start_index
        self._has_healed = has_healed
        self.get_position = service.get_position

    def watch_gateway(self, service):
        """Judge a gateway's replies as those of its replica's present process."""
        arguments = self._start_index, self._has_healed
        return _CheckedService(self._monitor, self._node_name, service, *arguments)

    async def dispatch(self, endpoint, request):
        monitor = self._monitor
        if endpoint is UPLOAD_STRIPE and monitor.replies.is_authentic(request.header):
            monitor.oracle.observe_upload(request)
        min_log_index = len(monitor.log) if endpoint is GET_COMMIT_POSITION else self._start_index
        if endpoint in (PROPOSE, REPORT_STRIPES):
            min_log_index = 0  # The position in a forwarded reply is the leader's.
        try:
            reply = await self._service.dispatch(endpoint, request)
        except RequestError as error:
            logger.debug("%s failed: %r", endpoint.name, error)
            sent_error = build_error(error.build_reply(self.get_position()))
            self._check_reply(endpoint, request, sent_error, min_log_index)
            raise
        except Exception as error:
            is_faulty = self._node_name == monitor.faulty_name and not self._has_healed
            if not is_faulty or is_memory_exhausted(error):
                raise
            raise UnavailableError(f"{self._node_name} failed with {error!r}") from error
        if endpoint is REPORT_STRIPES and reply.leader_name == monitor.faulty_name:
            return reply  # The faulty node wrote it. Others forward it under its checksum.
        if endpoint is REPORT_STRIPES and reply.leader_name == self._node_name:
            min_log_index = self._start_index
        self._check_reply(endpoint, request, reply, min_log_index)
        return reply

    def _check_reply(self, endpoint, request, reply, min_log_index):
        monitor, name = self._monitor, self._node_name
        if name != monitor.faulty_name or self._has_healed:
            check_reply = monitor.replies.check_reply
            monitor.guard_check(check_reply, name, endpoint, request, reply, min_log_index)
        elif isinstance(reply, CertificateReply):
            monitor.guard_check(monitor.replies.check_unreliable_certificate, reply.certificate)
