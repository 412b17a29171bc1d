"""Identifies all code and other files that this process has loaded, except roundledger's own."""

import os
import re
import sys
from collections import defaultdict
from hashlib import file_digest
from pathlib import Path
from typing import Any

from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.errors import VerificationError

# Installers and the interpreter's build differ between machines, and compute nothing.
_IGNORED_PREFIXES = ("__", "_distutils_hack", "_sysconfigdata", "_virtualenv")
# The kernel's files, modules, caches, other packages' metadata, and TLS, which is often updated.
_IGNORED_PATH = re.compile(
    r"^/(proc|sys|dev)/|\.(py|pyc|nbi|nbc)$|\.(dist|egg)-info/|/lib(ssl|crypto)\.so"
)
# Python's own compiled modules, and what Numba loads by itself.
_KNOWN_LIBRARY_PATH = re.compile(
    r"/(lib-dynload|numpy|numba|llvmlite|scipy|yaml)(\.libs)?/|/librt\.so"
)


def _list_mapped_files() -> set[str]:
    if sys.platform != "linux":
        return set()
    import psutil  # It needs Unix modules, which a volunteer's imports must not.

    return {item.path for item in psutil.Process().memory_maps()}


class LoadTracker:
    """Create it before the first import of a plug-in."""

    def __init__(self) -> None:
        self._opened_paths: set[str] = set()
        self._has_started_program = False
        self._initial_mapped_paths = _list_mapped_files()
        sys.addaudithook(self._observe_event)

    def _observe_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and not isinstance(arguments[0], int):
            self._opened_paths.add(os.fsdecode(arguments[0]))
        elif event in ("subprocess.Popen", "os.system", "os.posix_spawn"):
            # `ctypes.util.find_library` runs this one.
            self._has_started_program |= arguments[0] != "/sbin/ldconfig"

    def hash_packages(self) -> dict[str, Digest]:
        """Return a digest of each top-level package, and of each other mapped or opened file."""
        mapped_paths = _list_mapped_files()
        for name in sorted(mapped_paths - self._initial_mapped_paths):
            if ".so" in Path(name).suffixes and not _KNOWN_LIBRARY_PATH.search(name):
                raise VerificationError(f"the files that {name} reads are unknown")
        if self._has_started_program or not mapped_paths:
            raise VerificationError("this process cannot list all files that the program uses")
        names = {name.partition(".")[0] for name in sys.modules} - sys.stdlib_module_names
        files: defaultdict[str, list[tuple[str, Path]]] = defaultdict(list)
        try:
            for name in names - {"roundledger"}:
                files[name] = [] if name.startswith(_IGNORED_PREFIXES) else _list_files(name)
            packaged = {path.resolve() for items in files.values() for _, path in items}
            used = self._opened_paths | mapped_paths
            for path in {Path(name).resolve() for name in used} - packaged:
                if not _IGNORED_PATH.search(path.as_posix()) and path.is_file():
                    files[path.name].append(("", path))
            return {
                name: hash_values("package", sorted((key, _hash_file(path)) for key, path in items))
                for name, items in files.items()
                if items
            }
        except OSError as error:
            raise VerificationError(f"cannot read a file that the program uses: {error}") from error


def _list_files(package_name: str) -> list[tuple[str, Path]]:
    """Return the sources, compiled modules and data files, with their names in the package."""
    module = sys.modules.get(package_name)
    paths = sorted(
        (path.relative_to(directory).as_posix(), path)
        for directory in map(Path, getattr(module, "__path__", ()))
        for path in directory.rglob("[!.]*")
        if path.is_file() and path.parent.name != "__pycache__"
    )
    listed_paths = {path for _, path in paths}
    # A module may be outside those directories, or behind a symbolic link.
    return paths + [
        (name, Path(module_file))
        for name, item in sorted(sys.modules.items())
        if name.partition(".")[0] == package_name
        and (module_file := getattr(item, "__dict__", {}).get("__file__"))
        and Path(module_file) not in listed_paths
    ]


def _hash_file(path: Path) -> bytes:
    with path.open("rb") as file:
        return file_digest(file, "sha256").digest()
