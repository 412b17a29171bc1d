import codecs
import shutil

import pytest
from msgspec.structs import replace

from roundledger.owner.ordering.signing import Owner
from roundledger.owner.servers.credentials import rotate_node_keys
from roundledger.owner.setup.creation import create_run, format_run_file, read_text
from roundledger.owner.setup.placement import plan_placement
from roundledger.owner.setup.settings import (
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
)
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import AuditPolicy, PolicyV2, sign_manifest
from roundledger.server.config import read_key_file, read_manifest
from roundledger.storage.local_files import write_file
from roundledger.storage.settings_files import read_settings
from tests.support.commands import create_small_run


def parse_run_file(tmp_path, content):
    path = tmp_path / "run.toml"
    path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return read_settings(path, RunSettings)


def test_seconds_and_rates_translate_to_the_policy():
    assert RunSettings().build_policy() == PolicyV2(audit=AuditPolicy(sample_ppm=1_000_000))
    rounds = RoundSettings(round_seconds=0.29, move_timeout_seconds=7)
    policy = RunSettings(rounds=rounds, audits=AuditSettings(audit_rate=0.07)).build_policy()
    assert (policy.round_ms, policy.window_ms, policy.move_timeout_ms) == (290, 1160, 7000)
    assert policy.audit.sample_ppm == 70_000


def test_run_file_round_trips_with_crlf_and_a_byte_order_mark(tmp_path):
    settings = RunSettings(
        name='"x"\\\n[rounds]\x7f\x1b\U0001f600',
        rounds=RoundSettings(round_seconds=1.5, last_round=9),
        cluster=ClusterSettings(machines=("a.invalid", "b.invalid")),
    )
    text = format_run_file(settings)
    assert (
        "# The time that hosts have to download, compute and upload.\nround_seconds = 1.5" in text
    )
    parsed = parse_run_file(tmp_path, text)
    assert replace(parsed, training=replace(parsed.training, program_settings={})) == settings
    assert parse_run_file(tmp_path, "\ufeff" + text.replace("\n", "\r\n")) == parsed


BAD_RUN_FILES = {
    "did you mean round_seconds": "[rounds]\nRound_Second = 3",
    "rounds.round_seconds": "[rounds]\nround_seconds = nan",
    "<= 1.0 - at `audits.audit_rate`": "[audits]\naudit_rate = 5",
    "entries_per_chunk=0": "[training.update_codec]\nname = 'top_k'",
    "format version 2": "format_version = 2\nlater_setting = 1",
    "line 2": "\nname = unquoted",
    "not UTF-8": "name = 'x'".encode("utf-16"),
    "too deeply": "name = " + "[" * 100_000,
    "more than 16 parts": "a." * 400_000 + "a = 1",
    "exceeds the limit": "#" * 2_000_000,
}


@pytest.mark.parametrize("message", BAD_RUN_FILES)
def test_bad_run_file_names_the_cause(tmp_path, message):
    with pytest.raises(ConfigurationError, match=rf"run\.toml.*{message}"):
        parse_run_file(tmp_path, BAD_RUN_FILES[message])


@pytest.mark.parametrize(
    ("cluster", "message"),
    [
        (ClusterSettings(replica_count=0), "replica_count"),
        (ClusterSettings(machines=("a.invalid:7400",)), "without scheme or port"),
        (ClusterSettings(machines=("a.invalid", " A.invalid")), "twice"),
        (ClusterSettings(machines=("a.invalid", "localhost")), "mixes loopback"),
        (ClusterSettings(aggregator_count=4), "would hold nothing"),
        (ClusterSettings(aggregator_count=2, copy_count=3), "copy_count=3"),
    ],
)
def test_invalid_settings_write_nothing(tmp_path, cluster, message):
    with pytest.raises(ConfigurationError, match=message):
        create_run(tmp_path / "run", RunSettings(cluster=cluster))
    assert not list(tmp_path.iterdir())


def test_text_is_the_same_with_crlf_and_a_byte_order_mark(tmp_path):
    (tmp_path / "text").write_bytes(codecs.BOM_UTF8 + b"one\r\ntwo\r\n")
    assert read_text(tmp_path / "text") == b"one\ntwo\n"


def test_copies_of_a_stripe_are_on_different_machines():
    machines = tuple(f"m{index}.invalid" for index in range(16))
    placement = plan_placement(ClusterSettings(machines, replica_count=5, copy_count=3), 48)
    hosts = {node.index: node.host for node in placement.nodes if node.role == "aggregator"}
    assert sorted(hosts.values()) == sorted(machines)
    assert {len({hosts[index] for index in group}) for group in placement.stripe_groups} == {3}
    assert len({(node.host, node.port // 2) for node in placement.nodes}) == len(placement.nodes)
    assert placement.uses_tls


def test_a_placement_with_two_copies_on_one_machine_is_refused():
    machines = tuple(f"m{index}.invalid" for index in range(4))
    with pytest.raises(ConfigurationError, match="two copies of stripe 1"):
        plan_placement(ClusterSettings(machines, aggregator_count=5), 5)


def test_node_directories_are_self_contained_and_hold_only_their_own_secrets(tmp_path):
    owner = create_small_run(tmp_path, machines=("a.invalid", "b.invalid", "c.invalid"))
    owner_seed = read_key_file(tmp_path / "owner" / "owner.key")
    for name in owner.directory.read_urls().urls:
        node = owner.directory.get_node_directory(name)
        assert (node.read_config().node_name, read_manifest(node.path)) == (name, owner.run)
        assert len(node.read_peer_identity(owner.run, name).peer_keys) == 8
        key_paths = list((node.path / "keys").iterdir())
        assert len(key_paths) == (4 if name.startswith("replica") else 2)
        assert {path.stat().st_mode & 0o777 for path in key_paths} == {0o600}
        assert not any(owner_seed in path.read_bytes() for path in node.path.rglob("*.*"))
    with pytest.raises(ConfigurationError, match="already exists"):
        create_small_run(tmp_path)
    assert Owner(tmp_path).run == owner.run


def test_key_file_must_be_private_intact_and_of_a_known_version(tmp_path):
    create_small_run(tmp_path)
    path = tmp_path / "owner" / "owner.key"
    content = path.read_bytes()
    for damaged, message in [
        (content[:-1], "is damaged"),
        (content.replace(b"key 1\n", b"key 2\n"), "format version '2'"),
        ((tmp_path / "manifest.bin").read_bytes(), "not a roundledger key file"),
    ]:
        path.write_bytes(damaged)
        with pytest.raises(ConfigurationError, match=message):
            Owner(tmp_path)
    path.write_bytes(content)
    path.chmod(0o644)
    with pytest.raises(ConfigurationError, match="mode 0644"):
        Owner(tmp_path)


def test_rotation_withdraws_the_old_peer_key_even_without_the_node_directories(tmp_path):
    owner = create_small_run(tmp_path)
    node = owner.directory.get_node_directory("aggregator-1")
    old_keys = node.read_peer_identity(owner.run, "aggregator-1").peer_keys
    shutil.rmtree(tmp_path / "nodes")
    assert rotate_node_keys(owner, "aggregator-1") == []
    new_keys = node.read_peer_identity(owner.run, "aggregator-1").peer_keys
    assert new_keys.keys() == old_keys.keys() and set(new_keys.values()).isdisjoint(
        old_keys.values()
    )
    for name in new_keys:
        owner.directory.get_node_directory(name).read_peer_identity(owner.run, name)
    allowlists = [path.read_bytes() for path in tmp_path.glob("nodes/*/peers.pem")]
    assert allowlists == [node.peers_path.read_bytes()] * 7


def test_quoted_format_version_is_reported_as_a_wrong_type(tmp_path):
    (tmp_path / "run.toml").write_text('format_version = "1"')
    with pytest.raises(ConfigurationError, match="got `str` - at `format_version`"):
        read_settings(tmp_path / "run.toml", RunSettings)


def test_operator_keeps_its_invite_key_in_a_successor_that_inherits_its_invites(tmp_path):
    owner = create_small_run(tmp_path)
    [inherited] = owner.create_invitations(1, operator="Lab A")
    owner.run = sign_manifest(replace(owner.run.manifest, name="successor"), owner.key)
    [same], [other] = (owner.create_invitations(1, operator=name) for name in ("lab a", "Lab B"))
    assert inherited.invite.body.invite_key == same.invite.body.invite_key
    assert inherited.invite.body.invite_key != other.invite.body.invite_key


def test_creation_keeps_the_incomplete_downloads_of_other_programs(tmp_path):
    paths = [tmp_path / ".incomplete" / name / "part-1.txt" for name in ("corpus", "files")]
    for path in paths:
        path.parent.mkdir(parents=True)
        path.touch()
    create_small_run(tmp_path, replica_count=1)
    assert all(path.exists() for path in paths)


@pytest.mark.parametrize("phase", ["shards", "staging", "publishing"])
def test_creation_replaces_the_interrupted_attempt_of_an_earlier_release(tmp_path, phase):
    staging_path = tmp_path / ".incomplete"
    if phase == "shards":
        write_file(staging_path / "shards/shard-v1-000000.bin", b"tokens")
    else:
        create_small_run(staging_path / "files", replica_count=1).directory.run_file_path.unlink()
        (staging_path / "lock").touch()
    if phase == "publishing":
        (staging_path / "publishing").touch()
        for name in ("urls.toml", "nodes", "owner"):
            (staging_path / "files" / name).rename(tmp_path / name)
    create_small_run(tmp_path, replica_count=1)
    assert not any(tmp_path.glob(".*incomplete"))


def test_the_draft_of_a_hand_over_starts_no_unrelated_run(tmp_path):
    with pytest.raises(ConfigurationError, match="hand-over"):
        create_run(tmp_path, RunSettings(parent_order_count=0))
