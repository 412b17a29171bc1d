"""Numba numbers its cache files without a lock, so two processes can choose the same name."""

import pytest
from numba.core.caching import IndexDataCacheFile

from roundledger.training.kernel_cache import _CheckedCacheFiles


@pytest.mark.parametrize("write_name", ["_save_index", "_save_data"])
def test_concurrent_saves_never_load_another_kernel_and_cost_one_compilation(tmp_path, write_name):
    files = [IndexDataCacheFile(str(tmp_path), "kernel", source_stamp=0) for _ in range(2)]
    first, second = map(_CheckedCacheFiles, files)
    delayed_writes = []
    setattr(files[0], write_name, lambda *arguments: delayed_writes.append(arguments))
    files[1]._load_index = dict  # Both have read the index before either has written it.
    first.save("int32", "first code")
    second.save("int64", "second code")
    del files[1]._load_index
    getattr(files[1], write_name)(*delayed_writes[0])

    expected = {"int32": "first code", "int64": "second code"}
    for key, code in expected.items():
        assert second.load(key) in (None, code)
        if second.load(key) is None:
            second.save(key, code)
    assert {key: second.load(key) for key in expected} == expected
