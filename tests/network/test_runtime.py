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
        ({"list": "0::/a/b", "a/memory.max": 4096, "a/b/memory.max": 8192}, 4096),
        ({"list": "5:cpu:/\n4:memory:/docker/a", "memory/memory.limit_in_bytes": 4096}, 4096),
        ({"list": "4:memory:/a", "memory/a/memory.limit_in_bytes": 2**63 - 4096}, PHYSICAL_BYTES),
    ],
)
def test_memory_limit_is_the_lowest_of_all_cgroups(tmp_path, monkeypatch, files, expected):
    for name, content in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{content}\n")
    monkeypatch.setattr(runtime, "CGROUP_LIST_PATH", tmp_path / "list")
    monkeypatch.setattr(runtime, "CGROUP_MOUNT_PATH", tmp_path)
    assert runtime.read_memory_limit_bytes() == expected
