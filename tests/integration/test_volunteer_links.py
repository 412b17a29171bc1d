"""`roundledger join` on a slow link, after servers move, and with a lost key."""

import asyncio
import socket
from collections import Counter
from contextlib import ExitStack, closing, contextmanager, suppress
from urllib.parse import urlsplit

import uvloop
from msgspec.structs import replace

from roundledger.client.enrollment.invitation import format_invitation
from roundledger.harness.cluster import LocalCluster, reserve_port
from roundledger.harness.processes import start_child
from roundledger.network.bandwidth import BandwidthLimit
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from tests.support.commands import TIMEOUT_SECONDS, create_small_run
from tests.support.runs import TEST_TEXT

PARAMETER_COUNT = 500_000
ROUND_SECONDS = 5
# A delta and an update take 60% of a round, and a snapshot more than a whole one.
LINK_BYTES_PER_SECOND = 2 * PARAMETER_COUNT / (0.6 * ROUND_SECONDS)


class SlowProxy:
    """A CONNECT proxy to one cluster. All tunnels share one link, whose rate no client knows."""

    def __init__(self, node_urls):
        self.byte_counts = Counter()
        self._ports = {urlsplit(url).port for url in node_urls.values()}
        self._limits = {name: BandwidthLimit(LINK_BYTES_PER_SECOND) for name in ("up", "down")}

    async def handle_connection(self, reader, writer):
        with closing(writer), suppress(OSError, EOFError):
            port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rpartition(b":")[2])
            assert port in self._ports
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(
                self._copy_bytes("up", reader, node_writer),
                self._copy_bytes("down", node_reader, writer),
            )

    async def _copy_bytes(self, direction, reader, writer):
        with closing(writer), suppress(OSError):
            while (data := await reader.read(4096)) and not writer.is_closing():
                await asyncio.sleep(self._limits[direction].reserve_delay(len(data)))
                self.byte_counts[direction] += len(data)
                writer.write(data)


class Volunteer:
    def __init__(self, owner, directory):
        [invitation] = owner.create_invitations(1, is_auditor=False)
        self.directory, self._token = directory, format_invitation(invitation)
        self._log_path = directory.with_suffix(".log")

    @contextmanager
    def start_process(self):
        arguments = ["join", self._token, "--state-directory", str(self.directory)]
        child = start_child("roundledger", arguments, log_path=self._log_path)
        try:
            yield child
        finally:
            child.kill()

    def count_lines(self, text):
        return self._log_path.read_text().count(text)

    async def wait_for_lines(self, text="update accepted", count=1):
        expected_count = self.count_lines(text) + count
        await wait_until(lambda: self.count_lines(text) >= expected_count)


async def wait_until(condition):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(0.05)


def test_late_joiner_on_a_slow_link_moves_each_payload_once(tmp_path, monkeypatch):
    settings = RunSettings(
        training=TrainingSettings(
            "synthetic", program_settings={"parameter_count": PARAMETER_COUNT}
        ),
        rounds=RoundSettings(round_seconds=ROUND_SECONDS),
        cluster=ClusterSettings(beacon_length=4096, tls_on_loopback=True),
    )
    owner = create_run(tmp_path / "run", settings, text=TEST_TEXT)

    async def scenario():
        async with LocalCluster(tmp_path / "run") as cluster:
            first, late = Volunteer(owner, tmp_path / "first"), Volunteer(owner, tmp_path / "late")
            proxy = SlowProxy(cluster.node_urls)
            server = await asyncio.start_server(proxy.handle_connection, "127.0.0.1", 0, limit=8192)
            server.sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            with closing(server), first.start_process():
                await first.wait_for_lines(count=6)
                monkeypatch.setenv("https_proxy", f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
                monkeypatch.setenv("no_proxy", "")
                with late.start_process():
                    await late.wait_for_lines("Enrolled")
                    first_round = (await cluster.fetch_status("replica-0")).head_round
                    await late.wait_for_lines()
                    earlier_bytes, earlier_rounds = (
                        proxy.byte_counts["up"],
                        late.count_lines("  round"),
                    )
                    await late.wait_for_lines(count=3)
                    delta_count = (await cluster.fetch_status("replica-0")).head_round - first_round
        update_count = late.count_lines("  round") - earlier_rounds
        ratios = (
            proxy.byte_counts["down"] / ((4 + delta_count) * PARAMETER_COUNT),
            (proxy.byte_counts["up"] - earlier_bytes) / (update_count * PARAMETER_COUNT),
        )
        print(f"bytes moved per payload byte, down and up: {ratios}")
        assert max(ratios) <= 1.2

    asyncio.run(scenario())


async def move_nodes(cluster, stack, node_names):
    for name in node_names:
        node, address = cluster.nodes[name], f"127.0.0.1:{reserve_port(stack)}"
        node.addresses = replace(node.addresses, listen=address)
        cluster.node_urls[name] = cluster.transport.node_urls[name] = f"http://{address}"
    cluster.restart_nodes(*cluster.nodes)
    await cluster.wait_until_ready()


def test_volunteer_follows_moved_servers_and_explains_a_lost_key(tmp_path):
    owner = create_small_run(tmp_path / "run")

    async def scenario(stack):
        async with LocalCluster(tmp_path / "run") as cluster:
            volunteer = Volunteer(owner, tmp_path / "volunteer")
            with volunteer.start_process():
                await volunteer.wait_for_lines()
                await move_nodes(cluster, stack, set(cluster.nodes) - {"replica-0"})
                await volunteer.wait_for_lines(count=2)
            # Now no URL of the invite works.
            await move_nodes(cluster, stack, ["replica-0"])
            with volunteer.start_process():
                await volunteer.wait_for_lines()
            next(volunteer.directory.glob("*.key")).unlink()
            with volunteer.start_process():
                await volunteer.wait_for_lines("ask the owner for a new invite")
            assert not list(volunteer.directory.glob("*.key"))

    with ExitStack() as stack:
        uvloop.run(scenario(stack))
