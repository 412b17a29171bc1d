"""Every checking command in every situation, on real processes, directly and through proxies."""

import asyncio
import itertools
import shutil
import signal
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, ExitStack, contextmanager
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.cli.orders import query_cluster
from roundledger.harness.behaviors import CorruptOperation, PassFakes
from roundledger.harness.scripted import ParticipantSpec
from roundledger.network.http_transport import HttpTransport
from roundledger.owner.directory import RunDirectory
from roundledger.owner.setup.settings import AuditSettings, TrainingSettings
from roundledger.protocol.api import related_runs
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import GET_RUN
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.rpc import NodeRole
from tests.cluster.support import start_test_run
from tests.owner.test_restore import create_synthetic_run, pause_after_round
from tests.support.commands import (
    TIMEOUT_SECONDS,
    edit_run_file,
    list_reader_options,
    run_command,
    run_json,
    start_nodes,
    start_volunteer,
    wait_for_status,
)
from tests.support.ports import find_free_ports
from tests.support.runs import TEST_TEXT

COMMANDS = "fetch", "verify", "export", "replay", "proof", "watch"
# `replay` reads what `export` has just written. None: the command does not apply.
EXPECTED_STATUSES = {
    "clean": (0, 0, 0, 0, 0, 0),
    "no majority signs": (5, 5, 5, None, 5, 5),
    "advisory": (1, 3, 3, 3, 3, 3),
    "advisory of a later round": (0, 0, 0, 0, 0, None),
    "withdrawal": (1, 3, 3, 3, 3, 3),
    "hand-over": (0, 0, 0, 0, 0, 0),
    "silent ancestor": (5, 5, 5, None, 5, 5),
    "skipped silent ancestor": (0, 0, 0, 0, 0, 0),
    "ancestor's advisory": (1, 3, 3, 3, 3, 3),
    "restore": (None, 0, None, None, None, None),
    "withdrawal that a restore lost": (None, 3, None, None, None, None),
    "successor of that withdrawal": (1, 3, 3, 3, 3, 3),
}


class Proxy:
    """Stands between the commands of this process and every replica. It holds no key."""

    def __init__(self):
        self.replies = {}

    @contextmanager
    def intercept_calls(self, *, is_stale=False, unsigned_run_id=None):
        """Repeat the first reply to each read without a nonce, or refuse one run's nonces."""
        call = HttpTransport.call

        async def call_proxy(transport, name, endpoint, request, *, timeout_ms):
            has_nonce = hasattr(request, "nonce")
            if has_nonce and transport.run_id == unsigned_run_id:
                raise NotFoundError("a mirror cannot sign")
            is_read = endpoint.route.role is NodeRole.REPLICA and isinstance(request, Read)
            is_read &= threading.current_thread() is threading.main_thread()
            if has_nonce or endpoint is GET_RUN or not (is_stale and is_read):
                return await call(transport, name, endpoint, request, timeout_ms=timeout_ms)
            key = transport.run_id, endpoint.name, replace(request, min_log_index=0)
            if key not in self.replies:
                try:
                    reply = await call(transport, name, endpoint, request, timeout_ms=timeout_ms)
                except NotFoundError as error:
                    reply = error
                self.replies[key] = reply
            if isinstance(reply := self.replies[key], NotFoundError):
                raise reply
            return reply

        with patch.object(HttpTransport, "call", call_proxy):
            yield


class Reader:
    """A user who has fetched one round of the run in `path`, and keeps checking it."""

    def __init__(self, path, round_number, proxy):
        self.url, *self.key_option = list_reader_options(path)
        self.run_id = RunDirectory(path).read_run().run_id
        self.round_number, self.proxy = round_number, proxy
        self.root = path.parent / f"reader-{path.name}-{round_number}"
        self.numbers = itertools.count()
        self.checkpoint = self.root / "checkpoint"
        options = "--round", round_number, "--output", self.checkpoint, "--allow-advisory"
        run_json("fetch", self.url, *self.key_option, *options)

    def run_commands(self, situation, *options):
        (root := self.root / str(next(self.numbers))).mkdir()
        url, round_option = self.url, ("--round", self.round_number)
        arguments = {
            "fetch": (url, *round_option, "--output", root / "checkpoint"),
            "verify": (self.checkpoint, "--url", url),
            "export": (root / "export", "--url", url, *round_option),
            "replay": (root / "export", "--threads", 1),
            "proof": (url, *round_option, "--participant", 99, "--absent", "--output", root / "p"),
            "watch": (url, "--once", "--samples", 0, "--state-directory", root / "watch"),
        }
        return tuple(
            None
            if expected is None
            else run_command(
                name, *arguments[name], *self.key_option, *(() if name == "replay" else options)
            ).returncode
            for name, expected in zip(COMMANDS, EXPECTED_STATUSES[situation], strict=True)
        )

    def check_situation(self, situation, *options):
        expected = EXPECTED_STATUSES[situation]
        assert self.run_commands(situation, *options) == expected, situation
        with self.proxy.intercept_calls(is_stale=True):
            statuses = self.run_commands(situation, *options)
        # An old reply can prevent an answer, but it never turns a failure into 0.
        for name, status, direct_status in zip(COMMANDS, statuses, expected, strict=True):
            assert status != 0 or direct_status == 0, (situation, name)
            assert status in (direct_status, 5) or name == "replay", (situation, name, status)

    def check_unsigned(self, situation, run_id, *options):
        with self.proxy.intercept_calls(unsigned_run_id=run_id):
            assert self.run_commands(situation, *options) == EXPECTED_STATUSES[situation]


def hand_over_run(path, successor_path, **settings):
    run_json("hand-over", path, successor_path, "--draft")
    edit_run_file(successor_path, first_port=find_free_ports(), **settings)
    run_json("hand-over", path, successor_path)


def check_rounds_before_hand_over(first, successor):
    """The watcher knows round 1 of the old run, and only the successor's URL."""
    arguments = "watch", successor.url, *first.key_option, "--from", first.checkpoint, "--once"
    arguments += "--samples", 0, "--state-directory"
    with first.proxy.intercept_calls(unsigned_run_id=first.run_id):
        assert run_command(*arguments, first.root / "waiting").returncode == 5
        report = run_json(*arguments, first.root / "skipping", "--skip-ancestors")
    assert (report["checked_rounds"], report["skipped_rounds"]) == (1, 1)
    report = run_json(*arguments, first.root / "waiting")
    assert (report["checked_rounds"], report["skipped_rounds"]) == (2, 0)


def check_lineage_with_fake(root):
    old, new, proxy = root / "old", root / "new", Proxy()
    first, last = Reader(old, 1, proxy), Reader(old, 2, proxy)
    last.check_situation("clean")
    last.check_unsigned("no majority signs", last.run_id)
    invite = run_command("invite", old, "--role", "auditor").stdout.strip()
    hand_over_run(old, new, text_file=f'"{root / "text"}"', last_round=1, round_seconds=0.5)
    latest = "fetch", last.url, *last.key_option, "--output"
    with start_nodes(new):
        with proxy.intercept_calls(is_stale=True):
            assert run_json(*latest, root / "early")["run_id"] == last.run_id.hex()
        with start_volunteer(new, "host"):
            wait_for_status(new, lambda status: status["is_run_complete"])
        successor = Reader(new, 1, Proxy())
        with proxy.intercept_calls(is_stale=True):
            assert run_json(*latest, root / "late")["run_id"] == successor.run_id.hex()
        successor.check_situation("hand-over")
        check_rounds_before_hand_over(first, successor)
        successor.check_unsigned("silent ancestor", last.run_id)
        successor.check_unsigned("skipped silent ancestor", last.run_id, "--skip-ancestors")
        arguments = "audit", invite, "--round", "2", "--host", "1", "--run", last.run_id.hex()
        arguments += "--state-directory", root / "auditor"
        subprocess.run([sys.executable, "-m", "roundledger", *arguments], check=True)
        last.check_situation("advisory")
        first.check_situation("advisory of a later round")
        successor.check_situation("ancestor's advisory")
        export = "export", root / "first", "--url", first.url, *first.key_option, "--round", 1
        run_json(*export)
        assert run_json("replay", root / "first", "--reexecute", "--threads", 1)["fakes"]


def test_advisories_and_hand_overs(tmp_path):
    (tmp_path / "text").write_bytes(TEST_TEXT)
    audits = AuditSettings(audit_rate=0.05, repeat_rate=0)
    training = TrainingSettings("synthetic", program_settings={"parameter_count": 64})

    settings = {"audits": audits, "training": training, "replica_count": 1, "last_round": 2}
    stack = AsyncExitStack()

    async def finalize_fake():
        old = await stack.enter_async_context(start_test_run(tmp_path / "old", 1, **settings))
        (colluder,) = old.owner.create_invitations(1, is_host=False, is_auditor=True)
        await old.fleet.start_participants([ParticipantSpec(colluder, (PassFakes(),))])
        await old.wait_for_state(lambda state: state.active_auditors)
        await old.start_hosts(1, {1: [CorruptOperation(first_round=2)]})
        await old.wait_for_state(lambda state: state.is_run_complete)

    async def run_scenario():
        async with stack:
            await finalize_fake()
            is_ready.set()
            await asyncio.to_thread(is_checked.wait)

    # `watch` handles signals, which only the main thread can.
    is_ready, is_checked = threading.Event(), threading.Event()
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(asyncio.run, run_scenario())
        future.add_done_callback(lambda _: is_ready.set())
        try:
            is_ready.wait()
            if not future.done():
                check_lineage_with_fake(tmp_path)
        finally:
            is_checked.set()
        future.result()


def call_replica(path, endpoint, request):
    return query_cluster(
        RunDirectory(path), lambda session: session.call_replica(endpoint, request)
    )


def test_withdrawals_and_restores(tmp_path):
    old, new = tmp_path / "old", tmp_path / "new"
    create_synthetic_run(old, first_port=find_free_ports())
    with start_nodes(old):
        with start_volunteer(old, "first"):
            reader = Reader(old, pause_after_round(old, 2), Proxy())
        reader.check_situation("clean")
        run_json("backup", old, tmp_path / "backup")
        run_json("withdraw", old, "2-", "--reason", "poisoned data")
        reader.check_situation("withdrawal")
        report = call_replica(old, related_runs.GET_VERDICTS, related_runs.VerdictsRead()).report
    shutil.rmtree(old)
    run_json("restore", tmp_path / "backup", new)
    with start_nodes(new):
        closing_option = "--closing", new / "parent-closing.bin"
        verify = "verify", reader.checkpoint, *reader.key_option
        assert "newer_advisories" in run_json(*verify, *closing_option)["checks_not_run"]
        query_cluster(RunDirectory(new), wait_for_closing)
        reader.check_situation("restore")
        with reader.proxy.intercept_calls(unsigned_run_id=RunDirectory(new).read_run().run_id):
            assert run_command(*verify, *closing_option, "--url", reader.url).returncode == 5
        # A volunteer brings this report.
        call_replica(new, related_runs.SUBMIT_VERDICTS, related_runs.ReportRequest(report))
        reader.check_situation("withdrawal that a restore lost")
        run_json("resume", new)
        with start_volunteer(new, "second"):
            successor = Reader(new, pause_after_round(new, 1), Proxy())
        reader.check_situation("withdrawal that a restore lost")
        successor.check_situation("successor of that withdrawal")


async def wait_for_closing(session):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not (await session.call_replica(related_runs.GET_CLOSINGS, Read())).closings:  # noqa: ASYNC110
            await asyncio.sleep(0.1)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize(
    "arguments",
    [
        "watch URL --once",
        "fetch URL",
        "export export --url URL",
        "proof URL --participant 0 --output proof",
    ],
)
def test_signal_interrupts_the_check(tmp_path, arguments, signal_number):
    with ExitStack() as stack:
        server = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        server.settimeout(TIMEOUT_SECONDS)
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        command = [sys.executable, "-m", "roundledger", *arguments.replace("URL", url).split()]
        child = subprocess.Popen([*command, "--owner-key", "1" * 64], cwd=tmp_path)
        stack.callback(child.kill)
        stack.enter_context(server.accept()[0])
        child.send_signal(signal_number)
        # A shell reports the second as the first.
        assert child.wait(TIMEOUT_SECONDS) in (128 + signal_number, -signal_number)
