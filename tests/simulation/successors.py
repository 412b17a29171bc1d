"""`hand-over`, `backup` and `restore` of a simulated run, with the owner's production code.

Their successor then runs as a second simulation. See checkers/inheritance.py for what it inherits.
"""

import asyncio
import dataclasses
import shutil
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from functools import partial
from itertools import count
from types import SimpleNamespace
from unittest.mock import patch

from roundledger.owner.directory import ClusterUrls, RunDirectory
from roundledger.owner.ordering.orders import submit_signed_orders
from roundledger.owner.ordering.signing import Owner, create_owner_directory
from roundledger.owner.recovery.archive_source import download_archive_source
from roundledger.owner.recovery.backup import write_backup
from roundledger.owner.recovery.history import recover_history, select_round
from roundledger.owner.recovery.restore import Restoration
from roundledger.owner.recovery.sources import Source, open_source, verify_own_certificate
from roundledger.owner.setup.creation import create_run, format_run_file
from roundledger.owner.setup.placement import plan_placement
from roundledger.owner.setup.settings import ClusterSettings, RunSettings, TrainingSettings
from roundledger.owner.succession import handover
from roundledger.protocol.beacon import SEGMENT_LENGTH
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.orders import HandOver, Resume
from roundledger.protocol.replies import NotFoundError, RequestError
from roundledger.server.config import NodeDirectory, write_manifest
from roundledger.storage.local_files import write_file
from roundledger.verify.exporting.export_directory import ExportDirectory
from tests.simulation.checkers import require_condition, require_equal
from tests.simulation.checkers.inheritance import check_successor
from tests.simulation.faults import FAULTS
from tests.simulation.injector import FaultInjector
from tests.support.runs import KeyedRun, derive_seed

# Shorter than many faults, so that commands fail and are repeated.
COMMAND_TIMEOUT_MS = 1_000
MAX_FAULT_SECONDS = 8
# The refusals of `restore` that `--round` answers.
DISPUTE_REFUSAL = "is open in the surviving"
ROUND_REFUSALS = DISPUTE_REFUSAL, "no source has a certificate after", "no source has the weights"


class Succession:
    """The owner's run directory of a simulated run. Its addresses are never contacted."""

    def __init__(self, simulation, root):
        self.simulation, self.root = simulation, root
        simulation.serves_optimizer = True
        manifest, configuration = simulation.run.manifest, simulation.configuration
        cluster = ClusterSettings(
            machines=("server.invalid",),
            replica_count=configuration.replica_count,
            aggregator_count=manifest.aggregator_count,
            copy_count=len(manifest.stripe_groups[0]),
            referee_count=configuration.referee_count,
            beacon_length=4 * SEGMENT_LENGTH,
        )
        settings = RunSettings(training=TrainingSettings(text_file="dataset.txt"), cluster=cluster)
        directory = RunDirectory(root / "run")
        write_file(directory.run_file_path, format_run_file(settings).encode())
        write_file(directory.path / "dataset.txt", simulation.keyed_run.text)
        urls = plan_placement(cluster, manifest.recipe.stripe_count).build_urls()
        ClusterUrls(1, False, urls).write(directory.urls_path)
        write_manifest(directory.path, simulation.run)
        participant_count = len(configuration.participants)
        create_owner_directory(directory.owner_path, derive_seed("owner"), participant_count, 0)
        self.owner = Owner(directory.path)

    def create_session(self):
        session = self.simulation.create_session("owner")
        session.retry_timeout_ms = COMMAND_TIMEOUT_MS
        return session

    def build_configuration(self, successor, inherited_indexes):
        """Return that of the same participants and settings in the run of the owner `successor`."""
        simulation, directory, manifest = (
            self.simulation,
            successor.directory,
            successor.run.manifest,
        )
        replicas = [directory.get_node_directory(name) for name in manifest.list_replica_names()]
        keys = [item.read_replica_keys()[0] for item in replicas]
        [beacon], text = replicas[0].read_beacons(), simulation.keyed_run.text
        plans = (
            plan if index in inherited_indexes else dataclasses.replace(plan, process_count=0)
            for index, plan in enumerate(simulation.configuration.participants)
        )
        return dataclasses.replace(
            simulation.configuration,
            keyed_run=KeyedRun(successor.run, text, successor.key, keys, beacon, directory),
            participants=tuple(plans),
            policy=manifest.policy,
            stripe_groups=manifest.stripe_groups,
        )


@contextmanager
def isolate_owner(root):
    """Make new keys reproducible, keep all files within `root`, and let no ancestor answer."""
    seeds = map(partial(derive_seed, "successor"), count())
    with (
        patch("roundledger.owner.setup.unsigned_run.generate_seed", seeds.__next__),
        patch("roundledger.owner.ordering.signing.find_state_home", lambda: root / "state"),
        patch("roundledger.verify.evidence.ancestry._fetch_parent", return_value=None),
    ):
        yield


async def start_successor(simulation):
    """As each command of the owner does, submit the inherited orders before any other."""
    holder = NodeDirectory(simulation.keyed_run.directory.owner_path)
    await submit_signed_orders(
        simulation.create_session("owner"), holder.read_initial_orders(simulation.run)
    )
    if simulation.monitor.state.is_paused:
        await simulation.submit_order(Resume())


class _SuccessorPlannedError(Exception):
    """Interrupts `create_run` where it would end the predecessor on another event loop."""


class HandOverSuccession(Succession):
    _parent = None

    async def run_under_faults(self):
        simulation = self.simulation
        await simulation.check_contributions()
        await simulation.wait_for_ledger(lambda: simulation.monitor.state.final_round, "finality")
        injector = FaultInjector(simulation, random := simulation.create_random())
        command = simulation.loop.create_process("owner").start(self._repeat_command(random))
        faults, tasks = random.sample(FAULTS, random.choice([1, 3, 8])), []
        end_seconds = simulation.loop.time() + MAX_FAULT_SECONDS
        while not command.done() and simulation.loop.time() < end_seconds:
            process = simulation.loop.create_process("faults")
            tasks.append(process.start(random.choice(faults)(injector)))
            await asyncio.sleep(random.expovariate(2))
        injector.healed.set()
        await simulation.limit_duration(asyncio.gather(command, *tasks), "the hand-over")

    async def _repeat_command(self, random):
        """The owner repeats it after each failure, and also after interrupting it."""
        while True:
            try:
                async with asyncio.timeout(random.choice([random.uniform(0, 3), None])):
                    return await self._run_command()
            except (RequestError, TimeoutError):
                pass
            except ConfigurationError as error:
                if "has an advisory" in str(error) and self.simulation.monitor.state.advisories:
                    self.simulation.monitor.counts["hand_over_refused_for_an_advisory"] += 1
                    return None
                is_transient = isinstance(error.__cause__, RequestError) or "dispute" in str(error)
                require_condition(is_transient, "hand-over", "it was refused: %s", error)
            self.simulation.monitor.counts["repeated_hand_over"] += 1
            await asyncio.sleep(random.uniform(0, 0.5))

    async def _run_command(self):
        def interrupt_creation(successor):
            raise _SuccessorPlannedError(successor)

        async def issue_actions(_session, _owner, actions):
            await asyncio.shield(self.simulation.submit_order(*actions))

        session = self.create_session()
        self._settings, _ = await handover.fetch_successor_draft(session, self.owner)
        try:
            self._create_run(interrupt_creation)
        except _SuccessorPlannedError as planned:
            [successor] = planned.args
        with ExitStack() as stack:
            stack.enter_context(
                patch.object(handover, "open_session", lambda _: nullcontext(session))
            )
            stack.enter_context(patch.object(handover, "issue_actions", issue_actions))
            with patch.object(handover.asyncio, "run", lambda coroutine: coroutine):
                coroutine = handover.Predecessor(self.owner).end_run(successor)
            self._parent = await coroutine
        self._log_index = len(self.simulation.monitor.log)

    def _create_run(self, end_run):
        predecessor = SimpleNamespace(owner=self.owner, end_run=end_run)
        return create_run(self.root / "successor", self._settings, predecessor=predecessor)

    def create_successor(self):
        if self._parent is None:
            return None
        monitor = self.simulation.monitor
        successor = self._create_run(lambda _: self._parent)
        [first_index, *_] = (
            index
            for index, state in enumerate(monitor.timeline.states)
            if state.is_run_complete
            and any(isinstance(item.action, HandOver) for item in state.terms.applied_orders)
        )
        link = successor.run.manifest.parent
        require_equal(link.round_number, monitor.state.final_round, "hand-over", "its round")
        indexes = check_successor(monitor, successor, (first_index, self._log_index))
        return self.build_configuration(successor, indexes)


async def hand_over_run(simulation):
    await simulation.succession.run_under_faults()


class RestoreSuccession(Succession):
    """The run goes on after its loss is recorded, which shows the rounds that a restore lacks."""

    def __init__(self, simulation, root):
        super().__init__(simulation, root)
        self._backup_lock = asyncio.Lock()
        # Of the latest backup that succeeded, and of what survives the latest loss.
        self._report = self._loss = None
        # Whether a later backup has started. It may store a certificate without its weights.
        self._is_incomplete = False

    async def update_backup(self, timeout_seconds=None):
        """It may fail, or be interrupted, and must then leave the earlier backup usable."""
        counts = self.simulation.monitor.counts
        async with self._backup_lock:
            if not self.simulation.monitor.state.final_round:
                return
            self._is_incomplete = True
            try:
                async with asyncio.timeout(timeout_seconds):
                    session, path = self.create_session(), self.root / "backup"
                    self._report = await write_backup(session, self.owner, path)
                self._is_incomplete = False
            except (RequestError, TimeoutError):
                counts["failed_backup"] += bool(self._report)
            except ConfigurationError as error:
                require_condition("no final round" in str(error), "backup", "%s", error)

    def record_loss(self, random):
        if not self._report:
            return
        simulation = self.simulation
        shutil.rmtree(path := self.root / "surviving-backup", ignore_errors=True)
        shutil.copytree(self.root / "backup", path)
        stores = random.sample(list(simulation.certificate_stores.values()), random.randint(0, 1))
        self._loss = SimpleNamespace(
            archive=simulation.archive and _SurvivingArchive(simulation.archive, random),
            certificates=[item.certificate for item in stores if item.certificate],
            is_incomplete=self._is_incomplete,
            log_index=len(simulation.monitor.log),
            report=self._report,
        )

    async def require_loss(self):
        while not self._loss:
            await self.update_backup()
            self.record_loss(self.simulation.create_random())

    def _open_sources(self, owner):
        run, loss = owner.run, self._loss
        sources = [open_source(owner.directory.path, owner, print)]
        sources += (
            Source("a volunteer", [verify_own_certificate(i, run)]) for i in loss.certificates
        )
        with suppress(NotFoundError):  # The archive is still empty.
            ledger = ExportDirectory(self.root / "archive", run)
            sources += [download_archive_source(loss.archive, ledger)] if loss.archive else []
        return sources

    def create_successor(self):
        monitor, loss, notes = self.simulation.monitor, self._loss, []
        owner = Owner(self.root / "surviving-backup")
        sources = self._open_sources(owner)
        history = recover_history(owner.run, sources)
        require_equal(history.problems, [], "restore", "the problems of its sources")
        first_index = history.state.log_index
        entries = list(history.ledger.iterate_entries())
        require_condition(entries == monitor.log[: len(entries)], "restore", "another ledger")
        is_complete = loss.report.log_index <= first_index <= loss.log_index
        require_condition(is_complete, "restore", "its ledger ends at %d", first_index)
        restoration = Restoration(owner, sources, history, notes.append)

        def restore_round(number):
            settings = restoration.build_settings(number)
            return restoration.create_successor(self.root / "successor", settings, number)

        try:
            successor = restore_round(number := select_round(history))
            expected = max(loss.report.round_number, *(item.last_round for item in sources))
            require_equal(number, expected, "restore", "its round")
        except ConfigurationError as error:
            is_expected = any(phrase in str(error) for phrase in ROUND_REFUSALS)
            if not (loss.archive or loss.certificates or loss.is_incomplete):
                is_expected = DISPUTE_REFUSAL in str(error)
            require_condition(is_expected, "restore", "it was refused: %s", error)
            monitor.counts["restore_of_the_backups_round"] += 1
            number = max(item.round_number for item in sources[0].checkpoints)
            require_condition(number >= loss.report.round_number, "backup", "it lost its weights")
            successor = restore_round(number)
        has_optimizer = not any("optimizer state" in note for note in notes)
        monitor.counts["restore_with_an_older_optimizer"] += not has_optimizer
        indexes = check_successor(monitor, successor, (first_index, loss.log_index), has_optimizer)
        return self.build_configuration(successor, indexes)


class _SurvivingArchive:
    """The objects of one moment, perhaps after a power loss, for an ordinary event loop."""

    def __init__(self, archive, random):
        archive = archive.copy_objects()
        if random.random() < 0.5:
            archive.lose_power(random)
        self._objects = archive.objects

    async def read_object(self, key, max_bytes):
        return self._objects[key][: max_bytes + 1] if key in self._objects else None

    async def list_keys(self, prefix):
        return sorted(key for key in self._objects if key.startswith(prefix))


async def back_up_run(injector):
    injector.record_fault("owner_backup")
    timeout_seconds = injector.random.choice([injector.random.uniform(0, 0.3), None, None])
    await injector.simulation.succession.update_backup(timeout_seconds)


async def lose_run(injector):
    injector.record_fault("loss_of_the_run")
    injector.simulation.succession.record_loss(injector.random)


async def require_lost_run(simulation):
    await simulation.limit_duration(simulation.succession.require_loss(), "a backup")
