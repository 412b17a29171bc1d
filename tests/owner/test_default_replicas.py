"""The number of replicas follows the number of machines."""

import pytest

from tests.support.commands import create_small_run


@pytest.mark.parametrize(("machine_count", "expected_count"), [(0, 3), (4, 3), (5, 5), (7, 5)])
def test_five_machines_get_five_replicas_and_three_copies(tmp_path, machine_count, expected_count):
    machines = tuple(f"m{index}.invalid" for index in range(machine_count))
    manifest = create_small_run(tmp_path, machines=machines).run.manifest
    assert len(manifest.replica_keys) == expected_count
    assert {len(group) for group in manifest.stripe_groups} == {3}
