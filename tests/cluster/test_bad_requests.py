"""Bad requests get a typed error from every node, and change neither the ledger nor a disk."""

import asyncio
import dataclasses
import json
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from roundledger.network.http_mapping import VERSION_HEADER
from roundledger.network.openapi import list_public_endpoints
from roundledger.protocol.api.disputes import MAX_MOVE_BYTES
from roundledger.protocol.api.levels import REPORT_LEVEL, LevelRequest
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.api.stripes import UPLOAD_STRIPE
from roundledger.protocol.api.watching import REPORT_FAKE, FakeReport
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import encode
from roundledger.protocol.entries import Accept, Tick
from roundledger.protocol.levels import LevelReport
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.orders import Order, Revoke
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.versions import PROTOCOL_VERSION
from tests.client.scenarios import assert_final_lineage
from tests.cluster.support import start_test_run
from tests.network.support import build_request, send_raw_request
from tests.support.convictions import get_convictions
from tests.support.manual_host import build_unauthorized_requests

HEADERS = {VERSION_HEADER: PROTOCOL_VERSION}
MALFORMED_BODIES = (b"", b"\xc1", b'{"json": 1}', encode({}), b"\x81\xa1x" + b"\x91" * 2_000)
MALFORMED_TARGETS = {
    "replica-0": ("/v1/rounds/0", "/v1/rounds/x", "/v1/entries", f"/v1/status?epoch={2**64}"),
    "aggregator-0": ("/v1/stripes/0/rounds/0/weights/zz", "/v1/stripes/-1/rounds/0/weights/00"),
    "referee-0": ("/v1/disputes/00/questions/0",),
}


def build_malformed_uploads(host):
    """Yield uploads whose header is the honest one, and whose payload or proof is not."""
    upload = host.build_upload()
    payload = bytes(upload.payload)
    for wrong_payload in (b"", payload[:-1], payload + b"\0", payload[:-1] + b"\0"):
        yield replace(upload, payload=memoryview(wrong_payload))
    for changes in ({"leaf_index": 1}, {"leaf_count": 2}, {"siblings": (bytes(32),)}):
        yield replace(upload, proof=replace(upload.proof, **changes))


def build_upload_above_norm_cap(host):
    payload = b"\x7f" * len(host.execution.stripe_payloads[0])
    digests = (hash_object(payload),)
    execution = dataclasses.replace(
        host.execution,
        stripe_payloads=(payload,),
        stripe_digests=digests,
        update_digest=compute_merkle_root(digests),
    )
    return host.build_upload(execution)


def list_serving_nodes(test_run, endpoint):
    return [name for name in test_run.cluster.nodes if name.startswith(endpoint.route.role or "")]


async def fetch_error(test_run, node_name, *request):
    port = urlsplit(test_run.cluster.node_urls[node_name]).port
    response = await send_raw_request(port, build_request(*request))
    return response.status, json.loads(response.body)["code"]


async def check_raw_requests(test_run, endpoint, valid_body):
    bodies = dict.fromkeys((*MALFORMED_BODIES, valid_body[:-1]), (400, "invalid"))
    bodies[bytes(MAX_MOVE_BYTES + 1)] = (413, "too_large")
    for name in list_serving_nodes(test_run, endpoint):
        for body, expected in bodies.items():
            error = await fetch_error(test_run, name, "POST", endpoint.route.path, HEADERS, body)
            assert error == expected, (name, endpoint.name, body[:20])


async def run_bad_requests(path):
    async with start_test_run(path, 3, last_round=1) as test_run:
        honest_host, oversized_host = await test_run.enroll_manual_hosts(2)
        (host,) = await test_run.enroll_manual_hosts(1, is_auditor=True)
        await test_run.wait_for_state(lambda state: state.open_round)
        await test_run.retry_call("aggregator-0", UPLOAD_STRIPE, honest_host.build_upload())
        await test_run.wait_for_state(lambda state: state.open_round.contributions)
        logged_commands = []
        test_run.observer.listeners.append(lambda outcome: logged_commands.append(outcome.command))

        report = LevelReport(is_upper=True, participant_index=host.index, round_number=1)
        requests = [
            (REPORT_LEVEL, LevelRequest(honest_host.key.sign(test_run.run.run_id, report))),
            *build_unauthorized_requests(test_run.owner, host, honest_host),
            *((UPLOAD_STRIPE, upload) for upload in build_malformed_uploads(host)),
            (UPLOAD_STRIPE, build_upload_above_norm_cap(oversized_host)),
        ]
        for endpoint, request in requests:
            for name in list_serving_nodes(test_run, endpoint):
                with pytest.raises(InvalidRequestError):
                    await test_run.retry_call(name, endpoint, request)
        # A report needs no authorization.
        examples = dict(requests) | {REPORT_FAKE: FakeReport(host.build_upload().header.body)}
        for endpoint in list_public_endpoints():
            if endpoint.route.method == "POST":
                await check_raw_requests(test_run, endpoint, encode(examples[endpoint]))
        for name, targets in MALFORMED_TARGETS.items():
            for target in targets:
                assert await fetch_error(test_run, name, "GET", target) == (400, "invalid")

        # The refusals have not used up the slot, and its acceptance is the first entry since.
        await test_run.retry_call("aggregator-1", UPLOAD_STRIPE, host.build_upload())
        await test_run.wait_for_state(lambda state: len(state.open_round.contributions) == 2)
        assert set(logged_commands) - {None, Tick()} == {Accept((host.build_upload().header,))}
        files = (path for path in path.glob("nodes/aggregator-*/**/*") if path.is_file())
        stored_bytes = b"".join(path.read_bytes() for path in files)
        assert host.execution.stripe_payloads[0] in stored_bytes
        assert requests[-1][1].payload not in stored_bytes

        revocation = test_run.owner.key.sign(
            test_run.run.run_id, Order(1, Revoke((oversized_host.index,)))
        )
        await test_run.retry_call("replica-0", SUBMIT_ORDER, OrderRequest(revocation))
        await test_run.start_auditors(2)
        state = await test_run.wait_for_state(lambda state: state.is_run_complete)
    assert not get_convictions(state)
    assert_final_lineage(test_run, [[honest_host.index, host.index]])


def test_bad_requests_get_a_typed_error_and_change_nothing(tmp_path):
    asyncio.run(run_bad_requests(tmp_path))
