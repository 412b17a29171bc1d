"""The verifier that follows docs/reference/formats.md agrees with the product.

It needs node and npm.
"""

import shutil
import subprocess

import msgspec
import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import CorruptOperation
from roundledger.protocol.certificates import Certificate, Cosignature
from roundledger.protocol.entries import extend_chain
from roundledger.protocol.history import ChainLink
from roundledger.protocol.manifest import Rederivation
from roundledger.protocol.orders import Order, ReplaceReplicaKey
from roundledger.verify.evidence.ancestry import Ancestry
from roundledger.verify.evidence.proof_files import CertificateEvidence, write_proof_file
from roundledger.verify.exporting.export import export_run
from roundledger.verify.exporting.export_directory import open_export
from tests.compatibility.conftest import archive_path, root
from tests.referee.test_late_games import export_run_with_late_game
from tests.verify.conftest import finished_run
from tests.verify.test_reported_advisories import answer_for_ancestors, successor
from tests.verify.test_selective_replay import train_with_late_conviction

__all__ = ["archive_path", "finished_run", "root", "successor"]  # Fixtures.


@pytest.fixture(scope="module")
def run_node(pytestconfig, tmp_path_factory):
    """Each test process installs into its own copy, because `npm ci` deletes node_modules."""
    copy_root, relative_path = tmp_path_factory.mktemp("node"), "examples/node_verifier"
    directory = shutil.copytree(pytestconfig.rootpath / relative_path, copy_root / relative_path)
    (copy_root / "docs").symlink_to(pytestconfig.rootpath / "docs")
    subprocess.run(["npm", "ci", "--no-audit", "--no-fund"], cwd=directory, check=True)
    return lambda *arguments: subprocess.run(
        ["node", *arguments], cwd=directory, capture_output=True, text=True, check=False
    )


class Forger:
    """Edits a copy of an export and recomputes its checksums. It has the keys of all replicas."""

    def __init__(self, finished_run, directory):
        self.keys = finished_run.cluster.keyed_run
        path = shutil.copytree(finished_run.export, directory / "export")
        self.export = open_export(path, finished_run.owner_key)
        self.finalization = self.export.read_certificate().finalization
        self.entries = list(self.export.iterate_entries(self.finalization.as_of))

    def flip_bit(self, tag, byte_count):
        """Change the last `bin` of `byte_count` bytes in the last command with `tag`."""
        index = max(
            index
            for index, entry in enumerate(self.entries)
            if entry and msgspec.msgpack.decode(entry)[1][0] == tag
        )
        *_, value = find_byte_strings(msgspec.msgpack.decode(self.entries[index]), byte_count)
        self.entries[index] = self.entries[index].replace(value, bytes([value[0] ^ 1]) + value[1:])
        self.export.write_segment(1, self.entries)

    def certify(self, signer_indexes=(0, 1), **changes):
        chain_digest = run_id = self.export.run.run_id
        for entry in self.entries:
            chain_digest = extend_chain(chain_digest, entry)
        as_of = ChainLink(len(self.entries), chain_digest)
        finalization = replace(self.finalization, as_of=as_of, **changes)
        cosignatures = tuple(
            Cosignature(index, self.keys.replica_keys[index].sign(run_id, finalization).signature)
            for index in signer_indexes
        )
        certificate = Certificate(self.export.run.signed_manifest, finalization, cosignatures)
        write_proof_file(self.export.certificate_path, CertificateEvidence(certificate))


def find_byte_strings(value, byte_count):
    if isinstance(value, list):
        for item in value:
            yield from find_byte_strings(item, byte_count)
    elif isinstance(value, bytes) and len(value) == byte_count:
        yield value


@pytest.fixture
def forger(finished_run, tmp_path):
    return Forger(finished_run, tmp_path)


@pytest.fixture
def get_rejection(run_node, finished_run, forger):
    def verify_forgery(owner_key=finished_run.owner_key):
        result = run_node("verify.js", forger.export.root, owner_key.hex())
        assert (result.returncode, result.stdout) == (1, "")
        return result.stderr

    return verify_forgery


def test_vectors(run_node):
    result = run_node("--test", "--test-reporter=tap", "vectors.test.js")
    assert result.returncode == 0, result.stdout
    assert "# pass 5" in result.stdout


def test_released_data(run_node, root):
    for path in (root / "export", root / "checkpoint" / "certificate.proof"):
        result = run_node("verify.js", path, (root / "owner-key.txt").read_text())
        assert (root / "checkpoint-digest.txt").read_text() in result.stdout, result.stderr


def test_run_with_convictions_and_rollbacks(run_node, finished_run, forger):
    forger.certify()  # Unchanged, so each rejection below is due to its own change.
    for path in (finished_run.early_export, finished_run.export, forger.export.root):
        result = run_node("verify.js", path, finished_run.owner_key.hex())
        assert result.returncode == (0 if path == finished_run.early_export else 3), result.stderr
        assert f" {forger.finalization.lineage_contribution_count} final" in result.stdout


@pytest.mark.parametrize("rederivation", Rederivation)
@pytest.mark.parametrize("first_fake_round", [1, 2, 9])
def test_version_2_run(run_node, tmp_path, rederivation, first_fake_round):
    behaviors = [CorruptOperation(1, 5, first_round=first_fake_round)]
    run = train_with_late_conviction(tmp_path, behaviors, rederivation)
    run.cluster.loop.close()
    result = run_node("verify.js", tmp_path, run.owner_key.hex())
    assert (result.returncode, result.stderr) == (0, "")


def test_game_after_the_verdict(run_node, tmp_path):
    owner_key = export_run_with_late_game(tmp_path).run.manifest.owner_key
    result = run_node("verify.js", tmp_path, owner_key.hex())
    assert (result.returncode, result.stderr) == (0, "")


def test_other_owner(get_rejection):
    assert "another owner_key" in get_rejection(bytes(32))


def test_changed_entry_breaks_the_chain(forger, get_rejection):
    forger.flip_bit("beacon", 32)
    assert "differ in chain_digest" in get_rejection()


@pytest.mark.parametrize(
    ("signer_indexes", "message"), [((0,), "expected 2 cosignatures"), ((0, 0), "cosigned twice")]
)
def test_minority_certificate(forger, get_rejection, signer_indexes, message):
    forger.certify(signer_indexes)
    assert message in get_rejection()


def test_finalization_changed_after_signing(forger, get_rejection):
    certificate = forger.export.read_certificate().certificate
    changed = replace(certificate, finalization=replace(forger.finalization, advisories=()))
    write_proof_file(forger.export.certificate_path, CertificateEvidence(changed))
    assert "invalid finalization signature" in get_rejection()


@pytest.mark.parametrize(
    ("tag", "byte_count", "message"),
    [
        ("enroll", 64, "invalid redemption signature"),
        ("accept", 64, "invalid header signature"),
        ("passes", 64, "invalid audit-pass signature"),
        ("dispute", 64, "invalid challenge signature"),
        ("verdict", 64, "invalid header signature"),
        ("equivocation", 64, "invalid header signature"),
        ("commit", 32, "differ in checkpoint"),
    ],
)
def test_replicas_certify_a_changed_entry(forger, get_rejection, tag, byte_count, message):
    forger.flip_bit(tag, byte_count)
    forger.certify()
    assert message in get_rejection()


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("contribution_root", bytes(32)),
        ("contribution_count", 1),
        ("lineage_contribution_count", 1),
    ],
)
def test_replicas_certify_other_contributions(forger, get_rejection, field, value):
    forger.certify(**{field: value})
    assert f"differ in {field}" in get_rejection()


def test_replicas_certify_a_key_replacement(forger, get_rejection):
    keys, order = forger.keys, Order(1, ReplaceReplicaKey(2, bytes(32)))
    forger.certify(orders=(keys.replica_keys[0].sign(keys.run.run_id, order),))
    assert "invalid order signature" in get_rejection()
    forger.certify(orders=(keys.owner_key.sign(keys.run.run_id, order),))
    assert "differ in key_replacements" in get_rejection()


def test_advisory_of_an_ancestor_is_reported(run_node, successor, tmp_path, monkeypatch):
    child, parent = successor
    arguments = "verify.js", tmp_path, child.owner_key.hex()
    child.query_cluster(export_run, tmp_path)
    result = run_node(*arguments)
    assert result.returncode == 0 and parent.run.run_id.hex() in result.stdout
    answer_for_ancestors(monkeypatch, parent)
    own = child.query_cluster(export_run, tmp_path)
    assert run_node(*arguments).returncode == 3
    open_export(tmp_path, None).write_ancestry(Ancestry((own,)))
    assert run_node(*arguments).returncode == 1
