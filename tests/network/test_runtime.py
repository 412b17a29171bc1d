import os

import pytest

from roundledger.network import runtime

PHYSICAL_BYTES = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


@pytest.mark.parametrize(
    ("files", "expected"),
    [
        ({}, PHYSICAL_BYTES),
        ({"list": "0::/", "memory.max": "max"}, PHYSICAL_BYTES),
        ({"list": "0::/", "memory.max": 4096}, 4096),
        ({"list": "0::/", "memory.max": "max", "memory.high": 4096}, 4096),
        ({"list": "0::/a", "memory.max": 4096, "a/memory.high": 8192}, 4096),
        ({"list": "0::/a/b", "a/memory.max": 4096, "a/b/memory.max": 8192}, 4096),
        ({"list": "5:cpu:/\n4:memory:/docker/a", "memory/memory.limit_in_bytes": 4096}, 4096),
        ({"list": "4:memory:/a", "memory/a/memory.limit_in_bytes": 2**63 - 4096}, PHYSICAL_BYTES),
    ],
)
def test_memory_limit_is_the_lowest_of_all_cgroups(tmp_path, monkeypatch, files, expected):
    mount_cgroups(tmp_path, monkeypatch, files)
    assert runtime.read_memory_limit_bytes() == expected


@pytest.mark.parametrize(
    ("files", "expected"),
    [
        ({"list": "0::/", "cpu.max": "max 100000"}, 8),
        ({"list": "0::/a/b", "a/cpu.max": "150000 100000", "a/b/cpu.max": "900000 100000"}, 2),
        ({"list": "4:cpu:/", "cpu/cpu.cfs_quota_us": 500, "cpu/cpu.cfs_period_us": 1000}, 1),
        ({"list": "4:cpu:/", "cpu/cpu.cfs_quota_us": -1, "cpu/cpu.cfs_period_us": 1000}, 8),
    ],
)
def test_core_count_obeys_the_quota_of_every_cgroup(tmp_path, monkeypatch, files, expected):
    mount_cgroups(tmp_path, monkeypatch, files)
    monkeypatch.setattr(runtime.os, "sched_getaffinity", lambda _: range(8))
    assert runtime.count_usable_cores() == expected


def mount_cgroups(tmp_path, monkeypatch, files):
    for name, content in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{content}\n")
    monkeypatch.setattr(runtime, "CGROUP_LIST_PATH", tmp_path / "list")
    monkeypatch.setattr(runtime, "CGROUP_MOUNT_PATH", tmp_path)
