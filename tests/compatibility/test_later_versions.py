"""Data of a later format version gets an error that names the version, and stays unchanged."""

import re
import socket
import subprocess
import sys
from contextlib import contextmanager
from unittest.mock import patch

import msgspec
import pytest

from roundledger.harness.loadtest import history
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.signing import Owner, read_order_file
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.versions import FormatVersionError
from roundledger.server.config import Addresses
from roundledger.server.ledger_identity.markers import write_stamp
from roundledger.storage.disk import FileDisk
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import replace_segment
from roundledger.verify.exporting.export import LOCK_NAME
from tests.compatibility.generate import RELEASES_DIRECTORY
from tests.compatibility.test_released_data import restore_weights
from tests.support.commands import TIMEOUT_SECONDS, run_failing, start_cluster

EXPECTED_MESSAGE = r"has format version '?(2|3|4|99)'?; this release reads version [1-4]"
NEXT_EXPORT_VERSIONS = {"manifest.bin": b" 4\n"}


@pytest.fixture
def archive_path():
    return RELEASES_DIRECTORY / "0.1.0.tar.gz"


def replace_bytes(path, old, new):
    path.write_bytes(path.read_bytes().replace(old, new, 1))


def rewrite_segment(path, edit_first_payload):
    disk = FileDisk(path.parent)
    with SegmentFile(disk, path.name) as segment:
        first, *others = (record.payload for record in segment.scan())
    with edit_first_payload(first) as edited, replace_segment(disk, path.name) as segment:
        segment.append([edited, *others])


@contextmanager
def raise_field_version(payload):
    """Also add a field, as a later version would."""
    value = msgspec.msgpack.decode(payload)
    is_map = isinstance(value, dict)
    yield msgspec.msgpack.encode({"format_version": 99, "new": 0} if is_map else [99, *value])


@contextmanager
def raise_frame_version(payload):
    with patch("roundledger.storage.framing.FORMAT_VERSION", 2):
        yield payload


def read_files(directory):
    return {
        path: path.read_bytes()
        for path in directory.rglob("*")
        if path.is_file() and path.parent.name != LOCK_NAME
    }


def run_isolated_node(directory):
    """Every peer's address is a port that this test holds and that refuses connections."""
    with socket.socket() as reserved_socket:
        reserved_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reserved_socket.getsockname()[1]}"
        names = directory.read_config().addresses.peers
        peers, urls = dict.fromkeys(names, address), dict.fromkeys(names, f"http://{address}")
        addresses = msgspec.json.encode(Addresses("127.0.0.1:0", "127.0.0.1:0", peers, urls))
        module = "roundledger.server.process"
        command = [sys.executable, "-m", module, directory.path, "--addresses", addresses]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize(
    ("node_name", "file_name", "raise_version"),
    [
        ("replica-0", "log/state", raise_field_version),
        ("replica-0", "log/0000000000.segment", raise_frame_version),
        ("replica-0", "state.snapshot", raise_field_version),
        ("replica-0", "state.snapshot", raise_frame_version),
        ("aggregator-0", "format", raise_field_version),
        ("aggregator-0", "format", raise_frame_version),
    ],
)
def test_node_refuses_its_data_directory(root, node_name, file_name, raise_version):
    directory = RunDirectory(root / "run").get_node_directory(node_name)
    data_directory = directory.path / "data"
    rewrite_segment(data_directory / file_name, raise_version)
    for path in data_directory.glob("log/*.segment"):
        path.write_bytes(path.read_bytes() + b"version 1 would truncate this as a torn write")
    expected_files = read_files(data_directory)
    result = run_isolated_node(directory)
    assert result.returncode == 1
    assert re.fullmatch(f"error: .* {EXPECTED_MESSAGE}", result.stderr.splitlines()[-1])
    assert read_files(data_directory) == expected_files


@pytest.mark.parametrize("raise_version", [raise_field_version, raise_frame_version])
def test_volunteer_refuses_its_weights(root, raise_version):
    rewrite_segment(next(root.glob("volunteer/weights-*/0.stripe")), raise_version)
    with pytest.raises(FormatVersionError, match=EXPECTED_MESSAGE):
        restore_weights(root)


@pytest.mark.parametrize("name", ["manifest.bin", "certificate.proof", "ledger/000000000001.bin"])
def test_replay_refuses_an_export(root, name):
    replace_bytes(root / "export" / name, b" 1\n", NEXT_EXPORT_VERSIONS.get(name, b" 2\n"))
    assert re.search(f"{name} {EXPECTED_MESSAGE}", run_failing("replay", root / "export"))


def test_export_does_not_repair_a_later_export(root, key_option):
    for path in root.glob("run/nodes/replica-*/data"):
        write_stamp(FileDisk(path))  # Replicas on copies sign nothing.
    with start_cluster(root / "run") as cluster:
        arguments = ("export", root / "export", "--url", cluster["node_urls"]["replica-0"])
        for name in ("ledger/000000000001.bin", "manifest.bin"):
            replace_bytes(root / "export" / name, b" 1\n", NEXT_EXPORT_VERSIONS.get(name, b" 2\n"))
            expected_files = read_files(root / "export")
            assert re.search(f"{name} {EXPECTED_MESSAGE}", run_failing(*arguments, *key_option))
            assert read_files(root / "export") == expected_files


def test_verify_refuses_a_checkpoint(root, key_option):
    replace_bytes(root / "checkpoint/model.safetensors", b'"9201', b'"9263')
    assert re.search(EXPECTED_MESSAGE, run_failing("verify", root / "checkpoint", *key_option))


@pytest.mark.parametrize(
    "pattern",
    [
        "resume.orders",
        "run/manifest.bin",
        "run/urls.toml",
        "run/owner/owner.key",
        "run/owner/counters.bin",
        "run/nodes/replica-0/node.toml",
        "run/nodes/replica-0/keys/beacon-*.key",
    ],
)
def test_file_of_a_run_directory_is_refused(root, pattern):
    replace_bytes(next(root.glob(pattern)), b" 1\n", b" 2\nlater_setting = 0\n")
    with pytest.raises(FormatVersionError, match=EXPECTED_MESSAGE):
        owner = Owner(root / "run")
        owner.create_invitations(1)
        read_order_file(root / "resume.orders", owner.run)
        node_directory = owner.directory.get_node_directory("replica-0")
        node_directory.read_config()
        node_directory.read_beacons()


def test_manifest_of_a_later_ledger_is_refused(root):
    path = root / "run/manifest.bin"
    manifest, signature = read_record_file(path, "manifest", list)
    write_record_file(path, "manifest", [[4, *manifest[1:]], signature])
    with pytest.raises(ConfigurationError, match="version 4; this release reads versions 1 to 3"):
        RunDirectory(root / "run").read_run()


def test_load_test_history_is_refused(tmp_path):
    history.write_records(tmp_path / history.SUMMARY_FILE, [{"format_version": 2}])
    with pytest.raises(FormatVersionError, match=EXPECTED_MESSAGE):
        history.read_summary(tmp_path)
