"""The public functions take keys and paths as strings too."""

import inspect
import re
from pathlib import Path

import pytest

import roundledger


def test_keys_and_paths_may_be_strings(finished_run, tmp_path):
    owner_key = f" {finished_run.owner_key.hex().upper()}\n"
    checkpoint_path, export_path = str(tmp_path / "checkpoint"), str(tmp_path / "export")
    selection = roundledger.Selection(1)
    finished_run.query_cluster(roundledger.fetch_checkpoint, checkpoint_path, selection)
    verified = roundledger.load_checkpoint(checkpoint_path, owner_key).get_certificate()
    assert roundledger.verify_certificate(verified.certificate, owner_key) == verified
    exported = finished_run.query_cluster(roundledger.export_run, export_path)
    report = roundledger.replay_export(export_path, owner_key)
    assert report.final_rounds == exported.finalization.round_number


@pytest.mark.parametrize("owner_key", ["", "ab" * 31, "xy" * 32, b"ab" * 32])
def test_malformed_key_is_a_configuration_error(finished_run, owner_key):
    with pytest.raises(roundledger.ConfigurationError, match="64 hexadecimal digits"):
        roundledger.replay_export(finished_run.export, owner_key)


@pytest.mark.parametrize("name", ["export_run", "replay_export"])
def test_documented_parameters_exist(name):
    page = (Path(__file__).parents[2] / "docs/python-api.md").read_text()
    arguments = re.search(rf"\| `(?:await )?{name}\((.*?)\)`", page)[1].split(", ")
    names = {item.removeprefix("connection.").partition("=")[0] for item in arguments}
    assert names <= inspect.signature(getattr(roundledger, name)).parameters.keys()
