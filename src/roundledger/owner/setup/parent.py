"""The checkpoint of an earlier run from which a new run continues."""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from msgspec.structs import asdict
from numpy.typing import NDArray
from yarl import URL

from roundledger.client.calls.connection import connect_run
from roundledger.client.calls.session import Session
from roundledger.network.tls import normalize_url
from roundledger.owner.setup.settings import CodecSettings, ScheduleSettings, TrainingSettings
from roundledger.owner.succession.inheritance import InheritedParticipant
from roundledger.protocol.api.browsing import LIST_DISPUTES
from roundledger.protocol.api.common import Read
from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.inheritance import Inheritance
from roundledger.protocol.manifest import MILLION, Manifest, ParentLink
from roundledger.protocol.orders import Action
from roundledger.protocol.recipe import DEFAULT_WEIGHT_DECAY_PPM, Recipe, RecipeV2
from roundledger.protocol.signatures import PublicKey
from roundledger.training.aggregation import StripeState
from roundledger.training.registry import find_program_class
from roundledger.verify.checkpoints.checkpoint_files import load_checkpoint
from roundledger.verify.checkpoints.model_card import describe_first_fake, describe_withdrawal
from roundledger.verify.downloads import refresh_certificate
from roundledger.verify.evidence.ancestry import AncestorSources, Ancestry, fetch_ancestry
from roundledger.verify.evidence.certificates import VerifiedCertificate


def _list_loading_directories(path: Path) -> list[Path]:
    """A chat template can also be in a subdirectory of the model."""
    return [item.resolve() for item in path.parents[: 2 if path.suffix == ".jinja" else 1]]


def _normalize_mirror_url(url: str) -> str:
    with suppress(ValueError):  # A stored manifest may hold a malformed URL.
        url = str(URL(url))
    return url.rstrip("/")


@dataclass(frozen=True)
class ParentRun:
    manifest: Manifest

    @property
    def recipe(self) -> Recipe:
        return self.manifest.recipe

    def build_training_settings(self) -> TrainingSettings:
        """Return the parent's settings with the next seed, so that no data order repeats."""
        recipe, program_settings = self.recipe, dict(self.recipe.program.settings)
        weight_decay_ppm = recipe.weight_decay_ppm
        if not isinstance(recipe, RecipeV2):
            # The defaults of version 1 ruin a model in a long run.
            weight_decay_ppm = DEFAULT_WEIGHT_DECAY_PPM
            if (recipe.program.name, program_settings.get("shard_count")) == ("decoder", 32):
                del program_settings["shard_count"]
        return TrainingSettings(
            program=recipe.program.name,
            seed=recipe.seed + 1,
            stripe_count=recipe.stripe_count,
            norm_cap=recipe.norm_cap,
            program_settings=program_settings,
            weight_decay=weight_decay_ppm / MILLION,
            schedule=ScheduleSettings.from_recipe(recipe),
            update_codec=CodecSettings(**asdict(recipe.update_codec)),
            delta_codec=CodecSettings(**asdict(recipe.delta_codec)),
            **asdict(recipe.optimizer),
        )

    def check_seed(self, recipe: Recipe) -> None:
        """Round numbers restart, so an ancestor's seed would repeat its order of the data."""
        # Seeds increase from the second generation on.
        used_seeds = range(0 if self.manifest.parent else self.recipe.seed, self.recipe.seed + 1)
        # Shards also hold the model's files, which have no effect on the order.
        first, second = (
            item.program.settings["training_tokens"] if item.shards else item.dataset
            for item in (recipe, self.recipe)
        )
        if recipe.seed in used_seeds and first == second:
            raise ConfigurationError(
                f"training.seed={recipe.seed} can repeat the order in which an earlier run read "
                f"the data; set seed = {self.recipe.seed + 1} under [training]"
            )

    def shares_mirror(self, recipe: Recipe) -> bool:
        own, other = (item.shards and item.shards.url for item in (recipe, self.recipe))
        return bool(own and other and _normalize_mirror_url(own) == _normalize_mirror_url(other))

    def check_mirror(self, recipe: Recipe) -> None:
        """Every run names its shards alike, and erases them in its own takedowns."""
        if recipe.shards and self.shares_mirror(recipe):
            raise ConfigurationError(
                f"model.dataset_url={recipe.shards.url} serves an earlier run, which needs its own "
                "shards; name another directory in the new run.toml"
            )

    def verify_model_files(self, checkpoint_path: Path, files: Mapping[Path, bytes]) -> None:
        """Raise unless the parent certified those of `files` that are beside its weights."""
        directory = (
            checkpoint_path if checkpoint_path.is_dir() else checkpoint_path.parent
        ).resolve()
        digests = {file.name: file.digest for file in self.recipe.files}
        own_paths = [path for path in files if directory in _list_loading_directories(path)]
        for path in own_paths:
            if (
                hash_object(files[path]) != digests.get(path.name)
                or path.parent.resolve() != directory
            ):
                raise VerificationError(
                    f"{path} is not a file that the parent run certified; fetch the checkpoint "
                    "again, or name your own file outside its directory"
                )
        for name in digests if own_paths else ():
            if not (directory / name).exists():
                raise VerificationError(
                    f"{directory / name} is missing; fetch the checkpoint again"
                )

    def check_shapes(self, recipe: Recipe) -> None:
        shapes, parent_shapes = (
            list(find_program_class(spec.name).get_tensor_shapes(spec.settings).items())
            for spec in (recipe.program, self.recipe.program)
        )
        if shapes != parent_shapes:
            raise ConfigurationError(
                "the run's tensor shapes differ from those of the parent checkpoint, which has "
                f"program {self.recipe.program.name!r} with {self.recipe.program.settings}"
            )


@dataclass(frozen=True)
class ParentCheckpoint(ParentRun):
    """A verified final checkpoint."""

    link: ParentLink
    weights: NDArray[np.int32]
    urls: tuple[str, ...]
    ancestry: Ancestry = field(default_factory=Ancestry)
    # The remaining fields are set only when the owner hands a run over or restores it.
    optimizer_rows: NDArray[np.int16] | None = None
    step_count: int = 0
    participants: Sequence[InheritedParticipant] = ()
    inheritance: Inheritance | None = None
    # The new run's first orders, after those of `inheritance`.
    actions: Sequence[Action] = ()

    def build_stripe(self, recipe: Recipe, stripe_index: int) -> NDArray[np.int32] | StripeState:
        bounds = slice(*recipe.stripe_bounds[stripe_index : stripe_index + 2])
        if self.optimizer_rows is None or not self.step_count:
            return self.weights[bounds]
        rows = self.optimizer_rows[:, bounds]
        return StripeState.from_rows(recipe, self.weights[bounds], rows, self.step_count)


async def find_disputed_round(session: Session, last_round: int) -> int | None:
    """Return a round up to `last_round` that a dispute or a recheck can still give an advisory."""
    reply = await session.call_replica(LIST_DISPUTES, Read())
    numbers = (reply.first_recheck_round, *(i.header.slot.round_number for i in reply.disputes))
    return min((number for number in numbers if number and number <= last_round), default=None)


async def check_undisputed(session: Session, last_round: int) -> None:
    if round_number := await find_disputed_round(session, last_round):
        raise ConfigurationError(
            f"a recheck or a challenge of the final round {round_number} is open, or one that "
            "can void its passes, so the new run may inherit a fake or its author; try again once "
            "a referee has settled it"
        )


async def _ask_parent(
    known: VerifiedCertificate, stored: Ancestry, urls: Sequence[str]
) -> tuple[VerifiedCertificate, Ancestry]:
    manifest = known.run.manifest
    async with connect_run(
        urls, manifest.owner_key, run_id=known.run.run_id, system_roots=True
    ) as connection:
        session = connection.session
        await check_undisputed(session, known.finalization.round_number)
        current = await refresh_certificate(session, known)
    return current, await fetch_ancestry(manifest, AncestorSources(), stored)


def build_parent_link(certificate: VerifiedCertificate, ancestry: Ancestry) -> ParentLink:
    """Refuse a checkpoint with an advisory, in its own run or in an ancestor."""
    finalization = certificate.finalization
    ancestry = ancestry.add_logged(certificate.list_logged_ancestors())
    for item in (certificate.build_status(), *ancestry.list_statuses()):
        if item.advisories:
            raise ConfigurationError(
                f"the parent checkpoint has an advisory: in run {item.run_id.hex()}, "
                f"{describe_first_fake(item.advisories)}; continue from an earlier round"
            )
        for notice in item.withdrawals:
            raise ConfigurationError(f"run {item.run_id.hex()}: {describe_withdrawal(notice)}")
    return ParentLink(
        certificate.run.run_id,
        finalization.round_number,
        finalization.checkpoint.compute_digest(),
        certificate.build_status().unaudited_count + ancestry.unaudited_count,
    )


def load_parent_checkpoint(
    path: Path, owner_key: PublicKey, urls: Sequence[str] = ()
) -> ParentCheckpoint:
    """Verify a fetched, final checkpoint, and ask the replicas at `urls` for newer advisories."""
    loaded, urls = load_checkpoint(path, owner_key), tuple(map(normalize_url, urls))
    certificate, manifest = loaded.get_certificate(), loaded.run.manifest
    ancestry = loaded.ancestry
    if urls:
        certificate, ancestry = asyncio.run(_ask_parent(certificate, ancestry, urls))
    weights = np.concatenate(list(loaded.weights.get_stripes()))
    link = build_parent_link(certificate, ancestry)
    return ParentCheckpoint(manifest, link, weights, urls, ancestry)
