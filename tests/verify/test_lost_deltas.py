"""Nothing reproduces the delta of an abandoned commit that summed a fake."""

import asyncio
from contextlib import suppress

import pytest

from roundledger.harness.behaviors import CorruptOperation
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import PolicyV2
from roundledger.verify.exporting.export import export_run
from roundledger.verify.exporting.export_directory import open_export
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import (
    build_decoder_recipe,
    create_cluster,
    start_auditors,
    wait_for_completion,
)
from tests.support.known_issues import expect_failure


@pytest.fixture(scope="module")
def lost_base_report(tmp_path_factory):
    tmp_path = tmp_path_factory.mktemp("export")
    cluster = create_cluster(
        recipe=build_decoder_recipe(), policy_type=PolicyV2, start_host_count=3, last_round=3
    )

    async def run_scenario():
        cluster.start_nodes()
        cluster.kill_process("referee-0")
        start_auditors(cluster)
        for index, behaviors in enumerate(([], [], [CorruptOperation(0, 1)])):
            cluster.start_participant(index, behaviors=behaviors)
        await cluster.wait_for_state(lambda state: state.head_round == 3)
        cluster.start_node("referee-0")
        await wait_for_completion(cluster)
        for name in cluster.run.manifest.list_group_names(0):
            cluster.kill_process(name)
            cluster.disks[name].wipe()
            cluster.start_node(name)
        async with asyncio.timeout(120):
            await export_run(cluster.create_session("user"), cluster.run, tmp_path)

    cluster.loop.run(run_scenario())
    return replay_export(tmp_path, reexecute=True)


@expect_failure("nothing reproduces the base of that verdict")
def test_replay_repeats_a_verdict_on_a_lost_abandoned_base(lost_base_report):
    assert not lost_base_report.unchecked_verdict_slots


def test_export_replays_after_a_group_has_lost_the_base_of_a_verdict(lost_base_report):
    report = lost_base_report
    assert report.final_rounds == 3 and report.unchecked_verdict_slots
    assert all(slot.round_number > 1 for slot in report.unchecked_verdict_slots)


def test_replay_skips_no_verdict_whose_base_it_derives(finished_run, export_copy):
    directory = open_export(export_copy, None)
    for path in list(export_copy.glob("deltas/*.bin")):
        path.rename(directory.get_lost_delta_path(bytes.fromhex(path.stem)))
    with pytest.raises(VerificationError, match="is not abandoned"):
        replay_export(export_copy)


def test_a_forged_marker_hides_no_round_and_no_verdict_silently(export_copy):
    expected, unchecked_count = replay_export(export_copy), 0
    for path in list(export_copy.glob("deltas/*.bin")):
        marker = path.rename(path.with_suffix(".lost"))
        with suppress(VerificationError):
            report = replay_export(export_copy)
            count = len(report.unchecked_verdict_slots)
            report.checked_counts["referee_reexecutions"] += count
            assert report.checked_counts == expected.checked_counts
            unchecked_count += count
        marker.rename(path)
    assert unchecked_count
