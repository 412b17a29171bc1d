"""What the ledger publishes of an order does not suffice to submit it after a restore."""

import shutil
import time

import pytest
from msgspec.structs import replace

from roundledger.cli.orders import query_cluster
from roundledger.owner.ordering.signing import Owner, read_order_file, write_order_file
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.orders import Order, Pause, Resume, Revoke
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.signatures import Signed
from roundledger.storage.local_files import write_record_file
from tests.support.commands import (
    create_small_run,
    list_orders,
    run_failing,
    run_json,
    start_cluster,
)

DAY_NS = 86_400 * 10**9


@pytest.fixture
def paths(tmp_path):
    """Return a run with one invite, and its backup."""
    create_small_run(tmp_path / "run", replica_count=1).create_invitations(1)
    return tmp_path / "run", shutil.copytree(tmp_path / "run", tmp_path / "backup")


def run_with_future_clock(*arguments):
    future_ns = time.time_ns() + DAY_NS
    with pytest.MonkeyPatch.context() as patches:
        patches.setattr(time, "time_ns", lambda: future_ns)
        run_json(*arguments)


def test_a_reader_cannot_submit_a_lost_order(paths, tmp_path):
    (path, backup), order_path = paths, tmp_path / "public.order"
    with start_cluster(path):
        run_with_future_clock("revoke", path, 0)
        run_json("reinstate", path, 0)
        write_order_file(order_path, list_orders(path)[-1:])
        run_json("submit", path, order_path)
    with start_cluster(backup):
        assert "authorization" in run_failing("submit", backup, order_path)
        run_json("revoke", backup, 0)
        assert "authorization" in run_failing("submit", backup, order_path)
        assert [order.body.action for order in list_orders(backup)] == [Revoke((0,))]


def test_new_orders_supersede_a_file_that_was_signed_with_a_future_clock(paths, tmp_path):
    path, backup = paths
    run_with_future_clock("reinstate", path, 0, "--output", tmp_path / "order")
    with start_cluster(backup):
        run_json("revoke", backup, 0)
        assert "is already applied" in run_failing("submit", backup, tmp_path / "order")


def test_replicas_take_the_record_of_an_order_file_and_orders_of_earlier_releases(paths, tmp_path):
    owner = Owner(path := paths[0])

    def post_order(order):
        request = OrderRequest(order)
        query_cluster(owner.directory, lambda session: session.call_replica(SUBMIT_ORDER, request))

    other_authorization = owner.sign_order(Pause()).authorization
    run_json("pause", path, "--output", tmp_path / "order")
    (order,) = read_order_file(tmp_path / "order", owner.run)
    with start_cluster(path):
        post_order(released := owner.key.sign(owner.run.run_id, Order(1, Resume())))
        for authorization in (None, order.signature, other_authorization):
            with pytest.raises(InvalidRequestError, match="authorization"):
                post_order(replace(order, authorization=authorization))
        post_order(order)
        assert list_orders(path) == [released, Signed(order.body, order.signature)]


def test_order_file_of_release_0_3_0_keeps_its_authorization(paths, tmp_path):
    owner = Owner(paths[0])
    order = owner.sign_order(Pause())
    stored = [[order.body, order.signature + order.authorization]], []
    write_record_file(tmp_path / "order", "orders", stored)
    assert read_order_file(tmp_path / "order", owner.run) == (order,)


def test_a_clock_beyond_the_range_of_order_numbers_leaves_the_counters_usable(paths):
    owner = Owner(paths[0])
    with pytest.MonkeyPatch.context() as patches, pytest.raises(ConfigurationError, match="clock"):
        patches.setattr(time, "time_ns", lambda: 2**63 - 1)
        owner.sign_order(Pause())
    owner.sign_order(Pause())


def test_submit_presents_the_credential_of_the_owner(tmp_path, monkeypatch):
    owner, credentials = create_small_run(tmp_path / "run", replica_count=1), []
    run_json("pause", tmp_path / "run", "--output", tmp_path / "order")

    async def record_credential(session, orders):
        credentials.append(session.transport.credential)

    monkeypatch.setattr("roundledger.owner.ordering.orders.submit_signed_orders", record_credential)
    run_json("submit", tmp_path / "run", tmp_path / "order")
    assert credentials == [owner.format_credential()]


def test_replicas_take_both_request_forms_of_release_0_3_0(paths):
    owner = Owner(path := paths[0])
    first, second = owner.sign_order(Pause()), owner.sign_order(Resume())
    logged = [Signed(order.body, order.signature) for order in (first, second)]

    def post_request(*fields):
        request = OrderRequest(*fields)
        query_cluster(owner.directory, lambda session: session.call_replica(SUBMIT_ORDER, request))

    with start_cluster(path):
        with pytest.raises(InvalidRequestError, match="authorization"):
            post_request(Signed(first.body, first.signature + first.authorization[:-1]))
        post_request(Signed(first.body, first.signature + first.authorization))
        post_request(logged[1], second.authorization)
        assert list_orders(path) == logged
