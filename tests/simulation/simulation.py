"""A monitored cluster with its participants, and the checks that follow the last fault."""

import asyncio
import gc
import itertools
import logging
from contextlib import ExitStack, suppress
from functools import cache
from unittest.mock import patch

from msgspec.structs import replace

from roundledger.client.successors.certificate_store import CertificateStore
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.api.reads import GET_STATUS
from roundledger.protocol.digests import hash_values
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.orders import EndRun, Order, Revoke
from roundledger.protocol.recipe import CHUNK_PARAMETERS
from roundledger.server.config import NodeDirectory
from roundledger.server.referee.node import Referee
from roundledger.server.referee.settings import RefereeSettings
from roundledger.server.replica.bootstrap import SnapshotCopiedError
from roundledger.storage.disk import StorageError
from roundledger.training.registry import build_recipe
from tests.client.scenarios import build_decoder_recipe
from tests.simulation.adversaries import PaceDevice
from tests.simulation.archive import SimulatedArchive
from tests.simulation.checkers import ViolationError, require_condition
from tests.simulation.checkers.backups import watch_backups
from tests.simulation.checkers.final_audits import check_final_audits, check_presumed_passes
from tests.simulation.checkers.monitor import Monitor, is_memory_exhausted
from tests.simulation.cluster import SimulatedCluster, format_participant_name
from tests.simulation.configuration import FLEET_LIMITS, REDUCED_LIMITS
from tests.simulation.gateways import SimulatedGateways, draw_gateway_count
from tests.simulation.loop import SimulatedLoop
from tests.simulation.mirror import attach_mirror
from tests.simulation.patching import memoize_cryptography, replace_attribute
from tests.simulation.related_runs import ScriptedParent
from tests.support.runs import TEST_TEXT, build_test_run, derive_key, derive_seed

# In virtual time. It covers a few of the clients' 20 s stall timeouts in sequence.
PROGRESS_TIMEOUT_MS = 90_000
POLL_INTERVAL_MS = 100
RESTART_DELAY_MS = 200
BATCH_LIMIT_NAME = "planning.audits.base:KEYS_PER_BATCH_MS"

logger = logging.getLogger(__name__)


@cache
def _build_recipe(uses_decoder, stripe_count):
    if uses_decoder:
        return build_decoder_recipe(stripe_count)
    settings = {"parameter_count": (stripe_count - 1) * CHUNK_PARAMETERS + 64, "local_steps": 2}
    return build_recipe("synthetic", settings, TEST_TEXT, stripe_count=stripe_count)


def _reduce_limit(target):
    return replace_attribute(target, lambda _: (REDUCED_LIMITS | FLEET_LIMITS)[target])


def _find_first_error(error):
    return _find_first_error(error.exceptions[0]) if isinstance(error, ExceptionGroup) else error


class Simulation(SimulatedCluster):
    def __init__(self, seed, configuration):
        keyed_run = configuration.keyed_run or build_test_run(
            configuration.policy,
            recipe=_build_recipe(configuration.uses_decoder, len(configuration.stripe_groups)),
            replica_count=configuration.replica_count,
            stripe_groups=configuration.stripe_groups,
            seed=seed,
        )
        self.parent = ScriptedParent(keyed_run) if configuration.has_parent else None
        keyed_run = self.parent.successor if self.parent else keyed_run
        super().__init__(SimulatedLoop(seed), keyed_run, configuration.referee_count)
        if self.parent:
            self.parent.serve_verdicts(self)
        self.configuration = configuration
        self.follows_nodes = configuration.follows_nodes
        self.replica_settings = configuration.replica_settings
        self.aggregator_settings = configuration.aggregator_settings
        self.referee_settings = RefereeSettings(standby_delay_ms=20, records_loss=False)
        if configuration.has_archive:
            self.archive = SimulatedArchive(self.loop, configuration.archive_sync_delay_ms)
        if configuration.has_backup_archive:
            self.backup_archive = SimulatedArchive(self.loop, configuration.archive_sync_delay_ms)
        plans = list(enumerate(configuration.participants))
        self.monitor = Monitor(self, {index for index, plan in plans if plan.is_honest})
        watch_backups(self)
        attach_mirror(self)
        if (gateway_count := self.replica_settings.gateway_count) is None:
            gateway_count = draw_gateway_count(seed)
        if gateway_count:
            self.gateways = SimulatedGateways(self, gateway_count, self._tolerates_error)
        # Both by process name.
        self.participants_by_name = {}
        self.participant_indexes = {
            f"{format_participant_name(index)}.{process_index}": index
            for index, plan in plans
            for process_index in range(plan.process_count)
        }
        self.certificate_stores = {name: CertificateStore() for name in self.participant_indexes}
        self.backup = self.succession = None
        # The nodes of a machine that is gone for good.
        self.destroyed_names = []
        self._owner_session = self.create_session("owner")
        self._order_lock = asyncio.Lock()
        self._order_count = 0
        if keyed_run.directory:
            holder = NodeDirectory(keyed_run.directory.owner_path)
            self._order_count = len(holder.read_initial_orders(self.run))
        self.loop.after_step = self._observe_replicas

    def _observe_replicas(self):
        for name in self.replica_names:
            if (process := self.processes.get(name)) and process.is_running:
                return self.monitor.observe_replicas(is_any_running=True)
        return self.monitor.observe_replicas(is_any_running=False)

    def run_scenario(self, scenario):
        """Run the coroutine `scenario`. Raise the first violation or unexpected exception."""

        async def run_to_end():
            await scenario
            # Reports the exceptions of tasks that only a reference cycle keeps.
            gc.collect(generation=0)

        was_enabled = gc.isenabled()
        # Automatic collections would run finalizers at times that depend on earlier runs.
        gc.disable()
        try:
            with patch("time.time", self.loop.get_wall_time), ExitStack() as stack:
                stack.enter_context(memoize_cryptography())
                for target in self.configuration.reduced_limits:
                    stack.enter_context(_reduce_limit(target))
                if self.gateways:  # A few auditors' passes then take the stages of a large fleet.
                    stack.enter_context(replace_attribute(BATCH_LIMIT_NAME, lambda _: 1))
                self.loop.run(run_to_end())
        except ExceptionGroup as errors:
            raise _find_first_error(errors) from None
        finally:
            if was_enabled:
                gc.enable()

    def compute_trace_digest(self):
        """Return a digest that any difference in the order of events is likely to change."""
        images = [sorted(disk.copy_image().items()) for disk in self.disks.values()]
        totals = self.network.message_count, self.loop.get_true_time(), self.loop.random.random()
        return hash_values("trace", self.monitor.log, images, totals).hex()

    def build_invitation(self, index, **roles):
        invitation = super().build_invitation(index, **roles)
        if index not in self.configuration.operator_indexes:
            return invitation
        invite = replace(invitation.invite.body, invite_key=derive_key("operator").public_key)
        signed_invite = self.keyed_run.owner_key.sign(self.run.run_id, invite)
        return replace(invitation, invite=signed_invite, invite_key_seed=derive_seed("operator"))

    def start_processes(self):
        for name in self.node_names:
            self.start_process(name)
        if self.gateways:
            self.loop.create_process("faults").start(self.gateways.inject_faults())
        for name, index in self.participant_indexes.items():
            start_ms = self.configuration.participants[index].start_ms
            self.loop.call_later(start_ms / 1000, self.start_process, name)

    def start_process(self, name):
        """Start a node or a participant, unless it is running or destroyed."""
        if name in self.processes or name in self.destroyed_names:
            return
        logger.info("starting %s", name)
        if (index := self.participant_indexes.get(name)) is not None:
            plan = self.configuration.participants[index]
            roles = {"is_host": plan.is_host, "is_auditor": plan.is_auditor}
            self.participants_by_name[name] = self.start_participant(
                index, behaviors=(PaceDevice(plan.compute_ms), *plan.behaviors), name=name, **roles
            )
            resources = self.participants_by_name[name].resources
            resources.certificate_store = self.certificate_stores[name]
            return
        try:
            self.start_node(name)
        except Exception as error:
            self._restart_after_error(name, error)

    def serve_node(self, name, node, process):
        async def run_node():
            try:
                await node.run()
            except* SnapshotCopiedError:
                self.restart_on_snapshot(name)
            except* Exception as error:
                self._restart_after_error(name, error)

        if isinstance(node, Referee):
            node.engine.pace = lambda job: self.configuration.referee_compute_ms / 1000
        # Monotonic clocks of different processes have unrelated origins.
        process.monotonic_offset_seconds = self.loop.random.choice([0, 10, 100_000])
        service = self.monitor.watch_node(name, node)
        self.network.attach(name, service, process)
        process.start(run_node())
        if self.gateways:
            self.gateways.start_gateways(name, service.watch_gateway)

    def _tolerates_error(self, name, error):
        return name == self.monitor.faulty_name and not is_memory_exhausted(error)

    def _restart_after_error(self, name, error):
        """Act as the supervisor of a node that exits on a failing disk or on a wrong value."""
        is_disk_error = isinstance(_find_first_error(error), StorageError)
        if is_disk_error and name in self.monitor.replies.failing_disk_names:
            self.monitor.counts["exit_on_failing_disk"] += 1
        elif self._tolerates_error(name, error):
            self.monitor.counts["exit_on_wrong_value"] += 1
        else:
            raise error
        logger.info("%s exits: %r", name, error)
        self.kill_process(name, loses_power=False)
        self.schedule_restart(name)

    def schedule_restart(self, name):
        supervisor = self.loop.create_process("supervisor")
        supervisor.call(self.loop.call_later, RESTART_DELAY_MS / 1000, self.start_process, name)

    def find_leader(self):
        """Return the name of the live replica that leads the highest term, or None."""
        logs = {name: self.nodes[name].log for name in self.replica_names if name in self.nodes}
        terms = {}
        for name, log in logs.items():
            # Such a replica sends nothing more, and exits at its own next read.
            with suppress(CorruptMemoryError):
                if log.is_leader:
                    terms[name] = log.term
        return max(terms, key=terms.get, default=None)

    async def submit_order(self, action):
        if isinstance(action, Revoke):
            self.monitor.replies.eligible_indexes.difference_update(action.participant_indexes)
        async with self._order_lock:
            self._order_count += 1
            order = self.keyed_run.owner_key.sign(self.run.run_id, Order(self._order_count, action))
            await self._owner_session.call_replica(SUBMIT_ORDER, OrderRequest(order))

    async def limit_duration(self, awaitable, description):
        """Raise a violation of progress unless `awaitable` ends within the timeout."""
        done, _ = await asyncio.wait(
            [asyncio.ensure_future(awaitable)], timeout=PROGRESS_TIMEOUT_MS / 1000
        )
        if not done:
            await self.report_stall(description)
        return done.pop().result()

    async def report_stall(self, description):
        status = await self.create_session("owner").call_replica(GET_STATUS, Read())
        blockers = status.waiting_for, status.finality_waiting_for
        raise ViolationError("progress", f"timeout while waiting for {description}: {blockers}")

    async def wait_for_ledger(self, condition, description):
        await self.limit_duration(self.monitor.changes.wait_until(condition, None), description)

    async def check_progress(self):
        """With no fault left, every reliable host contributes again, and the run ends cleanly."""
        await self.check_contributions()
        await self.limit_duration(self.submit_order(EndRun()), "the order to end the run")
        await self.wait_for_ledger(lambda: self.monitor.state.is_run_complete, "the last round")

    async def check_contributions(self):
        timeline, plans = self.monitor.timeline, list(enumerate(self.configuration.participants))
        enrolled = self.monitor.state.participants
        await self.wait_for_ledger(
            lambda: enrolled.keys() >= {*self.participant_indexes.values()}, "every enrollment"
        )
        # An audit that only silent auditors may run waits until the owner revokes them.
        if silent_indexes := tuple(index for index, plan in plans if plan.stops_auditing):
            await self.limit_duration(self.submit_order(Revoke(silent_indexes)), "a revocation")
        host_indexes = {index for index, plan in plans if plan.is_host and plan.is_reliable}
        first_round = len(timeline.attempts)

        def have_all_contributed():
            new_attempts = itertools.chain(*timeline.attempts[first_round:])
            return not host_indexes.difference(*(attempt.slots for attempt in new_attempts))

        await self.wait_for_ledger(have_all_contributed, f"updates of hosts {host_indexes}")

    async def check_completion(self):
        """The last round becomes final, equivocators are convicted, and copies are repaired."""
        monitor = self.monitor
        await self.wait_for_ledger(lambda: monitor.state.is_run_complete, "the end of the run")
        for (slot, index), header_holders in list(monitor.replies.header_holders.items()):
            has_lost_data = monitor.durability.has_lost_data
            if sum(not all(map(has_lost_data, names)) for names in header_holders.values()) > 1:
                await self.wait_for_ledger(
                    lambda key=(index, slot): monitor.timeline.covers_equivocation(*key),
                    f"the conviction of {index} for two headers of {slot}",
                )
        await self.wait_for_ledger(
            lambda: not monitor.timeline.list_due_probations(),
            "the start of every due probation",
        )
        await check_final_audits(self)
        await check_presumed_passes(self)
        await self.wait_for_repair()

    async def wait_for_repair(self):
        await self.wait_until_healthy(self._find_defect, "repair")

    async def wait_until_healthy(self, find_defect, promise):
        for _ in range(PROGRESS_TIMEOUT_MS // POLL_INTERVAL_MS):
            if not (defect := find_defect()):
                return
            await asyncio.sleep(POLL_INTERVAL_MS / 1000)
        raise ViolationError(promise, defect)

    def _find_defect(self):
        expected = self.monitor.state
        for name in self.node_names:
            if name in self.destroyed_names:
                continue
            node = self.nodes.get(name)
            if node is None or node.service.get_position() != expected.position:
                return f"{name} is behind {expected.position}"
            if name in self.replica_names and node.state != expected:
                is_faulty = name == self.monitor.faulty_name
                require_condition(is_faulty, "P5", "%s has another state", name)
                return f"{name} has not rebuilt its state"
            if defect := self.monitor.durability.find_missing_data(name, ignores_damage=True):
                return defect
        return None
