"""Plug-ins with mistakes, on real processes. Nobody is convicted, and status names the cause."""

import sys
from contextlib import ExitStack

import pytest

from roundledger.client.invitation import format_invitation
from roundledger.owner.creation import create_run
from roundledger.owner.settings import (
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.errors import ConfigurationError
from roundledger.training.registry import compute_known_answer
from tests.support.commands import start_cluster, start_command, wait_for_status
from tests.support.runs import TEST_TEXT

HOST_COUNT = 3
PLUGIN_SOURCE = """
import numpy as np
from roundledger.training.graph import Operation, Step, ValueType
from roundledger.training.program import Program, build_encode_step, build_load_operation

def train_weights(context, weights):
    round_number, host_index = context.slot.round_number, context.slot.host_index
    return (weights + ({expression})).astype(np.int32)

class ToyProgram(Program):
    KNOWN_ANSWER = "{known_answer}"
    get_tensor_shapes = classmethod(lambda cls, settings: dict(weights=(64,)))

    def build_steps(self):
        load = build_load_operation(self.recipe, "loaded", 2**19)
        train = Operation("trained", ("loaded",), ValueType((64,)), train_weights)
        return [Step([load, train]), build_encode_step(self.recipe, "trained")]
"""
SET_ORDER = "ord(next(iter(set('abcdefghijklmnopqrstuvwxyz')))) * (np.arange(64) > 0) + 9"


@pytest.fixture
def install_plugin(tmp_path, monkeypatch):
    """Return a function that installs a plug-in which adds `expression` to the weights."""
    site_directory = tmp_path / "site"
    (metadata_directory := site_directory / "toy-1.dist-info").mkdir(parents=True)
    entry_points = "[roundledger.programs]\ntoy = toy:ToyProgram\n"
    (metadata_directory / "entry_points.txt").write_text(entry_points)
    monkeypatch.setenv("PYTHONPATH", str(site_directory))
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    monkeypatch.setattr("sys.dont_write_bytecode", True)

    def write_source(**fields):
        (site_directory / "toy.py").write_text(PLUGIN_SOURCE.format(**fields))
        monkeypatch.syspath_prepend(site_directory)
        sys.modules.pop("toy", None)

    def install_release(expression):
        write_source(expression=expression, known_answer="")
        write_source(expression=expression, known_answer=compute_known_answer("toy"))

    return install_release


def create_toy_run(path):
    settings = RunSettings(
        training=TrainingSettings("toy"),
        rounds=RoundSettings(
            round_seconds=1, start_host_count=HOST_COUNT, min_contributions=HOST_COUNT - 1
        ),
        audits=AuditSettings(audit_rate=1),
        cluster=ClusterSettings(replica_count=1, beacon_length=4096),
    )
    return create_run(path, settings, text=TEST_TEXT)


def start_volunteer(path, owner):
    [invitation] = owner.create_invitations(1, is_auditor=True)
    directory = path / f"volunteer-{invitation.invite.body.participant_index}"
    arguments = ("join", format_invitation(invitation), "--state-directory", directory)
    return start_command(path / "volunteers.log", *arguments)


def get_problems(status):
    return {item["code"]: item["message"] for node in status["nodes"] for item in node["problems"]}


def test_init_refuses_a_dependence_on_set_order_in_4_percent_of_slots(tmp_path, install_plugin):
    install_plugin(f"{SET_ORDER} if (7 * round_number + 3 * host_index) % 25 == 3 else 100")
    with pytest.raises(ConfigurationError, match="'toy' is not deterministic"):
        create_toy_run(tmp_path / "run")
    assert not (tmp_path / "run").exists()


def test_slot_that_depends_on_set_order_is_struck(tmp_path, install_plugin):
    install_plugin(f"{SET_ORDER} if round_number in (3, 4, 5, 6) and host_index == 0 else 100")
    owner = create_toy_run(path := tmp_path / "run")
    with start_cluster(path), ExitStack() as stack:
        volunteers = [stack.enter_context(start_volunteer(path, owner)) for _ in range(HOST_COUNT)]
        status = wait_for_status(
            path, lambda item: item["final_round"] > 7 or item["conviction_count"]
        )
        assert [volunteer.get_exit_status() for volunteer in volunteers] == [None] * HOST_COUNT
    assert status["conviction_count"] == 0
    assert "'toy' is not deterministic" in get_problems(status)["varying_result"]


def test_another_release_stops_the_referee_and_new_volunteers_only(tmp_path, install_plugin):
    install_plugin("100")
    owner = create_toy_run(path := tmp_path / "run")
    install_plugin("200")
    with start_cluster(path), ExitStack() as stack:
        wait_for_status(path, lambda item: "program_mismatch" in get_problems(item))
        with start_volunteer(path, owner) as volunteer:
            volunteer.stdout.read()
        assert "install the release that `init` used" in (path / "volunteers.log").read_text()
        install_plugin("100")
        for _ in range(HOST_COUNT):
            stack.enter_context(start_volunteer(path, owner))
        status = wait_for_status(path, lambda item: item["head_round"] > 5)
    assert status["conviction_count"] == 0
    assert "program_mismatch" in get_problems(status)
