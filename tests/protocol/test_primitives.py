import contextlib

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from roundledger.protocol.beacon import SEGMENT_LENGTH, build_beacon_chain, hash_beacon_value
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import create_hasher, hash_bytes, hash_values
from roundledger.protocol.encoding import decode_canonical, encode
from roundledger.protocol.enrollment import Redemption, build_enrollment, verify_enrollment
from roundledger.protocol.entries import Entry
from roundledger.protocol.errors import ConfigurationError, DecodingError, VerificationError
from roundledger.protocol.manifest import SignedManifest, verify_manifest
from roundledger.protocol.merkle import MerkleProof, MerkleTree, verify_merkle_proof
from roundledger.protocol.signatures import Signed, verify_signature
from tests.support.runs import build_test_run, derive_key

LEAVES = [hash_values("leaf", index) for index in range(18)]


@pytest.fixture(scope="module")
def keyed_run():
    return build_test_run()


@pytest.mark.parametrize("leaf_count", range(1, 18))
def test_merkle_proof_holds_for_its_own_leaf_index_and_size_only(leaf_count):
    tree = MerkleTree(LEAVES[:leaf_count])
    for index in range(leaf_count):
        proof = tree.build_proof(index)
        verify_merkle_proof(tree.root, LEAVES[index], proof)
        for leaf, changed_proof in (
            (LEAVES[index + 1], proof),
            (LEAVES[index], replace(proof, leaf_index=index + 1)),
            (LEAVES[index], replace(proof, leaf_count=leaf_count + 1)),
            (LEAVES[index], replace(proof, leaf_count=leaf_count - 1)),
            (LEAVES[index], replace(proof, siblings=(*proof.siblings, LEAVES[0]))),
        ):
            with pytest.raises(VerificationError):
                verify_merkle_proof(tree.root, leaf, changed_proof)


def test_inner_node_does_not_pass_as_a_leaf():
    tree = MerkleTree(LEAVES[:4])
    left, right = tree.build_proof(2).siblings[1], tree.build_proof(0).siblings[1]
    for leaf_count in (2, 4):
        with pytest.raises(VerificationError):
            verify_merkle_proof(tree.root, left, MerkleProof(0, leaf_count, (right,)))


def test_signature_is_bound_to_run_and_domain():
    class OtherStatement(Redemption, frozen=True):
        DOMAIN = "other"

    key = derive_key("signer")
    signed = key.sign(LEAVES[0], Redemption(1, key.public_key))
    assert verify_signature(LEAVES[0], signed, key.public_key) == signed.body
    with pytest.raises(VerificationError):
        verify_signature(LEAVES[1], signed, key.public_key)
    other = Signed(OtherStatement(1, key.public_key), signed.signature)
    with pytest.raises(VerificationError):
        verify_signature(LEAVES[0], other, key.public_key)


def test_published_invite_cannot_be_redeemed_without_its_secret(keyed_run):
    enrollment = keyed_run.build_enrollment(3)
    assert verify_enrollment(keyed_run.run, enrollment).participant_index == 3
    other_key = derive_key("other")
    with pytest.raises(VerificationError):
        verify_enrollment(
            keyed_run.run, build_enrollment(keyed_run.run, enrollment.invite, other_key, other_key)
        )


def test_beacon_values_link_across_segments():
    chain = build_beacon_chain(LEAVES[0], segment_count=2)
    assert chain.compute_value(0) == chain.commitment
    for position in (1, SEGMENT_LENGTH, SEGMENT_LENGTH + 1, 2 * SEGMENT_LENGTH):
        assert hash_beacon_value(chain.compute_value(position)) == chain.compute_value(position - 1)
    with pytest.raises(ConfigurationError):
        chain.compute_value(2 * SEGMENT_LENGTH + 1)


@pytest.mark.parametrize(
    "data",
    [
        encode([2**64 - 1, bytes(32), 0]),
        encode([0, bytes(32), 0]),
        encode([True, bytes(32), 0]),
        encode([1.0, bytes(32), 0]),
        encode([1, bytes(31), 0]),
        encode([1, bytes(32), -1]),
        encode([1, bytes(32), 0, 0]),
        encode([1, bytes(32), 0]) + b"\0",
        b"\x93\xcc\x01" + encode(bytes(32)) + b"\0",
    ],
)
def test_out_of_range_and_noncanonical_encodings_are_rejected(data):
    with pytest.raises(DecodingError):
        decode_canonical(data, Slot)


@given(st.binary(max_size=200))
def test_arbitrary_bytes_decode_canonically_or_raise_a_decoding_error(data):
    with contextlib.suppress(DecodingError):
        assert encode(decode_canonical(data, Entry)) == data


def test_any_changed_byte_invalidates_a_manifest(keyed_run):
    encoded = encode(keyed_run.run.signed_manifest)
    for offset in range(len(encoded)):
        for mask in (0x01, 0x80):
            changed = bytearray(encoded)
            changed[offset] ^= mask
            with pytest.raises(VerificationError):
                verify_manifest(
                    decode_canonical(changed, SignedManifest), keyed_run.owner_key.public_key
                )


@pytest.mark.parametrize("byte_count", [0, 1_003, 128 * 1024, 128 * 1024 + 1])
def test_digest_of_a_buffer_equals_its_incremental_digest(byte_count):
    data = memoryview(bytes(range(251)) * 600)[:byte_count]
    assert hash_bytes("object", data) == create_hasher("object").update(data).digest()
