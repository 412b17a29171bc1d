"""The directory that `fetch` writes. Every other file in it follows from the weights file."""

from pathlib import Path

from roundledger.protocol.errors import VerificationError
from roundledger.storage.local_files import MAX_RECORD_FILE_BYTES, read_file, write_file
from roundledger.storage.staging import stage_files
from roundledger.verify.checkpoint_files import WEIGHTS_NAME, LoadedCheckpoint, save_checkpoint
from roundledger.verify.model_card import format_model_card
from roundledger.verify.proof_files import (
    CERTIFICATE_NAME,
    CertificateEvidence,
    read_proof_file,
    write_proof_file,
)
from roundledger.verify.reporting import require_regular_file

MODEL_CARD_NAME = "README.md"
FILE_NAMES = (MODEL_CARD_NAME, CERTIFICATE_NAME, WEIGHTS_NAME)


def write_checkpoint_directory(directory: Path, loaded: LoadedCheckpoint) -> None:
    with stage_files(directory, FILE_NAMES) as staging_path:
        save_checkpoint(staging_path / WEIGHTS_NAME, loaded)
        write_file(staging_path / MODEL_CARD_NAME, format_model_card(loaded).encode())
        if loaded.certificate:
            evidence = CertificateEvidence(loaded.certificate.certificate)
            write_proof_file(staging_path / CERTIFICATE_NAME, evidence)


def verify_companion_files(directory: Path, loaded: LoadedCheckpoint) -> None:
    """Raise if a file that `fetch` writes is present and says something else than `loaded`."""
    proof_path = require_regular_file(directory / CERTIFICATE_NAME)
    expected = CertificateEvidence(loaded.get_certificate().certificate)
    if proof_path.exists() and read_proof_file(proof_path) != expected:
        raise VerificationError(f"{proof_path} is not the certificate in {WEIGHTS_NAME}")
    card_path = require_regular_file(directory / MODEL_CARD_NAME)
    if not card_path.exists():
        return
    card = read_file(card_path, MAX_RECORD_FILE_BYTES).decode("utf-8-sig", errors="replace")
    if card.split() != format_model_card(loaded).split():
        raise VerificationError(
            f"{card_path} is not the model card of {WEIGHTS_NAME}; if it was edited on purpose, "
            f"verify {WEIGHTS_NAME} alone"
        )


def list_other_files(directory: Path) -> list[str]:
    return sorted(path.name for path in directory.glob("[!.]*") if path.name not in FILE_NAMES)
