"""Continues a lost run as a successor. See journal/restore-as-successor.md.

Every signature names its run's id, so the successor accepts no order, header or beacon value of the
lost history, and cannot certify a second checkpoint for one of its rounds.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from copy import copy
from dataclasses import dataclass
from dataclasses import replace as replace_fields
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from msgspec.structs import replace

from roundledger.ledger.related_runs.ancestors import MAX_ANCESTOR_COUNT
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.recovery.dataset import (
    RecoveredDataset,
    list_missing_datasets,
    list_unmatched_datasets,
    recover_dataset,
)
from roundledger.owner.recovery.history import RecoveredHistory
from roundledger.owner.recovery.sources import Source
from roundledger.owner.recovery.start import load_start
from roundledger.owner.setup.creation import format_run_file
from roundledger.owner.setup.parent import ParentRun
from roundledger.owner.setup.settings import RunSettings
from roundledger.owner.setup.unsigned_run import UnsignedRun, get_staged_shards_path
from roundledger.owner.succession.handover import PORT_OFFSET, build_successor_settings
from roundledger.owner.succession.inheritance import InheritedParticipant, select_participants
from roundledger.owner.succession.successor_cluster import apply_deployment
from roundledger.owner.succession.successor_draft import apply_signed_terms, check_later_amendments
from roundledger.owner.takedown.documents import list_unconfirmed_records
from roundledger.owner.takedown.fingerprints import save_fingerprints
from roundledger.owner.takedown.planner import build_exclusion
from roundledger.protocol.closing import ClosingReason, ClosingStatement
from roundledger.protocol.errors import ConfigurationError, RoundledgerError, VerificationError
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.manifest import Manifest, ManifestExtensions, Run
from roundledger.protocol.orders import Action, ExcludeData, Pause
from roundledger.protocol.probation import ProbationStatus
from roundledger.protocol.recipe import RecipeV2
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import Signed
from roundledger.protocol.takedowns import merge_exclusions, merge_ranges
from roundledger.server.config import NodeDirectory
from roundledger.server.replica.admission.credit import build_inheritance
from roundledger.server.replica.state.summaries import summarize_participant
from roundledger.storage.closing_files import (
    ANCESTOR_CLOSING_FORMAT,
    CLOSING_NAME,
    PARENT_CLOSING_NAME,
    update_closing_file,
    write_closing_file,
)
from roundledger.storage.disk import lock_directory
from roundledger.storage.installed_programs import verify_installed_program
from roundledger.storage.local_files import write_file
from roundledger.training.device_test import has_same_device_test
from roundledger.training.registry import find_program_class, is_built_in, load_program

_UNUSED_PROBATION_STATUSES = ProbationStatus.AVAILABLE, ProbationStatus.PENDING


@dataclass(frozen=True)
class Restoration:
    """Creates the successor of `owner`'s run from what `sources` know of it."""

    owner: Owner
    sources: Sequence[Source]
    history: RecoveredHistory
    report_note: Callable[[str], None] = lambda note: None
    # Go on although a source counts exclusion orders that no source holds.
    skips_exclusions: bool = False
    # Go on without the added datasets, or the optimizer state, that no source holds.
    drops_added_data: bool = False
    resets_optimizer: bool = False
    # Sign the installed release of a plug-in although the lost run had another.
    changes_release: bool = False
    # Called once nothing but its own error can refuse the restore.
    prepare_closing: Callable[[], None] = lambda: None

    def list_directories(self) -> list[RunDirectory]:
        """Return the owner's run directories and backups, that of `owner` first."""
        return [RunDirectory(item.owner_path.parent) for item in self.sources if item.owner_path]

    def build_settings(self, round_number: int) -> RunSettings:
        """Return the lost run's terms, on its own machines and ports, after `round_number`."""
        state, directory = self.history.state, self.owner.directory
        settings = apply_signed_terms(
            build_successor_settings(self.owner), state.manifest, state.orders
        )
        # The orders that only `owner/` has follow the ledger's, and may have gaps.
        logged = state.orders[: len(state.orders) - self.history.lost_order_count]
        settings = replace(
            settings, parent_order_count=logged[-1].body.sequence_number if logged else 0
        )
        settings = apply_deployment(settings, directory, [i.body.action for i in state.orders])
        # An archive is added in the nodes' own files, so an older backup lacks it.
        drafts = (apply_deployment(settings, item, ()) for item in self.list_directories())
        tables = settings.nodes, *(item.nodes for item in drafts)
        nodes = max(tables, key=lambda item: len(item.aggregator.list_archives()))
        settings = replace(settings, nodes=nodes)
        first_port = settings.cluster.first_port - PORT_OFFSET
        with suppress(ConfigurationError):  # The nodes may have moved to other ports.
            config = directory.get_node_directory(directory.list_replica_names()[0]).read_config()
            first_port = urlsplit(f"//{config.addresses.listen}").port or first_port
        has_changed = state.nodes.added or state.nodes.removed_names
        return replace(
            settings,
            cluster=replace(
                settings.cluster,
                first_port=first_port,
                aggregator_count=settings.cluster.aggregator_count
                if has_changed
                else state.manifest.aggregator_count,
            ),
            rounds=replace(settings.rounds, last_round=self._count_remaining_rounds(round_number)),
            parent_round_number=round_number if state.manifest.policy.last_round else None,
        )

    def check_draft(self, settings: RunSettings, round_number: int) -> None:
        """Raise if `settings` keeps a drafted value that a further source has outdated."""
        check_later_amendments(settings, self.history.state.manifest, self.history.state.orders)
        drafted_round = settings.parent_round_number or round_number
        drafted, expected = map(self._count_remaining_rounds, (drafted_round, round_number))
        if settings.rounds.last_round == drafted != expected:
            raise ConfigurationError(
                f"the new run.toml was drafted to continue round {drafted_round}, and after round "
                f"{round_number} its last_round would be {expected}; edit that setting, or delete "
                "parent_round_number to keep it"
            )

    def _count_remaining_rounds(self, round_number: int) -> int | None:
        last_round = self.history.state.manifest.policy.last_round
        return last_round and max(1, last_round - round_number)

    def create_successor(self, path: Path, settings: RunSettings, round_number: int) -> Owner:
        """Create the run in `path`, and write the lost run's closing statement there."""
        state, shards_path = self.history.state, get_staged_shards_path(path)
        self._check_release()
        has_unknown_exclusions = self._check_exclusions()
        start = load_start(
            self.sources,
            self.history,
            round_number,
            self.report_note,
            resets_optimizer=self.resets_optimizer,
        )
        dropped_indexes = self._select_dropped_datasets(round_number)
        settings.check_schedule(start.step_count)
        with lock_directory(shards_path.with_suffix(".lock")):
            RunDirectory(path).check_unused()
            dataset = recover_dataset(state, self.sources, shards_path, dropped_indexes)
            recipe = self._build_recipe(settings, dataset)
            parent = replace_fields(
                start,
                participants=self._list_participants(),
                inheritance=build_inheritance(state),
                actions=self._list_actions(recipe, dataset, has_unknown_exclusions),
            )
            unsigned = UnsignedRun(
                settings, recipe, self._merge_owners(), _select_extensions(state.manifest, recipe)
            )
            self.prepare_closing()
            if not (run_file_path := RunDirectory(path).run_file_path).exists():
                write_file(run_file_path, format_run_file(settings).encode())
            get_stripe = partial(parent.build_stripe, recipe)
            with unsigned.create_directory(path, get_stripe, dataset.text, parent) as (staged, run):
                save_fingerprints(staged.owner_path, dataset.fingerprints)
                closing = self._sign_closing(staged, run)
                for holder_path in (path, *staged.nodes_path.glob("replica-*")):
                    write_closing_file(holder_path / PARENT_CLOSING_NAME, closing)
                    self._write_ancestor_closings(holder_path)
        with suppress(RoundledgerError, OSError):  # A backup may be read-only.
            update_closing_file(self.owner.directory.path / CLOSING_NAME, closing)
        return Owner(path)

    def _merge_owners(self) -> Owner:
        """Return `owner` with the certificates that any directory has revoked."""
        revoked = (item.read_revocations() for item in self.list_directories())
        owner = copy(self.owner)
        owner.directory = RunDirectory(owner.directory.path, frozenset().union(*revoked))
        return owner

    def _write_ancestor_closings(self, directory: Path) -> None:
        """A ledger accepts an ancestor's statement once it has that of each nearer one."""
        related = self.history.state.related
        for depth, ancestor in enumerate(related.ancestors[: MAX_ANCESTOR_COUNT - 1], 1):
            if not (closing := related.closings.get(ancestor.link.run_id)):
                return
            write_closing_file(directory / ANCESTOR_CLOSING_FORMAT.format(depth), closing)

    def _build_recipe(self, settings: RunSettings, dataset: RecoveredDataset) -> RecipeV2:
        parent, training = ParentRun(self.history.state.manifest), settings.training
        old, known = parent.recipe, find_program_class(parent.recipe.program.name).SETTINGS
        derived = {
            name: item for name, item in old.program.settings.items() if known[name].is_derived
        }
        training = replace(training, program_settings=training.program_settings | derived)
        recipe = training.build_recipe(dataset.spec)
        recipe = replace(recipe, files=old.files, base_model=old.base_model)
        if old.shards:
            url = settings.model.dataset_url if settings.model else None
            recipe = replace(recipe, shards=replace(old.shards, url=url))
        if recipe.dataset != old.dataset and parent.shares_mirror(recipe):
            raise ConfigurationError(
                "excluded chunks are erased from the new run's shards, so it cannot use the old "
                "mirror; change or delete model.dataset_url in the new run.toml"
            )
        parent.check_shapes(recipe)
        parent.check_seed(recipe)
        return recipe

    def _list_participants(self) -> list[InheritedParticipant]:
        history, state = self.history, self.history.state
        enrolled = (
            (history.enrollments[item.enroll_index], summarize_participant(state, index))
            for index, item in state.participants.items()
        )
        lost_indexes, participants = self._list_lost_convictions(), []
        for item in select_participants(self.owner, enrolled, state.orders):
            if item.invite.participant_index not in lost_indexes:
                participants.append(item)
            elif state.rules.grants_probation and item.probation in _UNUSED_PROBATION_STATUSES:
                # It was the key's first offence. A volunteer's report delivers any further one.
                participants.append(replace_fields(item, probation=ProbationStatus.ACTIVE))
        return participants

    def _list_lost_convictions(self) -> set[ParticipantIndex]:
        """An advisory that the surviving ledger lacks proves a conviction that it lacks too.

        The successor applies those that a closing statement has as verdicts.
        """
        history, state = self.history, self.history.state
        stated_indexes = {
            item.conviction.participant_index
            for item in history.verdicts
            if item.run_id == state.run_id and item.conviction.log_index > state.log_index
        }
        lost = (item for item in history.advisories if item not in state.advisories)
        return {item.executor_index for item in lost} - stated_indexes

    def _check_release(self) -> None:
        """Running volunteers follow only a successor with the release that they have installed."""
        manifest = self.history.state.manifest
        if not (self.changes_release or is_built_in(manifest.recipe.program.name)):
            try:
                verify_installed_program(load_program(manifest.recipe), manifest.program_digest)
            except VerificationError as error:
                raise ConfigurationError(
                    f"{error}, or pass --change-release, after which every volunteer must install "
                    "this machine's release and start again"
                ) from error

    def _select_dropped_datasets(self, round_number: int) -> list[int]:
        """A dataset that was added after `round_number` is given up with the later rounds."""
        first_rounds = list_missing_datasets(self.history.state, self.sources)
        used_indexes = [index for index, first in first_rounds.items() if first <= round_number]
        if used_indexes and not self.drops_added_data:
            raise ConfigurationError(
                f"no source has the added datasets {used_indexes} intact. Pass a backup, an export "
                "or the run directory with --from, or pass --drop-added-data and repeat `data add` "
                "in the new run"
            )
        if first_rounds:
            self.report_note(
                f"Left out: the added datasets {list(first_rounds)}, which no source has. Repeat "
                "`data add` in the new run."
            )
        return list(first_rounds)

    def _check_exclusions(self) -> bool:
        """Return whether the owner has accepted that the chunks of an exclusion are unknown."""
        counts = (len(item.exclusions) for item in self.sources)
        known_count = max(len(self.history.state.exclusions), *counts)
        source = max(self.sources, key=lambda item: item.exclusion_count)
        lost_count = source.exclusion_count - known_count
        if lost_count > 0 and not self.skips_exclusions:
            raise ConfigurationError(
                f"{source.name} counts {lost_count} exclusion orders that no source holds, so the "
                "new run could serve that data. Pass a newer source with --from, or sign them "
                f"again with `data exclude {self.owner.directory.path} --output FILE` and pass "
                "--skip-exclusions"
            )
        orders = NodeDirectory(self.owner.directory.owner_path).read_initial_orders(self.owner.run)
        actions = (order.body.action for order in orders)
        inherited = merge_ranges(i for a in actions if isinstance(a, ExcludeData) for i in a.ranges)
        dataset_indexes = list_unmatched_datasets(self.history.state, self.sources, inherited)
        if dataset_indexes and not self.skips_exclusions:
            raise ConfigurationError(
                f"the run excluded documents of its added datasets {dataset_indexes}, which no "
                "source holds, so `data add` could not recognize them. Pass a newer backup or the "
                "run directory with --from, or delete those documents from your files and pass "
                "--skip-exclusions"
            )
        return lost_count > 0 or bool(dataset_indexes)

    def _list_actions(
        self, recipe: RecipeV2, dataset: RecoveredDataset, has_unknown_exclusions: bool
    ) -> list[Action]:
        state, actions = self.history.state, list[Action](dataset.additions)
        if actions:
            self.report_note(f"Added datasets that keep their weights: {len(actions)}.")
        if ranges := dataset.excluded_ranges:
            actions.append(build_exclusion(recipe, ranges))
            chunk_count = sum(item.stop - item.start for item in ranges)
            self.report_note(f"{chunk_count} chunks stay excluded, and the new dataset lacks them.")
        for path in list_unconfirmed_records(
            self.owner.directory.owner_path, merge_exclusions(state.exclusions)
        ):
            self.report_note(f"That includes the data of {path}, which no ledger lists.")
        final_round = self.history.certificate.finalization.round_number
        if has_unknown_exclusions:
            actions.append(Pause())
            self.report_note("Not checked: all of the lost exclusions. The new run starts paused.")
        elif state.is_paused or state.is_ending or final_round == state.last_round:
            actions.append(Pause())
            self.report_note("The lost run was paused or had ended, so the new one starts paused.")
        return actions

    def _sign_closing(self, staged: RunDirectory, successor: Run) -> Signed[ClosingStatement]:
        history, urls = self.history, staged.read_urls().urls
        statement = ClosingStatement(
            advisories=tuple(history.advisories),
            certificate=history.certificate.certificate,
            convictions=tuple(history.convictions),
            fully_verified_round=history.fully_verified_round,
            reason=ClosingReason.RESTORED,
            successor_run_id=successor.run_id,
            successor_urls=tuple(map(urls.__getitem__, NodeRole.REPLICA.select_names(urls))),
            verdicts=tuple(history.verdicts),
            withdrawals=tuple(history.withdrawals),
        )
        return self.owner.key.sign(self.owner.run.run_id, statement)


def _select_extensions(manifest: Manifest, recipe: RecipeV2) -> ManifestExtensions:
    """An edited draft can change the self-test, and wrong digests would lock every device out."""
    extensions = manifest.extensions
    if extensions.self_test_digests and not has_same_device_test(
        load_program(recipe), load_program(manifest.recipe)
    ):
        return replace(extensions, self_test_digests=())
    return extensions
