"""Computes docs/vectors.json with the production code, from fixed test keys."""

from itertools import accumulate
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from roundledger.client.enrollment.invitation import Invitation, format_invitation
from roundledger.protocol import entries
from roundledger.protocol.certificates import Certificate, Cosignature, Finalization
from roundledger.protocol.contributions import Header, Slot, build_contribution_tree, hash_header
from roundledger.protocol.digests import hash_bytes
from roundledger.protocol.encoding import MAX_INTEGER, convert_to_json, encode
from roundledger.protocol.history import ChainLink
from roundledger.protocol.manifest import Policy, PolicyV2
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.orders import Order, ReplaceReplicaKey
from roundledger.protocol.recipe import CodecName, CodecSpec
from roundledger.protocol.signatures import _build_message
from roundledger.storage.framing import frame_record
from roundledger.training.codecs import create_codec
from roundledger.verify.evidence.certificates import verify_certificate
from roundledger.verify.evidence.proof_files import CertificateEvidence, write_proof_file
from tests.support.runs import build_test_run, derive_key, derive_seed

NORM_CAP = 2**20
ENCODED_VALUES = [
    *(0, 127, 128, 255, 256, 65_535, 65_536, 2**32 - 1, 2**32, MAX_INTEGER, None, True),
    *("", "\u00e9", "x" * 31, "x" * 32, [], [0] * 16, {"b": 1, "ab": 2, "a": 3}),
]


def build_merkle_vector(leaf_count):
    leaves = [bytes([index]) * 32 for index in range(leaf_count)]
    tree = MerkleTree(leaves)
    proofs = [tree.build_proof(index) for index in range(leaf_count)]
    return {"leaves": leaves, "root": tree.root, "proofs": proofs}


def build_codec_vector(spec):
    values = np.array([0, 1000, -1000, 37, -512, 4, 999], np.int32)
    codec = create_codec(spec)
    payload = bytes(codec.encode(values, NORM_CAP))
    return {
        "codec": spec,
        "payload": payload,
        "values": codec.decode(payload, len(values)).tolist(),
    }


def build_certificate_vector(keyed_run, header, as_of):
    """Replica 1 cosigns with a replacement key."""
    run, new_key = keyed_run.run, derive_key("replacement")
    order = keyed_run.owner_key.sign(run.run_id, Order(1, ReplaceReplicaKey(1, new_key.public_key)))
    finalization = Finalization(
        round_number=1,
        checkpoint=run.manifest.initial_checkpoint,
        contribution_root=build_contribution_tree(run.run_id, [header]).root,
        contribution_count=1,
        reexecuted_count=1,
        lineage_contribution_count=1,
        lineage_reexecuted_count=1,
        as_of=as_of,
        unaudited_convicted_count=0,
        advisories=(),
        orders=(order,),
    )
    cosignatures = tuple(
        Cosignature(index, key.sign(run.run_id, finalization).signature)
        for index, key in enumerate((keyed_run.replica_keys[0], new_key))
    )
    certificate = Certificate(run.signed_manifest, finalization, cosignatures)
    verify_certificate(certificate, keyed_run.owner_key.public_key)
    with TemporaryDirectory() as directory:
        path = Path(directory, "certificate.proof")
        write_proof_file(path, CertificateEvidence(certificate))
        return {"file": path.read_bytes(), "finalization": finalization}


def build_run_vectors(policy):
    keyed_run = build_test_run(policy)
    run_id, manifest = keyed_run.run.run_id, keyed_run.run.manifest
    weights_digest = manifest.initial_checkpoint.compute_weights_digest()
    header = Header(Slot(1, weights_digest, 300), 300, b"\x11" * 32, b"\x22" * 32)
    signed_header = keyed_run.sign_as(300, header)
    commands = (
        entries.Enroll(keyed_run.build_enrollment(300)),
        entries.OpenRound(1),
        entries.Accept((signed_header,)),
        entries.RevealBeacon(keyed_run.beacon.compute_value(1)),
        entries.RevealBeacon(keyed_run.beacon.compute_value(2)),
    )
    ledger = [b"", *(encode(entries.Entry(1000, command)) for command in commands)]
    links = list(accumulate(ledger, entries.extend_chain, initial=run_id))
    invitation = Invitation(
        ("https://replica.invalid:7400",),
        run_id,
        manifest.owner_key,
        keyed_run.sign_invite(300),
        derive_seed("invite", 300),
    )
    as_of = ChainLink(len(ledger), links[-1])
    return {
        "manifest": {
            "value": manifest,
            "encoding": encode(manifest),
            "run_id": run_id,
            "signature": keyed_run.run.signed_manifest.signature,
            "weights_digest": weights_digest,
            "checkpoint_digest": manifest.initial_checkpoint.compute_digest(),
        },
        "header": {
            "value": header,
            "key_seed": derive_seed("participant", 300),
            "public_key": keyed_run.get_participant_key(300).public_key,
            "signed_message": _build_message(run_id, header),
            "signature": signed_header.signature,
            "header_digest": hash_header(run_id, header),
        },
        "ledger": {"entries": ledger, "links": links},
        "certificate": build_certificate_vector(keyed_run, header, as_of),
        "invite": {"token": format_invitation(invitation), "value": invitation},
    }


def build_vectors():
    # The last input spans two BLAKE3 chunks.
    digest_inputs = [("object", b""), ("file", b"abc"), ("object", bytes(range(256)) * 4)]
    vectors = {
        "encodings": [{"value": value, "encoding": encode(value)} for value in ENCODED_VALUES],
        "digests": [
            {"domain": domain, "data": data, "digest": hash_bytes(domain, data)}
            for domain, data in digest_inputs
        ],
        "merkle_trees": [build_merkle_vector(leaf_count) for leaf_count in (0, 1, 2, 5)],
        **build_run_vectors(Policy()),
        "version_2": {
            name: value
            for name, value in build_run_vectors(PolicyV2()).items()
            if name in ("manifest", "certificate")
        },
        "payloads": [
            build_codec_vector(spec)
            for spec in (
                CodecSpec(),
                CodecSpec(CodecName.TERNARY),
                CodecSpec(CodecName.TOP_K, 4, 3),
            )
        ],
        "frames": [
            {**inputs, "frame": b"".join(frame_record(**inputs))}
            for inputs in (
                {"payload": b"abc", "offset": 0, "follows_sync": True},
                {"payload": b"", "offset": 19, "follows_sync": False},
            )
        ],
    }
    return convert_to_json(vectors)
