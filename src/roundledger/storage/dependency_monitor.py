"""Compares the files of a plug-in and of its dependencies with their state after the self-test.

`LoadMonitor` sees neither what native code opens nor a test of a file's existence. This check does
not depend on how a file is read. See journal/unobserved-file-reads.md.
"""

import ast
import math
import os
import pkgutil
import re
import sys
import threading
from collections import ChainMap, defaultdict
from collections.abc import Collection, Iterator
from contextlib import suppress
from importlib.metadata import Distribution, distributions
from importlib.util import find_spec
from pathlib import Path
from typing import NamedTuple

from roundledger.protocol.digests import hash_values
from roundledger.storage.imported_files import (
    FileIdentity,
    get_imported_path,
    import_times,
    is_third_party,
    list_searched_packages,
    read_identity,
)
from roundledger.storage.installed_files import (
    CACHE_DIRECTORY_NAME,
    hash_file,
    normalize_path,
    read_metadata_file,
    read_record,
    read_recorded_digests,
)
from roundledger.storage.load_monitor import LoadMonitor

# An installer generates these, so they differ between two installations of one release.
_GENERATED_PATH = re.compile(
    rf"(\.dist-info[/\\](?!METADATA$)|{CACHE_DIRECTORY_NAME}"
    rf"|^{re.escape(os.path.realpath(sys.prefix))}[/\\](bin|Scripts)[/\\])"
)
# Most files of a large library are for developers. They are compared only after another change.
_DEVELOPMENT_PATH = re.compile(r"-packages[/\\].*[/\\](tests|include)[/\\]|\.pyi$")


class InstallationState(NamedTuple):
    """Digests of all recorded files. Installing a release again changes only the second."""

    content_digest: str
    identity_digest: str
    # Other packages that have changed since the user's start. None may become a dependency.
    changed_names: frozenset[str] = frozenset()


def read_installation_state() -> InstallationState:
    digests = _select_released_files(read_recorded_digests())
    identities = repr(list(map(_find_identity, sorted(digests))))
    return InstallationState(_hash_contents(digests), hash_values("identities", identities).hex())


class _Distribution(NamedTuple):
    identities: dict[str, FileIdentity]
    package_names: set[str]
    required_names: list[str]
    content_digest: str
    may_be_patched: bool


class DependencyMonitor:
    """Dependencies are named by the plug-in's source, by `Requires-Dist` or by observed imports."""

    def __init__(
        self,
        monitor: LoadMonitor,
        package_names: Collection[str],
        name: str,
        changed_names: frozenset[str],
    ) -> None:
        """`name` is that of the plug-in's distribution."""
        self._monitor = monitor
        self._lock = threading.Lock()
        # A late import can make any of these a dependency.
        self._unwatched = _read_distributions()
        self._distributions = dict(self._unwatched)
        self._inherited_changes = changed_names
        self._named_packages = set(_iterate_named_packages(monitor.own_digests))
        self._providers: dict[str, set[str]] = defaultdict(set)
        own_digests = {str(path): digest for path, digest in monitor.own_digests.items()}
        self._digests = monitor.recorded_digests | own_digests
        for provider_name, distribution in self._unwatched.items():
            if distribution.may_be_patched:
                self._digests.update(_hash_unchanged_files(distribution.identities))
            for package_name in distribution.package_names:
                self._providers[package_name].add(provider_name)
        # The files of packages that no `RECORD` lists, by package name.
        self._unlisted_packages = _read_unlisted_packages(self._providers.keys())
        for identities in self._unlisted_packages.values():
            self._digests.update(_hash_unchanged_files(identities))
        self._package_names: set[str] = set()
        self._unlisted_names: set[str] = set()
        # None: the file did not exist.
        self._identities: dict[str, FileIdentity | None] = {}
        # Data files, `RECORD` files and directories. A change of one starts a full comparison.
        self._sentinels: dict[str, FileIdentity | None] = {
            str(item.locate_file("")): None for item in distributions()
        }
        self._watch_distribution(_normalize_name(name))
        for package_name in (*package_names, *self._named_packages):
            self._watch_package(package_name, is_named=True)
        self.find_changed_file()
        monitor.start_digests = self._digests.copy()  # A later digest may be of a changed file.

    def find_changed_file(self) -> Path | None:
        """Return a file that is missing or differs now. After `OSError`, try again.

        `LoadMonitor.replaced_path` also keeps a difference that has ended, or may have existed.
        """
        with self._lock:
            self._watch_late_imports()
            if names := self._inherited_changes & set(map(_normalize_name, self._package_names)):
                return Path(min(names))
            sentinels = {path: _find_identity(path) for path in self._sentinels}
            if sentinels == self._sentinels:
                return None
            for path, identity in self._list_replaced_files():
                if identity and path.endswith(".py") and self._identities[path]:
                    continue  # `LoadMonitor` checks a module when it is loaded.
                self._monitor.replaced_path = self._monitor.replaced_path or Path(path)
                if not self._is_original(path):
                    return Path(path)
                self._identities[path] = identity
            if name := self._find_new_package():
                self._monitor.replaced_path = self._monitor.replaced_path or Path(name)
                return Path(name)
            self._sentinels = sentinels
            return None

    def read_restored_state(self) -> InstallationState | None:
        """Return None unless a new process would load the dependencies that this one began with."""
        state = read_installation_state()
        with self._lock:
            is_restored = all(self._is_original(path) for path, _ in self._list_replaced_files())
        changed_names = self._inherited_changes.union(self._iterate_changed_names())
        return state._replace(changed_names=changed_names) if is_restored else None

    def _iterate_changed_names(self) -> Iterator[str]:
        """Yield those of new, removed and upgraded distributions, and of their packages."""
        current = _read_distributions()
        for first, second in ((current, self._distributions), (self._distributions, current)):
            for name, item in first.items():
                if name not in second or second[name].content_digest != item.content_digest:
                    yield from map(_normalize_name, (name, *item.package_names))

    def _find_new_package(self) -> str | None:
        """The plug-in may test for an optional package without importing it."""
        names = {
            _normalize_name(name) for name in self._named_packages if not self._providers[name]
        }
        names -= self._distributions.keys()
        return min(names.intersection(self._iterate_changed_names()), default=None)

    def _list_replaced_files(self) -> list[tuple[str, FileIdentity | None]]:
        return [
            (path, identity)
            for path, expected in self._identities.items()
            if (identity := _find_identity(path)) != expected
            and Path(path) not in self._monitor.written_paths
        ]

    def _is_original(self, name: str) -> bool:
        if not (path := Path(name)).is_file():
            return not self._identities[name]
        return path.name == "RECORD" or hash_file(path) == self._digests.get(name)

    def _watch_late_imports(self) -> None:
        while names := list_searched_packages(self._package_names) - self._package_names:
            for name in names:
                self._watch_package(name, is_named=False)
        for name in list(self._unlisted_names):
            if origin := get_imported_path(name):
                # A module that no installer lists may be one that the plug-in has generated.
                new_paths = read_recorded_digests().keys() - self._monitor.recorded_digests.keys()
                if (path := str(normalize_path(origin))) in new_paths:
                    self._watch_file(path, None)
                    self._digests.pop(path, None)
                self._unlisted_names.remove(name)

    def _watch_package(self, name: str, *, is_named: bool) -> None:
        if name in self._package_names or not is_third_party(name):
            return
        self._package_names.add(name)
        for provider_name in (*self._providers[name], _normalize_name(name)):
            self._watch_distribution(provider_name)
        if self._providers[name]:
            return
        self._unlisted_names.add(name)
        start_identities = self._unlisted_packages.get(name, {})
        for root in _find_package_roots(name):
            if is_named or self._monitor.is_installed(name, root.parent):
                for path in _iterate_unlisted_files(root, import_times.get(name, math.inf)):
                    if start_identities:  # A file that it lacked at the start is a change.
                        self._watch_file(str(path), None)
                        continue
                    self._watch_file(str(path), _find_identity(str(path)))
                    if str(path) not in self._digests and os.access(path, os.R_OK):
                        self._digests[str(path)] = hash_file(path)
        for path_name, identity in start_identities.items():
            self._watch_file(path_name, identity)

    def _watch_distribution(self, name: str) -> None:
        if not (distribution := self._unwatched.pop(name, None)):
            return
        for path, identity in distribution.identities.items():
            self._watch_file(path, identity)
        for package_name in distribution.package_names:
            self._watch_package(package_name, is_named=False)
        for required_name in distribution.required_names:
            self._watch_distribution(required_name)

    def _watch_file(self, path: str, identity: FileIdentity | None) -> None:
        self._identities[path] = identity
        if not _DEVELOPMENT_PATH.search(path):
            # No file has this identity, so the next check compares everything.
            self._sentinels[str(Path(path).parent) if path.endswith(".py") else path] = (-1, -1, -1)


def _find_identity(path: str) -> FileIdentity | None:
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
        return read_identity(path)
    return None


def _hash_unchanged_files(identities: dict[str, FileIdentity]) -> Iterator[tuple[str, str]]:
    for path, identity in identities.items():
        with suppress(OSError):
            digest = hash_file(Path(path))
            if _find_identity(path) == identity:
                yield path, digest


def _select_released_files(digests: dict[str, str]) -> dict[str, str]:
    return {path: digest for path, digest in digests.items() if not _GENERATED_PATH.search(path)}


def _hash_contents(digests: dict[str, str]) -> str:
    return hash_values("contents", repr(sorted(_select_released_files(digests).items()))).hex()


def _normalize_name(requirement: str) -> str:
    return re.sub(r"[-_.]+", "_", re.split(r"[^\w.-]", requirement)[0]).lower()


def _read_distributions() -> dict[str, _Distribution]:
    """Return them by name, without roundledger and those that an earlier search path hides."""
    # An installation over another installer's leaves two metadata directories of one name.
    groups: dict[str, list[Distribution]] = defaultdict(list)
    for distribution in distributions():
        if read_metadata_file(distribution, "METADATA"):
            group = groups[_normalize_name(str(distribution.metadata.json.get("name")))]
            if not group or group[0].locate_file("") == distribution.locate_file(""):
                group.append(distribution)
    groups.pop("roundledger", None)
    result = {}
    for name, group in groups.items():
        records = list(map(read_record, group))
        paths = list(_select_released_files(digests := dict(ChainMap(*records))))
        prefix = f"{normalize_path(str(group[0].locate_file('')))}{os.sep}"
        top_names = {path.removeprefix(prefix).partition(os.sep)[0] for path in paths}
        metadata_names = {item for item in top_names if item.endswith((".dist-info", ".pth"))}
        # An installer that links files to its cache changes no other identity.
        paths += (f"{prefix}{item}{os.sep}RECORD" for item in metadata_names)
        paths.sort(key=lambda path: ".dist-info" in path)
        requirements = [requirement for item in group for requirement in item.requires or ()]
        installer = (read_metadata_file(group[0], "INSTALLER") or "pip").strip()
        result[name] = _Distribution(
            {path: identity for path in paths if (identity := _find_identity(path))},
            {item.partition(".")[0] for item in top_names - metadata_names} - {""},
            [_normalize_name(item) for item in requirements if "extra ==" not in item],
            _hash_contents(digests),
            installer not in ("pip", "uv") or any(record != digests for record in records),
        )
    return result


def _read_unlisted_packages(listed_names: Collection[str]) -> dict[str, dict[str, FileIdentity]]:
    """Search only directories of installers. That of a script may hold any amount of data."""
    packages: dict[str, dict[str, FileIdentity]] = {}
    for directory in dict.fromkeys(map(normalize_path, sys.path)):
        if not any(directory.glob("*.dist-info")):
            continue
        for module in pkgutil.iter_modules([str(directory)]):
            name = module.name
            if name in listed_names or name in sys.modules or not is_third_party(name):
                continue
            for root in (item for item in _find_package_roots(name) if item.parent == directory):
                paths = map(str, _iterate_unlisted_files(root, math.inf))
                packages[name] = {i: identity for i in paths if (identity := _find_identity(i))}
    return packages


def _iterate_named_packages(paths: Collection[Path]) -> Iterator[str]:
    """Yield what the modules among `paths` import, or pass to a call such as `find_spec`."""
    for path in paths:
        with suppress(SyntaxError, ValueError):
            for node in ast.walk(ast.parse(path.read_bytes() if path.suffix == ".py" else "")):
                match node:
                    case ast.Import(names=aliases):
                        yield from (alias.name.partition(".")[0] for alias in aliases)
                    case (
                        ast.ImportFrom(module=str(name), level=0)
                        | ast.Call(args=[ast.Constant(value=str(name)), *_])
                    ) if re.sub("[.-]", "_", name).isidentifier():
                        yield name.partition(".")[0]


def _find_package_roots(name: str) -> list[Path]:
    """Any directory can be imported, so one without `__init__.py` counts only once it has been."""
    with suppress(ImportError, ValueError):
        if (spec := find_spec(name)) and (spec.has_location or name in sys.modules):
            locations = spec.submodule_search_locations or filter(None, [spec.origin])
            return list(map(normalize_path, locations))
    return []


def _iterate_unlisted_files(root: Path, import_ns: float) -> Iterator[Path]:
    """Yield the files of a package or module without a `RECORD`, such as an editable one.

    Editors keep their state in hidden files, and a file that is newer than the import is generated.
    """
    paths = [root, *root.rglob("*")]
    if root.is_file():  # Its directory may hold anything, such as logs.
        literals = set(re.findall(rb"(?<=['\"/])[^'\"/\0\n]+(?=['\"\0])", root.read_bytes()))
        paths += (path for path in root.parent.iterdir() if os.fsencode(path.name) in literals)
    for path in paths:
        names = path.relative_to(root.parent).parts
        is_hidden = any(name.startswith((".", CACHE_DIRECTORY_NAME)) for name in names)
        if not is_hidden and path.is_file() and path.stat().st_ctime_ns < import_ns:
            yield path
