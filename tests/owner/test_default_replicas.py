"""The numbers of replicas and copies follow the number of machines."""

import pytest
from msgspec.structs import replace

from roundledger.owner.setup.fixed_settings import check_fixed_settings
from roundledger.owner.setup.settings import RunSettings
from roundledger.storage.settings_files import read_settings
from tests.support.commands import create_small_run


@pytest.mark.parametrize(("machine_count", "expected_count"), [(0, 3), (4, 3), (5, 5), (7, 5)])
def test_five_machines_get_five_replicas_and_copies(tmp_path, machine_count, expected_count):
    machines = tuple(f"m{index}.invalid" for index in range(machine_count))
    manifest = create_small_run(tmp_path, machines=machines).run.manifest
    assert len(manifest.replica_keys) == expected_count
    assert {len(group) for group in manifest.stripe_groups} == {expected_count}


def test_run_file_of_an_earlier_release_still_matches_its_three_copies(tmp_path):
    machines = tuple(f"m{index}.invalid" for index in range(5))
    owner = create_small_run(tmp_path, machines=machines, copy_count=3)
    settings = read_settings(path := owner.directory.run_file_path, RunSettings)
    settings = replace(settings, cluster=replace(settings.cluster, copy_count=None))
    assert check_fixed_settings(path, settings) == owner.run.manifest
