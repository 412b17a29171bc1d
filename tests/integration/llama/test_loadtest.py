"""The load test's checker re-derives a rollback from the run's own initial weights."""

from roundledger.training.dataset import load_default_text
from tests.support.commands import run_json

SCENARIO = """
[run]
model = {{ source = '{model_path}', data = ['{text_path}'] }}
training = {{ program = "llama" }}
rounds = {{ round_seconds = 120, seal_when_complete = true, window_seconds = 10, last_round = 2 }}
cluster = {{ replica_count = 1, beacon_length = 4096 }}

[[participants]]
name = "hosts"
role = "both"
count = 2

[[participants]]
name = "cheater"
behaviors = [{{ kind = "equivocate", phase = "committed" }}]
"""


def test_a_rollback_of_a_pretrained_model_is_no_violation(tmp_path, model_path):
    (tmp_path / "text").write_bytes(load_default_text()[:50_000])
    scenario = SCENARIO.format(model_path=model_path, text_path=tmp_path / "text")
    (tmp_path / "scenario.toml").write_text(scenario)
    report = run_json("loadtest", tmp_path / "scenario.toml", "--directory", tmp_path / "run")
    assert report["rollbacks"] and not report["violations"]
