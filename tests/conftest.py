"""Hypothesis draws fixed examples. `--hypothesis-profile explore` draws new ones on each run."""

import compileall
import gc
import importlib
import pkgutil
import signal
import uuid

import pytest
from hypothesis import HealthCheck, settings

import roundledger
from roundledger.network import runtime
from roundledger.planning.warmup import load_ledger_kernels

# Idle BLAS threads spin, on the cores that the other test processes need.
runtime.limit_blas_threads()
runtime.skip_exit_collection()

settings.register_profile("explore", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.register_profile("fixed", settings.get_profile("explore"), derandomize=True)
settings.load_profile("fixed")

# Their modules need the `llama` extra, which only the integration tests have.
OPTIONAL_PACKAGES = (
    "roundledger.training.llama.",
    "roundledger.owner.models.",
    "roundledger.verify.checkpoints.token_generation",
)


def import_all_modules():
    """Hypothesis draws the constants of imported modules, which earlier tests must not change."""
    for module in pkgutil.walk_packages(roundledger.__path__, "roundledger."):
        if not (module.name.endswith("__main__") or module.name.startswith(OPTIONAL_PACKAGES)):
            importlib.import_module(module.name)


@pytest.hookimpl(tryfirst=True)
def pytest_sessionstart(session):
    """Fill the caches once, or every worker and every server that a test starts would compile."""
    if not (hasattr(session.config, "workerinput") or session.config.option.collectonly):
        # Under PYTHONDONTWRITEBYTECODE, no import saves its bytecode.
        compileall.compile_dir(roundledger.__path__[0], quiet=1)
        load_ledger_kernels()


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Start each long test first, on a worker of its own. xdist gives each worker one slice."""
    if not hasattr(config, "workerinput"):
        return
    worker_count, total_count = config.workerinput["workercount"], len(items)
    long_items = [item for item in items if item.get_closest_marker("long")][:worker_count]
    items[:] = [item for item in items if item not in long_items]
    start = 0
    for worker_index, item in enumerate(long_items):
        items.insert(start, item)
        start += (total_count - start) // (worker_count - worker_index)


def pytest_collection_finish(session):
    # A background job inherits an ignored SIGINT, and would pass that on to the commands it starts.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    if any(item.get_closest_marker("hypothesis") for item in session.items):
        import_all_modules()
    # A full collection would otherwise scan every imported module, and stall a test's sockets.
    gc.freeze()


@pytest.fixture(autouse=True, scope="session")
def state_home(tmp_path_factory):
    """`invite` writes there, also in fixtures of a wider scope than one test."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(path := tmp_path_factory.mktemp("state")))
        yield path


@pytest.fixture(autouse=True)
def separate_state_home(state_home):
    """Tests that unpack the same stored run must not share the numbers in its state home."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(state_home / uuid.uuid4().hex))
        yield


@pytest.fixture
def caplog(caplog):
    """asyncio logs the abandoned tasks of earlier tests whenever they are collected."""
    gc.collect()
    return caplog
