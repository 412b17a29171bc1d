"""Runs every command and Python snippet of README.md and docs/. It needs bash, curl and make.

Each page's commands run in order, in one directory. `URL`, `KEY`, `INVITE`, `LINK` and `DIR` stand
for a live run. A command that cannot run here must be in `SKIPPED_COMMANDS`.
"""

import asyncio
import inspect
import os
import re
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

import pytest

from roundledger.client.enrollment.invitation import format_invitation
from roundledger.harness.behaviors.hosts import CorruptOperation
from roundledger.owner.directory import RunDirectory
from roundledger.owner.setup.settings import TrainingSettings
from tests.client.scenarios import SMALL_DECODER
from tests.cluster.support import start_test_run
from tests.integration.test_server_changes import wait_for_next_final_round
from tests.integration.test_stripe_moves import is_active
from tests.support.commands import (
    TIMEOUT_SECONDS,
    create_small_run,
    list_reader_options,
    run_json,
    start_cluster,
    start_command,
    start_nodes,
    start_volunteer,
    wait_for_status,
)
from tests.support.documentation import PAGES, ROOT, list_commands, list_python_snippets
from tests.support.ports import find_free_ports
from tests.support.runs import TEST_TEXT

# The examples name host 17 in round 40, and the conviction of participant 16.
HOST_COUNT, FINAL_ROUND, CHEATER_INDEX = 18, 40, 16

RECOVERY_PATTERN = r"retire my-run|my-export|backup my-run|^roundledger up new-run"
SERVERS_PATTERN = r"^roundledger servers \w+ (run|DIR)"
# The reason for not running each command that matches a pattern.
SKIPPED_COMMANDS = {
    r"^(useradd|systemctl|journalctl) |/(etc|opt)/roundledger": "it needs root on a server",
    r"^curl .*\.example\.org": "it needs the deployed machines",
    r"^roundledger loadtest .* --attach": "it needs the deployed machines",
    r"^python -m tests\.(compatibility|formats)": "it rewrites files of the checkout",
    r"^roundledger hand-over .*&&": "the page's run has no final round; another test hands over",
    RECOVERY_PATTERN: "the page's run has no final round; `test_recovery_commands` runs them",
    SERVERS_PATTERN: "it changes the servers of all pages' run; `test_server_commands` runs them",
    r"^roundledger declare-lost DIR": "it needs a lost replica; tests/replica declares one",
    r"--model HuggingFaceTB/": "it needs the Hub; tests/integration/llama uses a local model",
    r"--witness --listen|--witness WITNESS|KEY --owner-witnesses": "tests/watch runs witnesses",
    r"^pip ": "it changes the installation; test_package.py installs in a temporary directory",
}
# Applied in order. Test suites and benchmarks are only checked to exist.
SUBSTITUTIONS = {
    r"^make ": f"make --dry-run --directory '{ROOT}' ",
    r"^(python -m (benchmarks\.\w+|experiments\.\w+|tests\.(simulation|mutation))).*": r"\1 --help",
    r"^pytest": f"cd '{ROOT}' && pytest --collect-only",
    r"^for node .* systemctl enable .*": "roundledger up run",
    r"^(roundledger up [^-].*)": r"\1 --ephemeral-ports",
    r"--machine ([a-f])\.example\.org": lambda match: f"--machine 127.0.0.{ord(match[1])}",
    r"http://127\.0\.0\.1:7400": "URL",
    r"RUN_DIRECTORY": "DIR",
    r"data add my-run --data \S+": "data add DIR --data docs/guides/owner.md",
    r"SCENARIO\.toml": "scenarios/rehearsal.toml",
}
# Commands that run until they are stopped, and the output which shows that they work.
READY_PHRASES = {
    r"roundledger up [^-]": "All nodes are ready",
    r"roundledger (join|audit) INVITE(?! --round)": "Enrolled as participant",
    r"roundledger join LINK": "waits for the owner",
}


def apply_substitutions(command):
    for pattern, replacement in SUBSTITUTIONS.items():
        command = re.sub(pattern, replacement, command)
    return command


def adapt_command(command):
    """Return the command to run, or None if it is skipped."""
    command = apply_substitutions(command)
    return None if any(re.search(pattern, command) for pattern in SKIPPED_COMMANDS) else command


async def train_example_run(path):
    training = TrainingSettings(program_settings=SMALL_DECODER)
    async with start_test_run(path, HOST_COUNT, training=training, replica_count=1) as test_run:
        await test_run.start_hosts(
            HOST_COUNT, {CHEATER_INDEX: [CorruptOperation()]}, is_auditor=True
        )
        await test_run.wait_for_state(lambda state: state.final_round >= FINAL_ROUND)
        await asyncio.to_thread(run_json, "pause", path)
    return test_run.owner


@pytest.fixture(scope="module")
def fill_placeholders(tmp_path_factory):
    def fill_command(command):
        if "INVITE" in command:
            (invitation,) = owner.create_invitations(1, is_auditor=True)
            command = re.sub(r"\bINVITE\b", format_invitation(invitation), command)
        if "LINK" in command:
            link = run_json("sign-up", "create", owner.directory.path, "--quota", 1)["link"]
            command = re.sub(r"\bLINK\b", link, command)
        command = re.sub(r"(?<!--directory )\bDIR\b", str(owner.directory.path), command)
        command = re.sub(r"\bKEY\b", owner.key.public_key.hex(), command)
        return re.sub(r"\bURL\b", cluster["node_urls"]["replica-0"], command)

    owner = asyncio.run(train_example_run(tmp_path_factory.mktemp("run")))
    with start_cluster(owner.directory.path) as cluster:
        yield fill_command


@contextmanager
def run_in_background(command, ready_phrase):
    arguments = ["bash", "-c", f"exec {command}"]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any(ready_phrase in line for line in process.stdout), command
            yield
        finally:
            process.terminate()
            process.communicate()
    assert process.returncode == 0, command


@pytest.fixture
def working_directory(tmp_path, monkeypatch):
    """Enter a directory that has the files which the commands name."""
    (tmp_path / "corpus.txt").write_bytes(TEST_TEXT)
    for name in ("benchmarks", "docs", "examples", "experiments", "scenarios", "tests"):
        (tmp_path / name).symlink_to(ROOT / name)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    for name in ("TMPDIR", "XDG_STATE_HOME"):
        monkeypatch.setenv(name, str(tmp_path))


@pytest.mark.parametrize("page", list(filter(list_commands, PAGES)), ids=lambda page: page.name)
def test_commands(page, request):
    commands = list(filter(None, map(adapt_command, list_commands(page))))
    # Each worker trains its own example run, which takes longer than most pages.
    needs_run = re.search(r"\b(INVITE|LINK|DIR|KEY|URL)\b", " ".join(commands))
    fill_placeholders = request.getfixturevalue("fill_placeholders") if needs_run else str
    request.getfixturevalue("working_directory")
    with ExitStack() as background:
        for command in commands:
            assert not re.search(r"://|example\.org", command), f"{command} names another server"
            phrases = [
                text for pattern, text in READY_PHRASES.items() if re.match(pattern, command)
            ]
            line = fill_placeholders(command)
            if phrases:
                background.enter_context(run_in_background(line, *phrases))
            else:
                line = line.replace("curl ", "curl --fail ")
                arguments = ["bash", "-e", "-o", "pipefail", "-c", line]
                assert subprocess.call(arguments, timeout=TIMEOUT_SECONDS) == 0, command


@pytest.mark.usefixtures("working_directory")
def test_recovery_commands(tmp_path):
    commands = list_commands(ROOT / "docs/guides/owner.md")
    retire, export, backup, restore, start = filter(re.compile(RECOVERY_PATTERN).search, commands)
    create_small_run(path := tmp_path / "my-run", replica_count=1, first_port=find_free_ports())
    url, _, key = options = list_reader_options(path)

    def run_line(command):
        line = command.replace("URL", url).replace("KEY", key)
        subprocess.run(["bash", "-e", "-c", line], check=True, timeout=TIMEOUT_SECONDS)

    with start_nodes(path), start_volunteer(path, "host"):
        wait_for_status(path, lambda status: status["final_round"])
        for command in (backup, retire, export):
            run_line(command)
        run_json("fetch", *options, "--output", "checkpoint")
    run_line(restore)
    with run_in_background(start, "All nodes are ready"):
        assert run_json("status", "new-run")["owner_key"] == key


@pytest.mark.usefixtures("working_directory")
@pytest.mark.parametrize("role", ["replica", "aggregator"])
def test_server_commands(tmp_path, role):
    """The page adds a fourth node of one role, and removes the first."""
    page = (ROOT / "docs/guides/operations.md").read_text()
    block = re.search(rf"^roundledger servers add run {role} [^`]*", page, re.MULTILINE)[0]
    addition, *others = (apply_substitutions(line.split("#")[0]) for line in block.splitlines())
    create_small_run(path := tmp_path / "run", first_port=find_free_ports())
    with ExitStack() as stack:

        def start_node(name):
            stack.enter_context(start_command(path / f"{name}.log", "node", path / "nodes" / name))

        for name in RunDirectory(path).read_urls().urls:
            start_node(name)
        stack.enter_context(start_volunteer(path, "host"))
        wait_for_next_final_round(path)
        name = run_json(*addition.split()[1:], "--port", find_free_ports())["node"]
        start_node(name)
        if name.startswith("aggregator"):
            wait_for_status(path, partial(is_active, name))
        for command in others:
            run_json(*command.replace("replica-5", name).split()[1:])
        wait_for_next_final_round(path)
        status = run_json("status", path)
    assert is_active(name, status) and not is_active(name.replace("3", "0"), status)


async def run_snippets(snippets, path):
    """Call each function that the snippets define, with arguments chosen by parameter name."""
    async with start_test_run(path / "run", 1, last_round=2, replica_count=1) as test_run:
        arguments = {
            "url": test_run.cluster.node_urls["replica-0"],
            "owner_key": test_run.run.manifest.owner_key,
            "token": format_invitation(*test_run.owner.create_invitations(1)),
            "state_directory": path / "state",
        }
        namespace = {}
        for snippet in snippets:
            exec(snippet, definitions := {})
            namespace |= definitions
        calls = [
            (function, {name: arguments[name] for name in inspect.signature(function).parameters})
            for function in filter(inspect.iscoroutinefunction, namespace.values())
        ]
        # A function that joins completes the run, which the others then read.
        for function, keywords in sorted(calls, key=lambda call: "token" not in call[1]):
            await function(**keywords)
        return await test_run.connection.fetch_status()


def test_python_snippets(tmp_path, capsys):
    snippets = [snippet for page in PAGES for snippet in list_python_snippets(page)]
    status = asyncio.run(run_snippets(snippets, tmp_path))
    assert status.is_run_complete
    assert f"2 {status.final_checkpoint_digest.hex()}\n" in capsys.readouterr().out


def test_every_skipped_command_is_still_shown():
    commands = [command for page in PAGES for command in list_commands(page)]
    for pattern in SKIPPED_COMMANDS:
        assert any(re.search(pattern, command) for command in commands), pattern
