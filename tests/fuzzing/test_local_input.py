"""Each decoder of files and arguments returns a value or raises its documented error.

Codecs, segment files, proofs and checkpoints are fuzzed beside their other tests.
"""

import base64
import json
from contextlib import contextmanager, suppress
from random import Random
from unittest.mock import patch

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from roundledger.cli.options import parse_owner_key
from roundledger.cli.participant_orders import parse_indexes
from roundledger.client.enrollment import invitation
from roundledger.harness.loadtest import history
from roundledger.harness.loadtest.scenario import Scenario
from roundledger.ledger.state import create_state, decode_state, encode_state
from roundledger.network.tls import format_address, normalize_url, parse_address
from roundledger.owner.directory import ClusterUrls
from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.encoding import decode_canonical
from roundledger.protocol.entries import Entry
from roundledger.protocol.errors import ConfigurationError, DecodingError, VerificationError
from roundledger.server.config import NodeConfig, read_manifest
from roundledger.storage.settings_files import read_settings
from roundledger.training.aggregation import StripeState
from roundledger.training.graph import ValueType
from tests.formats.__main__ import VECTORS_PATH
from tests.fuzzing.mutations import FUZZ_SETTINGS, mutate_bytes, mutate_text
from tests.support.commands import create_small_run

VECTORS = json.loads(VECTORS_PATH.read_text())
SCENARIO_PATH = VECTORS_PATH.parents[1] / "scenarios" / "goodput.toml"


@pytest.fixture
def owner(tmp_path):
    """Its keys are fixed, so that an example mutates the same bytes on each run."""
    with patch("secrets.token_bytes", Random(0).randbytes):
        return create_small_run(tmp_path, replica_count=1)


@contextmanager
def mutate_file(data, path):
    original = path.read_bytes()
    path.write_bytes(data.draw(mutate_bytes(original)))
    try:
        yield
    finally:
        path.write_bytes(original)


@FUZZ_SETTINGS
@given(mutate_bytes(*map(bytes.fromhex, VECTORS["ledger"]["entries"])))
def test_ledger_entry(encoded):
    with suppress(DecodingError):
        decode_canonical(encoded, Entry)
        assert msgspec.msgpack.encode(msgspec.msgpack.decode(encoded)) == encoded


@FUZZ_SETTINGS
@given(data=st.data())
def test_ledger_state(owner, data):
    with suppress(DecodingError):
        state = decode_state(data.draw(mutate_bytes(encode_state(create_state(owner.run)))))
        assert decode_state(encode_state(state)) == state


@FUZZ_SETTINGS
@given(data=st.data())
def test_record_file(owner, tmp_path, data):
    with mutate_file(data, tmp_path / "manifest.bin"), suppress(ConfigurationError):
        assert read_manifest(tmp_path) == owner.run


@pytest.mark.parametrize("name", ["peers.pem", "keys/peer.pem"])
@FUZZ_SETTINGS
@given(data=st.data())
def test_peer_identity(owner, name, data):
    directory = owner.directory.get_node_directory("replica-0")
    expected_key = directory.read_peer_identity(owner.run, "replica-0").key.public_key
    with mutate_file(data, directory.path / name), suppress(ConfigurationError):
        assert directory.read_peer_identity(owner.run, "replica-0").key.public_key == expected_key


@pytest.mark.parametrize(
    ("name", "settings_type"),
    [
        ("run.toml", RunSettings),
        ("urls.toml", ClusterUrls),
        ("nodes/replica-0/node.toml", NodeConfig),
        (SCENARIO_PATH, Scenario),
    ],
)
@FUZZ_SETTINGS
@given(data=st.data())
def test_settings_file(owner, tmp_path, name, settings_type, data):
    lines = [line for line in (tmp_path / name).read_bytes().splitlines() if line[:1] != b"#"]
    path = tmp_path / "mutated.toml"
    path.write_bytes(data.draw(mutate_bytes(b"\n".join(lines))))
    try:
        read_settings(path, settings_type)
    except ConfigurationError as error:
        assert path.name in str(error)


@FUZZ_SETTINGS
@given(mutate_bytes(invitation.decode_token(VECTORS["invite"]["token"])[1]))
def test_invite_with_a_valid_checksum(payload):
    token = "rl1_" + base64.b32encode(payload + invitation._compute_checksum(payload)).decode()
    expected = invitation.parse_invitation(VECTORS["invite"]["token"]).invite
    with suppress(ConfigurationError):
        assert invitation.parse_invitation(token).invite == expected


@FUZZ_SETTINGS
@given(data=st.data())
def test_weights_and_optimizer_state(owner, data):
    state = StripeState.from_weights(owner.run.manifest.recipe, np.arange(3, dtype=np.int32))
    buffers = list(map(bytes, state.to_buffers()))
    index = data.draw(st.integers(0, 1))
    buffers[index] = data.draw(mutate_bytes(buffers[index]))
    with suppress(DecodingError):
        assert list(map(bytes, StripeState.from_buffers(*buffers).to_buffers())) == buffers


@FUZZ_SETTINGS
@given(mutate_bytes(bytes(16)))
def test_witness_value(encoded):
    with suppress(VerificationError):
        value = ValueType((2, 2), np.int32, max_magnitude=1000).parse_value("input", encoded)
        assert value.tobytes() == encoded
        assert np.abs(value.astype(np.int64)).max() <= 1000


@FUZZ_SETTINGS
@given(encoded=mutate_bytes(b"\0\0\0\3\xc4\1x" * 2))
def test_load_test_history(tmp_path, encoded):
    (tmp_path / history.LEDGER_FILE).write_bytes(encoded)
    with suppress(DecodingError):
        assert all(entry in encoded for entry in history.iterate_entries(tmp_path))


@pytest.mark.parametrize(
    ("parse_text", "format_value", "samples"),
    [
        (normalize_url, str, ("https://a.invalid:7400/x/", "http://[::1]:80")),
        (parse_address, lambda value: format_address(*value), ("a.invalid:7400", "[::1]:80")),
        (parse_owner_key, bytes.hex, ("ab" * 32,)),
        (lambda text: parse_indexes([text]), lambda value: str(value)[1:-1], ("7 10-19,3",)),
    ],
    ids=["url", "address", "owner_key", "indexes"],
)
@FUZZ_SETTINGS
@given(data=st.data())
def test_argument_round_trips(parse_text, format_value, samples, data):
    try:
        value = parse_text(data.draw(mutate_text(*samples)))
    except ConfigurationError:
        return
    assert parse_text(format_value(value)) == value
