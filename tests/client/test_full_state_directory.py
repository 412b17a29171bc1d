"""An unfinished snapshot frees its space, also if a write has failed."""

import asyncio
from unittest.mock import patch

import numpy as np
import pytest

from roundledger.client.download.lineage import Version
from roundledger.client.download.transfers import plan_weights
from roundledger.client.download.weights_files import WeightsFiles
from roundledger.client.duties.context import RunResources
from roundledger.storage.disk import FileDisk, StorageError
from roundledger.storage.segment import SegmentFile
from tests.support.runs import build_test_run


@pytest.mark.parametrize("failing_index", [0, 1], ids=["partial", "stripe"])
def test_partial_file_is_deleted_after_a_failed_write(tmp_path, failing_index):
    resources, version, errors = RunResources(build_test_run().run, ()), Version(1, bytes(32)), []
    files, cache = WeightsFiles(FileDisk(tmp_path), resources), resources.weights_cache
    download = plan_weights(resources.program.recipe, 0, 1, bytes(32))
    download.ranges[0] = memoryview(bytes(64))
    outcomes = [StorageError("no space") if index == failing_index else None for index in range(2)]
    with patch.object(SegmentFile, "append", side_effect=outcomes):
        with patch.object(cache, "get_partial_snapshot", return_value=(version, download)):
            asyncio.run(files._save_stripes(errors.append))
        assert list(tmp_path.glob("*/0.partial"))
        cache.add_stripe(0, version, np.zeros(64, np.int32))
        asyncio.run(files._save_stripes(errors.append))
    assert len(errors) == 1
    assert not list(tmp_path.glob("*/0.partial"))
