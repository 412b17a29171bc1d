"""The checkpoint of an earlier run from which a new run continues."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec.structs import asdict
from numpy.typing import NDArray

from roundledger.client.connection import connect_run
from roundledger.network.tls import normalize_url
from roundledger.owner.settings import CodecSettings, TrainingSettings
from roundledger.protocol.enrollment import Enrollment
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import MILLION, Manifest, ParentLink
from roundledger.protocol.recipe import DEFAULT_WEIGHT_DECAY_PPM, Recipe
from roundledger.protocol.signatures import PublicKey
from roundledger.training.aggregation import StripeState
from roundledger.training.registry import find_program_class
from roundledger.verify.ancestry import AncestorSources, Ancestry, fetch_ancestry
from roundledger.verify.certificates import VerifiedCertificate
from roundledger.verify.checkpoint_files import load_checkpoint
from roundledger.verify.downloads import refresh_certificate
from roundledger.verify.model_card import describe_first_fake, describe_withdrawal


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
        if self.manifest.format_version == 1:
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
            update_codec=CodecSettings(**asdict(recipe.update_codec)),
            delta_codec=CodecSettings(**asdict(recipe.delta_codec)),
            **asdict(recipe.optimizer),
        )

    def check_seed(self, recipe: Recipe) -> None:
        """Round numbers restart, so an ancestor's seed would repeat its order of the data."""
        # Seeds increase from the second generation on.
        used_seeds = range(0 if self.manifest.parent else self.recipe.seed, self.recipe.seed + 1)
        if recipe.seed in used_seeds and recipe.dataset == self.recipe.dataset:
            raise ConfigurationError(
                f"training.seed={recipe.seed} can repeat the order in which an earlier run read "
                f"the data; set seed = {self.recipe.seed + 1} under [training]"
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
    # The remaining fields are set only when the owner hands a run over.
    optimizer_rows: NDArray[np.int16] | None = None
    step_count: int = 0
    enrollments: Sequence[Enrollment] = ()

    def build_stripe(self, recipe: Recipe, stripe_index: int) -> NDArray[np.int32] | StripeState:
        bounds = slice(*recipe.stripe_bounds[stripe_index : stripe_index + 2])
        if self.optimizer_rows is None or not self.step_count:
            return self.weights[bounds]
        rows = self.optimizer_rows[:, bounds]
        return StripeState.from_rows(recipe, self.weights[bounds], rows, self.step_count)


async def _refresh_certificates(
    known: VerifiedCertificate, urls: Sequence[str]
) -> tuple[VerifiedCertificate, Ancestry]:
    manifest = known.run.manifest
    async with connect_run(urls, manifest.owner_key, system_roots=True) as connection:
        current = await refresh_certificate(connection.session, known)
    return current, await fetch_ancestry(manifest, AncestorSources())


def build_parent_link(certificate: VerifiedCertificate, ancestry: Ancestry) -> ParentLink:
    """Refuse a checkpoint with an advisory, in its own run or in an ancestor."""
    for item in (certificate, *ancestry.certificates):
        if advisories := item.finalization.advisories:
            raise ConfigurationError(
                f"the parent checkpoint has an advisory: in run {item.run.run_id.hex()}, "
                f"{describe_first_fake(advisories)}; fetch the checkpoint of an earlier round"
            )
        for notice in item.finalization.withdrawals:
            raise ConfigurationError(f"run {item.run.run_id.hex()}: {describe_withdrawal(notice)}")
    finalization = certificate.finalization
    return ParentLink(
        certificate.run.run_id,
        finalization.round_number,
        finalization.checkpoint.compute_digest(),
        finalization.unaudited_count + ancestry.unaudited_count,
    )


def load_parent_checkpoint(
    path: Path, owner_key: PublicKey, urls: Sequence[str] = ()
) -> ParentCheckpoint:
    """Verify a fetched, final checkpoint, and ask the replicas at `urls` for newer advisories."""
    loaded, urls = load_checkpoint(path, owner_key), tuple(map(normalize_url, urls))
    certificate, manifest = loaded.get_certificate(), loaded.run.manifest
    ancestry = Ancestry(unchecked=manifest.parent)
    if urls:
        certificate, ancestry = asyncio.run(_refresh_certificates(certificate, urls))
    weights = np.concatenate(list(loaded.weights.get_stripes()))
    return ParentCheckpoint(manifest, build_parent_link(certificate, ancestry), weights, urls)
