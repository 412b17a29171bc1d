"""Detects that a running plug-in loads a file which has changed since its self-test.

An audit hook checks each module, shared library and data file as the process loads it.
See journal/replaced-dependencies.md.
"""

import os
import sys
import time
from collections.abc import Collection, Iterator
from contextlib import suppress
from functools import cache
from importlib.machinery import all_suffixes
from importlib.util import source_from_cache
from inspect import getmodulename
from itertools import chain, product
from pathlib import Path
from traceback import walk_stack
from types import ModuleType
from typing import Any

from roundledger.storage.imported_files import (
    MISSING_MODULE_EVENT,
    is_third_party,
    list_replaced_modules,
    read_identity,
)
from roundledger.storage.installed_files import (
    CACHE_DIRECTORY_NAME,
    hash_file,
    normalize_path,
    read_recorded_digests,
)

# The index of the path among the arguments of each audit event. `import` has one for extensions.
_PATH_INDEXES = {
    "open": 0,
    "import": 1,
    "ctypes.dlopen": 0,
    "os.rename": 1,
    MISSING_MODULE_EVENT: 0,
}
_MODULE_SUFFIXES = (*all_suffixes(), "/__init__.py")
# Linux stamps files with this clock, which is up to one tick behind `time.time_ns`.
_CLOCK_REALTIME_COARSE = 5

# The latest monitor of each top package of a plug-in.
_monitors: dict[str, tuple[ModuleType, "LoadMonitor"]] = {}


class LoadMonitor:
    """Compares files with their state at its creation, until another monitor replaces it."""

    def __init__(self, package_names: Collection[str]) -> None:
        self._package_names = package_names
        self._start_ns = (
            time.clock_gettime_ns(_CLOCK_REALTIME_COARSE)
            if sys.platform == "linux"
            else time.time_ns()
        )
        self._search_paths = set(map(normalize_path, sys.path))
        self._module_names = set(sys.modules)
        self.recorded_digests = read_recorded_digests()
        self.own_digests = {path: hash_file(path) for path in _iterate_files(package_names)}
        self._installed_sizes = {
            path: path.stat().st_size
            for path in self.own_digests
            if str(path) in self.recorded_digests
        }
        # Set by `DependencyMonitor`, by path: conda patches files after their `RECORD` is written.
        self.start_digests: dict[str, str] = {}
        self._verified_identities: dict[Path, object] = {}
        self._loaded_paths: set[Path] = set()
        self.written_paths: set[Path] = set()
        # A file can change between the hook's check and the read, so each is checked once more.
        self._pending_paths: set[Path] = set()
        self._changed_path: Path | None = None
        # Set by `DependencyMonitor`: the process may have read this file while it differed.
        self.replaced_path: Path | None = None
        _monitors.update({name: (sys.modules[name], self) for name in package_names})
        _install_hook()

    def find_changed_file(self) -> Path | None:
        """Return a changed file that a result may depend on. After `OSError`, try again."""
        # Native code opens files without an audit event.
        for path in self._pending_paths | self._installed_sizes.keys():
            identity = read_identity(path) if path.is_file() else None
            if self._has_changed(path):
                if not self._changed_path and self._is_being_written(path, identity):
                    raise OSError(f"{path} is incomplete")
                self._changed_path = self._changed_path or path
            self._pending_paths.discard(path)
        return self._changed_path

    def _is_being_written(self, path: Path, earlier_identity: object) -> bool:
        """pip writes each file in place, and lists its digest only afterwards."""
        if path in self._pending_paths or path not in self._installed_sizes:
            return False
        is_short = path.stat().st_size < self._installed_sizes[path]
        if not is_short and read_identity(path) == earlier_identity:
            return False
        return read_recorded_digests().get(str(path)) in (None, self.own_digests[path])

    def find_outdated_file(self, module_paths: Collection[Path]) -> Path | None:
        """Also return a file that changed after the process had loaded it."""
        paths = (*module_paths, *self.own_digests, *self._loaded_paths)
        outdated_paths = (path for path in paths if self._has_changed(path))
        removed_paths = filter(self._was_removed, module_paths)
        candidates = chain(outdated_paths, removed_paths)
        return self.find_changed_file() or next(candidates, self.replaced_path)

    def get_suspect_file(self) -> Path | None:
        """Return a file of which this process may hold another version, or a default."""
        return self._changed_path or self.replaced_path

    def is_loaded_file_restored(self) -> bool:
        return not (self._changed_path and self._has_changed(self._changed_path))

    def observe_access(self, path: Path, caller_names: set[str], is_write: bool) -> None:
        is_import = "importlib._bootstrap" in caller_names
        is_training = any(name.startswith("roundledger.training.") for name in caller_names)
        is_plugin = any(name.partition(".")[0] in self._package_names for name in caller_names)
        if not ((is_import or is_training or is_plugin) and self._find_module_file(path)):
            return
        if is_write:
            self.written_paths.add(path)
            return
        self._loaded_paths.add(path)
        self._pending_paths.add(path)
        if self._has_changed(path) or self._was_removed(path):
            self._changed_path = self._changed_path or path
            if is_import and is_training and is_plugin:
                # Numba would cache a mixture of two releases, which would survive a restart.
                raise ImportError(f"{path} has changed since the self-test")

    def _was_removed(self, path: Path) -> bool:
        """The reader may use a default instead, and keep it."""
        if path in self.written_paths or path.exists():
            return False
        if path in self.own_digests:
            return path.suffix != ".py"  # `ReleaseGuard` reports those while they are missing.
        return str(path) in self.recorded_digests and str(path) not in read_recorded_digests()

    def _has_changed(self, path: Path) -> bool:
        if path in self.written_paths or not path.is_file():
            return False
        changed_ns = path.stat().st_ctime_ns
        if self._verified_identities.get(path) == (identity := (read_identity(path), changed_ns)):
            return False
        if self._differs_from_start(path, changed_ns):
            return True
        self._verified_identities[path] = identity
        return False

    def _differs_from_start(self, path: Path, changed_ns: int) -> bool:
        if path in self.own_digests:
            return hash_file(path) != self.own_digests[path]
        recorded_digest = self.recorded_digests.get(str(path))
        start_digest = self.start_digests.get(str(path), recorded_digest)
        if start_digest and hash_file(path) == start_digest:
            return False
        if read_recorded_digests().get(str(path)) != recorded_digest:
            return True
        module_file = self._find_module_file(path) or path
        has_file_list = str(module_file) in self.recorded_digests or (
            module_file in self.own_digests and module_file.stem == "__init__"
        )
        # A file that no installer lists, in a package whose files are all known, is a cache.
        is_generated = has_file_list and not recorded_digest
        return not is_generated and self._start_ns <= changed_ns <= time.time_ns()

    def _find_module_file(self, path: Path) -> Path | None:
        """Return the file of the imported package or module that `path` belongs to, if any."""
        for directory in reversed(path.parents):
            if directory in _list_directories(directory.name):
                is_installed = self.is_installed(directory.name, directory.parent)
                return directory / "__init__.py" if is_installed else None
        if str(path) in self.recorded_digests:
            return None if path.parent.suffix == ".dist-info" else path
        if module_name := getmodulename(path):
            return path if self.is_installed(module_name, path.parent) else None
        module_files = filter(None, map(_get_module_file, self._package_names))
        return next((item for item in module_files if item.parent == path.parent), None)

    def is_installed(self, module_name: str, directory: Path) -> bool:
        """A compiler such as Triton imports the modules that it generates from elsewhere."""
        was_importable = directory in self._search_paths or module_name in self._module_names
        return was_importable and is_third_party(module_name)


def find_outdated_file(package_name: str) -> Path | None:
    """Return a file of which this process holds another version than a new process would."""
    module, monitor = _monitors.get(package_name, (None, None))
    if monitor and module is sys.modules.get(package_name):
        paths = list_replaced_modules(includes_missing=True).values()
        return monitor.find_outdated_file(list(map(normalize_path, paths)))
    return next(map(normalize_path, list_replaced_modules().values()), None)


@cache
def _install_hook() -> None:
    sys.addaudithook(_handle_audit_event)


def _handle_audit_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in _PATH_INDEXES:
        return
    if not isinstance(name := arguments[_PATH_INDEXES[event]], str | bytes | os.PathLike):
        return
    frames = walk_stack(sys._getframe())
    _, *caller_names = (str(frame.f_globals.get("__name__")) for frame, _ in frames)
    if __name__ in caller_names:
        return
    flags = arguments[2] if event == "open" else os.O_RDONLY
    is_write = event == "os.rename" or bool(flags & (os.O_WRONLY | os.O_RDWR))
    monitors = {monitor for _, monitor in list(_monitors.values())}
    suffixes = _MODULE_SUFFIXES if event == MISSING_MODULE_EVENT else ("",)
    for monitor, suffix in product(monitors, suffixes):
        # `find_changed_file` repeats a check that failed. A cache of Numba has no source.
        with suppress(OSError, ValueError):
            path = normalize_path(os.fsdecode(name) + suffix)
            if path.parent.name == CACHE_DIRECTORY_NAME or _is_prefixed_bytecode(path):
                path = Path(source_from_cache(path))
            monitor.observe_access(path, set(caller_names), is_write)


def _is_prefixed_bytecode(path: Path) -> bool:
    return bool(sys.pycache_prefix) and path.is_relative_to(str(sys.pycache_prefix))


def _list_directories(module_name: str) -> list[Path]:
    return [normalize_path(path) for path in getattr(sys.modules.get(module_name), "__path__", ())]


def _get_module_file(module_name: str) -> Path | None:
    path = getattr(sys.modules.get(module_name), "__file__", None)
    return normalize_path(path) if path else None


def _iterate_files(package_names: Collection[str]) -> Iterator[Path]:
    for name in package_names:
        paths = [path for directory in _list_directories(name) for path in directory.rglob("*")]
        for path in paths or filter(None, [_get_module_file(name)]):
            is_readable = path.is_file() and os.access(path, os.R_OK)
            if is_readable and path.parent.name != CACHE_DIRECTORY_NAME:
                yield path
