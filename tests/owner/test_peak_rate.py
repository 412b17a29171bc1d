"""The run file's peak rate can exceed 2 ** -rate_shift, up to a learning rate of 1."""

from tests.support.commands import edit_run_file, run_failing, run_json


def test_peak_rate_above_one_is_signed_within_its_limit(tmp_path):
    run_json("init", tmp_path, "--draft")
    edit_run_file(tmp_path, rate_shift=2, peak_rate=4.5)
    assert "peak_rate: with rate_shift=2" in run_failing("init", tmp_path)
    edit_run_file(tmp_path, peak_rate=4)
    (schedule,) = run_json("init", tmp_path)["manifest"]["recipe"]["schedules"]
    assert schedule["peak_ppm"] == 4_000_000
