"""The replicas' queues of applications, on the simulated loop."""

import asyncio
from contextlib import nullcontext, suppress
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.client.enrollment.applications import send_application
from roundledger.owner.enrollment.sign_up import approve_keys, fetch_queue
from roundledger.protocol.api import admission
from roundledger.protocol.api.participation import ENROLL, SUBMIT_ORDER, EnrollRequest, OrderRequest
from roundledger.protocol.applications import MachineSummary, sign_application
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import InviteSelection, Order, RevokeInvites
from roundledger.protocol.profiles import Profile
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.rpc import caller_address
from roundledger.server.replica.admission import queue, sign_up
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import CURRENT_PROCESS, SimulatedLoop, wait_until
from tests.support.known_issues import expect_failure
from tests.support.links import build_application, build_link_token, build_party_enrollment
from tests.support.runs import build_test_run, derive_key

KEYED_RUN = build_test_run(PolicyV2())
RUN, OWNER_KEY = KEYED_RUN.run, KEYED_RUN.owner_key
REPLICA_NAMES = RUN.manifest.list_replica_names()
TOKEN = build_link_token(KEYED_RUN, 1, is_party=False, is_host=True, expiry_seconds=1000)


def run_scenario(scenario):
    """The wall clock is the loop's time."""
    cluster = SimulatedCluster(loop := SimulatedLoop(0), KEYED_RUN)

    async def run_all():
        cluster.start_nodes()
        await wait_until_ready(cluster)
        async with asyncio.timeout(200):
            await scenario(cluster, cluster.create_session("client"))

    with patch("time.time", loop.get_true_time):
        loop.run(run_all())


async def wait_until_ready(cluster):
    def has_rejoined(name):
        return cluster.is_ready(name) and cluster.nodes[name].log.has_rejoined

    await wait_until(lambda: all(map(has_rejoined, REPLICA_NAMES)), interval_ms=20)


def create_application(number, token=TOKEN, name=""):
    return build_application(RUN, token, derive_key("applicant", number), Profile(name=name))


async def list_names(session):
    return [key.form.profile.name for key in (await fetch_queue(session, RUN, OWNER_KEY)).keys]


async def apply_from(cluster, address, application):
    caller_address.set(address)
    request = admission.ApplyRequest(application)
    return await cluster.nodes["replica-0"].service.dispatch(admission.APPLY, request)


def test_application_survives_the_loss_of_two_replicas_and_returns_after_that_of_all():
    async def check_queue(cluster, session):
        await send_application(session, application := create_application(0, name="Ada"))
        for names, expected in (REPLICA_NAMES[:2], ["Ada"]), (REPLICA_NAMES[2:], []):
            for name in names:
                cluster.kill_process(name)
                cluster.start_node(name)
            await wait_until_ready(cluster)
            assert await list_names(session) == expected
        assert (await send_application(session, application)).enroll_index is None
        cluster.kill_process("replica-1")
        waiting = await fetch_queue(session, RUN, OWNER_KEY)
        assert list(waiting.failures) == ["replica-1"]
        assert list((await approve_keys(session, RUN, OWNER_KEY, waiting.keys)).values()) == [0]
        assert (await send_application(session, application)).enroll_index
        assert await list_names(session) == []

    run_scenario(check_queue)


def test_flood_enters_no_ledger_and_leaves_room_for_another_address(monkeypatch):
    monkeypatch.setattr(queue, "MAX_APPLICATION_COUNT", 40)
    monkeypatch.setattr(sign_up, "APPLICATIONS_PER_SECOND", 20)
    monkeypatch.setattr(sign_up, "EXCESS_DELAY_MS", 0)

    async def check_flood(cluster, session):
        commands = []
        cluster.nodes["replica-0"].applier.entry_listeners.append(commands.append)
        for second, expected_count in (0, 10), (1, 20), (2, 20):
            await asyncio.sleep(1 - cluster.loop.time() % 1 + 0.01)
            for number in range(30 * second, 30 * second + 30):
                with suppress(UnavailableError):
                    await apply_from(cluster, "flood", create_application(number))
            assert len(await list_names(session)) == expected_count
        await apply_from(cluster, "honest", create_application(999, name="Ada"))
        assert (await list_names(session))[-1] == "Ada"
        assert not [item for item in commands if "Enroll" in repr(item)]
        await asyncio.sleep(queue.MAX_ABSENCE_MS / 1000)
        await apply_from(cluster, "honest", create_application(999, name="Ada"))
        await apply_from(cluster, "flood", create_application(1000, name="late"))
        assert await list_names(session) == ["Ada", "late"]

    monkeypatch.setattr(queue, "MAX_ABSENCE_MS", 15_000)
    run_scenario(check_flood)


def test_nobody_else_can_change_an_application_or_read_the_queue():
    async def check_refusals(cluster, session):
        await send_application(session, application := create_application(0, name="Ada"))
        form = replace(application.form.body, profile=Profile(name="Eve"))
        multiline_form = replace(form, machine=MachineSummary(problem="a\nb"))
        party_token = build_link_token(KEYED_RUN, 2, is_party=True)
        forged_link = replace(TOKEN.link, body=replace(TOKEN.link.body, quota=99))
        for invalid in (
            replace(application, form=replace(application.form, body=form)),
            replace(application, redemption_signature=bytes(64)),
            create_application(1, name="a\x1b[2J"),
            sign_application(RUN, multiline_form, derive_key("applicant", 0)),
            create_application(1, party_token),
            create_application(1, replace(TOKEN, link=forged_link)),
            create_application(1, build_link_token(KEYED_RUN, 3, is_party=False, run_id=bytes(32))),
        ):
            with pytest.raises(InvalidRequestError):
                await send_application(session, invalid)
        assert await list_names(session) == ["Ada"]
        proof = derive_key("stranger").sign(RUN.run_id, admission.OwnerProof())
        for endpoint in admission.LIST_APPLICATIONS, admission.GET_INHERITANCE:
            with pytest.raises(InvalidRequestError, match="owner-proof signature"):
                await session.call_replica(endpoint, endpoint.request_type(proof))

    run_scenario(check_refusals)


def test_expiry_refuses_only_keys_that_are_new():
    public, party = (
        build_link_token(KEYED_RUN, number, is_party=bool(number), expiry_seconds=10)
        for number in range(2)
    )

    async def check_expiry(cluster, session):
        async def enroll_key(number):
            enrollment = build_party_enrollment(RUN, party, derive_key("party", number))
            return (await session.call_replica(ENROLL, EnrollRequest(enrollment))).participant_index

        await send_application(session, waiting := create_application(0, public))
        assert await enroll_key(0) == 0
        await asyncio.sleep(10)
        assert await enroll_key(0) == 0
        await send_application(session, waiting)
        for request in enroll_key(1), send_application(session, create_application(1, public)):
            with pytest.raises(InvalidRequestError, match="expired at 1970-01-01 00:00 UTC"):
                await request
        keys = (await fetch_queue(session, RUN, OWNER_KEY)).keys
        assert list((await approve_keys(session, RUN, OWNER_KEY, keys)).values()) == [1]

    run_scenario(check_expiry)


def test_bulk_approval_takes_the_oldest_keys_and_closing_empties_the_queue(monkeypatch):
    monkeypatch.setattr(sign_up, "QUEUE_PAGE_COUNT", 2)

    async def check_quota(cluster, session):
        for number in range(5):
            await send_application(session, create_application(number, name=str(number)))
            await asyncio.sleep(1)
        keys = (await fetch_queue(session, RUN, OWNER_KEY)).keys
        results = await approve_keys(session, RUN, OWNER_KEY, keys)
        assert [isinstance(item, int) for item in results.values()] == [True] * 2 + [False] * 3
        assert await list_names(session) == ["2", "3", "4"]
        action = RevokeInvites(InviteSelection(invite_ids=(TOKEN.link.body.link_id,)))
        order = OWNER_KEY.sign(RUN.run_id, Order(1, action))
        await session.call_replica(SUBMIT_ORDER, OrderRequest(order))
        assert await list_names(session) == []

    run_scenario(check_quota)


def test_replayed_application_gets_a_bounded_number_of_replies():
    async def check_rate(cluster, session):
        application, reply_count = create_application(0), 0
        with suppress(TimeoutError):
            async with asyncio.timeout(5):
                while reply_count < 1000:
                    with suppress(UnavailableError):
                        await apply_from(cluster, "flood", application)
                    reply_count += 1
        assert reply_count == sign_up.APPLICATIONS_PER_SECOND // 2

    run_scenario(check_rate)


@pytest.mark.parametrize("is_expired", [False, True])
@pytest.mark.parametrize("is_party", [False, True])
def test_one_replica_with_a_wrong_clock_decides_no_expiry(is_party, is_expired):
    token = build_link_token(KEYED_RUN, 1, is_party=is_party, expiry_seconds=50)

    async def send_request(cluster, number):
        if not is_party:
            return await apply_from(cluster, "address", create_application(number, token))
        request = EnrollRequest(build_party_enrollment(RUN, token, derive_key("party", number)))
        transport = cluster.network.create_transport("client")
        return await transport.call("replica-0", ENROLL, request, timeout_ms=20_000)

    async def check_expiry(cluster, _):
        def read_clock():
            process = CURRENT_PROCESS.get()
            is_wrong = process is None or process.name == "replica-0"
            return 100 * (is_expired != is_wrong)

        with patch("time.time", read_clock):
            with pytest.raises(InvalidRequestError) if is_expired else nullcontext():
                await send_request(cluster, 0)
            cluster.kill_process("replica-2")
            await asyncio.sleep(5)
            with pytest.raises(UnavailableError, match="clocks"):
                await send_request(cluster, 1)

    run_scenario(check_expiry)


@pytest.mark.parametrize("is_expired", [False, True])
def test_key_that_is_approved_during_the_check_of_the_clocks_gets_its_enrollment(is_expired):
    async def check_reply(cluster, session):
        application, approval = create_application(0), asyncio.Event()
        transport = cluster.network.create_transport("client")
        request = admission.ApplyRequest(application)
        await transport.call("replica-1", admission.APPLY, request, timeout_ms=5000)

        async def has_passed(*_):
            await approval.wait()
            return is_expired

        with patch.object(sign_up.WallClocks, "has_passed", has_passed):
            task = asyncio.create_task(apply_from(cluster, "address", application))
            await approve_keys(
                session, RUN, OWNER_KEY, (await fetch_queue(session, RUN, OWNER_KEY)).keys
            )
            state = cluster.nodes["replica-0"].applier.state
            await wait_until(lambda: state.invite_indexes, interval_ms=20)
            approval.set()
            [index] = state.invite_indexes.values()
            assert (await task).enroll_index == state.participants[index].enroll_index

    run_scenario(check_reply)


def test_flood_of_one_link_leaves_room_for_the_applicants_of_another(monkeypatch):
    monkeypatch.setattr(queue, "MAX_APPLICATION_COUNT", 8)
    token = build_link_token(KEYED_RUN, 2, is_party=False, is_host=True)

    async def check_flood(cluster, session):
        async def flood_queue():
            for number in range(16):
                with suppress(UnavailableError):
                    await apply_from(cluster, f"flood {number}", create_application(number))

        await flood_queue()
        for number in range(900, 904):
            await apply_from(cluster, f"honest {number}", create_application(number, token))
        with pytest.raises(UnavailableError):
            await apply_from(cluster, "fifth", create_application(904, token))
        await flood_queue()
        keys = (await fetch_queue(session, RUN, OWNER_KEY)).keys
        assert sorted(key.address for key in keys) == [
            *(f"flood {number}" for number in range(4)),
            *(f"honest {number}" for number in range(900, 904)),
        ]

    run_scenario(check_flood)


@expect_failure("an applicant looks like any address of the flood", UnavailableError)
def test_flood_of_a_link_leaves_room_for_its_own_applicant(monkeypatch):
    monkeypatch.setattr(queue, "MAX_APPLICATION_COUNT", 8)

    async def check_flood(cluster, _):
        for number in range(16):
            with suppress(UnavailableError):
                await apply_from(cluster, f"flood {number}", create_application(number))
        await apply_from(cluster, "honest", create_application(900))

    run_scenario(check_flood)
