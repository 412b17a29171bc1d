"""`join_run` limits the libraries' thread pools as the command does."""

import json
import os
import sys

import pytest

from roundledger.network.runtime import SINGLE_THREAD_ENVIRONMENT
from tests.integration.test_package import run_program
from tests.support.commands import create_small_run, run_command, start_cluster

SCRIPT = """
import asyncio, sys
import numpy, threadpoolctl, roundledger
{statement}

def count_threads():
    import torch
    torch.ones(2**20).sum()  # PyTorch configures a thread at its first parallel operation.
    pools = threadpoolctl.threadpool_info()
    return [torch.get_num_threads(), *(pool["num_threads"] for pool in pools)]

async def join_run():
    async with roundledger.join_run(*sys.argv[1:]):
        print(await asyncio.to_thread(count_threads))

asyncio.run(join_run())
"""


@pytest.mark.parametrize("statement", ["", "import torch; torch.set_num_threads(2)"])
def test_libraries_compute_on_one_thread(tmp_path, statement):
    create_small_run(path := tmp_path / "run", replica_count=1)
    command = (sys.executable, "-c", SCRIPT.format(statement=statement))
    environment = os.environ | dict.fromkeys(SINGLE_THREAD_ENVIRONMENT, "2")
    with start_cluster(path):
        invite = run_command("invite", path).stdout
        output = run_program(*command, invite, tmp_path / "state", env=environment)
    assert set(json.loads(output)) == {1}
