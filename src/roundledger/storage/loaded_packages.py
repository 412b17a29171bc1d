"""Identifies all code that this process has imported, except roundledger's own."""

import sys
from hashlib import file_digest
from pathlib import Path

from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.errors import VerificationError

# Installers and the interpreter's build differ between machines, and compute nothing.
_IGNORED_PREFIXES = ("__", "_distutils_hack", "_sysconfigdata", "_virtualenv")


def hash_loaded_packages() -> dict[str, Digest]:
    """Return a digest of the files of each top-level package, and one of Python's minor version."""
    names = {name.partition(".")[0] for name in sys.modules} - sys.stdlib_module_names
    digests = {"Python": hash_values("package", sys.implementation.cache_tag)}
    for name in sorted(names - {"roundledger"}):
        if name.startswith(_IGNORED_PREFIXES):
            continue
        try:
            if files := [(key, _hash_file(path)) for key, path in _list_files(name)]:
                digests[name] = hash_values("package", files)
        except OSError as error:
            raise VerificationError(f"cannot read the files of {name!r}: {error}") from error
    return digests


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
