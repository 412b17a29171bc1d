"""Ends a run, and collects what its successor inherits: the checkpoint and the participants."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from roundledger.client.reader import Reader
from roundledger.client.session import Session
from roundledger.client.transfers import Downloader
from roundledger.concurrency import run_concurrently
from roundledger.owner.parent import ParentCheckpoint, ParentRun, build_parent_link
from roundledger.owner.placement import Placement
from roundledger.owner.requests import issue_orders, open_session
from roundledger.owner.settings import RunSettings
from roundledger.owner.signing import Owner
from roundledger.protocol.api.browsing import LIST_PARTICIPANTS, PageRead
from roundledger.protocol.enrollment import Enrollment, verify_enrollment
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import HandOver
from roundledger.protocol.recipe import DatasetSpec
from roundledger.protocol.rpc import NodeRole
from roundledger.storage.settings_files import read_settings
from roundledger.training.aggregation import StripeState
from roundledger.verify.ancestry import AncestorSources, fetch_ancestry
from roundledger.verify.downloads import (
    fetch_current_certificate,
    fetch_enrollment,
    fetch_optimizer_state,
)

# Both clusters run at once, so that users can still ask the old one for advisories.
PORT_OFFSET = 100
POLL_INTERVAL_SECONDS = 0.2


def build_successor_settings(owner: Owner) -> RunSettings:
    """Return the run's own settings with the next seed, other ports and absolute paths."""
    directory, parent = owner.directory, ParentRun(owner.run.manifest)
    settings = read_settings(directory.run_file_path, RunSettings)

    def resolve_name(name: str) -> str:
        path = directory.path.absolute() / name
        # A name that is no file or pattern may be that of a published model.
        return str(path) if path.exists() or set(name) & set("*?[") else name

    training = replace(parent.build_training_settings(), schedule=settings.training.schedule)
    if names := settings.training.text_file:
        paths = map(resolve_name, [names] if isinstance(names, str) else names)
        training = replace(training, text_file=tuple(paths))
    if model := settings.model:
        # `init` derives the other program settings from the model and the data again.
        training = replace(training, program_settings=settings.training.program_settings)
        model = replace(
            model,
            source=resolve_name(model.source),
            data=tuple(map(resolve_name, model.data)),
            validation_data=tuple(map(resolve_name, model.validation_data)),
            tokenizer=model.tokenizer and resolve_name(model.tokenizer),
            license_file=model.license_file and resolve_name(model.license_file),
        )
    return replace(
        settings,
        training=training,
        model=model,
        parent=None,
        rounds=replace(settings.rounds, start_host_count=1),
        cluster=replace(settings.cluster, first_port=settings.cluster.first_port + PORT_OFFSET),
    )


@dataclass(frozen=True)
class Predecessor:
    owner: Owner
    report_progress: Callable[[str], None] = lambda message: None
    ancestors: AncestorSources = field(default_factory=AncestorSources)
    skips_ancestors: bool = False

    def end_run(
        self, placement: Placement, system_roots: bool, dataset: DatasetSpec
    ) -> ParentCheckpoint:
        """Return once its last round is final. The call can be repeated.

        The arguments describe the successor.
        """
        urls, old_urls = placement.build_urls(), self.owner.directory.read_urls().urls
        if shared_urls := set(urls.values()) & set(old_urls.values()):
            raise ConfigurationError(
                f"the old run still serves {min(shared_urls)}; choose another cluster.first_port"
            )
        handover = HandOver(_select_replica_urls(urls), system_roots)
        return asyncio.run(self._hand_over(handover, _select_replica_urls(old_urls), dataset))

    async def _hand_over(
        self, handover: HandOver, urls: tuple[str, ...], dataset: DatasetSpec
    ) -> ParentCheckpoint:
        run = self.owner.run
        ancestry = await fetch_ancestry(run.manifest, self.ancestors)
        if (unchecked := ancestry.unchecked) and not self.skips_ancestors:
            raise ConfigurationError(
                f"no replica of ancestor run {unchecked.run_id.hex()} answered, so it may have an "
                "advisory; pass --ancestor-url, or --skip-ancestors if its servers are gone"
            )
        async with open_session(self.owner.directory) as session:
            reader = Reader(session)
            # An advisory refuses the successor, so look for one before the run is ended.
            if round_number := (await reader.fetch_status()).final_round:
                build_parent_link(
                    await fetch_current_certificate(session, run, round_number), ancestry
                )
            else:
                raise ConfigurationError("the run has no final round to continue from")
            if dataset == run.manifest.recipe.dataset and await _has_exclusions(reader, run):
                raise ConfigurationError(
                    "the old run has excluded data that the successor would publish and train on "
                    "again; delete those documents from the files that the new run.toml names"
                )
            await issue_orders(self.owner, [handover])
            self.report_progress("The old run is ending. Waiting until its last round is final.")
            while not (status := await reader.fetch_status()).is_run_complete:  # noqa: ASYNC110
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
            certificate = await fetch_current_certificate(session, run, status.final_round)
            link = build_parent_link(certificate, ancestry)
            checkpoint, downloader = (
                certificate.finalization.checkpoint,
                Downloader(session, run.manifest),
            )
            states = [
                StripeState.from_buffers(
                    await downloader.complete_download(
                        downloader.plan_weights(index, link.round_number, digest)
                    ),
                    await fetch_optimizer_state(downloader, index, link.round_number, checkpoint),
                )
                for index, digest in enumerate(checkpoint.stripe_weights)
            ]
            return ParentCheckpoint(
                run.manifest,
                link,
                np.concatenate([state.weights for state in states]),
                urls,
                np.concatenate([state.optimizer_rows for state in states], axis=1),
                states[0].step_count,
                await self._fetch_enrollments(session),
            )

    async def _fetch_enrollments(self, session: Session) -> list[Enrollment]:
        """Return those of the participants that are neither revoked nor convicted."""
        enrollments: list[Enrollment] = []
        offset = 0
        while page := (
            await session.call_replica(LIST_PARTICIPANTS, PageRead(offset=offset))
        ).participants:
            offset += len(page)
            enrollments += await run_concurrently(
                fetch_enrollment(Reader(session), item.participant_index)
                for item in page
                if not (item.is_revoked or item.conviction)
            )
        for enrollment in enrollments:
            verify_enrollment(self.owner.run, enrollment)
        return enrollments


async def _has_exclusions(reader: Reader, run: Run) -> bool:
    return run.manifest.format_version > 1 and bool((await reader.fetch_takedowns()).exclusions)


def _select_replica_urls(urls: dict[str, str]) -> tuple[str, ...]:
    return tuple(urls[name] for name in NodeRole.REPLICA.select_names(urls))
