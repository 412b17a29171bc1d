"""`roundledger plan` and its model."""

import re

import pytest
from msgspec.structs import asdict, replace

from roundledger.client.duties.context import ParticipantSettings
from roundledger.owner.forecast.audits import forecast_audits
from roundledger.owner.forecast.disks import forecast_disks
from roundledger.owner.forecast.fleet import Workload
from roundledger.owner.forecast.resources import forecast_resources
from roundledger.owner.forecast.simulation import FleetSimulation
from roundledger.owner.setup.settings import RoundSettings, RunSettings
from roundledger.protocol.manifest import MILLION, AuditPolicy, Coverage, PolicyV2
from roundledger.protocol.recipe import LARGE_MODEL_CODEC, LARGE_MODEL_UPDATE_CODEC
from roundledger.server.aggregator.settings import AggregatorSettings, ArchiveSettings
from roundledger.server.config import NodeSettings
from roundledger.training.layout import get_update_bytes
from roundledger.training.registry import build_recipe
from tests.client.scenarios import create_cluster
from tests.support.commands import run_command, run_failing, run_json
from tests.support.observation import measure_steady_state

LARGE_RUN_FILE = """
[training]
program = "synthetic"
program_settings = { parameter_count = 1200000000 }
stripe_count = 16
update_codec = { name = "top_k", entries_per_chunk = 57, value_bits = 1 }
delta_codec = { name = "top_k", entries_per_chunk = 57, value_bits = 1 }
[cluster]
aggregator_count = 16
copy_count = 3
"""


def forecast_small_run(audits_per_round, **audit_fields):
    workload = Workload(60, audits_per_round, 4, 0)
    return forecast_audits(
        PolicyV2(audit=AuditPolicy(screen_count=0, **audit_fields)),
        workload,
        100,
    )


def test_plain_sampling_matches_its_closed_form():
    forecast = forecast_small_run(30, coverage=Coverage.NONE, best_effort=False)
    assert (forecast.pace, forecast.finality_lag_rounds, forecast.escape_rate) == pytest.approx(
        (1, 4, 0.95), abs=0.01
    )
    assert forecast.persistent_fakes_finalized == pytest.approx(0.95**4 / 0.05, rel=0.25)


def test_timing_and_screens_do_not_change_the_chance_of_the_sample():
    audit_policy = AuditPolicy(screen_count=10, coverage=Coverage.NONE, best_effort=False)
    forecast = forecast_audits(PolicyV2(audit=audit_policy), Workload(60, 30, 4, 0), 200)
    assert (forecast.escape_rate, forecast.timed_fakes_finalized) == (
        pytest.approx(0.95, abs=0.006),
        pytest.approx(19, abs=2.5),
    )


def test_persistent_cheater_is_counted_beyond_the_end_of_a_short_trace():
    audit_policy = AuditPolicy(screen_count=0, coverage=Coverage.NONE, best_effort=False)
    forecast = forecast_audits(PolicyV2(audit=audit_policy), Workload(600, 60, 4, 0), 32)
    assert forecast.persistent_fakes_finalized == pytest.approx(0.95**4 / 0.05, rel=0.1)


def test_only_the_latest_rule_lets_no_fake_of_a_persistent_cheater_become_final():
    assert forecast_small_run(20).persistent_fakes_finalized == 0
    assert forecast_small_run(20, coverage=Coverage.BLOCK).persistent_fakes_finalized > 0


def test_equally_fast_auditors_with_long_queues_get_similar_weights():
    audit_policy = AuditPolicy(0, screen_count=0, coverage=Coverage.BLOCK, coverage_rounds=2)
    model = FleetSimulation(PolicyV2(audit=audit_policy), Workload(100, 64, 4), seed=0)
    model.run_rounds(6)
    weights = model.state.audits.pool.weights.values()
    assert max(weights) < 1.5 * min(weights)


def test_with_every_contribution_audited_no_fake_escapes():
    assert forecast_small_run(100, sample_ppm=MILLION).timed_escape_rate == 0


def test_forecast_matches_a_simulated_cluster_whose_auditors_limit_the_pace():
    # With 3, an audit lasts exactly one round, and the model's audits lock to its seals.
    host_count, audits_per_round = 12, 2.6
    audit_policy = AuditPolicy(screen_count=0, coverage_rounds=3)
    cluster = create_cluster(
        replica_count=1,
        round_ms=1_000,
        start_host_count=host_count,
        history_bound=5,
        audit=audit_policy,
    )
    settings = ParticipantSettings(max_audits_per_round=audits_per_round / 3)

    async def run_scenario():
        cluster.start_nodes()
        for index in range(host_count, host_count + 3):
            cluster.start_participant(index, is_host=False, is_auditor=True, settings=settings)
        for index in range(host_count):
            cluster.start_participant(index)
        return await measure_steady_state(cluster.observer, warm_up_count=10, round_count=60)

    measured = cluster.loop.run(run_scenario())
    workload = Workload(host_count, audits_per_round, 3, dropout_rate=0)
    forecast = asdict(forecast_audits(cluster.run.manifest.policy, workload, 200))
    assert {name: forecast[name] for name in measured} == pytest.approx(measured, rel=0.15)


def test_plan_sizes_a_large_run_from_its_run_file(tmp_path):
    (tmp_path / "run.toml").write_text(LARGE_RUN_FILE)
    report = run_json("plan", tmp_path, "--compute-seconds=20")
    assert (report["pace_limit"], report["persistent_fakes_finalized"]) == (None, 0)
    assert report["update_bytes"] == pytest.approx(19.6e6, rel=0.01)
    assert report["archive_bytes_per_day"] == 960 * 552 * report["update_bytes"]
    assert report["storage_bytes_per_day"] == 3 * 960 * 553 * report["update_bytes"]
    expected_bytes = pytest.approx(report["storage_bytes_per_day"] / 16, rel=0.001)
    assert report["aggregator_storage_bytes_per_day"] == expected_bytes
    round_bytes = 3 * 600 * report["update_bytes"]  # All aggregators share one machine.
    assert 2 * round_bytes < report["min_disk_bytes"] < 5 * round_bytes
    assert 19 * round_bytes < report["history_bound_disk_bytes"] < 36 * round_bytes


def test_a_part_of_a_large_fleet_is_modelled_with_the_whole_fleets_limit_on_repeats():
    workload = Workload(60_000, dropout_rate=0.08, duties=(0.4,), auditing_share=1)
    forecast = forecast_audits(RunSettings().build_policy(), workload)
    assert (forecast.repeat_rate, forecast.pace_limit) == (0.25, None)


def test_plan_describes_a_run_of_one_host():
    assert "escapes 0% of the time" in run_command("plan", "--hosts", 1).stdout


@pytest.mark.parametrize(
    ("options", "setting", "expected_pace"),
    [
        (["--hosts=60", "--audits-per-round=6"], "audit_rate = 1", 0.1),
        (["--hosts=20", "--compute-seconds=67.5"], "audit_rate = 1", 0.48),
        (["--hosts=60", "--audit-rate=0.2", "--audits-per-round=17"], "audit_rate = 0.2", 0.75),
    ],
)
def test_plan_names_the_setting_that_limits_the_pace(options, setting, expected_pace):
    report = run_json("plan", *options)
    assert setting in report["pace_limit"]
    assert report["pace"] == pytest.approx(expected_pace, abs=0.06)


@pytest.mark.parametrize(
    ("options", "cause", "expected_seconds"),
    [
        # An update and a delta have 157 Mbit each, and the slowest hosts compute for 61.2 s.
        (["--server-mbit=100", "--uplink-mbit=1"], "942.2 s (--server-mbit)", 942 + 17 + 867),
        (["--downlink-mbit=1"], "157.0 s (--downlink-mbit)", 157 + 61 + 8),
        (["--uplink-mbit=2"], "78.5 s (--uplink-mbit)", 9.4 + 61.2 + 78.5),
        (["--aggregator-mbit=100"], "the fullest aggregator", 9.4 + 17.1 + 163),
        (["--hosts=6000"], "the fullest aggregator", 94 + 17 + 135),
    ],
)
def test_plan_lowers_the_pace_for_transfers(tmp_path, options, cause, expected_seconds):
    (tmp_path / "run.toml").write_text(f"{LARGE_RUN_FILE}[rounds]\nhistory_bound = 8\n")
    report = run_json("plan", tmp_path, *options)
    assert cause in report["pace_limit"]
    assert report["pace"] == pytest.approx(90 / expected_seconds, rel=0.02)


@pytest.mark.parametrize(
    ("setting", "cause", "max_pace"),
    [("round_seconds = 1", "the leader", 0.3), ("min_contributions = 6001", "exceeds --hosts", 0)],
)
def test_plan_lowers_the_pace_for_the_policy(tmp_path, setting, cause, max_pace):
    (tmp_path / "run.toml").write_text(f"[rounds]\nhistory_bound = 8\n{setting}\n")
    report = run_json(
        "plan", tmp_path, "--hosts=6000", "--server-mbit=1e6", "--aggregator-mbit=1e6"
    )
    assert cause in report["pace_limit"]
    assert report["pace"] <= max_pace


@pytest.mark.parametrize("option", ["--hosts=0", "--audits-per-round=nan", "--dropout=1.0"])
def test_plan_names_an_option_that_is_out_of_range(option):
    assert f"{option} is not in" in run_failing("plan", option)


def test_permanent_growth_includes_the_sums_that_retention_keeps():
    def count_round_bytes(**settings):
        nodes = NodeSettings(aggregator=AggregatorSettings(**settings))
        rounds = RoundSettings(round_seconds=86_400)
        return forecast_disks(RunSettings(rounds=rounds, nodes=nodes), 600).permanent_bytes_per_day

    sum_bytes = 4 * RunSettings().training.build_recipe().parameter_count
    assert count_round_bytes(retention_rounds=2) - count_round_bytes() == 3 * sum_bytes


def test_backups_grow_by_the_smaller_of_the_updates_and_their_sum():
    settings = RunSettings(rounds=RoundSettings(round_seconds=86_400))
    recipe = settings.training.build_recipe()
    assert forecast_disks(settings, 1).backup_bytes_per_day == 3 * get_update_bytes(recipe, 0)
    sum_bytes = 4 * len(recipe.get_stripe_range(0))
    assert forecast_disks(settings, 600).backup_bytes_per_day == 3 * sum_bytes


@pytest.mark.parametrize("keep_backups", ["true", "false"])
def test_plan_states_the_growth_of_backups_only_if_they_are_kept(tmp_path, keep_backups):
    (tmp_path / "run.toml").write_text(f"[nodes.aggregator]\nkeep_backups = {keep_backups}\n")
    output = run_command("plan", tmp_path, "--hosts", 600).stdout
    # 960 rounds of three sums, each with 4 bytes for each of 100,352 parameters.
    expected = ["1.2 GB"] if keep_backups == "true" else []
    assert re.findall(r"(\S+ \w+) of backups per day", output) == expected


@pytest.mark.parametrize(
    ("setting", "round_count"),
    [("", 8), ("keep_backups = false", 0), ("keep_backups = false\nretention_rounds = 2", 10)],
)
def test_plan_states_the_updates_that_a_rollback_keeps(tmp_path, setting, round_count):
    text = f"[rounds]\nhistory_bound = 8\n[nodes.aggregator]\n{setting}\n"
    (tmp_path / "run.toml").write_text(text)
    report = run_json("plan", tmp_path, "--hosts", 24)
    # Three copies of 24 updates replace those of a sum, which has the size of four.
    expected_bytes = round_count * 3 * 20 * report["update_bytes"]
    assert report["bytes_per_rollback"] == pytest.approx(expected_bytes, rel=0.02)
    assert ("each rollback" in run_command("plan", tmp_path).stdout) == bool(round_count)


def test_permanent_growth_includes_the_parities_of_an_archive():
    def count_round_bytes(archive):
        nodes = NodeSettings(aggregator=AggregatorSettings(archive=archive))
        rounds = RoundSettings(round_seconds=86_400)
        return forecast_disks(RunSettings(rounds=rounds, nodes=nodes), 600).permanent_bytes_per_day

    archive = ArchiveSettings("https://example.org", "bucket", "key", "secret")
    update_bytes = get_update_bytes(RunSettings().training.build_recipe(), 0)
    assert count_round_bytes(archive) - count_round_bytes(None) == 3 * update_bytes


def test_a_large_run_archives_only_sums_and_deltas():
    archive = ArchiveSettings("https://example.org", "bucket", "key", "secret")
    recipe = build_recipe(
        "synthetic",
        {"parameter_count": 1_200_000_000},
        b"",
        stripe_count=16,
        update_codec=LARGE_MODEL_UPDATE_CODEC,
        delta_codec=LARGE_MODEL_CODEC,
    )

    def count_daily_bytes(**settings):
        settings |= {"archive": archive, "backup_archive": replace(archive, bucket="backups")}
        nodes = NodeSettings(aggregator=AggregatorSettings(**settings))
        run_settings = RunSettings(rounds=RoundSettings(round_seconds=90), nodes=nodes)
        return forecast_resources(
            run_settings, Workload(600, auditing_share=1), recipe
        ).archive_bytes_per_day

    assert 0.5e12 < count_daily_bytes() < 0.6e12 < 10e12 < count_daily_bytes(archive_sums=False)
