"""The HTTP interface of real node processes, after one round has become final."""

import asyncio
import json
import re
import time
from urllib.parse import urlencode, urlsplit

import jsonschema
import msgspec
from prometheus_client.parser import text_string_to_metric_families

from roundledger.network.http_mapping import MESSAGEPACK_TYPE, VERSION_HEADER
from roundledger.network.openapi import OPENAPI_PATH, list_public_endpoints
from roundledger.protocol.api import participation, stripes
from roundledger.protocol.encoding import encode
from roundledger.protocol.versions import PROTOCOL_VERSION
from tests.network.support import build_request, send_raw_request
from tests.support.commands import create_small_run, start_cluster, wait_for_status
from tests.support.documentation import ROOT
from tests.support.manual_host import ManualHost, build_unauthorized_requests


class RunningCluster:
    def __init__(self, owner, report):
        self.owner, self.run = owner, owner.run
        self.node_urls, self.pids = report["node_urls"], report["pids"]
        self.host = ManualHost(owner, is_auditor=True)
        self.document = self.get_json("replica", OPENAPI_PATH)

    def send_request(self, role, *request):
        port = urlsplit(self.node_urls[f"{role}-0"]).port
        for _ in range(60):
            response = asyncio.run(send_raw_request(port, build_request(*request)))
            if response.status != 503:
                break
            time.sleep(int(response.headers["Retry-After"]))
        return response

    def get_json(self, role, target):
        return json.loads(self.send_request(role, "GET", target).body)

    def post_body(self, endpoint, body, headers=None):
        headers = {VERSION_HEADER: PROTOCOL_VERSION, **(headers or {})}
        response = self.send_request(
            endpoint.route.role or "referee", "POST", endpoint.route.path, headers, body
        )
        self.check_response(endpoint, response)
        return json.loads(response.body)

    def post_request(self, endpoint, request):
        content = self.get_operation(endpoint)["requestBody"]["content"]
        self.check_content(content, MESSAGEPACK_TYPE, encode(request))
        return self.post_body(endpoint, encode(request))

    def get_operation(self, endpoint):
        return self.document["paths"][endpoint.route.path][endpoint.route.method.lower()]

    def check_response(self, endpoint, response):
        content = self.get_operation(endpoint)["responses"][str(response.status)]["content"]
        self.check_content(content, response.headers["Content-Type"], response.body)

    def check_content(self, content, media_type, body):
        if schema := content[media_type].get("schema"):
            is_packed = media_type == MESSAGEPACK_TYPE
            value = convert_bytes(msgspec.msgpack.decode(body)) if is_packed else json.loads(body)
            schema = {**schema, "components": self.document["components"]}
            jsonschema.Draft202012Validator(schema).validate(value)


def convert_bytes(value):
    """Replace bytes with strings of the same length, which is how the schemas describe them."""
    if isinstance(value, dict):
        return {key: convert_bytes(item) for key, item in value.items()}
    if isinstance(value, list):
        return [convert_bytes(item) for item in value]
    return value.decode("latin-1") if isinstance(value, bytes) else value


def check_errors_match_the_description(cluster):
    for endpoint in list_public_endpoints():
        if endpoint.route.method == "POST":
            for body in (b"", b"\xc1", b'{"json": 1}', encode({})):
                assert cluster.post_body(endpoint, body)["code"] == "invalid"
            reply = cluster.post_body(endpoint, None, {"Content-Length": 2**40})
            assert reply["code"] == "too_large"
    for endpoint, request in build_unauthorized_requests(cluster.owner, cluster.host):
        reply = cluster.post_request(endpoint, request)
        assert reply.get("code") == "invalid", (request, reply)


def check_reads_match_the_description(cluster):
    (result,) = cluster.get_json("replica", "/v1/rounds/1")["summary"]["commit"]["results"]
    digests = {
        "get_weights": result["weights"],
        "get_delta": result["delta"],
        "get_updates": result["aggregate"],
        "get_dataset_chunk": cluster.run.manifest.recipe.dataset.root.hex(),
    }
    answered = set()
    for endpoint in list_public_endpoints():
        if endpoint.route.method != "GET":
            continue
        values = {"round_number": 1, "first_index": 1, "digest": digests.get(endpoint.name)}
        parameters = {"path": {}, "query": {}}
        for item in cluster.get_operation(endpoint)["parameters"]:
            if item.get("required"):
                parameters[item["in"]][item["name"]] = values.get(item["name"], 0)
        target = (
            endpoint.route.path.format(**parameters["path"]) + "?" + urlencode(parameters["query"])
        )
        for media_type in ("application/json", MESSAGEPACK_TYPE):
            role = endpoint.route.role or "referee"
            response = cluster.send_request(role, "GET", target, {"Accept": media_type})
            cluster.check_response(endpoint, response)
            if response.status == 200:
                answered.add(endpoint.name)
    reads = "get_run get_status get_round list_rounds get_participant get_incidents read_entries"
    assert answered >= {*digests, *reads.split(), "get_certificate", "get_inclusion_proof"}


def check_metrics(cluster):
    texts = []
    for role in ("replica", "aggregator", "referee"):
        text = cluster.send_request(role, "GET", "/metrics").body.decode()
        texts.append(text)
        families = {family.name: family for family in text_string_to_metric_families(text)}
        assert families["roundledger_node_ready"].type == "gauge"
        assert families["roundledger_http_requests"].type == "counter"
        assert families["roundledger_http_invalid_errors"].samples[0].value >= 4
    alerted_names = set(re.findall(r"roundledger_\w+", (ROOT / "docs" / "alerts.yml").read_text()))
    missing_names = alerted_names - set(re.findall(r"# TYPE (\w+) ", "".join(texts)))
    # This run has no loss and no archive.
    assert {name for name in missing_names if not re.search("loss|_archive_", name)} == set()


def test_http_interface(tmp_path):
    owner = create_small_run(tmp_path, last_round=1, replica_count=1)
    with start_cluster(tmp_path) as report:
        cluster = RunningCluster(owner, report)
        cluster.post_request(
            participation.ENROLL, participation.EnrollRequest(cluster.host.enrollment)
        )
        wait_for_status(tmp_path, lambda status: status["open_round"] == 1)
        check_errors_match_the_description(cluster)
        assert "status" in cluster.post_request(stripes.UPLOAD_STRIPE, cluster.host.build_upload())
        status = wait_for_status(tmp_path, lambda status: status["is_run_complete"])
        assert status["conviction_count"] == 0
        check_reads_match_the_description(cluster)
        wait_for_status(tmp_path, lambda status: status["online_auditor_count"] is not None)
        check_metrics(cluster)
