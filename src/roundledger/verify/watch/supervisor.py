"""Connects watchers to a run and then to its successors, and keeps their state directory."""

import asyncio
import logging
import secrets
from collections import Counter
from collections.abc import Sequence
from contextlib import AsyncExitStack
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from random import SystemRandom
from typing import cast

from roundledger.client.calls.connection import Connection, connect_run, find_added_replicas
from roundledger.client.calls.nodes import apply_node_orders
from roundledger.client.download.weights_cache import WeightsCache
from roundledger.client.duties.context import RunResources
from roundledger.client.execution.memory_budget import PROCESS_BYTES, plan_memory
from roundledger.ledger.related_runs.ancestors import list_ancestor_statuses
from roundledger.network.runtime import read_memory_limit_bytes
from roundledger.network.tls import ServerTrust
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import GET_RUN
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import NamedRecord, Record
from roundledger.protocol.errors import ConfigurationError, ForkError, RoundledgerError
from roundledger.protocol.manifest import ParentLink
from roundledger.protocol.orders import HandOver
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.replies import UnavailableError, WrongNodeError
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import KEY_SEED_BYTES, KeySeed, PublicKey, verify_signature
from roundledger.protocol.upload_credentials import format_witness_credential
from roundledger.protocol.witnessing import WitnessKey
from roundledger.storage.disk import FileDisk, StorageError
from roundledger.storage.installed_programs import import_release, verify_installed_program
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.storage.stamps import Stamp
from roundledger.training.program import format_gib
from roundledger.training.registry import load_program
from roundledger.verify.checkpoints.checkpoint_files import LoadedCheckpoint
from roundledger.verify.checkpoints.model_card import describe_ancestry
from roundledger.verify.downloads import fetch_ledger_notice
from roundledger.verify.evidence.ancestry import AncestorSources, fetch_ancestry
from roundledger.verify.evidence.closings import SignedClosing, fetch_closings, find_closing
from roundledger.verify.evidence.proof_files import write_proof_file
from roundledger.verify.watch.feed import ProvedForkError
from roundledger.verify.watch.following import follow_ledger
from roundledger.verify.watch.sampler import Sampler
from roundledger.verify.watch.stored_findings import (
    StoredFinding,
    get_finding_path,
    read_finding,
    write_finding,
)
from roundledger.verify.watch.tensor_check import WrongResultError, estimate_check_bytes
from roundledger.verify.watch.watcher import (
    STAMP_NAME,
    Depth,
    Watcher,
    WatchSettings,
    read_checked_round,
)

KEY_NAME = "witness.key"
LOCATION_NAME = "location.bin"
RETRY_DELAY_MS = 2_000
# A restore is noticed only once a call has failed for this long.
RETRY_TIMEOUT_MS = 5_000
COUNTER_NAMES = (
    *("entries", "draws", "unchecked_draws"),
    *("checked_rounds", "checked_deltas", "checked_sums", "checked_steps"),
    *("samples", "failed_samples", "dropped_samples", "fakes", "fake_reports"),
    *("cosignatures", "forks", "violations", "lost_rounds", "skipped_rounds", "failed_attempts"),
)

logger = logging.getLogger(__name__)


class _KeyFile(Record, frozen=True):
    name: str
    seed: KeySeed


class _ServersChangedError(Exception):
    """The connection names replicas that the ledger has replaced."""


class _UncheckedRoundsError(UnavailableError):
    """A successor answers, but the watched run, which it continues at a later round, does not."""


class _Location(NamedRecord, frozen=True, kw_only=True):
    # They know the replicas that the owner adds.
    aggregator_urls: tuple[str, ...] = ()
    owner_key: PublicKey
    # Those that were followed, in order. The last one is the current run.
    run_ids: tuple[Digest, ...]
    # Of the current run's replicas.
    urls: tuple[str, ...]


def load_witness_key(directory: Path, name: str | None = None) -> WitnessKey:
    """With `name`, create the key if the directory has none."""
    if not (path := directory / KEY_NAME).exists():
        if name is None:
            raise ConfigurationError(f"{path} does not exist; run `roundledger witness-key` first")
        WitnessKey(name, seed := secrets.token_bytes(KEY_SEED_BYTES))
        Stamp(FileDisk(directory), STAMP_NAME).renew()
        write_record_file(path, "witness-key", _KeyFile(name, seed), is_secret=True)
    stored = read_record_file(path, "witness-key", _KeyFile, is_secret=True)
    if name not in (None, stored.name):
        raise ConfigurationError(f"{path} is the key of witness {stored.name}, not {name}")
    return WitnessKey(stored.name, stored.seed)


def check_witness_directory(directory: Path, *, is_moved: bool) -> None:
    """Refuse a copy, which may lack cosignatures, unless the user declares it the latest."""
    stamp = Stamp(FileDisk(directory), STAMP_NAME)
    if is_moved:
        stamp.renew()
    elif not stamp.is_original():
        raise ConfigurationError(
            f"{directory} is a copy, which may lack checkpoints that its key has cosigned. If you "
            "copied all of it after the witness had stopped for good, pass --moved once. Otherwise "
            "create a new key in a new directory"
        )


@dataclass(frozen=True)
class SupervisorSettings:
    watch: WatchSettings
    # Per round.
    sample_count: int = 1
    device: str = "cpu"
    # After a finding, wait for a successor instead of raising.
    outlives_findings: bool = False
    ancestors: AncestorSources = field(default_factory=AncestorSources)
    # Go on without an earlier run that does not answer.
    skip_ancestors: bool = False
    # A machine that cannot execute samples fails the check.
    requires_samples: bool = False


class Supervisor:
    def __init__(
        self, url: str, owner_key: PublicKey, directory: Path, settings: SupervisorSettings
    ) -> None:
        self.counts = Counter(dict.fromkeys(COUNTER_NAMES, 0))
        self.disk = FileDisk(directory)
        self.watcher: Watcher | None = None
        self.finding: StoredFinding | None = None
        # What kept a requested check from finishing, although the watcher went on.
        self.failures: list[RoundledgerError] = []
        self._has_earlier_advisory = False
        self._start: LoadedCheckpoint | None = None
        self._is_current = False
        self._reported_round = 0
        # That of the ledger's latest order about servers, when the connection was made.
        self._node_order_number = 0
        self._url = url
        self._added_urls: list[str] = []
        # Where a successor's manifest locates the watched run.
        self._parent_urls: list[str] = []
        self._directory = directory
        self._settings = settings
        self._location = _Location(owner_key=owner_key, run_ids=(), urls=())
        if (path := directory / LOCATION_NAME).exists():
            self._location = read_record_file(path, "watched-run", _Location)
        if self._location.owner_key != owner_key:
            raise ConfigurationError(f"{directory} watches the run of another owner key")
        if run_ids := self._location.run_ids:
            self._record_finding(read_finding(get_finding_path(directory, run_ids[-1])))

    @property
    def has_advisory(self) -> bool:
        return self._has_earlier_advisory or bool(self.watcher and self.watcher.has_advisory)

    def collect_metrics(self) -> dict[str, float]:
        values: dict[str, float] = {f"{name}_total": count for name, count in self.counts.items()}
        values |= {"is_current": self._is_current, "is_stopped": bool(self.finding)}
        if watcher := self.watcher:
            state = watcher.state
            values |= {
                "log_index": state.log_index,
                "final_round": state.final_round,
                "checked_round": watcher.checked_round,
                "convictions": len(state.convictions),
                "advisories": len(watcher.warnings),
                "rollbacks": state.epoch,
            }
        return {f"roundledger_watch_{name}": value for name, value in values.items()}

    async def run(self, start: LoadedCheckpoint | None = None) -> None:
        """`start` is the verified checkpoint from which a new state directory begins.

        With `is_once`, return at the end of the latest run, and raise if it does not answer.
        """
        self._start = start
        if start and not self._location.run_ids:
            self._location = _Location(
                owner_key=self._location.owner_key, run_ids=(start.run.run_id,), urls=()
            )
        if start and start.run.run_id not in self._location.run_ids:
            raise ConfigurationError(f"{self._directory} does not watch the checkpoint's run")
        last_message = None
        while True:
            try:
                if await self._follow_run():
                    return await self._check_ancestors(cast(Watcher, self.watcher))
                continue
            except _ServersChangedError:
                continue
            except UnavailableError as error:
                self._is_current, failure = False, error
            try:
                if await self._find_successor(self._list_urls()) or await self._find_new_replicas():
                    continue
            except _UncheckedRoundsError as error:
                if await self._find_new_replicas():
                    continue
                failure = error
            if self.finding and not self._settings.outlives_findings:
                raise self.finding.build_error()
            if self._settings.watch.is_once:
                raise failure
            self.counts["failed_attempts"] += not self.finding
            if str(failure) != last_message:
                logger.warning("retrying: %s", last_message := str(failure))
            await asyncio.sleep(RETRY_DELAY_MS / 1000)

    async def _check_ancestors(self, watcher: Watcher) -> None:
        """Their ledgers can have an advisory that the watched one has yet to log."""
        settings, logged = self._settings, list_ancestor_statuses(watcher.state)
        ancestry = await fetch_ancestry(watcher.run.manifest, settings.ancestors, logged=logged)
        self._has_earlier_advisory |= ancestry.has_advisory
        self.failures += ancestry.list_failures(allows_silence=settings.skip_ancestors)
        for text in describe_ancestry(ancestry):
            logger.info("%s", text)

    def _list_urls(self) -> list[str]:
        return list(
            dict.fromkeys((*self._location.urls, *self._added_urls, *self._parent_urls, self._url))
        )

    async def _find_new_replicas(self) -> bool:
        """The owner may have replaced every known one while this watcher was stopped or cut off."""
        location = self._location
        if not location.aggregator_urls:
            return False
        trust = ServerTrust(location.owner_key, system_roots=True)
        urls = await find_added_replicas(location.aggregator_urls, trust, location.run_ids[-1])
        self._added_urls, has_new_url = urls, not set(urls) <= set(self._list_urls())
        return has_new_url

    async def _connect_run(self, stack: AsyncExitStack) -> Connection:
        run_id = self._location.run_ids[-1] if self._location.run_ids else None
        context = connect_run(
            self._list_urls(),
            self._location.owner_key,
            run_id=run_id,
            system_roots=True,
            retry_timeout_ms=RETRY_TIMEOUT_MS,
        )
        try:
            connection = await stack.enter_async_context(context)
        except RoundledgerError as error:
            if not self._location.urls:  # The URL or the key may be wrong.
                raise
            raise UnavailableError(str(error)) from error
        if run_id not in (None, connection.run.run_id):
            raise WrongNodeError(f"{connection.reached_url} serves another run")
        return connection

    async def _follow_run(self) -> bool:
        """Return True at the end of `is_once`, and False after a hand-over."""
        owner_key = self._location.owner_key
        async with AsyncExitStack() as stack:
            connection = await self._connect_run(stack)
            watcher = self.watcher = self.watcher or await self._create_watcher(connection)
            await self._save_location(connection)
            if self.finding:
                notice = await fetch_ledger_notice(connection.session, watcher.run)
            else:
                await self._check_ledger(watcher, connection)
                notice = watcher.notice or await fetch_ledger_notice(
                    connection.session, watcher.run
                )
        if not (notice.handover or self.finding):
            return True
        if notice.handover:
            order = verify_signature(watcher.run.run_id, notice.handover, owner_key)
            if await self._find_successor(urls := cast(HandOver, order.action).replica_urls):
                return False
            if not self.finding:
                raise UnavailableError(f"the run's successor at {urls[0]} does not answer yet")
        raise UnavailableError("only a successor that inherits no false result will be watched")

    async def _check_ledger(self, watcher: Watcher, connection: Connection) -> None:
        try:
            fetch_names = partial(_fetch_referee_names, connection)
            await follow_ledger(watcher, connection.session, self._record_progress, fetch_names)
        except (ForkError, WrongResultError) as error:
            is_fork = isinstance(error, ForkError)
            finding = StoredFinding(
                false_round=None if is_fork else watcher.current_round, message=str(error)
            )
            proof_path = self._directory / f"fork-{watcher.run.run_id.hex()[:16]}.proof"
            if isinstance(error, ProvedForkError):
                finding = StoredFinding(
                    message=f"{error} `roundledger verify {proof_path}` proves that."
                )
            try:
                await asyncio.to_thread(self._store_finding, watcher.run.run_id, finding)
                if isinstance(error, ProvedForkError):
                    await asyncio.to_thread(write_proof_file, proof_path, error.evidence)
            except (OSError, StorageError) as write_error:
                logger.error("a restart can lose the following finding: %s", write_error)
            self._record_finding(finding)
            if not self._settings.outlives_findings:
                raise finding.build_error() from error

    def _store_finding(self, run_id: Digest, finding: StoredFinding) -> None:
        write_finding(get_finding_path(self._directory, run_id), finding)
        if self._settings.watch.is_witness:  # An earlier copy of the directory lacks the finding.
            Stamp(self.disk, STAMP_NAME).renew()

    def _record_finding(self, finding: StoredFinding | None) -> None:
        self.finding = finding
        if finding:
            self.counts["forks" if finding.false_round is None else "violations"] += 1
            if self._settings.outlives_findings:
                logger.error("%s", finding.message)

    def _record_progress(self, is_current: bool) -> bool:
        """Return whether there is nothing more to check in this run."""
        watcher, self._is_current = cast(Watcher, self.watcher), is_current
        if watcher.checked_round != self._reported_round:
            self._reported_round = watcher.checked_round
            logger.info("checked up to the final round %d", watcher.checked_round)
        elif not (is_current or watcher.checked_round):
            logger.info("applied the ledger up to the final round %d", watcher.state.final_round)
        if is_current and (number := watcher.state.nodes.last_number) != self._node_order_number:
            self._node_order_number = number
            raise _ServersChangedError
        if watcher.notice and watcher.notice.handover:
            # No sample delays a witness's cosignatures.
            is_sampling = watcher.sampler and not (
                watcher.sampler.is_idle or watcher.settings.is_witness
            )
            return (
                is_current
                and watcher.state.is_run_complete
                and (watcher.settings.is_once or not is_sampling)
            )
        return is_current and watcher.settings.is_once

    async def _create_watcher(self, connection: Connection) -> Watcher:
        run, settings, start = connection.run, self._settings.watch, self._start
        if len(self._location.run_ids) > 1:
            settings = replace(settings, start_round=0)
        check_bytes = _fit_tensor_check(run.manifest.recipe, settings.depth)
        sampler = await asyncio.to_thread(self._create_sampler, connection, check_bytes)
        watcher = Watcher(run, self.disk, settings, self.counts, sampler)
        if settings.is_witness:
            key = load_witness_key(self._directory)
            watcher.fakes.credential = format_witness_credential(run, key)
        await watcher.load_progress(start if start and start.run == run else None)
        logger.info("watching run %s", run.run_id.hex())
        return watcher

    def _create_sampler(self, connection: Connection, check_bytes: int) -> Sampler | None:
        """Return None if this machine lacks the program or the memory, or fails the self-test."""
        run, settings = connection.run, self._settings
        manifest = run.manifest
        if not settings.sample_count:
            return None
        try:
            import_release(manifest.recipe.program.name)
            program = load_program(manifest.recipe, settings.device)
            budget = plan_memory(program, 1, None, other_bytes=check_bytes)
            cache = WeightsCache(manifest.recipe, budget.cache_bytes)
            resources = RunResources(run, connection.published_urls, cache, program.device)
            digests = manifest.program_digest, manifest.extensions.self_test_digests
            verify_installed_program(resources.program, *digests)
        except RoundledgerError as error:
            logger.warning("not checked: samples and fraud proofs, because %s", error)
            if settings.requires_samples:
                self.failures.append(UnavailableError(f"cannot execute --samples: {error}"))
            return None
        return Sampler(resources, settings.sample_count, SystemRandom(), self.counts)

    async def _save_location(self, connection: Connection) -> None:
        run, published = connection.run, connection.published_urls
        names = NodeRole.REPLICA.select_names(published)
        urls = connection.reached_url, *(published[name] for name in names)
        location = _Location(
            aggregator_urls=tuple(
                map(published.__getitem__, NodeRole.AGGREGATOR.select_names(published))
            ),
            owner_key=self._location.owner_key,
            run_ids=tuple(dict.fromkeys((*self._location.run_ids, run.run_id))),
            urls=tuple(sorted(set(urls))),
        )
        path = self._directory / LOCATION_NAME
        if location != self._location:
            await asyncio.to_thread(write_record_file, path, "watched-run", location)
        self._location = location

    async def _find_successor(self, urls: Sequence[str]) -> bool:
        """Switch to a run at `urls` that continues one of those that were followed.

        Also return True if it names further URLs of the watched run, which has unchecked rounds.
        """
        known_ids = self._location.run_ids
        for url in urls if known_ids else ():
            try:
                async with connect_run(
                    url, self._location.owner_key, system_roots=True, retry_timeout_ms=0
                ) as connection:
                    parent = connection.run.manifest.parent
                    if parent is None or connection.run.run_id in known_ids:
                        continue
                    if self._inherits_false_result(parent):
                        continue
                    closing = find_closing(await fetch_closings(connection.session), known_ids[-1])
                    if parent.run_id in known_ids or closing:
                        await self._approach_successor(connection, parent, closing)
                        return True
            except _UncheckedRoundsError:
                raise
            except RoundledgerError:
                continue
        return False

    async def _approach_successor(
        self, connection: Connection, parent: ParentLink, closing: SignedClosing | None
    ) -> None:
        """Leave unchecked rounds behind only if their run is closed and gone, or has a finding."""
        run_id, checked_round = self._location.run_ids[-1], await self._read_checked_round()
        lost_count = skipped_count = 0
        if parent.run_id == run_id:
            lost_count, skipped_count = (
                checked_round - parent.round_number,
                parent.round_number - checked_round,
            )
            if not lost_count and (old := self.watcher) and old.state.final_round == checked_round:
                digest = old.state.build_checkpoint(old.state.final_commit).compute_digest()
                lost_count = int(digest != parent.checkpoint_digest)
        elif closing and parent.run_id not in self._location.run_ids:
            skipped_count = max(0, closing.body.final_round - checked_round) + parent.round_number
        if skipped_count > 0:
            known_urls, manifest = self._list_urls(), connection.run.manifest
            if not self.finding and (
                urls := [i for i in manifest.parent_urls if i not in known_urls]
            ):
                self._parent_urls += urls
                return
            message = (
                f"not checked: {skipped_count} final rounds between round {checked_round} of run "
                f"{run_id.hex()} and its successor"
            )
            if not (closing or self.finding or self._settings.skip_ancestors):
                raise _UncheckedRoundsError(
                    f"{message}, because that run does not answer; pass --skip-ancestors if its "
                    "servers are gone"
                )
            self.counts["skipped_rounds"] += skipped_count
            logger.warning("%s", message)
            if not self._settings.skip_ancestors:
                self.failures.append(UnavailableError(message))
        if lost_count > 0:
            self.counts["lost_rounds"] += lost_count
            logger.warning("the owner's new run gives up %d final rounds", lost_count)
        else:
            self._has_earlier_advisory = self.has_advisory
        await self._switch_run(connection)

    async def _read_checked_round(self) -> int:
        if self.watcher and self.watcher.checked_round:
            return self.watcher.checked_round
        run_id, start = self._location.run_ids[-1], self._start
        stored_round = await asyncio.to_thread(read_checked_round, self.disk, run_id)
        return stored_round or (start.round_number if start and start.run.run_id == run_id else 0)

    def _inherits_false_result(self, parent: ParentLink) -> bool:
        """A run between the watched one and `parent` can have passed it on."""
        if self.finding is None or self.finding.false_round is None:
            return False
        if parent.run_id == self._location.run_ids[-1]:
            return parent.round_number >= self.finding.false_round
        return parent.run_id not in self._location.run_ids

    async def _switch_run(self, connection: Connection) -> None:
        await self._save_location(connection)
        if self.watcher and self.watcher.sampler:
            self.counts["dropped_samples"] += self.watcher.sampler.pending_count
        self.watcher, self.finding, self._reported_round, self._parent_urls = None, None, 0, []


async def _fetch_referee_names(connection: Connection) -> list[str]:
    """The ledger's state does not list the referees, and the owner can replace them."""
    reply = await connection.session.call_replica(GET_RUN, Read())
    urls = apply_node_orders(connection.run, reply.node_urls, reply.node_orders)
    names = NodeRole.REFEREE.select_names(urls)
    connection.transport.add_node_urls({name: urls[name] for name in names})
    return names


def _fit_tensor_check(recipe: Recipe, depth: Depth) -> int:
    """Return the memory of the `TensorCheck`, or raise `ConfigurationError` if it does not fit."""
    if depth is Depth.LEDGER:
        return 0
    check_bytes = estimate_check_bytes(recipe, reads_updates=depth is Depth.UPDATES)
    if (needed_bytes := PROCESS_BYTES + check_bytes) > (limit_bytes := read_memory_limit_bytes()):
        raise ConfigurationError(
            f"--depth {depth} needs {format_gib(needed_bytes)} of main memory, but this machine or "
            f"its container has {format_gib(limit_bytes)}; pass a lower --depth"
        )
    return check_bytes
