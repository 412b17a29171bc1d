"""Who refuses a server certificate that `amend keys` has replaced."""

import asyncio
import shutil
from contextlib import suppress

import pytest
from msgspec.structs import replace

from roundledger.client.enrollment.invitation import parse_invitation
from roundledger.client.enrollment.link_tokens import parse_link_token
from roundledger.client.events import RequestFailed
from roundledger.client.volunteer import join_run
from roundledger.network.certificates import RunAuthority, decode_server_host
from roundledger.network.tls import ServerTrust, create_server_context, get_seen_generations
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.servers.credentials import reissue_server_identity, rotate_node_keys
from roundledger.owner.servers.referees import record_membership
from roundledger.protocol.orders import RemoveReferee
from roundledger.protocol.replies import UnavailableError
from roundledger.server.config import SERVER_IDENTITY_FILE
from roundledger.server.health.certificate import ServerCertificate
from tests.network.support import ECHO, Echo, start_http, wait_until
from tests.network.test_tls import call_server
from tests.support.commands import create_small_run, run_command, run_json, start_cluster


def load_context(directory, node_name):
    path = directory.get_node_directory(node_name).path / SERVER_IDENTITY_FILE
    return create_server_context(path, path)


def check_refusal(context, directory):
    with pytest.raises(UnavailableError, match="`amend keys` has replaced this certificate"):
        call_server(context, directory.read_trust())


def test_owner_refuses_every_earlier_certificate_of_that_node_and_no_other(tmp_path):
    owner = create_small_run(tmp_path, replica_count=1)
    directory = owner.directory
    stolen_contexts = [load_context(directory, "referee-0")]
    reissue_server_identity(owner, "referee-0")
    stolen_contexts.append(load_context(directory, "referee-0"))
    call_server(stolen_contexts[0], directory.read_trust())
    shutil.rmtree(directory.get_node_directory("referee-0").path / "keys")
    for node_name in ("referee-0", "aggregator-0"):
        rotate_node_keys(owner, node_name)
    for context in stolen_contexts:
        check_refusal(context, directory)
    for node_name in ("referee-0", "aggregator-0", "replica-0"):
        call_server(load_context(directory, node_name), directory.read_trust())


def test_owner_refuses_the_certificates_of_its_other_runs(tmp_path):
    owner = create_small_run(tmp_path / "run", replica_count=1)
    directory, seed = owner.directory, owner._seed
    path = tmp_path / "server.pem"
    path.write_bytes(RunAuthority(bytes(32), seed).issue_server_identity("replica-0", "127.0.0.1"))
    with pytest.raises(UnavailableError, match="belongs to another run"):
        call_server(create_server_context(path, path), directory.read_trust())
    with pytest.raises(UnavailableError, match="belongs to another run"):
        call_server(create_server_context(path, path), owner.create_invitations(1)[0].trust)


def test_running_node_serves_a_new_generation_only_after_its_restart(tmp_path):
    owner = create_small_run(tmp_path, replica_count=1)
    path = tmp_path / "nodes/replica-0" / SERVER_IDENTITY_FILE
    certificate = ServerCertificate(path, path)
    reissue_server_identity(owner, "replica-0")
    assert certificate._load_if_changed()
    rotate_node_keys(owner, "referee-0")
    assert not certificate._load_if_changed()


def test_rotation_revokes_without_the_file_of_roots(tmp_path):
    owner = create_small_run(tmp_path, replica_count=1)
    stolen_context = load_context(owner.directory, "replica-0")
    owner.directory.authority_path.unlink()
    rotate_node_keys(owner, "replica-0")
    check_refusal(stolen_context, owner.directory)


def test_rotated_run_continues_and_its_successor_keeps_the_revocation(tmp_path):
    path, order_path = tmp_path / "run", tmp_path / "rotation.order"
    owner = create_small_run(path, last_round=1, replica_count=1, tls_on_loopback=True)
    (path / "text").write_bytes(b"text " * 2000)
    stolen_context = load_context(owner.directory, "replica-0")
    run_json("amend", "keys", path, "replica-0", "--output", order_path)
    with start_cluster(path):
        run_json("submit", path, order_path)
        run_json("join", run_command("invite", path).stdout, "--state-directory", path / "host")
        run_json("hand-over", path, tmp_path / "next", "--draft")
        run_file_path = tmp_path / "next" / "run.toml"
        text_line = f'[training]\ntext_file = "{path / "text"}"'
        run_file_path.write_text(run_file_path.read_text().replace("[training]", text_line))
        run_json("hand-over", path, tmp_path / "next")
    check_refusal(stolen_context, RunDirectory(tmp_path / "next"))


def test_rotation_from_a_backup_revokes_the_certificates_that_were_issued_since(tmp_path):
    owner = create_small_run(tmp_path / "run", replica_count=1)
    restored = Owner(shutil.copytree(tmp_path / "run", tmp_path / "backup"))
    rotate_node_keys(owner, "referee-0")
    rotate_node_keys(restored, "referee-0")
    check_refusal(load_context(owner.directory, "referee-0"), restored.directory)


def test_certificate_of_a_removed_referee_can_be_revoked(tmp_path):
    owner = create_small_run(tmp_path, replica_count=1, referee_count=2)
    stolen_context = load_context(owner.directory, "referee-0")
    record_membership(owner.directory, [RemoveReferee(0)])
    run_json("amend", "keys", tmp_path, "referee-0")
    check_refusal(stolen_context, owner.directory)


def test_rotation_keeps_the_certified_hosts_of_the_other_nodes(tmp_path):
    owner = create_small_run(tmp_path, replica_count=1)
    cluster = owner.directory.read_urls()
    cluster.urls["aggregator-0"] = "https://cache.example.org"
    cluster.write(owner.directory.urls_path)
    path = tmp_path / "nodes/aggregator-0" / SERVER_IDENTITY_FILE
    old_identity = path.read_bytes()
    rotate_node_keys(owner, "referee-0")
    assert path.read_bytes() != old_identity
    assert decode_server_host(path.read_bytes()) == "127.0.0.1"


def test_client_refuses_a_replaced_certificate_once_it_has_reached_any_node(tmp_path):
    owner = create_small_run(tmp_path, replica_count=1)
    trust = owner.create_invitations(1)[0].trust
    stolen_context = load_context(owner.directory, "referee-0")
    rotate_node_keys(owner, "referee-0")

    async def call_servers():
        async with (
            start_http(stolen_context, trust) as stolen,
            start_http(load_context(owner.directory, "replica-0"), trust) as genuine,
        ):
            await stolen.call(ECHO, Echo())
            await genuine.call(ECHO, Echo())
            for _ in ("pooled connection", "new connection"):
                with pytest.raises(UnavailableError):
                    await stolen.call(ECHO, Echo())

    asyncio.run(call_servers())


def test_restarted_volunteer_refuses_a_replaced_certificate(tmp_path):
    owner = create_small_run(tmp_path, replica_count=1, tls_on_loopback=True)
    stolen_context = load_context(owner.directory, "replica-0")
    rotate_node_keys(owner, "replica-0")

    def raise_failure(event):
        if isinstance(event, RequestFailed):
            raise RuntimeError(event)

    async def join_twice(invitation):
        async with join_run(invitation, tmp_path / "host"):
            await wait_until(lambda: list(tmp_path.glob("host/*.urls")))
        get_seen_generations(invitation.owner_key).clear()
        async with start_http(stolen_context) as stolen:
            next(tmp_path.glob("host/*.urls")).unlink()
            intercepted = replace(invitation, replica_urls=(f"https://127.0.0.1:{stolen.port}",))
            async with join_run(intercepted, tmp_path / "host", on_event=raise_failure):
                pass

    with start_cluster(tmp_path), pytest.raises(RuntimeError, match="`amend keys` has replaced"):
        asyncio.run(join_twice(*owner.create_invitations(1)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the invite precedes the rotation")
def test_volunteer_refuses_a_replaced_certificate(tmp_path):
    owner = create_small_run(tmp_path, replica_count=1)
    [invitation] = owner.create_invitations(1)
    stolen_context, reply = load_context(owner.directory, "referee-0"), None
    rotate_node_keys(owner, "referee-0")
    with suppress(UnavailableError):
        reply = call_server(stolen_context, invitation.trust)
    assert reply is None


@pytest.mark.parametrize("is_link", [False, True])
def test_new_token_refuses_a_replaced_certificate_before_it_reaches_a_node(tmp_path, is_link):
    owner = create_small_run(tmp_path, replica_count=1)

    def issue_token():
        if is_link:
            return run_json("sign-up", "create", tmp_path, "--quota", 1)["link"]
        return run_command("invite", tmp_path).stdout.strip()

    assert issue_token().startswith("rl1_")
    stolen_context = load_context(owner.directory, "replica-0")
    rotate_node_keys(owner, "replica-0")
    token = issue_token()
    parsed = parse_link_token(token) or parse_invitation(token)
    trust = ServerTrust(parsed.owner_key, run_id=parsed.run_id)
    with pytest.raises(UnavailableError, match="`amend keys` has replaced this certificate"):
        call_server(stolen_context, trust)
    call_server(load_context(owner.directory, "aggregator-0"), trust)


def test_directory_with_only_the_manifest_and_urls_refuses_a_replaced_certificate(tmp_path):
    owner = create_small_run(tmp_path / "run", replica_count=1)
    stolen_context, reply = load_context(owner.directory, "referee-0"), None
    rotate_node_keys(owner, "referee-0")
    (tmp_path / "public").mkdir()
    for name in ("manifest.bin", "urls.toml"):
        shutil.copy(tmp_path / "run" / name, tmp_path / "public")
    with suppress(UnavailableError):
        reply = call_server(stolen_context, RunDirectory(tmp_path / "public").read_trust())
    assert reply is None


def test_submit_takes_the_revocations_from_the_order_file(tmp_path):
    path, public, order_path = tmp_path / "run", tmp_path / "public", tmp_path / "rotation.order"
    create_small_run(path, replica_count=1, tls_on_loopback=True)
    public.mkdir()
    shutil.copy(path / "manifest.bin", public)
    with start_cluster(stolen := shutil.copytree(path, tmp_path / "stolen")):
        shutil.copy(stolen / "ephemeral-urls.toml", public / "urls.toml")
        run_json("amend", "keys", path, "replica-0", "--output", order_path)
        result = run_command("submit", public, order_path)
    assert result.returncode == 1 and "has replaced this certificate" in result.stderr
