import gzip

import pytest

from tests.support.commands import run_command, run_failing, run_json
from tests.support.interruptions import interrupt_rename
from tests.support.runs import TEST_TEXT

RUN_FILE = "format_version = 1\n[cluster]\nbeacon_length = 1024\nreplica_count = 1\n"


@pytest.mark.parametrize(
    "data",
    [gzip.compress(TEST_TEXT), TEST_TEXT.decode().encode("utf-16-le")],
    ids=["gzip", "utf16"],
)
def test_file_that_is_not_text_is_refused(tmp_path, data):
    (tmp_path / "text").write_bytes(data)
    assert "not UTF-8 text" in run_failing("init", tmp_path / "run", "--text", tmp_path / "text")


def test_repeated_text_is_concatenated_and_options_can_be_repeated_after_an_interruption(tmp_path):
    (tmp_path / "a").write_bytes(b"first")
    (tmp_path / "b").write_bytes(TEST_TEXT)
    command = ("init", tmp_path / "run", "--text", tmp_path / "a", "--text", tmp_path / "b")
    run_json(*command, "--draft")  # The first write of `init`.
    assert "data will be public" in run_command(*command).stdout
    assert (tmp_path / "run/nodes/aggregator-0/dataset.txt").read_bytes() == b"first\n" + TEST_TEXT


def test_repeated_option_with_one_value_is_refused(tmp_path):
    assert "--name can be given only once" in run_failing(
        "init", tmp_path, "--name=a", "--name", "b"
    )
    assert "only once" in run_failing("amend", "beacon", tmp_path, "--output=a", "--output=b")


@pytest.mark.parametrize("name", ["publishing", "nodes", "manifest.bin"])
def test_interrupted_init_can_be_repeated(tmp_path, name):
    (tmp_path / "run.toml").write_text(RUN_FILE)
    with interrupt_rename(name):
        run_command("init", tmp_path)
    run_json("init", tmp_path)
    assert len(run_json("invite", tmp_path)["invites"]) == 1
    assert not list(tmp_path.rglob(".*"))
    assert "manifest.bin already exists" in run_failing("init", tmp_path)


def test_rejected_value_lists_the_valid_ones(tmp_path):
    (tmp_path / "run.toml").write_text(RUN_FILE + '[training.delta_codec]\nname = "int4"\n')
    assert "valid values: int8, ternary, top_k" in run_failing("init", tmp_path)


@pytest.mark.parametrize(
    "edit",
    ["copy_count = 1", "[rounds]\nhistory_bound = 3", "[training.program_settings]\nwidth = 16"],
)
def test_plan_refuses_an_edit_that_the_signed_run_ignores(tmp_path, edit):
    run_file = RUN_FILE.replace("replica_count = 1", "replica_count = 2")
    (tmp_path / "run.toml").write_text(run_file)
    run_json("init", tmp_path)
    (tmp_path / "run.toml").write_text(run_file + edit)
    assert "ignores the edit" in run_failing("plan", tmp_path)


def test_init_names_the_secret_file_of_each_bucket(tmp_path):
    store = 'endpoint_url = "https://s3.example.org"\n'
    (tmp_path / "run.toml").write_text(
        f'{RUN_FILE}[nodes.aggregator.archive]\n{store}bucket = "a"\n'
        f'[nodes.aggregator.mirror]\n{store}bucket = "b"\npublic_url = "https://example.org"\n'
    )
    notes = run_command("init", tmp_path).stderr
    for bucket, file_name in (("a", "archive.secret"), ("b", "mirror.secret")):
        assert f"bucket {bucket!r} as {tmp_path}/nodes/aggregator-*/keys/{file_name}," in notes


def test_plan_refuses_other_data_files_than_the_run_was_signed_with(tmp_path):
    for name in "first", "second":
        (tmp_path / f"{name}.txt").write_text(name * 20_000)
    run_json("init", path := tmp_path / "run", "--text", tmp_path / "first.txt")
    (path / "run.toml").write_text((path / "run.toml").read_text().replace("first.", "second."))
    assert "gives training.text_file the value" in run_failing("plan", path)


def test_plan_spreads_the_disks_of_a_draft_over_the_servers_that_it_needs(tmp_path):
    reports = []
    for machines in "", 'machines = ["a.example.org", "b.example.org", "c.example.org"]':
        (tmp_path / "run.toml").write_text(f"[cluster]\n{machines}")
        reports.append(run_json("plan", tmp_path, "--hosts", 10))
    assert len({(item["server_count"], item["min_disk_bytes"]) for item in reports}) == 1
