"""Compares the installed program with a manifest's `program_digest`.

No sample of results tells two releases of a plug-in apart. The second half of a plug-in's digest
therefore identifies its release, and only the first half its behaviour.
"""

import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from importlib import invalidate_caches
from importlib.metadata import EntryPoint, entry_points
from importlib.util import find_spec
from pathlib import Path
from types import ModuleType

from roundledger.protocol.digests import DIGEST_BYTES, Digest, hash_values
from roundledger.protocol.errors import VerificationError
from roundledger.storage.dependency_monitor import DependencyMonitor, InstallationState
from roundledger.storage.imported_files import list_replaced_modules
from roundledger.storage.load_monitor import LoadMonitor, find_outdated_file
from roundledger.training.device_test import verify_device
from roundledger.training.program import Program
from roundledger.training.registry import ENTRY_POINT_GROUP, find_program_class, is_built_in
from roundledger.training.self_test import compute_program_digest, verify_program

_BEHAVIOR_BYTES = DIGEST_BYTES // 2
# By top package: the release that this process executes, whatever is on disk now. None if the
# files changed between the import and this record.
_imported_releases: dict[ModuleType | None, Digest | None] = {}


def import_release(program_name: str) -> None:
    """Import a plug-in, unless a script has done so, and record its release."""
    package_name = _find_package_name(program_name)
    if not package_name or _has_package_changed(program_name, package_name):
        return
    sources = _read_importable_sources(package_name)
    package_names = _list_package_names(program_name)
    is_stable = sources.items() <= _read_importable_sources(package_name).items()
    replaced_names = {name.partition(".")[0] for name in list_replaced_modules()}
    for name in package_names:
        is_known = is_stable and name not in replaced_names
        digest = _hash_packages(program_name, [name]) if is_known else None
        _imported_releases.setdefault(sys.modules[name], digest)


def has_release_changed(program_name: str) -> bool:
    """Return whether the installed plug-in differs from the one that `import_release` recorded."""
    package_name = _find_package_name(program_name)
    if sys.modules.get(package_name) not in _imported_releases:
        return False
    # First, because the old package may lack the class that the new entry point names.
    if _has_package_changed(program_name, package_name):
        return True
    return any(
        _has_package_changed(program_name, name) for name in _list_package_names(program_name)
    )


def find_outdated_import(program_name: str) -> Path | None:
    """Return a file that a plug-in may use, and that was replaced after this process loaded it."""
    package_name = _find_package_name(program_name)
    return find_outdated_file(package_name) if package_name else None


class ReleaseChangedError(VerificationError):
    """The plug-in's own release has changed, which a new process compares with the manifest."""


class ReleaseGuard:
    """Detects an installation during a run, whose files an imported plug-in could load late."""

    def __init__(self, program_name: str, changed_names: frozenset[str] = frozenset()) -> None:
        self._program_name = program_name
        self._distribution = _find_entry_point(program_name).dist
        self._package_names = _list_package_names(program_name)
        with _convert_read_errors(program_name):
            self._expected_files = self._read_files()
            self._has_changed = has_release_changed(program_name)
            self._monitor = LoadMonitor(self._package_names)
            name = self._distribution and self._distribution.metadata.json.get("name")
            self._dependencies = DependencyMonitor(
                self._monitor, self._package_names, str(name), changed_names
            )

    def verify_unchanged(self) -> None:
        """After one change this always raises, because the process keeps what it has loaded.

        A missing file is no such change: the same release may be being installed again.
        """
        name = self._program_name
        with suppress(KeyError):  # Two threads may delete the same entry.
            invalidate_caches()  # Python would remember a directory that was missing meanwhile.
        with _convert_read_errors(name):
            changed_path = self._dependencies.find_changed_file()
            files = {} if self._has_changed else self._read_files()
            if self._has_changed or not files.items() <= self._expected_files.items():
                self._has_changed = True
                raise ReleaseChangedError(
                    f"the installed release of program {name!r} has changed, so no result is "
                    "signed; wait for the hand-over, or install the run's release and start again"
                )
            if missing_names := self._expected_files.keys() - files.keys():
                raise FileNotFoundError(f"{min(missing_names)} is missing")
            if path := self._monitor.find_changed_file() or changed_path:
                raise VerificationError(
                    f"{path} has changed since the self-test of program {name!r}, so no result is "
                    "signed; wait for the hand-over, or restore that file and start again"
                )

    def verify_never_changed(self) -> None:
        """Also raise after a change that has ended. A referee's workers make this unnecessary."""
        self.verify_unchanged()
        if path := self._monitor.get_suspect_file():
            raise VerificationError(
                f"{path} was replaced while this process ran, and program {self._program_name!r} "
                "may have read it meanwhile, so no result is signed before a restart"
            )

    def read_restored_state(self) -> InstallationState | None:
        """Return None unless a restart is needed and safe."""
        with suppress(OSError, VerificationError):
            if (
                (self._has_changed or self._monitor.get_suspect_file())
                and self._read_files() == self._expected_files
                and not self._dependencies.find_changed_file()
                and self._monitor.is_loaded_file_restored()
            ):
                return self._dependencies.read_restored_state()
        return None

    def _read_files(self) -> dict[str, bytes]:
        metadata = self._distribution and self._distribution.read_text("METADATA")
        if not metadata:  # Another version has another directory.
            self._distribution = _find_entry_point(self._program_name).dist
            metadata = self._distribution and self._distribution.read_text("METADATA")
        files = {"METADATA": metadata.encode()} if metadata else {}
        for name in self._package_names:
            files |= _read_sources(name)
        # An installer creates each file before it writes it.
        return {name: data for name, data in files.items() if data}


@contextmanager
def _convert_read_errors(program_name: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise VerificationError(
            f"cannot read the files of program {program_name!r}, so no result is signed: {error}"
        ) from error


def _find_entry_point(program_name: str) -> EntryPoint:
    for entry_point in entry_points(group=ENTRY_POINT_GROUP, name=program_name):
        return entry_point
    raise VerificationError(f"program {program_name!r} is not installed, so no result is signed")


def create_release_guard(
    program_name: str, changed_names: frozenset[str] = frozenset()
) -> ReleaseGuard | None:
    return None if is_built_in(program_name) else ReleaseGuard(program_name, changed_names)


def _has_package_changed(program_name: str, package_name: str) -> bool:
    if (module := sys.modules.get(package_name)) not in _imported_releases:
        return False
    return _imported_releases[module] != _hash_packages(program_name, [package_name])


def _find_package_name(program_name: str) -> str:
    """Return the top package of an installed plug-in, or else an empty string."""
    if is_built_in(program_name):
        return ""
    installed = entry_points(group=ENTRY_POINT_GROUP, name=program_name)
    return next((item.module.partition(".")[0] for item in installed), "")


def _read_importable_sources(package_name: str) -> dict[Path, bytes]:
    """Read the package's files without importing it."""
    if not (spec := find_spec(package_name)):
        return {}
    paths = _list_sources(package_name, spec.submodule_search_locations or (), spec.origin)
    return {path: path.read_bytes() for path in paths.values()}


def compute_installed_digest(program: Program) -> Digest:
    """Return the value of `ManifestV2.program_digest` for the installed release of `program`."""
    digest, name = compute_program_digest(program), program.recipe.program.name
    if is_built_in(name):
        return digest
    return digest[:_BEHAVIOR_BYTES] + compute_release_digest(name)[_BEHAVIOR_BYTES:]


def verify_behavior(program: Program, program_digest: Digest | None) -> Digest:
    """Accept any release that passes the self-test, for a caller that signs nothing."""
    if program_digest and not is_built_in(program.recipe.program.name):
        program_digest = program_digest[:_BEHAVIOR_BYTES]
    return verify_program(program, program_digest)


def verify_installed_program(
    program: Program, program_digest: Digest | None, self_test_digests: Sequence[Digest] = ()
) -> None:
    """Raise `VerificationError` unless this machine may sign results of `program`."""
    _verify_release(program, program_digest)
    verify_device(program, self_test_digests)


def _verify_release(program: Program, program_digest: Digest | None) -> None:
    behavior_digest, name = verify_behavior(program, program_digest), program.recipe.program.name
    # A manifest from before releases were pinned has the whole digest of the behaviour.
    if program_digest is None or program_digest == behavior_digest:
        return
    with _convert_read_errors(name):
        release_digest, has_changed = compute_release_digest(name), has_release_changed(name)
    if program_digest[_BEHAVIOR_BYTES:] != release_digest[_BEHAVIOR_BYTES:]:
        raise VerificationError(
            f"the installed release of program {name!r} has another version or other source "
            "files than the run's; install the release that `init` used"
        )
    if has_changed:
        raise VerificationError(
            f"this process imported program {name!r} before its present release was installed; "
            "start it again"
        )


def compute_release_digest(program_name: str) -> Digest:
    """Hash the distribution's version and the Python files of the entry point's top package.

    Compiled files differ between platforms, so only the version covers them.
    """
    return _hash_packages(program_name, _list_package_names(program_name))


def _list_package_names(program_name: str) -> set[str]:
    entry_point = _find_entry_point(program_name)
    module_names = entry_point.module, find_program_class(program_name).__module__
    return {name.partition(".")[0] for name in module_names} - {"roundledger"}


def _hash_packages(program_name: str, package_names: Iterable[str]) -> Digest:
    entry_point = _find_entry_point(program_name)
    sources: dict[str, bytes] = {}
    for name in package_names:
        sources |= _read_sources(name)
    version = entry_point.dist.metadata.json.get("version") if entry_point.dist else None
    return hash_values("release", version, sorted(sources.items()))


def _read_sources(package_name: str) -> dict[str, bytes]:
    """Return the files by their names in the package, with the line ends of any checkout alike."""
    module = sys.modules[package_name]
    paths = _list_sources(package_name, getattr(module, "__path__", ()), module.__file__)
    return {name: path.read_bytes().replace(b"\r\n", b"\n") for name, path in paths.items()}


def _list_sources(
    package_name: str, directories: Iterable[str], module_file: str | None
) -> dict[str, Path]:
    paths = {
        f"{package_name}/{path.relative_to(directory).as_posix()}": path
        for directory in map(Path, directories)
        for path in directory.rglob("[!.]*.py")
    }
    if not paths and (module_file or "").endswith(".py"):
        paths[package_name] = Path(str(module_file))
    return paths
