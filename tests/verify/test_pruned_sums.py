"""A pruned round replays from its sums, also if re-execution cannot restore one of its updates."""

import asyncio

import pytest

from roundledger.harness.behaviors import CorruptOperation, PassFakes
from roundledger.protocol.api.stripes import GET_SUM, GET_UPDATES, ByteRange
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import MILLION, AuditPolicy, PolicyV2
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.training.sum_coding import encode_sum
from roundledger.verify.exporting.export import export_run
from roundledger.verify.exporting.export_directory import open_export, sum_update_file
from roundledger.verify.replaying.replay import ReexecutionMismatchError, replay_export
from tests.client.scenarios import build_decoder_recipe, create_cluster, wait_for_completion
from tests.support.commands import run_command
from tests.support.convictions import get_convictions
from tests.verify.conftest import FinishedRun

CHEATER, FAKE_ROUND, ROUND_COUNT = 0, 2, 3


@pytest.fixture(scope="module")
def colluded_run(tmp_path_factory):
    cluster = create_cluster(
        recipe=build_decoder_recipe(stripe_count=2),
        policy_type=PolicyV2,
        start_host_count=2,
        last_round=ROUND_COUNT,
        audit=AuditPolicy(sample_ppm=MILLION, repeat_ppm=0, screen_count=0, best_effort=False),
    )

    async def play_scenario():
        cluster.start_nodes()
        for index in (50, 51, 52):
            cluster.start_participant(
                index, behaviors=[PassFakes()], is_host=False, is_auditor=True
            )
        await cluster.wait_for_state(lambda state: len(state.active_auditors) == 3)
        fake = CorruptOperation(first_round=FAKE_ROUND, last_round=FAKE_ROUND)
        cluster.start_participant(CHEATER, behaviors=[fake])
        cluster.start_participant(1)
        await wait_for_completion(cluster)
        await asyncio.sleep(1)

    cluster.loop.run_until_complete(play_scenario())
    assert not get_convictions(cluster.observer.state)
    run = FinishedRun(cluster, None, tmp_path_factory.mktemp("complete"))
    run.query_cluster(export_run, run.export)
    yield run
    cluster.loop.close()


def export_after_pruning(finished_run, root, pruned_stripes, has_sums=True):
    """Answer as the groups of `pruned_stripes` do once they have pruned every round."""
    complete, cluster = open_export(finished_run.export, None), finished_run.cluster

    async def run_export(session, run):
        call_node = session.transport.call

        async def call_pruned_node(node_name, endpoint, request, *, timeout_ms):
            if endpoint is GET_UPDATES and request.stripe_index in pruned_stripes:
                final_round = cluster.observer.final_rounds[request.round_number - 1]
                if not final_round.retained_commits:
                    raise NotFoundError("pruned")
            if endpoint is not GET_SUM:
                return await call_node(node_name, endpoint, request, timeout_ms=timeout_ms)
            if not has_sums:
                raise NotFoundError("pruned by release 0.2.0")
            index, number = request.stripe_index, request.round_number
            count = cluster.observer.final_rounds[number - 1].commit.contribution_count
            path = complete.get_updates_path(number, index)
            data = memoryview(
                encode_sum(sum_update_file(path, run.manifest.recipe, index, count)[0])
            )
            return ByteRange(data[request.offset :][: request.max_bytes], len(data))

        session.transport.call = call_pruned_node
        await export_run(session, run, root)

    finished_run.query_cluster(run_export)


@pytest.mark.parametrize("pruned_stripes", [(0, 1), (1,)])
def test_round_with_a_pruned_fake_is_reproduced(colluded_run, tmp_path, pruned_stripes):
    export_after_pruning(colluded_run, tmp_path, pruned_stripes)
    report, expected = replay_export(tmp_path), replay_export(colluded_run.export)
    assert report.final_checkpoint_digest == expected.final_checkpoint_digest
    assert [(item.round_number, item.host_index) for item in report.fakes] == [
        (FAKE_ROUND, CHEATER)
    ]
    for options in ((), ("--json",)):
        assert run_command("replay", tmp_path, *options).returncode == 3
    with pytest.raises(ReexecutionMismatchError, match="signed a false result"):
        replay_export(tmp_path, reexecute=True)


def test_a_replay_from_sums_executes_nothing_and_says_so(colluded_run, tmp_path):
    export_after_pruning(colluded_run, tmp_path, {0, 1})
    expected, report = replay_export(tmp_path), replay_export(tmp_path, from_sums=True)
    assert report.final_checkpoint_digest == expected.final_checkpoint_digest
    assert (expected.unchecked_sum_count, report.unchecked_sum_count) == (0, ROUND_COUNT)
    assert not (report.checked_counts["reexecuted_contributions"] or report.fakes)
    output = run_command("replay", tmp_path, "--from-sums").stdout
    assert f"Not checked: that the sums of {ROUND_COUNT} pruned rounds" in output


def test_a_round_that_was_not_fully_audited_is_exported_only_with_its_sums(finished_run, tmp_path):
    with pytest.raises(NotFoundError):
        export_after_pruning(finished_run, tmp_path, (0,), has_sums=False)
    export_after_pruning(finished_run, tmp_path, (0,))
    report, expected = replay_export(tmp_path), replay_export(finished_run.export)
    assert report.checked_counts["pruned_updates"]
    assert report.final_checkpoint_digest == expected.final_checkpoint_digest


def test_damaged_sum_is_named_and_repaired(colluded_run, tmp_path):
    export_after_pruning(colluded_run, tmp_path, (0, 1))
    path = (export := open_export(tmp_path, None)).get_sum_path(FAKE_ROUND, 1)
    path.write_bytes(bytes(len(export.run.manifest.recipe.get_stripe_range(1))))
    with pytest.raises(VerificationError, match=f"{path.name}: it is not the committed aggregate"):
        replay_export(tmp_path)
    export_after_pruning(colluded_run, tmp_path, (0, 1))
    assert replay_export(tmp_path).final_rounds == ROUND_COUNT


def test_damaged_sum_that_no_server_has_is_deleted(colluded_run, tmp_path):
    export_after_pruning(colluded_run, tmp_path, (0, 1))
    open_export(tmp_path, None).get_sum_path(FAKE_ROUND - 1, 1).write_bytes(b"damaged")
    export_after_pruning(colluded_run, tmp_path, (0, 1), has_sums=False)
    assert replay_export(tmp_path).final_rounds == ROUND_COUNT


def test_missing_sum_is_named(colluded_run, tmp_path):
    export_after_pruning(colluded_run, tmp_path, (0, 1))
    path = open_export(tmp_path, None).get_sum_path(FAKE_ROUND - 1, 1)
    path.unlink()
    with pytest.raises(VerificationError, match=path.name):
        replay_export(tmp_path)


def test_outage_of_the_archive_is_not_exported_as_a_missing_sum(colluded_run, tmp_path):
    async def run_export(session, run):
        call_node, session.retry_timeout_ms = session.transport.call, 2000

        async def call_during_outage(node_name, endpoint, request, *, timeout_ms):
            if endpoint not in (GET_UPDATES, GET_SUM):
                return await call_node(node_name, endpoint, request, timeout_ms=timeout_ms)
            has_pruned = node_name != run.manifest.list_group_names(request.stripe_index)[0]
            if has_pruned == (endpoint is GET_UPDATES):
                raise NotFoundError("this member has the other object")
            raise UnavailableError("the archive does not answer")

        session.transport.call = call_during_outage
        await export_run(session, run, tmp_path)

    with pytest.raises(UnavailableError):
        colluded_run.query_cluster(run_export)
