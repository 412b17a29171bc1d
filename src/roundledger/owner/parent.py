"""The checkpoint of an earlier run from which a new run continues."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec.structs import asdict
from numpy.typing import NDArray

from roundledger.owner.settings import CodecSettings, TrainingSettings
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import ParentLink
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.signatures import PublicKey
from roundledger.training.registry import find_program_class
from roundledger.verify.checkpoint_files import load_checkpoint
from roundledger.verify.model_card import describe_first_fake


@dataclass(frozen=True)
class ParentCheckpoint:
    """A verified final checkpoint. The new run takes its weights and starts a new optimizer."""

    link: ParentLink
    recipe: Recipe
    weights: NDArray[np.int32]

    def build_training_settings(self) -> TrainingSettings:
        """Return the parent's settings with the next seed, so that no data order repeats."""
        recipe = self.recipe
        return TrainingSettings(
            program=recipe.program.name,
            seed=recipe.seed + 1,
            stripe_count=recipe.stripe_count,
            norm_cap=recipe.norm_cap,
            program_settings=recipe.program.settings,
            update_codec=CodecSettings(**asdict(recipe.update_codec)),
            delta_codec=CodecSettings(**asdict(recipe.delta_codec)),
            **asdict(recipe.optimizer),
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


def load_parent_checkpoint(path: Path, owner_key: PublicKey) -> ParentCheckpoint:
    """Verify a fetched checkpoint. Refuse it unless it is final and free of advisories."""
    loaded = load_checkpoint(path, owner_key)
    certificate = loaded.get_certificate()
    if advisories := certificate.finalization.advisories:
        raise ConfigurationError(
            f"{path} has an advisory: {describe_first_fake(advisories)}; "
            "fetch the checkpoint of an earlier round"
        )
    return ParentCheckpoint(
        ParentLink(
            loaded.run.run_id,
            loaded.round_number,
            loaded.checkpoint.compute_digest(),
            certificate.unaudited_count,
        ),
        loaded.run.manifest.recipe,
        np.concatenate(list(loaded.weights.get_stripes())),
    )
