"""Sign-up links, names and their succession, with the commands that users type."""

import csv
import shutil
import time
from contextlib import ExitStack

import pytest

from roundledger.client.enrollment.link_tokens import parse_link_token
from roundledger.owner.enrollment.application_files import read_invite_ids
from roundledger.protocol.enrollment import build_invite_id, format_invite_id
from roundledger.protocol.errors import ConfigurationError
from tests.owner.test_restore import create_synthetic_run, pause_after_round
from tests.support.commands import (
    TIMEOUT_SECONDS,
    edit_run_file,
    list_reader_options,
    run_command,
    run_failing,
    run_json,
    start_command,
    start_nodes,
    wait_for_status,
)
from tests.support.ports import find_free_ports


def wait_for_value(read_value):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := read_value()):
        assert time.monotonic() < deadline
        time.sleep(0.2)
    return value


def start_join(root, label, *arguments):
    return start_command(
        root / f"{label}.log", "join", *arguments, "--state-directory", root / label
    )


def read_error(root, label, child):
    wait_for_value(lambda: child.get_exit_status() is not None)
    return (root / f"{label}.log").read_text()


def create_link(path, *options):
    return run_json("sign-up", "create", path, "--role", "host", *options)


def wait_for_queue(path, count):
    def read_queue():
        rows = run_json("sign-up", "queue", path)["applications"]
        return len(rows) == count and {row["name"]: row for row in rows}

    return wait_for_value(read_queue)


def wait_for_rankings(path, names):
    def read_rankings():
        rows = {i["name"]: i for i in run_json("rankings", *list_reader_options(path))["rankings"]}
        return rows.keys() >= set(names) and rows

    return wait_for_value(read_rankings)


def test_public_link_admits_only_approved_keys(tmp_path):
    create_synthetic_run(path := tmp_path / "run", first_port=find_free_ports())
    link = create_link(path, "--quota", 5)
    with (
        start_nodes(path),
        start_join(tmp_path, "ada", link["link"], "--name", "=Ada", "--team", "Blue"),
        start_join(tmp_path, "eve", f" <{link['link'].upper()}>\n", "--name", "Eve") as eve,
    ):
        rows = wait_for_queue(path, 2)
        assert (rows["=Ada"]["device"], rows["=Ada"]["problem"]) == ("cpu", "")
        assert run_json("status", path)["host_count"] == 0
        assert not run_json("sign-up", "approve", path, "--all", "--max-per-address", 1)[
            "participant_indexes"
        ]
        run_json("revoke", path, rows["Eve"]["invite_id"])
        assert "the application is refused" in read_error(tmp_path, "eve", eve)
        run_json("sign-up", "queue", path, "--output", file := tmp_path / "queue.csv")
        assert [row["name"] for row in csv.DictReader(file.open())] == ["'=Ada"]
        for _ in range(2):
            report = run_json("sign-up", "approve", path, "--file", file)
            assert report["participant_indexes"] == {rows["=Ada"]["invite_id"]: 0}
        assert run_command("sign-up", "approve", path, rows["Eve"]["invite_id"]).returncode == 1
        assert wait_for_rankings(path, ["=Ada"])["=Ada"]["team"] == "Blue"
        assert "Blue" in run_command("rankings", *list_reader_options(path), "--teams").stdout
        run_json("hide-name", path, 0)
        assert list(wait_for_rankings(path, [""])) == [""]
        run_json("sign-up", "close", path, link["link"])
        (row,) = run_json("sign-up", "links", path)["links"]
        assert (row["link_id"], row["key_count"], row["is_closed"]) == (link["link_id"], 1, True)
        assert run_json("status", path)["host_count"] == 1
        run_json("revoke", path, link["link_id"])
        assert run_json("status", path)["host_count"] == 0


@pytest.mark.parametrize("command", ["hand-over", "restore"])
def test_successor_keeps_credit_names_links_and_unredeemed_invites(tmp_path, command):
    old, new = tmp_path / "old", tmp_path / "new"
    create_synthetic_run(old, first_port=find_free_ports())
    party, public = (
        create_link(old, "--quota", 2, "--operator", "lab"),
        create_link(old, "--quota", 1),
    )
    invites = run_json("invite", old, "--role", "host", "--count", 2)
    with ExitStack() as stack:
        old_nodes = stack.enter_context(ExitStack())
        old_nodes.enter_context(start_nodes(old))
        run_json("revoke", old, invites["invite_ids"][1])
        stack.enter_context(start_join(tmp_path, "waiting", public["link"], "--name", "Waiting"))
        with start_join(tmp_path, "first", party["link"], "--name", "First", "--team", "Lab"):
            wait_for_rankings(old, ["First"])
            pause_after_round(old, 2)
        before = wait_for_rankings(old, ["First"])["First"]
        wait_for_queue(old, 1)
        if command == "hand-over":
            run_json("hand-over", old, new, "--draft")
            edit_run_file(new, first_port=find_free_ports())
            run_json("hand-over", old, new)
            assert "Its successor at" in run_command("rankings", *list_reader_options(old)).stderr
        else:
            run_json("backup", old, tmp_path / "backup")
            old_nodes.close()
            shutil.rmtree(old / "nodes")
            run_json("restore", tmp_path / "backup", new)
        stack.enter_context(start_nodes(new))
        run_json("resume", new)
        assert wait_for_rankings(new, ["First"])["First"] == before
        for label, token in ("Late", invites["invites"][0]), ("Second", party["link"]):
            stack.enter_context(start_join(tmp_path, label, token, "--name", label))
        wait_for_queue(new, 1)
        run_json("sign-up", "approve", new, "--all")
        wait_for_rankings(new, ["Late", "Second", "Waiting"])
        for label, token, cause in (
            ("third", party["link"], "quota of 2 keys"),
            ("revoked", invites["invites"][1], "is revoked"),
        ):
            child = stack.enter_context(start_join(tmp_path, label, token))
            assert cause in read_error(tmp_path, label, child)
        stack.enter_context(start_join(tmp_path, "first"))
        wait_for_status(new, lambda status: status["host_count"] == 4)
        run_json("revoke", new, party["link_id"])
        assert run_json("status", new)["host_count"] == 2


def test_bad_arguments_name_their_cause(tmp_path):
    create_synthetic_run(path := tmp_path / "run")
    link, invite = create_link(path, "--quota", 1), run_json("invite", path)
    assert "--days must be" in run_failing("sign-up", "create", path, "--quota", 1, "--days", "nan")
    assert "or else pass --all" in run_failing("sign-up", "approve", path)
    mistyped_id = invite["invite_ids"][0].replace("id_", "link_")
    assert "no link id" in run_failing("sign-up", "close", path, mistyped_id)
    assert "no sign-up link" in run_failing("sign-up", "close", path, invite["invites"][0])
    assert "only `revoke`" in run_failing("pardon", path, link["link_id"])
    assert "--name must be" in run_failing("join", link["link"], "--name", "a" * 41)
    with pytest.raises(ConfigurationError, match="truncated"):
        parse_link_token(link["link"][:-9])


def test_approval_file_is_read_as_spreadsheets_save_it(tmp_path):
    path, owner_key = tmp_path / "queue.csv", bytes(32)
    ids = [build_invite_id(owner_key, bytes([number]) * 8) for number in range(3)]
    first, second, smuggled = map(format_invite_id, ids)
    for text in (
        f'\ufeff\r\nname;"Invite_ID"\r\nx; {first}\r"a\n;{smuggled};";{second.upper()}\n;',
        f"{first}\n{second} \n",
    ):
        path.write_bytes(text.encode())
        assert read_invite_ids(path, owner_key) == ids[:2]
    path.write_text(f"{first}\nTotal,1")
    with pytest.raises(ConfigurationError, match="line 2: 'total' is mistyped"):
        read_invite_ids(path, owner_key)
    path.write_text("invite_id\n", "utf-16")
    with pytest.raises(ConfigurationError, match="is not UTF-8"):
        read_invite_ids(path, owner_key)
