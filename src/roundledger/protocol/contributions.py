"""Slots and the signed headers that fill them."""

from collections.abc import Iterable, Sequence

from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import Record
from roundledger.protocol.identifiers import (
    ParticipantField,
    PositiveRoundField,
)
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.signatures import Signed, Statement


class Slot(Record, frozen=True, gc=False):
    """The inputs that, with the manifest, determine a contribution. Rounds count from 1."""

    round_number: PositiveRoundField
    base_digest: Digest
    host_index: ParticipantField


class Header(Statement, frozen=True, gc=False):
    """An executor's claim about the result of a slot."""

    DOMAIN = "header"
    NAMES_EXCLUSIONS = True

    slot: Slot
    executor_index: ParticipantField
    # The Merkle root over `hash_object` of each encoded stripe of the update.
    update_digest: Digest
    trace_commitment: Digest


SignedHeader = Signed[Header]


def compute_trace_commitment(run_id: Digest, slot: Slot, step_digests: Sequence[Digest]) -> Digest:
    """Commit to the state after each step but the last, whose result is the update digest.

    The commitment is unsalted, so that honest clones sign the same header.
    """
    return hash_values("trace", run_id, slot, step_digests)


def hash_header(run_id: Digest, header: Header) -> Digest:
    return hash_values("header-digest", run_id, header)


def build_contribution_tree(run_id: Digest, headers: Iterable[Header]) -> MerkleTree:
    """Return the Merkle tree of a sealed set, with leaves in order of host index."""
    ordered = sorted(headers, key=lambda header: header.slot.host_index)
    return MerkleTree([hash_header(run_id, header) for header in ordered])
