import signal
import sys
import time
from contextlib import suppress

import psutil
import pytest

from roundledger.harness.processes import start_child


def is_running(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


@pytest.mark.timeout(60)
@pytest.mark.parametrize("state", ["starting", "running", "paused"])
def test_child_ends_when_its_parent_is_killed(state):
    parent = start_child(__name__, [state], use_pipes=True)
    child = psutil.Process(int(parent.stdout.readline()))
    assert is_running(child)
    parent.kill()
    while is_running(child):
        time.sleep(0.01)


def act_as_parent(state):
    child = start_child(__spec__.name, use_pipes=True)
    if state != "starting":
        child.stdout.readline()
    if state == "paused":
        child.send_signal(signal.SIGSTOP)
    print(child.pid, flush=True)
    signal.pause()


if __name__ == "__main__":
    if sys.argv[1:]:
        act_as_parent(sys.argv[1])
    print(flush=True)
    signal.pause()
