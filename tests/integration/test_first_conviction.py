"""A plug-in's referee has no final contribution to test itself against in the first rounds."""

import os
from contextlib import ExitStack
from unittest.mock import patch

from tests.integration import test_plugins
from tests.integration.test_plugins import (
    create_toy_run,
    get_problems,
    start_volunteer,
)
from tests.support.commands import start_cluster, wait_for_status

install_plugin = test_plugins.install_plugin


def test_referee_with_a_wrong_dependency_convicts_nobody_before_any_final_round(
    tmp_path, install_plugin
):
    dependency_path = tmp_path / "site" / "toy_first_offsets.py"
    dependency_path.write_text("compute_offset = lambda host_index: 100")
    install_plugin("__import__('toy_first_offsets').compute_offset(host_index)")
    owner = create_toy_run(path := tmp_path / "run", host_count=1)
    owner.create_invitations(1)  # The self-test covers host 0.
    (referee_site := tmp_path / "referee-site").mkdir()
    source = "compute_offset = lambda host_index: 200 if host_index == 1 else 100"
    (referee_site / dependency_path.name).write_text(source)
    search_path = os.pathsep.join((str(referee_site), os.environ["PYTHONPATH"]))

    with ExitStack() as stack:
        with patch.dict("os.environ", PYTHONPATH=search_path):
            stack.enter_context(start_cluster(path))
        stack.enter_context(start_volunteer(path, owner, is_auditor=False))
        status = wait_for_status(
            path, lambda item: "program_mismatch" in get_problems(item) or item["conviction_count"]
        )
    assert status["conviction_count"] == 0
    assert "dependencies" in get_problems(status)["program_mismatch"]
