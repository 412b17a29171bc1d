"""Records which file each module was imported from, because Python keeps only its path.

`import roundledger` starts the record, so it also covers a plug-in that a script imports itself.
"""

import os
import sys
import time
from collections.abc import Collection, Sequence
from contextlib import suppress
from importlib.machinery import ModuleSpec, PathFinder
from types import FrameType, ModuleType

# The inode, size and modification time. A new hard link, as uv makes them, changes none of these.
FileIdentity = tuple[int, int, int]

# An audit event. Its argument is the path, without a suffix, at which a submodule was not found.
MISSING_MODULE_EVENT = "roundledger.missing_module"

_imported_files: dict[str, tuple[str, FileIdentity]] = {}
# Pairs of top packages, of which the first was on the call stack in a search for the second.
_searches: set[tuple[str, str]] = set()
# By top package: the time of its import, in nanoseconds.
import_times: dict[str, int] = {}


def read_identity(path: str | os.PathLike[str]) -> FileIdentity:
    status = os.stat(path)  # noqa: PTH116 - importing pathlib would slow every command.
    return status.st_ino, status.st_size, status.st_mtime_ns


def is_third_party(module_name: str) -> bool:
    """Results do not depend on the release of Python or of roundledger."""
    package_name = module_name.partition(".")[0]
    is_own = package_name in ("roundledger", "__main__")
    return not is_own and package_name not in sys.stdlib_module_names


class _ImportRecorder:
    def find_spec(
        self, fullname: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if path is None and is_third_party(fullname):
            _record_search(fullname, sys._getframe(1))
        for finder in sys.meta_path[sys.meta_path.index(self) + 1 :]:
            if hasattr(finder, "find_spec") and (spec := finder.find_spec(fullname, path, target)):
                if fullname not in sys.modules:  # After a reload, objects of the old file remain.
                    _record_file(fullname, spec)
                return spec
        for directory in path or ():
            sys.audit(MISSING_MODULE_EVENT, f"{directory}/{fullname.rpartition('.')[2]}")
        return None


def _record_search(package_name: str, frame: FrameType | None) -> None:
    if package_name not in sys.modules:
        import_times[package_name] = time.time_ns()
    while frame:
        caller_name = str(frame.f_globals.get("__name__")).partition(".")[0]
        if caller_name == "roundledger":
            return
        _searches.add((caller_name, package_name))
        frame = frame.f_back


def list_searched_packages(caller_names: Collection[str]) -> set[str]:
    """Return the top packages that the packages `caller_names` have tried to import."""
    return {name for caller_name, name in _searches.copy() if caller_name in caller_names}


def get_imported_path(module_name: str) -> str | None:
    return _imported_files[module_name][0] if module_name in _imported_files else None


def _record_file(module_name: str, spec: object) -> None:
    if isinstance(spec, ModuleSpec) and spec.origin and is_third_party(module_name):
        with suppress(OSError):  # The module is in an archive, for example.
            _imported_files[module_name] = spec.origin, read_identity(spec.origin)


def start_recording() -> None:
    for name, module in sys.modules.copy().items():
        with suppress(AttributeError):
            # A plain attribute access would execute a lazily loaded module.
            _record_file(name, object.__getattribute__(module, "__spec__"))
    index = sys.meta_path.index(PathFinder) if PathFinder in sys.meta_path else 0
    sys.meta_path.insert(index, _ImportRecorder())


def list_replaced_modules(*, includes_missing: bool = False) -> dict[str, str]:
    """Return the paths, by module name, that hold another file than the imported one."""
    paths = {}
    for name, (path, identity) in _imported_files.copy().items():
        with suppress(OSError):
            is_missing = includes_missing and not os.access(path, os.F_OK)
            if name in sys.modules and (is_missing or read_identity(path) != identity):
                paths[name] = path
    return paths
