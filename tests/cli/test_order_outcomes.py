"""Orders whose requests or replies are lost, and order files that are submitted late or again."""

import asyncio
import re
import shutil
from contextlib import contextmanager
from itertools import count
from unittest.mock import patch

import pytest

from roundledger.network.http_transport import HttpTransport
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.signing import Owner, read_order_file, write_order_file
from roundledger.owner.requests import open_session, submit_orders
from roundledger.protocol import orders
from roundledger.protocol.api.participation import SUBMIT_ORDER
from roundledger.protocol.api.reads import READ_ENTRIES, EntriesRead
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import ApplyOrder, Entry
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from tests.support.commands import (
    create_small_run,
    list_orders,
    run_command,
    run_failing,
    run_json,
    start_cluster,
)


@pytest.fixture
def path(tmp_path):
    create_small_run(tmp_path / "run", replica_count=1)
    with start_cluster(tmp_path / "run"):
        yield tmp_path / "run"


def list_actions(path, action_type):
    async def read_entries():
        async with open_session(RunDirectory(path)) as session:
            return (await session.call_replica(READ_ENTRIES, EntriesRead(1))).entries

    commands = [decode(data, Entry).command for data in asyncio.run(read_entries()) if data]
    actions = [item.order.body.action for item in commands if isinstance(item, ApplyOrder)]
    return [action for action in actions if isinstance(action, action_type)]


@contextmanager
def intercept_orders(handle_order):
    """`handle_order(order, send_request)` replaces each attempt to submit an order."""
    original_call = HttpTransport.call

    async def call(transport, node_name, endpoint, request, **options):
        def send_request():
            return original_call(transport, node_name, endpoint, request, **options)

        if endpoint is SUBMIT_ORDER:
            return await handle_order(request.order, send_request)
        return await send_request()

    with patch.object(HttpTransport, "call", call):
        yield


def run_with_lost_replies(*arguments, action_type=object, is_delivered=True):
    async def lose_reply(order, send_request):
        if not isinstance(order.body.action, action_type):
            return await send_request()
        if is_delivered:
            await send_request()
        raise UnavailableError("lost")

    def end_retries(error):
        raise error

    with (
        intercept_orders(lose_reply),
        patch("roundledger.cli.orders.create_retry_printer", lambda: end_retries),
    ):
        return run_failing(*arguments)


@pytest.mark.parametrize("is_delivered", [True, False])
def test_repeated_command_applies_its_order_once(path, is_delivered):
    arguments = ("withdraw", path, "1-", "--reason", "bad data")
    error = run_with_lost_replies(*arguments, is_delivered=is_delivered)
    run_json("pause", path)
    run_json(*arguments)
    assert len(list_actions(path, orders.Withdraw)) == 1
    assert "is unknown" in error
    assert not list(path.glob("owner/unconfirmed-*"))


@pytest.mark.parametrize("is_offline", [False, True])
def test_refusal_is_final_or_reported_as_unknown(path, tmp_path, is_offline):
    delayed = []

    async def delay_then_refuse(order, send_request):
        if order.body.action != orders.Pause() or len(delayed) == 2:
            return await send_request()
        delayed.append(order)
        raise (InvalidRequestError if delayed[1:] else UnavailableError)("try again later")

    if is_offline:
        run_json("pause", path, "--output", tmp_path / "order")
    with intercept_orders(delay_then_refuse):
        result = run_command(
            *(("submit", path, tmp_path / "order") if is_offline else ("pause", path))
        )
    assert result.returncode == 1 and ("is unknown" in result.stderr) == is_offline
    if not is_offline:
        with pytest.raises(InvalidRequestError, match="already applied"):
            asyncio.run(submit_orders(RunDirectory(path), delayed[:1]))


def create_rotation(path, name):
    order_path = path.parent / name
    report = run_json("amend", "keys", path, "replica-0", "--output", order_path)
    return order_path, bytes.fromhex(report["orders"][0]["action"]["public_key"])


def list_keys(path):
    return [action.public_key for action in list_actions(path, orders.ReplaceReplicaKey)]


def test_interrupted_rotation_is_completed_from_its_file(path):
    order_path, key = create_rotation(path, "rotation.order")
    error = run_with_lost_replies(
        "submit", path, order_path, action_type=orders.ReplaceBeacon, is_delivered=False
    )
    run_json("pause", path)
    for _ in range(2):
        run_json("submit", path, order_path, "--sign-again")
    assert list_keys(path) == [key] and len(list_actions(path, orders.ReplaceBeacon)) == 1
    order = list_orders(path)[0]
    assert f"{order.body.sequence_number} (replace_replica_key) is in the ledger" in error


@pytest.mark.parametrize("was_applied", [True, False])
def test_older_rotation_never_follows_a_newer_one(path, was_applied):
    (first_path, first), (second_path, second) = (create_rotation(path, name) for name in "ab")
    if was_applied:
        run_json("submit", path, first_path)
    run_json("submit", path, second_path)
    assert "for good" in run_failing("submit", path, first_path, "--sign-again")
    assert list_keys(path) == [first] * was_applied + [second]


def test_superseded_rotations_are_signed_again_in_their_order(path):
    rotations = [create_rotation(path, name) for name in "ab"]
    run_json("pause", path)
    for order_path, _ in rotations:
        run_json("submit", path, order_path, "--sign-again")
    assert list_keys(path) == [key for _, key in rotations]
    assert len(list_actions(path, orders.ReplaceBeacon)) == 2


def test_removed_referee_is_not_added_again(path, tmp_path):
    run_json("amend", "add-referee", path, "--output", tmp_path / "order")
    run_json("submit", path, tmp_path / "order")
    run_json("amend", "remove-referee", path, "referee-1")
    assert "for good" in run_failing("submit", path, tmp_path / "order", "--sign-again")


def read_deployed_files(path):
    names = [name for name in RunDirectory(path).read_urls().urls if name != "referee-1"]
    paths = [path / "urls.toml", *(path / "nodes" / name / "peers.pem" for name in names)]
    return [item.read_bytes() for item in paths]


def test_only_the_ledger_decides_who_the_referees_are(path, tmp_path):
    files = read_deployed_files(path)
    run_json("amend", "add-referee", path, "--output", tmp_path / "add.order")
    run_json("amend", "remove-referee", path, "referee-0", "--output", tmp_path / "remove.order")
    assert read_deployed_files(path) == files
    assert "only referee" in run_failing("amend", "remove-referee", path, "referee-0")
    run_json("submit", path, tmp_path / "add.order")
    assert "referee-1" in (path / "urls.toml").read_text()


def test_referee_orders_with_lost_replies_can_be_repeated(path):
    run_with_lost_replies("amend", "add-referee", path)
    run_json("amend", "add-referee", path)
    run_with_lost_replies("amend", "add-referee", path)
    for name in ("referee-1", "referee-2"):
        run_with_lost_replies("amend", "remove-referee", path, name)
        run_json("amend", "remove-referee", path, name)
        assert name not in (path / "urls.toml").read_text()
    run_json("amend", "add-referee", path)
    assert [item.referee_index for item in list_actions(path, orders.AddReferee)] == [1, 2, 3]


def test_referee_added_from_a_restored_directory_gets_a_new_index(path, tmp_path):
    online, offline = (shutil.copytree(path, tmp_path / name) for name in ("online", "offline"))
    for copy in (online, offline):
        shutil.copy(path / "ephemeral-urls.toml", copy / "urls.toml")
    run_json("amend", "add-referee", path)
    run_json("amend", "add-referee", online)
    first, second = list_actions(path, orders.AddReferee)
    assert second.referee_index == 2 and second.url != first.url
    assert first.certificate_pem in (online / "peers.pem").read_text()
    run_json("amend", "add-referee", offline, "--output", tmp_path / "order")
    assert "referee-1 has another" in run_failing("submit", path, tmp_path / "order")


def test_order_file_continues_from_the_ledger_after_a_restore(path, tmp_path):
    shutil.copytree(path / "owner", tmp_path / "backup")
    run_json("pause", path)
    shutil.rmtree(path / "owner")
    shutil.copytree(tmp_path / "backup", path / "owner")
    run_json("resume", path, "--output", tmp_path / "order")
    run_json("submit", path, tmp_path / "order")


def test_refused_amendment_writes_no_key(tmp_path):
    def read_files():
        paths = [*tmp_path.glob("run/*.pem"), *tmp_path.glob("run/nodes/**/*.*")]
        return {item: item.read_bytes() for item in paths}

    path = create_small_run(tmp_path / "run", replica_count=1).directory.path
    run_json("amend", "add-referee", path, "--port", 65_534, "--output", tmp_path / "first")
    files, bad_output = read_files(), ("--output", tmp_path / "first" / "order")
    assert "port=65536" in run_failing("amend", "add-referee", path, "--output", tmp_path / "next")
    for arguments in (("keys", path, "replica-0"), ("beacon", path), ("add-referee", path)):
        assert "cannot write" in run_failing("amend", *arguments, *bad_output)
    (Owner(path).directory.owner_path / "counters.bin").write_bytes(b"")
    assert "counters" in run_failing("amend", "beacon", path, "--output", tmp_path / "next")
    assert read_files() == files


def test_key_rotation_names_the_secrets_that_it_keeps(tmp_path):
    create_small_run(tmp_path, replica_count=1)
    notes = run_command("amend", "keys", tmp_path, "aggregator-0", "--json").stderr
    assert all(name in notes for name in ("archive", "key_file", "server.pem"))


def test_every_node_learns_the_new_address_of_an_added_referee(tmp_path):
    path = create_small_run(tmp_path, replica_count=1).directory.path
    with start_cluster(path):
        run_json("amend", "add-referee", path)
    for name in ("urls.toml", "nodes/referee-1/node.toml"):
        text = (path / name).read_text()
        (path / name).write_text(re.sub(r"(referee-1 = .*)127.0.0.1", r"\g<1>127.0.0.2", text))
    run_json("amend", "certificate", path, "referee-1")
    addresses = RunDirectory(path).get_node_directory("replica-0").read_config().addresses
    assert all("127.0.0.2" in table["referee-1"] for table in (addresses.peers, addresses.urls))


def test_rotation_that_restored_counters_numbered_is_still_the_newest(path, tmp_path):
    shutil.copytree(path / "owner", tmp_path / "backup")
    for command in ("pause", "resume", "pause"):
        run_json(command, path)
    first_path, first = create_rotation(path, "first")
    run_json("submit", path, first_path)
    shutil.rmtree(path / "owner")
    shutil.copytree(tmp_path / "backup", path / "owner")
    (older_path, _), (newer_path, newer) = (create_rotation(path, name) for name in "ab")
    run_json("submit", path, newer_path, "--sign-again")
    assert "for good" in run_failing("submit", path, older_path, "--sign-again")
    assert list_keys(path) == [first, newer] and len(list_actions(path, orders.ReplaceBeacon)) == 2


@pytest.mark.parametrize("node_name", ["replica-0", "replica-1"])
def test_rotation_of_a_copied_directory_replaces_no_later_secret(tmp_path, node_name):
    path = create_small_run(tmp_path / "run", replica_count=3).directory.path

    def restore_owner_directory(name):
        shutil.rmtree(path / "owner")
        shutil.copytree(tmp_path / name, path / "owner")

    shutil.copytree(path / "owner", tmp_path / "offline")
    restore_owner_directory("offline")
    older_path, _ = create_rotation(path, "older")
    shutil.copytree(path / "owner", tmp_path / "backup")
    run_json("amend", "keys", path, node_name, "--output", tmp_path / "newer")
    with start_cluster(path):
        run_json("submit", path, tmp_path / "newer")
        restore_owner_directory("backup")
        assert "nothing was submitted" in run_failing("submit", path, older_path, "--sign-again")
        assert len(list_keys(path)) == 1


def test_repeated_command_supersedes_earlier_files_as_a_new_one_does(path, tmp_path):
    run_with_lost_replies("pause", path, is_delivered=False)
    run_json("resume", path, "--output", tmp_path / "order")
    run_json("pause", path)
    assert "is already applied" in run_failing("submit", path, tmp_path / "order")


def test_repeated_command_applies_again_only_what_the_owner_has_undone(path):
    run_with_lost_replies("resume", path)
    run_json("pause", path)
    run_with_lost_replies("resume", path)
    applied = list_orders(path)
    assert len(list_actions(path, orders.Resume)) == 2

    async def report_divergence(order, send_request):
        if order.body == applied[-1].body:
            raise InvalidRequestError("applied earlier and has been undone")
        return await send_request()

    with intercept_orders(report_divergence):
        assert "has undone it since" in run_failing("resume", path)
        assert list_orders(path) == applied
        run_json("resume", path)
    assert len(list_actions(path, orders.Resume)) == 3


def test_beacon_is_skipped_only_for_one_that_is_known_to_be_newer(tmp_path):
    path = create_small_run(tmp_path / "run", replica_count=3).directory.path
    for index, name in enumerate("abc"):
        run_json("amend", "keys", path, f"replica-{index}", "--output", tmp_path / name)
    shutil.copytree(path / "owner", tmp_path / "backup")
    with start_cluster(path):
        run_json("pause", path)
        run_json("submit", path, tmp_path / "b", "--sign-again")
        assert "not needed" in run_command("submit", path, tmp_path / "a", "--sign-again").stderr
        (path / "owner/original-numbers.bin").unlink()
        assert "may be newer" in run_failing("submit", path, tmp_path / "c", "--sign-again")
        shutil.copytree(tmp_path / "backup", path / "owner", dirs_exist_ok=True)
        run_json("submit", path, tmp_path / "c", "--sign-again")
        assert len(list_actions(path, orders.ReplaceBeacon)) == 2


def test_repeated_signing_leaves_no_unconfirmed_order(path, tmp_path):
    run_json("amend", "add-referee", path, "--output", tmp_path / "order")
    run_with_lost_replies("submit", path, tmp_path / "order", "--sign-again")
    run_json("submit", path, tmp_path / "order", "--sign-again")
    run_json("amend", "add-referee", path)
    assert len(list_actions(path, orders.AddReferee)) == 2


def convert_to_earlier_release(path, order_paths):
    """Number the files' orders from 1, and keep no record of them, as release 0.2.0 does."""
    owner, numbers = Owner(path), count(1)
    for order_path in order_paths:
        actions = [order.body.action for order in read_order_file(order_path, owner.run)]
        bodies = [orders.Order(next(numbers), action) for action in actions]
        write_order_file(order_path, [owner.key.sign(owner.run.run_id, body) for body in bodies])
    (path / "owner/original-numbers.bin").unlink()


@pytest.mark.parametrize("later_command", [None, "beacon", "keys"])
def test_overtaken_rotation_of_an_earlier_release_is_completed(tmp_path, later_command):
    path = create_small_run(tmp_path / "run", replica_count=3).directory.path
    rotation_path, key = create_rotation(path, "rotation")
    later_paths = []
    for arguments in [("beacon", path)] + [("keys", path, "replica-1")] * (later_command == "keys"):
        later_paths.append(tmp_path / arguments[0])
        run_json("amend", *arguments, "--output", later_paths[-1])
    convert_to_earlier_release(path, [rotation_path, *later_paths])
    if later_command == "beacon":
        later_paths.append(tmp_path / "newest")
        run_json("amend", "beacon", path, "--output", later_paths[-1])
    with start_cluster(path):
        for order_path in later_paths:
            run_json("submit", path, order_path)
        for _ in range(2):
            result = run_command("submit", path, rotation_path, "--sign-again")
            assert result.returncode == (later_command == "keys"), result.stderr
        assert (key in list_keys(path)) == (later_command != "keys")
        beacon = read_order_file(rotation_path, Owner(path).run)[-1].body.action
        assert list_actions(path, orders.ReplaceBeacon).count(beacon) == (later_command is None)


def test_a_confirmed_order_is_deleted_durably(tmp_path):
    owner, synced_names = create_small_run(tmp_path, replica_count=1), {}

    def record_names(directory):
        synced_names[directory] = list(directory.glob("unconfirmed-*"))

    with patch("roundledger.storage.system_calls.sync_directory", record_names):
        owner.save_unconfirmed_order(owner.sign_order(orders.Pause()))
        owner.delete_unconfirmed_order(orders.Pause())
    assert synced_names[owner.directory.owner_path] == []
