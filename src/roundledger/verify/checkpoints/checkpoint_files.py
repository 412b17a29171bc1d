"""Checkpoints as safetensors files of float32 tensors, with their certificate in the metadata.

A Q16 weight has fewer than 24 significant bits, so float32 holds it exactly, and the certified
digests can be recomputed from the tensors that a framework loads.
"""

import math
from base64 import b16decode, b16encode
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray
from safetensors import SafetensorError, safe_open
from safetensors.numpy import save_file

from roundledger.protocol.certificates import Attestation, Certificate, Cosigned
from roundledger.protocol.checkpoints import Checkpoint
from roundledger.protocol.encoding import NamedRecord, Record, decode_canonical, encode
from roundledger.protocol.errors import ConfigurationError, DecodingError, VerificationError
from roundledger.protocol.identifiers import (
    PositiveRoundField,
    RoundNumber,
)
from roundledger.protocol.manifest import Run, SignedManifest, verify_manifest
from roundledger.protocol.orders import Order
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.signatures import PublicKey, Signed, parse_public_key
from roundledger.protocol.versions import FormatVersionError, check_encoded_version
from roundledger.storage.disk import StorageError
from roundledger.storage.local_files import replace_file
from roundledger.training.codecs.base import Int32Array
from roundledger.training.optimizer import WEIGHT_FRACTION_BITS
from roundledger.training.program import split_tensors
from roundledger.training.registry import load_program
from roundledger.training.weights import Weights
from roundledger.verify.evidence.ancestry import Ancestry, verify_ancestry
from roundledger.verify.evidence.certificates import (
    VerifiedCertificate,
    verify_attestation,
    verify_certificate,
    verify_handover,
)
from roundledger.verify.evidence.closings import SignedClosing, add_closing
from roundledger.verify.evidence.proof_files import CertificateEvidence
from roundledger.verify.reporting import label_errors, require_regular_file

METADATA_KEY = "roundledger"
WEIGHTS_NAME = "model.safetensors"
# Parsing takes 13 times the size of a header, which safetensors itself limits to 100 MB.
MAX_HEADER_BYTES = 16 * 1024 * 1024
_WEIGHT_SCALE = np.float32(2**WEIGHT_FRACTION_BITS)


class _NonFinalClaim(Record, frozen=True, tag="non_final"):
    """What one replica said about a committed round. Nobody signed it."""

    manifest: SignedManifest
    round_number: PositiveRoundField
    checkpoint: Checkpoint


class _AttestedCertificate(Record, frozen=True, tag="attested"):
    certificate: Certificate
    attestation: Cosigned[Attestation]


_Source = CertificateEvidence | _AttestedCertificate | _NonFinalClaim


class _Descendant(Record, frozen=True, tag="descendant"):
    """Version 2 only."""

    source: _Source
    # As in `Ancestry`.
    ancestors: tuple[Certificate, ...]


class _Provenance(NamedRecord, frozen=True, kw_only=True):
    # As in `Ancestry`.
    ancestors: tuple[Certificate, ...] = ()
    # Of the run itself and of ancestors.
    closings: tuple[SignedClosing, ...] = ()
    handover: Signed[Order] | None = None
    source: _Source


class _NamedSource(Record, frozen=True, tag="provenance"):
    provenance: _Provenance


class CheckpointMetadata(Record, frozen=True):
    format_version: Literal[1, 2, 3]
    source: _Source | _Descendant | _NamedSource


@dataclass(frozen=True)
class LoadedCheckpoint:
    """Weights that match `checkpoint`."""

    run: Run
    round_number: int
    checkpoint: Checkpoint
    # None if the round was not final when it was fetched.
    certificate: VerifiedCertificate | None
    weights: Weights
    # What the ancestors' replicas had certified when it was fetched.
    ancestry: Ancestry = field(default_factory=Ancestry)

    def get_certificate(self) -> VerifiedCertificate:
        if self.certificate is None:
            raise VerificationError(
                f"the checkpoint has no certificate: round {self.round_number} was not final "
                "when it was fetched"
            )
        return self.certificate


def is_checkpoint_path(path: Path) -> bool:
    return path.is_dir() or path.suffix.lower() == ".safetensors"


def save_checkpoint(path: Path, loaded: LoadedCheckpoint) -> None:
    recipe = loaded.run.manifest.recipe
    parameters = np.empty(recipe.parameter_count, np.float32)
    for index, stripe in enumerate(loaded.weights.get_stripes()):
        values = parameters[recipe.stripe_bounds[index] : recipe.stripe_bounds[index + 1]]
        values[:] = convert_to_float(stripe)
        if not np.array_equal(values * _WEIGHT_SCALE, stripe):
            raise ConfigurationError(f"stripe {index} has weights that float32 cannot hold exactly")
    metadata = _build_metadata(loaded)
    tensors = split_tensors(get_tensor_shapes(recipe), parameters)
    header = {METADATA_KEY: b16encode(encode(metadata)).decode()}
    if recipe.files:
        header["format"] = "pt"  # Transformers 4 refuses metadata without it.
    with replace_file(path) as partial_path:
        mode = partial_path.stat().st_mode
        try:
            save_file(tensors, partial_path, header)
        except SafetensorError as error:
            raise StorageError(f"cannot write {path}: {error}") from error
        partial_path.chmod(mode)  # safetensors replaces the file with one of mode 0600.


def _build_metadata(loaded: LoadedCheckpoint) -> CheckpointMetadata:
    ancestors = tuple(item.certificate for item in loaded.ancestry.certificates)
    handover = loaded.certificate.handover_order if loaded.certificate else None
    own_closings = loaded.certificate.closings if loaded.certificate else ()
    closings = (*own_closings, *loaded.ancestry.closings)
    provenance = _Provenance(
        ancestors=ancestors, closings=closings, handover=handover, source=_build_source(loaded)
    )
    return CheckpointMetadata(3, _NamedSource(provenance))


def _build_source(loaded: LoadedCheckpoint) -> _Source:
    if (verified := loaded.certificate) is None:
        round_number = RoundNumber(loaded.round_number)
        return _NonFinalClaim(loaded.run.signed_manifest, round_number, loaded.checkpoint)
    if verified.attestation is None:
        return CertificateEvidence(verified.certificate)
    return _AttestedCertificate(verified.certificate, verified.attestation)


def load_checkpoint(path: Path | str, owner_key: PublicKey | str | None) -> LoadedCheckpoint:
    """Read a checkpoint file, or that of a directory, and verify that the owner's run certified it.

    `owner_key` None only checks that the file is consistent. Only then may it be non-final, since
    nobody signs the weights of such a round.
    """
    path = Path(path)
    owner_key = None if owner_key is None else parse_public_key(owner_key)
    path = path / WEIGHTS_NAME if path.is_dir() else path
    if not require_regular_file(path).exists():
        raise ConfigurationError(
            f"{path} does not exist; expected a checkpoint that `roundledger fetch` writes"
        )
    with label_errors(path):
        with path.open("rb") as stream:
            if int.from_bytes(stream.read(8), "little") > MAX_HEADER_BYTES:
                raise DecodingError(f"the safetensors header exceeds {MAX_HEADER_BYTES} bytes")
        try:
            with safe_open(path, framework="numpy") as file:
                loaded = _read_checkpoint(file, owner_key)
        except SafetensorError as error:
            raise DecodingError(f"malformed safetensors file: {error}") from error
        except FormatVersionError as error:
            raise DecodingError(str(error)) from error
        if owner_key is not None:
            loaded.get_certificate()
    return loaded


def _read_checkpoint(file: Any, owner_key: PublicKey | None) -> LoadedCheckpoint:
    try:
        metadata = b16decode((file.metadata() or {})[METADATA_KEY])
    except (KeyError, ValueError) as error:
        raise DecodingError(f"the file has no hexadecimal metadata {METADATA_KEY}") from error
    check_encoded_version("the checkpoint", metadata, CheckpointMetadata)
    provenance = _read_provenance(decode_canonical(metadata, CheckpointMetadata))
    source = provenance.source
    if not isinstance(source, _NonFinalClaim):
        owner_key = owner_key or source.certificate.manifest.body.owner_key
        certificate = verify_certificate(source.certificate, owner_key)
        if isinstance(source, _AttestedCertificate):
            certificate = verify_attestation(certificate, source.attestation)
        certificate = add_closing(
            verify_handover(certificate, provenance.handover), provenance.closings
        )
        run, finalization = certificate.run, certificate.finalization
        round_number, checkpoint = finalization.round_number, finalization.checkpoint
    else:
        run = verify_manifest(source.manifest, owner_key or source.manifest.body.owner_key)
        certificate, round_number, checkpoint = None, source.round_number, source.checkpoint
    weights = _read_weights(file, run.manifest.recipe)
    if weights.stripe_digests != checkpoint.stripe_weights:
        raise VerificationError(f"the tensors are not the weights of round {round_number}")
    ancestry = verify_ancestry(run.manifest, provenance.ancestors)
    logged = certificate.list_logged_ancestors() if certificate else ()
    ancestry = ancestry.add_logged(logged).add_closings(run.manifest, provenance.closings)
    return LoadedCheckpoint(run, round_number, checkpoint, certificate, weights, ancestry)


def _read_provenance(metadata: CheckpointMetadata) -> _Provenance:
    match source := metadata.source:
        case _NamedSource():
            return source.provenance
        case _Descendant():
            return _Provenance(ancestors=source.ancestors, source=source.source)
    return _Provenance(source=source)


def get_tensor_shapes(recipe: Recipe) -> dict[str, tuple[int, ...]]:
    """Only a version 1 manifest needs its program for this."""
    shapes = {tensor.name: tensor.shape for tensor in recipe.tensors}
    if shapes and sum(map(math.prod, shapes.values())) != recipe.parameter_count:
        raise VerificationError("the manifest's tensors do not add up to its parameters")
    return shapes or load_program(recipe).tensor_shapes


def _read_weights(file: Any, recipe: Recipe) -> Weights:
    names, shapes = file.keys(), get_tensor_shapes(recipe)
    slices = {name: file.get_slice(name) for name in names}
    layout = {name: (item.get_dtype(), tuple(item.get_shape())) for name, item in slices.items()}
    if layout != {name: ("F32", shape) for name, shape in shapes.items()}:
        raise VerificationError("the names, shapes or types of the tensors are not the program's")
    parameters = np.empty(recipe.parameter_count, np.int32)
    for name, target in split_tensors(shapes, parameters).items():
        tensor = file.get_tensor(name)
        with np.errstate(invalid="ignore", over="ignore"):
            target[...] = tensor * _WEIGHT_SCALE
        if not np.array_equal(convert_to_float(target).view(np.int32), tensor.view(np.int32)):
            raise VerificationError(f"tensor {name!r} has a value that is not a Q16 number")
    return Weights.from_stripes(np.split(parameters, recipe.stripe_bounds[1:-1]))


def convert_to_float(weights: Int32Array) -> NDArray[np.float32]:
    return weights.astype(np.float32) / _WEIGHT_SCALE
