"""The checks of the owner's orders, of `in_progress`, and of the rounds after a pruned fake."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import CorruptOperation, Equivocate, PassFakes
from roundledger.harness.checker import Check, check_history
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.harness.loadtest import history as files
from roundledger.harness.loadtest.runner import EXPORT_DIRECTORY
from roundledger.harness.loadtest.scenario import ParticipantGroup, Scenario
from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol import entries, orders
from roundledger.protocol.added_data import DATASET_STRIDE_CHUNKS
from roundledger.protocol.api import ownership, reads, stripes
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.audits import Challenge, SlotResult
from roundledger.protocol.encoding import encode
from roundledger.protocol.manifest import MILLION, AuditPolicy
from roundledger.protocol.replies import ErrorReply
from roundledger.protocol.signatures import Signed
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS
from roundledger.training.dataset import WholeDataset
from roundledger.training.sequential import SequentialRun
from roundledger.verify.exporting.export_directory import open_export
from tests.client.scenarios import build_decoder_recipe
from tests.harness.doctored_history import DoctoredHistory, replace_path, require_violations
from tests.harness.simulated_history import ROUNDS, RecordedCluster, record_cluster
from tests.simulation.added_data import build_added_dataset, build_addition, store_dataset
from tests.simulation.owner_orders import build_exclusion, build_removal
from tests.support.runs import TEST_TEXT

FAKE_ROUND, ROLLBACK_ROUND = 2, 12
WRONG_DIGEST = bytes(32)
SCENARIO = Scenario(
    RunSettings(rounds=replace(ROUNDS, last_round=14, start_host_count=6)),
    (
        ParticipantGroup("hosts", count=4),
        ParticipantGroup(
            "forger", behaviors=(CorruptOperation(first_round=FAKE_ROUND, last_round=FAKE_ROUND),)
        ),
        ParticipantGroup("equivocator", behaviors=(Equivocate(first_round=ROLLBACK_ROUND),)),
        ParticipantGroup("colluders", count=3, role="auditor", behaviors=(PassFakes(),)),
    ),
)


async def run_owner(cluster, reader):
    keyed_run, session = cluster.keyed_run, reader.session

    async def submit_order(number, action):
        order = keyed_run.owner_key.sign(cluster.run.run_id, orders.Order(number, action))
        await session.call_replica(SUBMIT_ORDER, OrderRequest(order))

    await cluster.wait_for_state(lambda state: state.head_round)
    await submit_order(1, orders.Probation(0, 2))
    await submit_order(2, orders.Withdraw(1, None, "test", None, None))
    await store_dataset(cluster, 1)
    await session.call_replica(reads.GET_RUN, Read())
    await session.call_replica(ownership.LIST_ORDERS, ownership.OrdersRead())
    await cluster.wait_for_state(lambda state: state.final_round > FAKE_ROUND + 2)
    await submit_order(3, build_addition(1, 500_000))
    for number, chunk_index in enumerate((0, 1, 2, DATASET_STRIDE_CHUNKS + 3), 4):
        await submit_order(number, build_exclusion(keyed_run, chunk_index))
    exclusions = (await reader.fetch_takedowns()).exclusions
    await cluster.wait_for_state(lambda state: state.final_round >= exclusions[-1].first_round)
    numbers = range(1, exclusions[-1].first_round)
    slots = []
    for reply in [await reader.fetch_round(number) for number in numbers]:
        slots += [item.body.slot for item in (*reply.headers, *(i.header for i in reply.struck))]
    training = (await reader.fetch_takedowns()).training
    await submit_order(8, build_removal(keyed_run, exclusions, slots, training))
    await reader.fetch_takedowns()


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    directory = tmp_path_factory.mktemp("history")
    audit = AuditPolicy(sample_ppm=MILLION, repeat_ppm=0, screen_count=0, best_effort=False)
    policy = replace(SCENARIO.run.build_policy(), audit=audit, window_ms=500)
    cluster = RecordedCluster(directory, policy, SCENARIO, build_decoder_recipe())
    cluster.aggregator_settings = replace(cluster.aggregator_settings, retention_rounds=1)
    with patch("roundledger.server.aggregator.store.states.SNAPSHOT_INTERVAL_ROUNDS", 1):
        record_cluster(cluster, directory, run_owner)
    return directory


def test_recorded_history_is_clean(source):
    assert check_history(source) == []


def test_rounds_after_a_pruned_fake_are_reexecuted(source):
    export = open_export(source / EXPORT_DIRECTORY, None)
    assert export.get_pruned_path(FAKE_ROUND).exists()
    assert FAKE_ROUND in {
        item.slot.round_number for item in files.read_summary(source).fake_headers
    }

    def execute_wrongly(run, *arguments, execute_slot=SequentialRun.execute_slot):
        if run.round_count >= FAKE_ROUND:
            training = run.amendments.select_round(run.round_count + 1).training
            run.program = corrupt_operation(run.program.amend_training(training), 0, 0)
        return execute_slot(run, *arguments)

    with patch.object(SequentialRun, "execute_slot", execute_wrongly):
        assert [item.check for item in check_history(source)] == [Check.CLEAN_LINEAGE]


def edit_order(history, action_type, edit_action):
    for offset, entry in history.list_entries(entries.ApplyOrder):
        if isinstance(action := entry.command.order.body.action, action_type):
            path = "command.order.body.action"
            history.entries[offset] = encode(replace_path(entry, path, edit_action(action)))
            return


def replace_withdrawal(history, action):
    edit_order(history, orders.Withdraw, lambda _: action)


def remove_data_early(history):
    history.erase_entries(entries.Finalize)


def accept_without_exclusions(history):
    offset, entry = history.list_entries(entries.Accept)[-1]
    header = Signed(entry.command.headers[0].body, bytes(64))
    history.entries[offset] = encode(replace_path(entry, "command.headers.0", header))


def challenge_removed_slot(history):
    removal = history.list_entries(entries.ApplyOrder)[-1][1].command.order.body.action
    header = next(item for item in history.list_headers() if removal.includes_slot(item.body.slot))
    challenge = Signed(Challenge(6, header, SlotResult(WRONG_DIGEST, WRONG_DIGEST)), bytes(64))
    history.entries.append(encode(entries.Entry(0, entries.OpenDispute(challenge, None))))


def serve_removed_chunk(history, dataset, chunk_index):
    upload, chunk = history.find_call("upload_stripe"), history.find_call("get_dataset_chunk")
    request = encode(
        replace(chunk.decode_request(), digest=dataset.spec.root, chunk_index=chunk_index)
    )
    times = dict.fromkeys(("start_seconds", "end_seconds"), upload.end_seconds + 1)
    history.calls.append(replace(chunk, node_name=upload.node_name, request=request, **times))


def answer_in_progress(history, endpoint_name, *delays_seconds, **request_fields):
    call = history.find_call(endpoint_name)
    request = encode(replace(call.decode_request(), **request_fields))
    call = replace(call, request=request, reply=None, error=ErrorReply("in_progress", "doctored"))
    for seconds in (call.end_seconds + delay for delay in delays_seconds):
        history.calls.append(replace(call, start_seconds=seconds, end_seconds=seconds + 5))


def answer_queued(history, endpoint_name, duration_seconds, served_second=None):
    call = history.find_call(endpoint_name)
    error = ErrorReply("queued", "doctored", retry_after_ms=1000)
    for second in range(1, duration_seconds + 2):
        times = dict.fromkeys(("start_seconds", "end_seconds"), call.end_seconds + second)
        answer = {} if second == served_second else {"reply": None, "error": error}
        history.calls.append(replace(call, **times, **answer))


add_reply = DoctoredHistory.add_reply
CASES = {
    Check.OWNER_ORDER: [
        ("signed other amendments", accept_without_exclusions),
        ("exclusions_digest is None", add_reply, "poll_duties", "exclusions_digest", None),
        ("exclusions is []", add_reply, "get_takedowns", "exclusions", ()),
        ("removed is", add_reply, "get_takedowns", "removed", NO_REMOVED_CHUNKS),
        ("order 8 is void", remove_data_early),
        ("order 8 is void", edit_order, orders.ExcludeData, lambda _: orders.Resume()),
        ("its slot read removed data", challenge_removed_slot),
        ("served chunk_index=0", serve_removed_chunk, WholeDataset(TEST_TEXT), 0),
        ("served chunk_index=4294967299", serve_removed_chunk, build_added_dataset(1), 3),
        ("training is []", add_reply, "get_takedowns", "training", ()),
        ("withdrawals is []", add_reply, "get_incidents", "withdrawals", ()),
        ("has 0 withdrawals", add_reply, "get_certificate", "certificate.finalization.orders", ()),
        ("probation_count is 9", add_reply, "get_participant", "probation_count", 9),
        ("orders is []", add_reply, "list_orders", "orders", ()),
        ("node_urls is", replace_withdrawal, orders.AddReferee(1, "", "", "")),
        ("node_urls is", replace_withdrawal, orders.RemoveReferee(0)),
    ],
    Check.BEACON_DRAWS: [("no second auditor", replace_withdrawal, orders.Probation(1, 2))],
    Check.ERROR_MEANING: [
        ("queued for 61 s", answer_queued, "get_weights", 61),
        ("queued for 61 s", answer_queued, "upload_stripe", 61),
        ("no download of weights", answer_in_progress, "get_delta", 0),
        (
            "weights of no commit",
            lambda h: answer_in_progress(h, "get_weights", 0, digest=WRONG_DIGEST),
        ),
    ],
    Check.PROGRESS: [("in_progress for 605 s", answer_in_progress, "get_weights", 0, 300, 610)],
}


@pytest.mark.parametrize("check", CASES, ids=lambda check: check.name)
def test_check_fires_on_each_doctored_history(source, tmp_path, check):
    require_violations(source, tmp_path, check, CASES[check])


def test_a_rebuild_may_take_ten_minutes(source, tmp_path):
    history = DoctoredHistory(source, tmp_path / "history")
    answer_in_progress(history, stripes.GET_WEIGHTS.name, 0, 300, 600)
    assert history.list_violations() == []


def test_a_queue_may_last_while_it_serves_transfers(source, tmp_path):
    history = DoctoredHistory(source, tmp_path / "history")
    answer_queued(history, stripes.GET_WEIGHTS.name, 120, served_second=61)
    assert history.list_violations() == []
