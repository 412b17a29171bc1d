"""Prepares a `llama` run from a Hugging Face model and the owner's data."""

from pathlib import Path
from typing import TYPE_CHECKING

from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.errors import ConfigurationError
from roundledger.training.llama.builder import require_modules

if TYPE_CHECKING:
    from roundledger.owner.models.preparation import ModelPreparation


def prepare_model(run_directory: Path, settings: RunSettings) -> "ModelPreparation | None":
    """Return None for a run without a `[model]` table, which needs none of the extra's modules."""
    if (settings.model is None) == (settings.training.program == "llama"):
        raise ConfigurationError('a [model] table and program = "llama" must be given together')
    if settings.model is None:
        return None
    if settings.training.text_file:
        raise ConfigurationError(
            "a model trains on --data or model.data, not on training.text_file"
        )
    require_modules("huggingface_hub", "pyarrow", "tokenizers", "torch")
    from roundledger.owner.models.preparation import ModelPreparation

    return ModelPreparation(run_directory, settings.model, settings.training, settings.cluster)
