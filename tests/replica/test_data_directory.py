"""The marker that keeps a node from starting on another node's data."""

from types import SimpleNamespace

import pytest

from roundledger.protocol.errors import ConfigurationError
from roundledger.server.process import _claim_data_directory

RUN = SimpleNamespace(run_id=bytes(32))


def test_copy_of_the_marker_is_not_another_nodes_marker(tmp_path):
    _claim_data_directory(tmp_path, RUN, "replica-0")
    [marker] = tmp_path.iterdir()
    marker.with_name(f"{marker.name}.bak").touch()
    _claim_data_directory(tmp_path, RUN, "replica-0")
    with pytest.raises(ConfigurationError, match="belongs to another node"):
        _claim_data_directory(tmp_path, RUN, "replica-1")
