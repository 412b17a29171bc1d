"""A volunteer's platform, home directory, output and speed."""

import errno
import os
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from roundledger.cli.pace_diagnosis import PaceDiagnosis
from roundledger.cli.participant_view import ParticipantView
from roundledger.client import events
from roundledger.client.local.state_directory import create_key, find_state_directory, get_key_path
from roundledger.client.volunteer import ResourceLimits
from roundledger.protocol.contributions import Header, Slot
from roundledger.storage.local_files import write_file
from roundledger.storage.system_calls import sync_file
from tests.support.commands import create_small_run

CLIENT_MODULES = (
    "cli.participate cli.participant_runner cli.checkpoints cli.proofs network.runtime "
    "network.http_client verify.checkpoints.fetch verify.checkpoints.checkpoint_files "
    "verify.evidence.proof_files"
)


@pytest.fixture(scope="module")
def owner(tmp_path_factory):
    return create_small_run(tmp_path_factory.mktemp("run"))


def test_client_commands_import_without_unix_modules():
    lines = ["import sys", "sys.modules.update(fcntl=None, resource=None, uvloop=None)"]
    lines += [f"import roundledger.{name}" for name in CLIENT_MODULES.split()]
    subprocess.run([sys.executable, "-c", "\n".join(lines)], check=True)


def test_macos_flushes_the_drive_and_hides_no_failure(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "platform", "darwin")
    monkeypatch.setattr("fcntl.fcntl", control := Mock())
    write_file(tmp_path / "key", b"content")
    assert [call.args[1] for call in control.call_args_list[:2]] == [51, 51]
    control.side_effect = OSError(errno.EIO, "failed")
    with (tmp_path / "key").open("ab") as file, pytest.raises(OSError, match="failed"):
        sync_file(file.fileno())


@pytest.mark.parametrize("has_home", [False, True], ids=["no home", "unwritable home"])
def test_key_goes_to_the_working_directory_and_is_found_there(
    owner, tmp_path, monkeypatch, has_home
):
    [invitation], home = owner.create_invitations(1), tmp_path / "home"
    home.touch()
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("XDG_STATE_HOME", raising=False)
    monkeypatch.setattr(Path, "home", Mock(side_effect=[home if has_home else RuntimeError, home]))
    directory = find_state_directory(invitation)
    assert directory.parent == tmp_path / "roundledger-state"
    create_key(get_key_path(directory, invitation))
    home.unlink()
    assert find_state_directory(invitation) == directory


def test_closed_output_does_not_end_the_work(monkeypatch):
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    stream = os.fdopen(write_descriptor, "w")
    monkeypatch.setattr(sys, "stdout", stream)
    with ParticipantView(0) as view:
        view.show_event(events.Enrolled(0))
    with pytest.raises(BrokenPipeError):
        stream.close()


@pytest.mark.parametrize(
    ("phase_count", "has_failures", "expected"),
    [
        (1, False, "still downloading"),
        (2, False, "This machine is too slow. Raise --cpu-cores"),
        (3, False, "raise --upload-mbit"),
        (3, True, None),
    ],
)
def test_repeated_misses_name_the_slow_resource(owner, phase_count, has_failures, expected):
    limits = ResourceLimits(cpu_cores=0.5, upload_bytes_per_second=1)
    diagnosis, lines = PaceDiagnosis(owner.run.manifest, 0, limits), []
    for round_number in range(1, 6):
        slot = Slot(round_number, bytes(32), 0)
        header = Header(slot, 0, bytes(32), bytes(32))
        phases = [events.SlotStarted(slot), events.WeightsLoaded(slot), events.HeaderSigned(header)]
        for event in phases[:phase_count] + [events.RequestFailed("outage")] * has_failures:
            diagnosis.observe_event(event, round_number)
        end = events.SlotEnded(slot, events.SlotOutcome.CANCELLED)
        lines += filter(None, [diagnosis.observe_event(end, round_number + 1)])
    assert [expected in line for line in lines] == ([True] if expected else [])


def test_key_skips_an_existing_directory_that_is_read_only(owner, tmp_path, monkeypatch):
    [invitation], home = owner.create_invitations(1), tmp_path / "home"
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_STATE_HOME", str(home))
    # No mode makes a directory read-only for root.
    monkeypatch.setattr(
        os, "access", lambda path, mode: mode == os.W_OK and home not in path.parents
    )
    assert find_state_directory(invitation).parent == tmp_path / "roundledger-state"


def test_key_skips_a_directory_on_a_full_disk(owner, tmp_path, monkeypatch):
    [invitation], home = owner.create_invitations(1), tmp_path / "home"
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_STATE_HOME", str(home))

    def open_temporary_file(**options):
        path = Path("/dev/full" if home in options["dir"].parents else os.devnull)
        return path.open("wb", buffering=0)

    monkeypatch.setattr("tempfile.TemporaryFile", open_temporary_file)
    assert find_state_directory(invitation).parent == tmp_path / "roundledger-state"
