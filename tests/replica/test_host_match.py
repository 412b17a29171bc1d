"""`/v1/host-match` confirms private addresses, so it answers only the owner."""

import asyncio
from types import SimpleNamespace

import pytest

from roundledger.ledger.state import create_state
from roundledger.protocol.api.health import MATCH_HOST, HostQuery, HostRequest
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.rpc import Service
from roundledger.protocol.signatures import SigningKey
from roundledger.server.health.host_names import bind_host_match
from tests.support.commands import create_small_run


def test_host_match_needs_the_owners_signature(tmp_path):
    owner = create_small_run(tmp_path)
    state, directory = create_state(owner.run), owner.directory.get_node_directory("replica-0")
    node = SimpleNamespace(state=state, service=Service(lambda: state.position))
    bind_host_match(node, directory, directory.read_config())

    def match_host(key, host):
        request = HostRequest(key.sign(owner.run.run_id, HostQuery(host)))
        return asyncio.run(node.service.dispatch(MATCH_HOST, request)).is_machine

    assert match_host(owner.key, "127.0.0.1") and not match_host(owner.key, "10.0.0.1")
    with pytest.raises(InvalidRequestError):
        match_host(SigningKey(bytes(32)), "127.0.0.1")
