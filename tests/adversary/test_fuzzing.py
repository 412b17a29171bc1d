"""Damaged requests, replies, frames and files get a typed error, and never a crash."""

import asyncio
from contextlib import closing, suppress

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from roundledger.harness.behaviors import CorruptOperation
from roundledger.network.peer_connection import FRAME_HEADER, FrameKind
from roundledger.network.peer_handshake import Handshake, Proof
from roundledger.owner.setup.creation import format_run_file
from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.api.common import Empty
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import ConfigurationError, DecodingError
from roundledger.protocol.replies import RequestError
from roundledger.storage.local_files import read_record_file, write_record_file
from roundledger.storage.settings_files import read_settings
from roundledger.verify.exporting.export import export_run
from tests.client.scenarios import build_decoder_recipe, create_cluster, start_auditors
from tests.network import support
from tests.support.convictions import get_convictions
from tests.support.mutation import mutate_message, splice_bytes

CHEATER = 2
HTTP_REQUESTS = [
    support.build_request("GET", "/items/7?key=00ff&text=a%20b&is_verbose=1&epoch=3"),
    support.build_request("GET", f"/v1/dataset/{support.DIGEST.hex()}/1", {"Range": "bytes=2-5"}),
    support.build_request("POST", "/echo", body=encode(support.Echo(b"payload"))),
]
HTTP_TOKENS = [b"\r\n", b"%", b"%ff", b"-", b",", b"&", b"/", b":", b"9" * 30, b"9" * 5000]
TOML_TOKENS = [b"\n", b"[", b"]", b"{}", b'"', b"=", b".", b"nan", b"-", b"9" * 5000, b"[" * 5000]


@pytest.fixture(scope="module")
def recorded_run(tmp_path_factory):
    """Yield a cluster with an open round, and its last successful call of each public endpoint."""
    cluster = create_cluster(recipe=build_decoder_recipe(), start_host_count=3, history_bound=2)
    calls = {}

    def record_call(source, target, endpoint, request, reply):
        if endpoint.route and not isinstance(reply, RequestError):
            calls[endpoint.name] = target, endpoint, encode(request), encode(reply)

    async def run_scenario():
        cluster.network.observe_call = record_call
        cluster.start_nodes()
        start_auditors(cluster)
        for index in range(3):
            cluster.start_participant(index, behaviors=[CorruptOperation()] * (index == CHEATER))
        await cluster.wait_for_state(lambda state: state.final_round >= 2)
        for index in range(2):
            cluster.kill_process(f"participant-{index}")
        await cluster.observer.reader.fetch_inclusion_proof(1, 0)
        await cluster.observer.reader.fetch_round(1)
        await export_run(
            cluster.create_session("user"), cluster.run, tmp_path_factory.mktemp("export")
        )
        cluster.network.observe_call = None

    cluster.loop.run_until_complete(run_scenario())
    assert {"upload_stripe", "submit_passes", "submit_challenge", "submit_move"} <= calls.keys()
    yield cluster, calls
    cluster.loop.close()


@settings(max_examples=1000)
@given(data=st.data())
def test_mutated_call_gets_a_typed_answer_and_convicts_nobody(recorded_run, data):
    cluster, calls = recorded_run
    node_name, endpoint, request, reply = calls[data.draw(st.sampled_from(sorted(calls)))]
    with suppress(DecodingError):
        decode(data.draw(mutate_message(reply)), endpoint.reply_type)
    with suppress(DecodingError, RequestError, TimeoutError):
        mutated = decode(data.draw(mutate_message(request)), endpoint.request_type)
        # A long poll would otherwise run the cluster for its whole wait.
        call = asyncio.wait_for(cluster.nodes[node_name].service.dispatch(endpoint, mutated), 0.05)
        cluster.loop.run_until_complete(call)
    assert list(get_convictions(cluster.observer.state)) == [CHEATER]


async def exchange_bytes(port, data):
    """Send `data` and return all that arrives until the server closes the connection."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with closing(writer), suppress(ConnectionError):
        writer.write(data)
        writer.write_eof()
        return await asyncio.wait_for(reader.read(), support.TIMEOUT_MS / 1000)
    return b""


def run_without_loop_errors(scenario):
    errors = []
    with asyncio.Runner() as runner:
        runner.get_loop().set_exception_handler(lambda _, context: errors.append(context))
        runner.run(scenario)
    assert errors == []


@settings(max_examples=400)
@given(st.sampled_from(HTTP_REQUESTS).flatmap(lambda data: splice_bytes(data, HTTP_TOKENS)))
def test_mutated_http_request_causes_no_server_error(data):
    async def run_scenario():
        async with support.start_http() as fixture:
            assert b"HTTP/1.1 500" not in await exchange_bytes(fixture.port, data)
            assert await fixture.call(support.ECHO, support.Echo()) == support.Echo()

    run_without_loop_errors(run_scenario())


def build_handshake_frames():
    hello = Handshake(support.build_identity("replica-1"), "replica-0").build_hello()
    return b"".join(
        FRAME_HEADER.pack(len(payload), 0, FrameKind.HANDSHAKE) + payload
        for payload in (hello, encode(Proof(bytes(64))))
    )


@settings(max_examples=200)
@given(splice_bytes(build_handshake_frames()))
def test_mutated_peer_handshake_reaches_no_handler(data):
    async def run_scenario():
        async with support.start_peer() as fixture:
            await exchange_bytes(fixture.port, data)
            assert await fixture.call(support.INTERNAL, Empty()) == Empty()
            assert fixture.service.request_count == 1

    run_without_loop_errors(run_scenario())


def build_run_file():
    lines = format_run_file(RunSettings()).splitlines(keepends=True)
    return "".join(line for line in lines if not line.startswith("#")).encode()


@settings(max_examples=400)
@given(data=splice_bytes(build_run_file(), TOML_TOKENS))
def test_mutated_run_file_gives_a_policy_or_names_the_file(tmp_path_factory, data):
    path = tmp_path_factory.getbasetemp() / "fuzzed.toml"
    path.write_bytes(data)
    try:
        assert read_settings(path, RunSettings).build_policy().round_ms > 0
    except ConfigurationError as error:
        assert path.name in str(error)


@given(data=st.data())
def test_mutated_record_file_gives_its_value_or_an_error(tmp_path_factory, data):
    path = tmp_path_factory.getbasetemp() / "fuzzed.record"
    write_record_file(path, "test", b"value")
    path.write_bytes(data.draw(splice_bytes(path.read_bytes())))
    with suppress(ConfigurationError):
        assert read_record_file(path, "test", bytes) == b"value"
