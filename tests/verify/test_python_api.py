"""The public functions take keys and paths as strings too."""

import inspect
import re
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

import roundledger
from roundledger.client.calls.reader import Reader
from roundledger.network.http_mapping import format_target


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
    page = (Path(__file__).parents[2] / "docs/reference/python-api.md").read_text()
    arguments = re.search(rf"\| `(?:await )?{name}\((.*?)\)`", page)[1].split(", ")
    names = {item.removeprefix("connection.").partition("=")[0] for item in arguments}
    assert names <= inspect.signature(getattr(roundledger, name)).parameters.keys()


def test_numbers_may_be_numpy_integers(finished_run, tmp_path):
    async def query_run(session, run, number):
        call, reader = session.transport.call, Reader(session)

        def call_with_target(node_name, endpoint, request, **options):
            format_target("", request, ())
            return call(node_name, endpoint, request, **options)

        session.transport = Mock(call=call_with_target)
        one, path = number(1), tmp_path / number.__name__
        epoch = number((await reader.fetch_status()).position.epoch)
        selection = roundledger.Selection(one)
        host_index = (await reader.fetch_round(1)).headers[0].body.slot.host_index
        return (
            (await roundledger.fetch_checkpoint(session, run, path / "a", selection)).checkpoint,
            (await roundledger.export_run(session, run, path / "b", one)).finalization,
            await reader.list_rounds(one, number(255), epoch),
            (await reader.fetch_round(one, epoch)).headers,
            (await reader.fetch_incidents(epoch)).convictions,
            (await reader.fetch_participant(one)).public_key,
            (await reader.fetch_certificate(one)).manifest,
            replace(await reader.fetch_inclusion_proof(one, number(host_index)), certificate=None),
            [entry async for entry in reader.follow_entries(one, number(5))],
        )

    assert finished_run.query_cluster(query_run, np.uint8) == finished_run.query_cluster(
        query_run, int
    )
