"""Ends a run, and collects what its successor inherits: the checkpoint and the participants."""

import asyncio
import dataclasses
from collections.abc import Callable, Sequence
from contextlib import nullcontext, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.client.download.weights_cache import WeightsCache
from roundledger.network.tls import CertificateId
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.orders import fetch_orders, issue_actions, present_credential
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.requests import open_session
from roundledger.owner.setup.parent import (
    ParentCheckpoint,
    ParentRun,
    build_parent_link,
    check_undisputed,
    find_disputed_round,
)
from roundledger.owner.setup.placement import Placement
from roundledger.owner.setup.settings import RunSettings
from roundledger.owner.succession.carried_data import CarriedDatasets
from roundledger.owner.succession.inheritance import (
    admit_indexed_invites,
    check_key_count,
    fetch_inheritance,
    fetch_inherited_participants,
)
from roundledger.owner.succession.successor_cluster import apply_deployment, fetch_machine_hosts
from roundledger.owner.succession.successor_draft import (
    apply_signed_terms,
    check_later_amendments,
    fetch_model_files,
    select_model_files,
)
from roundledger.owner.takedown.ancestors import ParentExclusions
from roundledger.owner.takedown.documents import (
    has_document_records,
    iterate_document_fingerprints,
    read_signed_ranges,
)
from roundledger.owner.takedown.excluded_data import (
    ExcludedDataError,
    check_fingerprints,
    fetch_excluded_data,
    name_unconfirmed_records,
)
from roundledger.owner.takedown.fingerprints import (
    Fingerprint,
    build_fingerprints,
    read_fingerprints,
)
from roundledger.owner.takedown.shared_text import check_unless_shared, ignore_chunk_matches
from roundledger.protocol.certificates import AncestorStatus
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.orders import ExcludeData, HandOver, Order
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed
from roundledger.protocol.takedowns import merge_exclusions, merge_ranges
from roundledger.storage.local_files import write_file
from roundledger.storage.settings_files import read_settings
from roundledger.training.aggregation import StripeState
from roundledger.training.dataset import Dataset, PartialDataset
from roundledger.training.registry import find_program_class
from roundledger.verify.checkpoints.model_card import describe_withdrawal
from roundledger.verify.downloads import (
    fetch_current_certificate,
    fetch_optimizer_state,
    fetch_verified_certificate,
)
from roundledger.verify.evidence.ancestry import AncestorSources, Ancestry, fetch_ancestry

# Both clusters run at once, so that users can still ask the old one for advisories.
PORT_OFFSET = 100
POLL_INTERVAL_SECONDS = 0.2


def build_successor_settings(owner: Owner) -> RunSettings:
    """Return the run's own settings with the next seed, other ports and absolute paths."""
    directory, parent = owner.directory, ParentRun(owner.run.manifest)
    settings = read_settings(directory.run_file_path, RunSettings)

    def resolve_name(name: str) -> str:
        return str(directory.path.absolute() / Path(name).expanduser())

    training = parent.build_training_settings()
    if names := settings.training.text_file:
        paths = map(resolve_name, [names] if isinstance(names, str) else names)
        training = replace(training, text_file=tuple(paths))
    if model := settings.model:
        # `init` derives the other program settings from the model and the data again.
        known = find_program_class(training.program).SETTINGS
        values = training.program_settings.items()
        kept = {name: value for name, value in values if not known[name].is_derived}
        training = replace(training, program_settings=kept)
        model = replace(
            model,
            data=tuple(map(resolve_name, model.data)),
            validation_data=tuple(map(resolve_name, model.validation_data)),
            dataset_url=parent.recipe.shards.url if parent.recipe.shards else None,
        )
    return replace(
        settings,
        training=training,
        model=model,
        parent=None,
        parent_round_number=None,
        cluster=replace(settings.cluster, first_port=settings.cluster.first_port + PORT_OFFSET),
    )


async def fetch_successor_draft(
    session: Session, owner: Owner
) -> tuple[RunSettings, dict[Path, bytes]]:
    """Return the successor's settings, and the files that they name in its directory."""
    manifest, orders = owner.run.manifest, await fetch_orders(session, owner.run)
    settings = apply_signed_terms(build_successor_settings(owner), manifest, orders)
    actions = [item.body.action for item in orders]
    machine_hosts = await fetch_machine_hosts(session, owner)
    settings = apply_deployment(settings, owner.directory, actions, machine_hosts)
    return select_model_files(settings, manifest), await fetch_model_files(session, manifest)


@dataclass(frozen=True)
class Successor:
    """A run that is valid but for what it inherits."""

    settings: RunSettings
    placement: Placement
    recipe: Recipe
    # Its dataset, and the other forms in which an ancestor may have held it, each with its recipe.
    # The first call can take as long as tokenizing.
    open_datasets: Callable[[], Sequence[tuple[Dataset, Recipe]]]
    carried: CarriedDatasets
    # The exclusions that those datasets are known to be free of.
    checked_exclusions: set[ExcludeData] = field(default_factory=set)
    # Of the data that any ancestor has excluded. Its own successor is checked against them.
    fingerprints: set[Fingerprint] = field(default_factory=set)


@dataclass(frozen=True)
class Predecessor:
    owner: Owner
    report_progress: Callable[[str], None] = lambda message: None
    ancestors: AncestorSources = field(default_factory=AncestorSources)
    skips_ancestors: bool = False
    # A final round to continue from instead of the last one.
    round_number: int | None = None
    skips_exclusions: bool = False
    drops_added_data: bool = False

    def end_run(self, successor: Successor) -> ParentCheckpoint:
        """Return once its last round is final. The call can be repeated."""
        urls, old_urls = successor.placement.build_urls(), self.owner.directory.read_urls().urls
        if shared_urls := set(urls.values()) & set(old_urls.values()):
            raise ConfigurationError(
                f"the old run still serves {min(shared_urls)}; choose another cluster.first_port"
            )
        handover = HandOver(_select_replica_urls(urls), successor.settings.cluster.own_certificates)
        return asyncio.run(self._hand_over(handover, _select_replica_urls(old_urls), successor))

    async def _hand_over(
        self, handover: HandOver, urls: tuple[str, ...], successor: Successor
    ) -> ParentCheckpoint:
        async with open_session(self.owner.directory) as session:
            present_credential(session, self.owner.format_credential())
            ancestry = await self._fetch_ancestry(session)
            await self._check_terms(session, successor, ancestry)
            await self._check_rounds(session, successor, ancestry)
            check_key_count(await fetch_inheritance(session, self.owner))
            await issue_actions(session, self.owner, [handover])
            self.report_progress("The old run is ending. Waiting until its last round is final.")
            try:
                last_round = await self._wait_for_checkpoint(session)
                with suppress(RoundledgerError, OSError):  # The successor does not need it.
                    write_file(self.owner.directory.handover_marker_path, b"")
                return await self._fetch_parent(session, last_round, urls, successor)
            except RoundledgerError as error:
                raise ConfigurationError(
                    f"{error}. The old run has ended and its volunteers wait: remove that cause, "
                    "or name an earlier round with --round, and repeat the command"
                ) from error

    def _read_parent_revocations(self) -> frozenset[CertificateId]:
        return RunDirectory(self.owner.directory.owner_path).read_revocations()

    async def _fetch_ancestry(self, session: Session) -> Ancestry:
        sources = dataclasses.replace(self.ancestors, revoked=self._read_parent_revocations())
        run, logged = self.owner.run, tuple[AncestorStatus, ...]()
        if run.manifest.parent and (await Reader(session).fetch_status()).final_round:
            logged = (await fetch_verified_certificate(session, run)).finalization.ancestors
        ancestry = await fetch_ancestry(run.manifest, sources, logged=logged)
        if ancestry.fork:
            self.report_progress(f"Skipped: {ancestry.fork}.")
        if (unchecked := ancestry.unchecked) and not self.skips_ancestors:
            raise ConfigurationError(
                f"no replica of ancestor run {unchecked.run_id.hex()} answered, so it may have an "
                "advisory; pass --ancestor-url, or --skip-ancestors if its servers are gone"
            )
        return ancestry

    async def _check_terms(
        self, session: Session, successor: Successor, ancestry: Ancestry | None = None
    ) -> list[Signed[Order]]:
        """Return the ledger's orders, with which `successor` agrees."""
        run = self.owner.run
        if not self.drops_added_data:
            await successor.carried.update_copies(session, self.owner, self.report_progress)
        orders = await fetch_orders(session, run)
        check_later_amendments(successor.settings, run.manifest, orders)
        actions = (order.body.action for order in orders)
        exclusions = {action for action in actions if isinstance(action, ExcludeData)}
        ranges = merge_ranges(item for action in exclusions for item in action.ranges)
        with name_unconfirmed_records(self.owner.directory.owner_path, ranges):
            await self._check_datasets(session, successor, exclusions, ancestry)
        return orders

    async def _check_datasets(
        self,
        session: Session,
        successor: Successor,
        exclusions: set[ExcludeData],
        ancestry: Ancestry | None,
    ) -> None:
        """`ancestry` is given only for the check before the end of the run."""
        run = self.owner.run
        owner_path, shards_path = self.owner.directory.owner_path, self.owner.directory.shards_path
        source = nullcontext(session), run.manifest, shards_path, owner_path
        saved = set(read_fingerprints(owner_path))
        # Nobody trains during a search after the end, so it runs only for a new exclusion.
        if ancestry or exclusions - successor.checked_exclusions:
            if excluded := await fetch_excluded_data(
                session, run.manifest, shards_path, owner_path
            ):
                saved.update(excluded.list_document_fingerprints(owner_path))
                for dataset, _ in await asyncio.to_thread(successor.open_datasets):
                    check = partial(excluded.check_dataset, dataset)
                    await check_unless_shared(check, *source, saved)
                own_ranges = set(merge_exclusions(excluded.exclusions)) - {*excluded.zeroed_ranges}
                if not has_document_records(owner_path, list(own_ranges)):
                    self.report_progress(
                        "Not checked: excluded documents outside a whole excluded chunk, because "
                        f"{owner_path} lacks their hashes. Repeat `data exclude` for them."
                    )
                successor.fingerprints.update(
                    build_fingerprints(excluded.chunks, excluded.served_indexes)
                )
            successor.checked_exclusions.update(exclusions)
        # Also the documents that `data exclude` recorded without a new order, and lost orders.
        listed = (item for action in exclusions for item in action.ranges)
        ranges = (*listed, *read_signed_ranges(owner_path))
        saved.update(
            iterate_document_fingerprints(
                owner_path, ranges, PartialDataset(run.manifest.recipe.dataset)
            )
        )
        if ancestry:  # Only the run that excluded a chunk can show that it is shared text.
            successor.fingerprints.update(item for item in saved if not item.block_hashes)
            await self._check_ancestors(successor, ancestry)
        unchecked = saved - successor.fingerprints
        datasets = await asyncio.to_thread(successor.open_datasets) if unchecked else ()
        for dataset, recipe in datasets:
            check = partial(check_fingerprints, dataset, recipe, unchecked)
            with ignore_chunk_matches(self.skips_exclusions, self.report_progress):
                await check_unless_shared(check, *source, saved | successor.fingerprints)
        successor.fingerprints.update(unchecked)

    async def _check_ancestors(self, successor: Successor, ancestry: Ancestry) -> None:
        for item in ancestry.certificates:
            ParentRun(item.run.manifest).check_mirror(successor.recipe)
        inherited = ParentExclusions(
            self.skips_ancestors, "--skip-ancestors", saved=successor.fingerprints
        )
        revoked = self._read_parent_revocations()
        await inherited.ask_ancestors(
            self.owner.run.manifest, ancestry, self.ancestors.urls, revoked
        )
        datasets = await asyncio.to_thread(successor.open_datasets) if inherited.excluded else ()
        for dataset, recipe in datasets:
            successor.fingerprints.update(
                await inherited.check_dataset(dataset, recipe, self.skips_exclusions)
            )
        for index, dataset in enumerate(successor.carried.open_datasets(), 1):
            try:
                await inherited.check_dataset(dataset, successor.recipe, self.skips_exclusions)
            except ExcludedDataError as error:
                raise ConfigurationError(
                    f"an ancestor has excluded data that added dataset {index} of the new run "
                    f"would hold, at about byte {min(error.offsets.values()):,}; repeat that `data "
                    "exclude` in the old run, or pass --drop-added-data"
                ) from error
        for note in inherited.notes:
            self.report_progress(note)

    async def _check_rounds(
        self, session: Session, successor: Successor, ancestry: Ancestry
    ) -> None:
        """Raise for all that is known to refuse the checkpoint with which the run would end."""
        run, reader = self.owner.run, Reader(session)
        last_round = (await reader.fetch_takedowns()).last_opened_round
        status = await reader.fetch_status()
        if not status.final_round:
            raise ConfigurationError("the run has no final round to continue from")
        if (round_number := self.round_number or status.final_round) > status.final_round:
            raise ConfigurationError(f"--round {round_number} is not final")
        await check_undisputed(session, status.final_round)
        build_parent_link(await fetch_current_certificate(session, run, round_number), ancestry)
        if self.round_number:
            return
        # Another round can open before the order arrives.
        candidates = range(last_round, last_round + (1 if status.is_run_complete else 2))
        for notice in (await reader.fetch_incidents()).withdrawals:
            if any(notice.includes_round(RoundNumber(number)) for number in candidates):
                raise ConfigurationError(
                    f"the run would end with round {last_round} or the next, so name an earlier "
                    f"one with --round. {describe_withdrawal(notice)}"
                )
        # A round without a contribution is no step.
        step_count = run.manifest.initial_step_count + status.head_round
        step_count = status.training.step_count if status.training else step_count
        successor.settings.check_schedule(step_count + candidates[-1] - status.head_round)

    async def _wait_for_checkpoint(self, session: Session) -> int:
        """Return the last round, once no dispute is open.

        One about a round after `round_number` can still convict a key that the successor inherits.
        """
        has_reported = False
        while True:
            if (status := await Reader(session).fetch_status()).is_run_complete:
                if not (disputed_round := await find_disputed_round(session, status.final_round)):
                    return status.final_round
                if not has_reported:
                    self.report_progress(f"Waiting for the dispute about round {disputed_round}.")
                has_reported = True
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _fetch_parent(
        self, session: Session, last_round: int, urls: tuple[str, ...], successor: Successor
    ) -> ParentCheckpoint:
        round_number = self.round_number or last_round
        run, downloader = self.owner.run, Downloader(session, self.owner.run.manifest)
        certificate = await fetch_current_certificate(session, run, round_number)
        checkpoint, optimizer_rows, step_count = certificate.finalization.checkpoint, None, 0
        weights = await WeightsCache(run.manifest.recipe, max_bytes=0).load_weights(
            downloader, round_number, checkpoint.stripe_weights
        )
        # Aggregators keep the optimizer state of the last round only.
        if not self.round_number:
            states = [
                StripeState.from_buffers(
                    stripe.tobytes(),
                    await fetch_optimizer_state(downloader, index, round_number, checkpoint),
                )
                for index, stripe in enumerate(weights.get_stripes())
            ]
            optimizer_rows = np.concatenate([state.optimizer_rows for state in states], axis=1)
            step_count = states[0].step_count
        successor.settings.check_schedule(step_count)
        # The downloads can take minutes, so read everything that an order can change after them.
        orders, ancestry = (
            await self._check_terms(session, successor),
            await self._fetch_ancestry(session),
        )
        await check_undisputed(session, last_round)
        inheritance = await fetch_inheritance(session, self.owner)
        participants = await fetch_inherited_participants(session, self.owner, orders)
        certificate = await fetch_current_certificate(session, run, round_number)
        return ParentCheckpoint(
            run.manifest,
            build_parent_link(certificate, ancestry),
            np.concatenate(list(weights.get_stripes())),
            urls,
            optimizer_rows=optimizer_rows,
            step_count=step_count,
            participants=participants,
            actions=successor.carried.actions,
            inheritance=admit_indexed_invites(inheritance, self.owner, orders),
        )


def _select_replica_urls(urls: dict[str, str]) -> tuple[str, ...]:
    return tuple(urls[name] for name in NodeRole.REPLICA.select_names(urls))
