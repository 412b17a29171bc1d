"""The directory that `fetch` writes. Every other file in it follows from the weights file."""

from collections.abc import Sequence
from pathlib import Path

from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import ModelFile, Recipe
from roundledger.storage.local_files import (
    MAX_RECORD_FILE_BYTES,
    list_visible_paths,
    read_file,
    write_file,
)
from roundledger.storage.staging import stage_files
from roundledger.verify.checkpoints.bfloat16_weights import (
    BFLOAT16_NAME,
    verify_bfloat16_weights,
    write_bfloat16_weights,
)
from roundledger.verify.checkpoints.checkpoint_files import (
    WEIGHTS_NAME,
    LoadedCheckpoint,
    save_checkpoint,
)
from roundledger.verify.checkpoints.checkpoint_source import CheckpointSource, write_source
from roundledger.verify.checkpoints.model_card import (
    format_model_card,
    is_model_card,
    split_additions,
)
from roundledger.verify.evidence.proof_files import (
    CERTIFICATE_NAME,
    CertificateEvidence,
    read_proof_file,
    write_proof_file,
)
from roundledger.verify.reporting import require_regular_file

MODEL_CARD_NAME = "README.md"
FILE_NAMES = (MODEL_CARD_NAME, CERTIFICATE_NAME, WEIGHTS_NAME)
# Whoever publishes a model may add it. No framework loads it with the model.
RESULTS_NAME = "eval_results.json"


def list_file_names(recipe: Recipe) -> list[str]:
    return [*(file.name for file in recipe.files), BFLOAT16_NAME, *FILE_NAMES]


def write_checkpoint_directory(
    directory: Path,
    loaded: LoadedCheckpoint,
    model_files: Sequence[bytes] = (),
    notices: Sequence[str] = (),
    source: CheckpointSource | None = None,
    *,
    adds_bfloat16: bool = False,
) -> None:
    """`model_files` has the content of each of the recipe's `files`."""
    recipe = loaded.run.manifest.recipe
    with stage_files(directory, list_file_names(recipe)) as staging_path:
        # Not staged: `rm DIR/*` leaves a hidden file, which must not refuse the next download.
        write_source(directory, source)
        for file, content in zip(recipe.files, model_files, strict=True):
            write_file(staging_path / file.name, content)
        save_checkpoint(staging_path / WEIGHTS_NAME, loaded)
        if adds_bfloat16:
            write_bfloat16_weights(staging_path / BFLOAT16_NAME, loaded)
        write_file(staging_path / MODEL_CARD_NAME, format_model_card(loaded, notices).encode())
        if loaded.certificate:
            evidence = CertificateEvidence(loaded.certificate.certificate)
            write_proof_file(staging_path / CERTIFICATE_NAME, evidence)


def read_model_file(directory: Path, file: ModelFile) -> bytes:
    if not (path := require_regular_file(directory / file.name)).exists():
        raise VerificationError(f"{path} is missing")
    is_same_size = path.stat().st_size == file.byte_count
    if not is_same_size or hash_object(data := read_file(path, file.byte_count)) != file.digest:
        raise VerificationError(f"{path} is not the file that the run's manifest names")
    return data


def verify_companion_files(directory: Path, loaded: LoadedCheckpoint) -> bool:
    """Raise if a file says something else than `loaded`, or is not one that `fetch` writes.

    Return whether the directory has additions: `RESULTS_NAME`, or text after the card's end.
    """
    # Frameworks also load adapters, other weights, tokens, chat templates and code that they find.
    names = [*list_file_names(loaded.run.manifest.recipe), RESULTS_NAME]
    if other_paths := [path for path in list_visible_paths(directory) if path.name not in names]:
        raise VerificationError(
            f"the run did not certify {min(other_paths)}, and a framework may load it with the "
            f"model; move it away, or verify {WEIGHTS_NAME} alone"
        )
    for file in loaded.run.manifest.recipe.files:
        # Frameworks substitute defaults for a missing file, so these are all required.
        read_model_file(directory, file)
    if (rounded_path := require_regular_file(directory / BFLOAT16_NAME)).exists():
        verify_bfloat16_weights(rounded_path, loaded)
    has_results = require_regular_file(directory / RESULTS_NAME).exists()
    proof_path = require_regular_file(directory / CERTIFICATE_NAME)
    expected = CertificateEvidence(loaded.get_certificate().certificate)
    if proof_path.exists() and read_proof_file(proof_path) != expected:
        raise VerificationError(f"{proof_path} is not the certificate in {WEIGHTS_NAME}")
    card_path = require_regular_file(directory / MODEL_CARD_NAME)
    if not card_path.exists():
        return has_results
    card = read_file(card_path, MAX_RECORD_FILE_BYTES).decode("utf-8-sig", errors="replace")
    card, additions = split_additions(card)
    if not is_model_card(card, loaded):
        raise VerificationError(
            f"{card_path} is not the model card of {WEIGHTS_NAME}; if it was edited on purpose, "
            f"verify {WEIGHTS_NAME} alone"
        )
    return has_results or bool(additions.strip())
