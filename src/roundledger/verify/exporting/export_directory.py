"""The files of an export. Every read verifies what it returns and names the file on failure.

docs/reference/verification.md describes the layout.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import reduce
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Annotated

import msgspec

from roundledger.protocol.amendments import Training, list_added_specs
from roundledger.protocol.certificates import Certificate
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.encoding import Record
from roundledger.protocol.entries import extend_chain
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import ChainLink, CommittedRound
from roundledger.protocol.manifest import Run, SignedManifest, verify_manifest
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.signatures import PublicKey
from roundledger.storage.local_files import read_file, read_record_file, write_record_file
from roundledger.storage.stored_dataset import StoredDataset
from roundledger.training.aggregation import (
    TOTAL_WIDTHS,
    StripeSum,
    count_optimizer_bytes,
    deserialize_weights,
)
from roundledger.training.codecs import create_codec
from roundledger.training.codecs.base import Int32Array
from roundledger.training.dataset import Dataset, JoinedDataset
from roundledger.training.layout import get_delta_bytes, get_update_bytes, get_weights_bytes
from roundledger.training.sum_coding import decode_sum
from roundledger.verify.evidence.ancestry import Ancestry, verify_ancestry
from roundledger.verify.evidence.certificates import VerifiedCertificate, verify_certificate
from roundledger.verify.evidence.proof_files import (
    CERTIFICATE_NAME,
    CertificateEvidence,
    read_proof_file,
)
from roundledger.verify.reporting import label_errors, require_regular_file

MANIFEST_NAME = "manifest.bin"
UPDATES_NAME = "updates"
# The content of a `.pruned` file whose round has sums. Any other is empty.
SUMS_MARKER = b"sums\n"
# Version 2 can hold the revised rules and the sums of a version 2 run, and version 3 compact sums.
EXPORT_VERSION = 3
# Updates are read, hashed, validated and summed in batches that stay in the cache.
UPDATE_BATCH_BYTES = 512 * 1024
# Each batch passes over all totals once, which dominates if those do not fit in the cache.
LARGE_STRIPE_BATCH_COUNT = 16
MAX_SEGMENT_ENTRIES = 2**17


class _ManifestFile(Record, frozen=True):
    manifest: SignedManifest


class _AncestorsFile(Record, frozen=True):
    certificates: tuple[Certificate, ...]


class _LedgerSegment(Record, frozen=True):
    entries: Annotated[Sequence[bytes], msgspec.Meta(min_length=1, max_length=MAX_SEGMENT_ENTRIES)]


def sum_update_file(
    path: Path, recipe: Recipe, stripe_index: int, update_count: int
) -> tuple[StripeSum, list[Digest]]:
    """Return the sum and the digests of the valid payloads in `path`, for the caller to compare."""
    stripe_sum = StripeSum(recipe, stripe_index)
    digests: list[Digest] = []
    if update_count == 0:
        return stripe_sum, digests
    codec, size = create_codec(recipe.update_codec), get_update_bytes(recipe, stripe_index)
    is_large = stripe_sum.totals.nbytes > UPDATE_BATCH_BYTES
    batch_count = max(LARGE_STRIPE_BATCH_COUNT if is_large else 1, UPDATE_BATCH_BYTES // size)
    buffer = memoryview(bytearray(min(update_count, batch_count) * size))
    with label_errors(path), require_regular_file(path).open("rb") as file:
        if (file_bytes := path.stat().st_size) != update_count * size:
            raise VerificationError(f"it has {file_bytes} bytes, expected {update_count * size}")
        while byte_count := file.readinto(buffer):
            payloads = [buffer[offset : offset + size] for offset in range(0, byte_count, size)]
            for payload in payloads:
                digests.append(hash_object(payload))
                codec.validate(payload, len(stripe_sum.totals), recipe.norm_cap)
            stripe_sum.add_payloads(payloads)
    return stripe_sum, digests


def get_max_sum_bytes(recipe: Recipe, stripe_index: int) -> int:
    return max(TOTAL_WIDTHS) * len(recipe.get_stripe_range(stripe_index))


def read_sum_file(
    path: Path, recipe: Recipe, commit: CommittedRound, stripe_index: int
) -> StripeSum:
    with label_errors(path):
        require_regular_file(path)
        if path.stat().st_size > (max_bytes := get_max_sum_bytes(recipe, stripe_index)):
            raise VerificationError(f"it exceeds the limit of {max_bytes} bytes")
        data = path.read_bytes()
        stripe_sum = decode_sum(recipe, stripe_index, data, commit.contribution_count)
        if stripe_sum.compute_digest() != commit.results[stripe_index].aggregate:
            raise VerificationError("it is not the committed aggregate")
    return stripe_sum


def _list_payload_bounds(recipe: Recipe) -> list[int]:
    sizes = (get_update_bytes(recipe, index) for index in range(recipe.stripe_count))
    return list(accumulate(sizes, initial=0))


def split_update(recipe: Recipe, data: bytes, update_digest: Digest) -> list[memoryview]:
    """Return the verified payloads of the concatenated stripes of one update."""
    bounds = pairwise(_list_payload_bounds(recipe))
    payloads = [memoryview(data)[start:stop] for start, stop in bounds]
    if compute_merkle_root(list(map(hash_object, payloads))) != update_digest:
        raise VerificationError(f"the content does not match digest {update_digest.hex()}")
    codec = create_codec(recipe.update_codec)
    for index, payload in enumerate(payloads):
        codec.validate(payload, len(recipe.get_stripe_range(index)), recipe.norm_cap)
    return payloads


def read_object(path: Path, digest: Digest, byte_count: int) -> bytes:
    with label_errors(path):
        data = read_file(require_regular_file(path), byte_count)
        if hash_object(data) != digest:
            raise VerificationError(f"the content does not match digest {digest.hex()}")
    return data


@dataclass(frozen=True)
class ExportDirectory:
    root: Path
    run: Run

    @property
    def certificate_path(self) -> Path:
        return self.root / CERTIFICATE_NAME

    @property
    def ancestors_path(self) -> Path:
        return self.root / "ancestors.bin"

    @property
    def dataset_path(self) -> Path:
        return self.root / "dataset.bin"

    @property
    def snapshots_path(self) -> Path:
        return self.root / "snapshots"

    @property
    def ledger_path(self) -> Path:
        return self.root / "ledger"

    def get_segment_path(self, first_index: int) -> Path:
        return self.ledger_path / f"{first_index:012}.bin"

    def list_segment_paths(self) -> list[Path]:
        return list(self.ledger_path.glob(f"{'[0-9]' * 12}.bin"))

    def get_updates_path(self, round_number: int, stripe_index: int) -> Path:
        return self.root / UPDATES_NAME / f"{round_number:08}-{stripe_index:04}.bin"

    def get_pruned_path(self, round_number: int) -> Path:
        """Return the file which says that the servers have deleted a round's updates."""
        return self.root / UPDATES_NAME / f"{round_number:08}.pruned"

    def get_sum_path(self, round_number: int, stripe_index: int) -> Path:
        return self.get_updates_path(round_number, stripe_index).with_suffix(".sum.bin")

    def read_sum(self, commit: CommittedRound, stripe_index: int) -> StripeSum:
        return read_sum_file(
            self.get_sum_path(commit.round_number, stripe_index),
            self.run.manifest.recipe,
            commit,
            stripe_index,
        )

    def has_sums(self, round_number: int) -> bool:
        """Release 0.2.0 kept no sum of the rounds that it pruned."""
        path = require_regular_file(self.get_pruned_path(round_number))
        with label_errors(path):
            if (marker := read_file(path, len(SUMS_MARKER))) not in (b"", SUMS_MARKER):
                raise VerificationError("it is damaged")
        return bool(marker)

    def get_struck_path(self, update_digest: Digest) -> Path:
        return self.root / "struck" / f"{update_digest.hex()}.bin"

    def get_delta_path(self, digest: Digest) -> Path:
        return self.root / "deltas" / f"{digest.hex()}.bin"

    def get_lost_delta_path(self, digest: Digest) -> Path:
        """Return the file which says that the servers cannot derive a delta any more."""
        return self.get_delta_path(digest).with_suffix(".lost")

    def get_initial_weights_path(self, stripe_index: int) -> Path:
        return self.root / "initial-weights" / f"{stripe_index:04}.bin"

    def get_initial_optimizer_path(self, stripe_index: int) -> Path:
        return self.root / "initial-optimizer" / f"{stripe_index:04}.bin"

    def write_manifest(self) -> None:
        record = _ManifestFile(self.run.signed_manifest)
        version = min(2, self.run.manifest.format_version)
        # Verifiers of the earlier versions can still read an export without sums.
        if any(self.root.glob(f"{UPDATES_NAME}/*.sum.bin")):
            version = EXPORT_VERSION
        write_record_file(self.root / MANIFEST_NAME, "export", record, version=version)

    def write_segment(self, first_index: int, entries: Sequence[bytes]) -> None:
        write_record_file(self.get_segment_path(first_index), "ledger", _LedgerSegment(entries))

    def read_segment(self, first_index: int) -> Sequence[bytes]:
        path = require_regular_file(self.get_segment_path(first_index))
        return read_record_file(path, "ledger", _LedgerSegment).entries

    def read_certificate(self) -> VerifiedCertificate:
        with label_errors(self.certificate_path):
            if not self.certificate_path.exists():
                raise VerificationError(
                    "it is missing, so the export is incomplete; repeat `roundledger export`"
                )
            evidence = read_proof_file(require_regular_file(self.certificate_path))
            if (
                not isinstance(evidence, CertificateEvidence)
                or evidence.certificate.manifest != self.run.signed_manifest
            ):
                raise VerificationError(f"it is not a certificate of the run in {MANIFEST_NAME}")
            return verify_certificate(evidence.certificate, self.run.manifest.owner_key)

    def write_ancestry(self, ancestry: Ancestry) -> None:
        certificates = tuple(item.certificate for item in ancestry.certificates)
        write_record_file(self.ancestors_path, "ancestors", _AncestorsFile(certificates))

    def read_ancestry(self) -> Ancestry:
        path, manifest = require_regular_file(self.ancestors_path), self.run.manifest
        if not path.exists():
            return Ancestry(unchecked=manifest.parent)
        certificates = read_record_file(path, "ancestors", _AncestorsFile).certificates
        with label_errors(path):
            return verify_ancestry(manifest, certificates)

    @property
    def stored_dataset(self) -> StoredDataset:
        return StoredDataset(self.run.manifest.recipe, self.dataset_path, self.root / "shards")

    def read_dataset(self) -> Dataset:
        if self.run.manifest.recipe.shards:
            return self.stored_dataset.open_dataset()
        with label_errors(self.dataset_path):
            require_regular_file(self.dataset_path)
            return self.stored_dataset.open_dataset()

    def join_added(self, dataset: Dataset, training: Training) -> Dataset:
        """Return the result of `read_dataset` with the datasets that `training` adds."""
        added = self.stored_dataset.open_added(list_added_specs(training))
        return JoinedDataset([dataset, *added]) if added else dataset

    def read_delta(self, stripe_index: int, digest: Digest) -> bytes:
        byte_count = get_delta_bytes(self.run.manifest.recipe, stripe_index)
        return read_object(self.get_delta_path(digest), digest, byte_count)

    def read_struck_update(self, update_digest: Digest) -> list[memoryview]:
        path, recipe = self.get_struck_path(update_digest), self.run.manifest.recipe
        with label_errors(path):
            data = read_file(require_regular_file(path), _list_payload_bounds(recipe)[-1])
            return split_update(recipe, data, update_digest)

    def read_initial_weights(self, stripe_index: int) -> Int32Array:
        manifest, path = self.run.manifest, self.get_initial_weights_path(stripe_index)
        digest = manifest.initial_checkpoint.stripe_weights[stripe_index]
        byte_count = get_weights_bytes(manifest.recipe, stripe_index)
        return deserialize_weights(read_object(path, digest, byte_count))

    def read_initial_optimizer(self, stripe_index: int) -> bytes:
        manifest, path = self.run.manifest, self.get_initial_optimizer_path(stripe_index)
        recipe, digest = (
            manifest.recipe,
            manifest.initial_checkpoint.stripe_optimizers[stripe_index],
        )
        byte_count = count_optimizer_bytes(recipe, len(recipe.get_stripe_range(stripe_index)))
        return read_object(path, digest, byte_count)

    def iterate_segments(self, first_index: int, last_index: int) -> Iterator[Sequence[bytes]]:
        """The caller must extend the hash chain over these entries, and verify its end."""
        while first_index <= last_index:
            entries = self.read_segment(first_index)[: last_index - first_index + 1]
            first_index += len(entries)
            yield entries

    def iterate_entries(self, as_of: ChainLink) -> Iterator[bytes]:
        """Yield the ledger's entries. After the last, raise unless the chain ends at `as_of`."""
        chain_digest = self.run.run_id
        for entries in self.iterate_segments(1, as_of.log_index):
            chain_digest = reduce(extend_chain, entries, chain_digest)
            yield from entries
        self.verify_chain_end(chain_digest, as_of)

    def verify_chain_end(self, chain_digest: Digest, as_of: ChainLink) -> None:
        if chain_digest != as_of.chain_digest:
            raise VerificationError(
                f"{self.ledger_path}: the hash chain does not end at the certified digest "
                f"{as_of.chain_digest.hex()} at log_index={as_of.log_index}"
            )


def open_export(root: Path, owner_key: PublicKey | None) -> ExportDirectory:
    """With `owner_key` None, the manifest is verified against the key that it names itself."""
    path = root / MANIFEST_NAME
    with label_errors(path):
        manifest = read_record_file(
            require_regular_file(path), "export", _ManifestFile, max_version=EXPORT_VERSION
        ).manifest
        run = verify_manifest(manifest, owner_key or manifest.body.owner_key)
    return ExportDirectory(root, run)
