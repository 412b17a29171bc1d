"""A successor's servers start as the old run's are."""

import json
import re
import shutil
import tomllib

import pytest
from msgspec.structs import replace

from roundledger.owner.servers.credentials import (
    read_certified_host,
    reissue_server_identity,
    rotate_node_keys,
)
from roundledger.owner.setup.placement import plan_placement
from roundledger.owner.succession.handover import build_successor_settings
from roundledger.owner.succession.successor_cluster import apply_deployment
from roundledger.server.aggregator.settings import ArchiveSettings
from tests.owner.test_hand_over import edit_run_file
from tests.support.commands import (
    create_small_run,
    run_failing,
    run_json,
    start_command,
    start_nodes,
)
from tests.support.ports import find_free_ports

MACHINES = ("a.invalid", "b.invalid", "c.invalid")


@pytest.mark.parametrize(
    "cluster", [{}, {"machines": MACHINES}, {"machines": MACHINES, "copy_count": 2}]
)
@pytest.mark.parametrize(
    "edits",
    [
        {"replica_count": 1, "name": '"scratch"', "own_certificates": "true"},
        {"copy_count": 1},
        {"aggregator_count": 9},
        {"machines": '["a.invalid"]'},
    ],
)
def test_draft_ignores_the_edits_that_the_old_run_ignores(tmp_path, cluster, edits):
    owner = create_small_run(tmp_path, **cluster)

    def describe_draft():
        settings = apply_deployment(build_successor_settings(owner), owner.directory, [])
        return settings.name, settings.cluster.own_certificates, plan_placement(settings.cluster, 1)

    expected = describe_draft()
    edit_run_file(tmp_path, **edits)
    assert describe_draft() == expected


def test_draft_keeps_the_archive_of_aggregators_whose_tuning_differs(tmp_path):
    owner, archive = create_small_run(tmp_path), ArchiveSettings("https://a.invalid", "bucket")
    for index in range(3):
        node = owner.directory.get_node_directory(f"aggregator-{index}")
        settings = (config := node.read_config()).settings
        table = replace(settings.aggregator, archive=archive, cache_bytes=2**29 if index else 2**28)
        node.write_config(replace(config, settings=replace(settings, aggregator=table)))
    draft = apply_deployment(build_successor_settings(owner), owner.directory, [])
    assert draft.nodes.aggregator == table


def test_draft_keeps_the_referees_and_the_machines_without_a_replica(tmp_path):
    owner = create_small_run(tmp_path, machines=(*MACHINES, "d.invalid"), copy_count=4)
    edit_run_file(tmp_path, machines='["a.invalid", "b.invalid"]', referee_count=1)
    settings = apply_deployment(build_successor_settings(owner), owner.directory, [])
    urls = plan_placement(replace(settings.cluster, first_port=7400), 1).build_urls()
    assert urls == owner.directory.read_urls().urls


@pytest.mark.parametrize("change", ["proxy", "peer_addresses", "certificates"])
@pytest.mark.parametrize("own_certificates", [False, True])
def test_draft_follows_a_renamed_machine_but_no_proxy(tmp_path, change, own_certificates):
    owner = create_small_run(tmp_path, machines=MACHINES, own_certificates=own_certificates)
    paths = tmp_path.glob("nodes/*/node.toml") if change == "peer_addresses" else ()
    for path in (owner.directory.urls_path, *paths):
        path.write_text(path.read_text().replace("a.invalid", "other.invalid"))
    for name in ("replica-0", "aggregator-0", "referee-0") if change == "certificates" else ():
        reissue_server_identity(owner, name)
    cluster = apply_deployment(build_successor_settings(owner), owner.directory, []).cluster
    is_proxy = change == "proxy" and own_certificates
    expected = ("a.invalid" if is_proxy else "other.invalid", *MACHINES[1:])
    assert (cluster.machines, cluster.referee_machines) == (expected, ())


@pytest.mark.parametrize("is_proxy", [True, False])
def test_rotation_certifies_a_renamed_machine_but_no_proxy(tmp_path, is_proxy):
    owner = create_small_run(tmp_path, machines=MACHINES, own_certificates=True)
    for path in (owner.directory.urls_path, *(() if is_proxy else tmp_path.rglob("node.toml"))):
        path.write_text(path.read_text().replace("a.invalid", "other.invalid"))
    rotate_node_keys(owner, "aggregator-0")
    expected = "a.invalid" if is_proxy else "other.invalid"
    assert read_certified_host(owner.directory, "aggregator-0") == expected


@pytest.mark.parametrize("is_proxy", [False, True])
def test_draft_follows_a_rename_that_only_the_urls_record(tmp_path, is_proxy):
    deployed, restored = tmp_path / "deployed", tmp_path / "restored"
    create_small_run(deployed, replica_count=1, own_certificates=True, first_port=find_free_ports())
    shutil.copytree(deployed, restored)
    for path in (restored / "urls.toml", *(() if is_proxy else deployed.rglob("node.toml"))):
        path.write_text(
            re.sub(r"(?m)^((?:rep|agg|ref).*)127.0.0.1", r"\1localhost", path.read_text())
        )
    with start_command(tmp_path / "up.log", "up", deployed, "--json") as child:
        assert "error" not in json.loads(child.stdout.readline())
        run_json("hand-over", restored, tmp_path / "new", "--draft")
    cluster = tomllib.loads((tmp_path / "new" / "run.toml").read_text())["cluster"]
    assert cluster.get("machines", []) == ([] if is_proxy else ["localhost"])


def test_draft_refuses_a_new_name_at_which_no_node_answers(tmp_path):
    path = tmp_path / "run"
    create_small_run(path, replica_count=1, own_certificates=True, first_port=find_free_ports())
    with start_nodes(path):
        text = (path / "urls.toml").read_text()
        silent_url = f"http://localhost:{find_free_ports()}"
        (path / "urls.toml").write_text(
            re.sub(r"(?m)^(referee-0 = ).*", rf'\1"{silent_url}"', text)
        )
        error = run_failing("hand-over", path, tmp_path / "new", "--draft")
        assert "no node answers at localhost" in error
        (path / "urls.toml").write_text(text)
        run_json("hand-over", path, tmp_path / "new", "--draft")


def test_restore_needs_a_draft_for_a_name_that_can_be_a_proxy(tmp_path):
    path = create_small_run(tmp_path / "run", machines=MACHINES, own_certificates=True).directory
    path.urls_path.write_text(path.urls_path.read_text().replace("a.invalid", "other.invalid"))
    assert "Pass --draft" in run_failing("restore", path.path, tmp_path / "new")
