"""An owner's commands, from a draft run file to a run that continues from the last checkpoint."""

import csv
import importlib
import io
import json
import shutil
import subprocess
import sys
import tomllib

import pytest

from roundledger.cli.main import COMMANDS
from roundledger.cli.output import escape_text
from roundledger.cli.participant_orders import parse_indexes
from roundledger.client.enrollment.invitation import parse_invitation
from roundledger.owner.directory import RunDirectory
from roundledger.protocol.errors import ConfigurationError
from roundledger.server.config import read_key_file
from roundledger.verify.checkpoints.checkpoint_files import load_checkpoint
from tests.support.commands import (
    create_small_run,
    list_orders,
    run_command,
    run_failing,
    run_json,
    start_cluster,
    start_command,
    wait_for_status,
)
from tests.support.runs import TEST_TEXT


def test_help_lists_every_command_and_imports_no_library():
    command = [sys.executable, "-X", "importtime", "-m", "roundledger", "--help"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert not {"typer", "numpy", "httptools", "msgspec"} & set(result.stderr.split())
    for name, (target, _) in COMMANDS.items():
        assert f"\n  {name} " in result.stdout
        module_name, attribute = target.split(":")
        assert callable(
            getattr(importlib.import_module(f"roundledger.cli.{module_name}"), attribute)
        )


def test_help_of_each_command_imports_no_heavy_module():
    program = """
import contextlib, sys
from roundledger.cli.main import COMMANDS, main
for name in COMMANDS:
    sys.argv[1:] = [name, "--help"]
    with contextlib.suppress(SystemExit):
        main()
print(*sys.modules, file=sys.stderr)
"""
    command = [sys.executable, "-c", program]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    heavy_modules = {"asyncio", "cryptography", "msgspec", "nacl", "numba", "numpy", "rich"}
    assert not heavy_modules & set(result.stderr.split())
    assert all(f"Usage: roundledger {name} " in result.stdout for name in COMMANDS)


def test_mistyped_command_gets_a_suggestion():
    result = run_command("stauts")
    assert result.returncode == 2 and result.stderr.endswith("did you mean status?\n")


def test_text_cannot_control_the_terminal():
    assert escape_text("caf\u00e9 \x1b[2J\n\u202e") == "caf\u00e9 \\x1b[2J\\n\\u202e"


def test_participant_indexes():
    assert parse_indexes(["7", "1-3, 2", "9,"]) == (1, 2, 3, 7, 9)
    for text in ("", "x", "3-1", "0-999999999999"):
        with pytest.raises(ConfigurationError):
            parse_indexes([text])


def test_draft_init_and_bulk_invites(tmp_path):
    path = tmp_path / "my run"
    run_json("init", path, "--draft", "--machine", "A.invalid", "--round-seconds", 2.5)
    (path / "corpus.txt").write_bytes(TEST_TEXT)
    text = (path / "run.toml").read_text().replace("#text_file =", "text_file = 'corpus.txt'")
    (path / "run.toml").write_text(text + "# The owner's own comment.\n")
    assert "already exists" in run_failing("init", path, "--replicas", 5)
    manifest = run_json("init", path)["manifest"]
    assert manifest["policy"]["round_ms"] == 2500
    assert manifest["recipe"]["dataset"]["byte_count"] == len(TEST_TEXT)
    assert "own comment" in (path / "run.toml").read_text()
    assert "choose a new directory" in run_failing("init", path, "--replicas", 5)

    output = tmp_path / "invites.csv"
    run_json("invite", path, "--count", 600, "--role", "Both", "--output", output)
    assert "already exists" in run_failing("invite", path, "--output", output)
    rows = list(csv.DictReader(output.read_text().splitlines()))
    invitation = parse_invitation(rows[599]["invite"])
    assert invitation.replica_urls[1] == "https://a.invalid:7402"
    assert invitation.invite.body.name == rows[599]["invite_id"]
    assert output.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("option", ["--name", "--text"])
def test_option_that_a_run_file_cannot_hold_is_refused(tmp_path, option):
    latin1_argument = b"caf\xe9".decode(errors="surrogateescape")
    assert "is not UTF-8" in run_failing("init", tmp_path, "--draft", option, latin1_argument)
    assert not list(tmp_path.iterdir())


def test_empty_run_file_is_not_signed_as_the_defaults(tmp_path):
    (tmp_path / "run.toml").touch()
    assert "run.toml is empty" in run_failing("init", tmp_path)


def check_orders(path, tmp_path):
    run_json("revoke", path, 0)
    wait_for_status(path, lambda status: status["host_count"] == 0)
    run_json("reinstate", path, 0)
    wait_for_status(path, lambda status: status["host_count"] == 1)

    public_path = tmp_path / "public"
    RunDirectory(path).read_urls().write(public_path / "urls.toml")
    shutil.copy(path / "manifest.bin", public_path)
    run_json("pause", path, "--output", tmp_path / "pause.order")
    for _ in range(2):
        run_json("submit", public_path, tmp_path / "pause.order")
    wait_for_status(
        public_path, lambda status: (status["waiting_for"] or {}).get("code") == "paused"
    )
    assert "paused" in run_command("status", public_path).stdout
    assert "owner.key" in run_failing("resume", public_path)
    run_json("resume", path)

    run_file = path / "run.toml"
    run_file.write_text(run_file.read_text().replace("audit_rate = 0.05", "audit_rate = 1"))
    (order,) = run_json("amend", "audit-policy", path)["orders"]
    assert order["action"]["policy"]["sample_ppm"] == 1_000_000


def check_logs(path, invite):
    logs = "".join(log_path.read_text() for log_path in path.parent.rglob("*.log"))
    for phrase in ("round 1 is committed", "round 1 is final", "(pause) is applied"):
        assert phrase in logs
    key_paths = [path / "owner" / "owner.key", *path.glob("nodes/*/keys/signing-*.key")]
    secrets = [invite, "PRIVATE KEY"]
    for seed in map(read_key_file, key_paths):
        secrets += [seed.hex(), json.dumps(repr(seed))[1:-1]]
    assert not [secret for secret in secrets if secret in logs]


def test_orders_key_rotation_and_continuation(tmp_path):
    path, rotation_path = tmp_path / "run", tmp_path / "rotation.order"
    owner = create_small_run(path, replica_count=1, tls_on_loopback=True)
    owner_key = owner.key.public_key.hex()
    rotation = run_json("amend", "keys", path, "replica-0", "--output", rotation_path)
    with start_cluster(path) as cluster:
        url = cluster["node_urls"]["replica-0"]
        invite = run_command("invite", path).stdout.strip()
        join = ("join", invite, "--state-directory", tmp_path / "host")
        with start_command(tmp_path / "join.log", *join, "--json"):
            status = wait_for_status(path, lambda status: status["final_round"])
            assert status["owner_key"] == owner_key
            check_orders(path, tmp_path)
            assert "is already applied" in run_failing("submit", path, rotation_path)
            run_json("submit", path, rotation_path, "--sign-again")
            head_round = run_json("status", url, "--owner-key", owner_key.upper())["head_round"]
            wait_for_status(path, lambda status: status["final_round"] > head_round + 1)
            run_json("end", path)
            assert "cannot be resumed" in run_failing("resume", path)
            status = wait_for_status(path, lambda status: status["is_run_complete"])
        run_json("fetch", url, "--owner-key", owner_key, "--output", tmp_path / "checkpoint")

    checkpoint = load_checkpoint(tmp_path / "checkpoint", owner.key.public_key)
    (replacement,) = checkpoint.get_certificate().finalization.key_replacements
    assert replacement.body.action.public_key.hex() == rotation["orders"][0]["action"]["public_key"]
    for log_path in (path / "logs").iterdir():
        records = [json.loads(line) for line in log_path.read_text().splitlines()]
        assert (records[-1]["node"], records[-1]["message"]) == (log_path.stem, "stopped")
    check_logs(path, invite)

    child_path, text_path = tmp_path / "child", path / "nodes/aggregator-0/dataset.txt"
    run_json("init", child_path, "--from", tmp_path / "checkpoint", "--owner-key", owner_key,
             "--replicas", 1, "--rounds", 1, "--round-seconds", 0.2,
             "--text", text_path, "--draft")  # fmt: skip
    run_json("init", child_path)
    manifest = RunDirectory(child_path).read_run().manifest
    assert manifest.parent.checkpoint_digest.hex() == status["final_checkpoint_digest"]
    assert manifest.initial_checkpoint.stripe_weights == checkpoint.weights.stripe_digests
    assert tomllib.loads((child_path / "run.toml").read_text())["training"]["seed"] == 1
    with start_cluster(child_path):
        invite = run_command("invite", child_path).stdout
        run_json("join", invite, "--state-directory", tmp_path / "child-host")
        assert run_json("status", child_path)["final_round"] == 1


def test_invites_do_not_name_the_ephemeral_ports_of_a_killed_cluster(tmp_path):
    def get_invite_url():
        return parse_invitation(run_command("invite", tmp_path).stdout).node_urls["replica-0"]

    create_small_run(tmp_path, replica_count=1)
    configured_url = get_invite_url()
    with start_command(tmp_path / "up.log", "up", tmp_path, "--ephemeral-ports", "--json") as child:
        ephemeral_url = json.loads(child.stdout.readline())["node_urls"]["replica-0"]
        assert get_invite_url() == ephemeral_url != configured_url
        child.kill()
    assert RunDirectory(tmp_path).ephemeral_urls_path.exists()
    assert get_invite_url() == configured_url


def test_node_refuses_the_data_of_another_run(tmp_path):
    create_small_run(tmp_path / "run", replica_count=1)
    (tmp_path / "identity.replica-0.0123456789abcdef").touch()
    error = run_failing("node", tmp_path / "run/nodes/replica-0", "--data-directory", tmp_path)
    assert "belongs to another node or run" in error


def test_orders_take_effect_after_the_owner_directory_is_restored(tmp_path, monkeypatch):
    owner = create_small_run(tmp_path, replica_count=1)
    counters_path = owner.directory.owner_path / "counters.bin"
    backup = counters_path.read_bytes()
    with start_cluster(tmp_path):
        (invite_id,) = run_json("invite", tmp_path)["invite_ids"]
        for command, *arguments in (["pause"], ["resume"], ["revoke", invite_id]):
            run_json(command, tmp_path, *arguments)
        counters_path.write_bytes(backup)
        assert (number := run_json("pause", tmp_path)["orders"][0]["sequence_number"]) > 3
        wait_for_status(tmp_path, lambda status: status["waiting_for"]["code"] == "paused")
        assert (
            run_json("withdraw", tmp_path, "4-", "--reason", "x")["orders"][0]["action"][
                "last_round"
            ]
            is None
        )
        assert "reason is not valid" in run_failing("withdraw", tmp_path, 4, "--reason", "x" * 201)
        assert run_json("amend", "timing", tmp_path)["orders"][0]["action"]["round_ms"] == 500
        for answer, command, exit_status in (
            ("n", ("withdraw", tmp_path, "1-", "--reason", "x"), 1),
            ("n", ("end", tmp_path), 1),
            ("y", ("end", tmp_path), 0),
        ):
            terminal = io.StringIO(f"{answer}\n")
            terminal.isatty = lambda: True
            monkeypatch.setattr("sys.stdin", terminal)
            assert run_command(*command).returncode == exit_status
        numbers = [order.body.sequence_number for order in list_orders(tmp_path)]
        assert len(numbers) == 7 and numbers[3] == number
        assert run_json("status", tmp_path)["last_order_number"] == numbers[-1]
