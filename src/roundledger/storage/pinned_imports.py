"""Keeps a plug-in's late imports in its checked release, if another is installed meanwhile."""

import sys
from collections.abc import Sequence
from contextlib import suppress
from importlib.abc import SourceLoader
from importlib.machinery import ModuleSpec
from importlib.util import spec_from_file_location
from pathlib import Path
from types import ModuleType


class _PinnedLoader(SourceLoader):
    def __init__(self, path: Path, source: bytes) -> None:
        self._path = path
        self._source = source

    def get_filename(self, fullname: str) -> str:
        return str(self._path)

    def get_data(self, path: str) -> bytes:
        return self._source if Path(path) == self._path else Path(path).read_bytes()


class _PinnedFinder:
    def __init__(self, package: ModuleType, sources: dict[Path, bytes]) -> None:
        self._package = package
        self._sources = sources

    def find_spec(
        self, fullname: str, directories: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        """Leave a module to the ordinary finders unless its file has changed or is gone."""
        if sys.modules.get(fullname.partition(".")[0]) is not self._package:
            return None
        name = fullname.rpartition(".")[2]
        for directory in directories or ():
            for path in Path(directory, name, "__init__.py"), Path(directory, f"{name}.py"):
                if (source := self._sources.get(path)) is None:
                    continue
                with suppress(OSError):
                    if path.read_bytes() == source:
                        return None
                return spec_from_file_location(fullname, path, loader=_PinnedLoader(path, source))
        return None


def pin_sources(package: ModuleType, sources: dict[Path, bytes]) -> None:
    sys.meta_path.insert(0, _PinnedFinder(package, sources))
