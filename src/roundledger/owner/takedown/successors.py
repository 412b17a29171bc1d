"""Repeats an exclusion in the runs that hand-overs have created, which have the same owner key."""

import os
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from roundledger.client.calls.connection import connect_run
from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.successors.descent import is_descendant_of
from roundledger.owner.directory import ClusterUrls, RunDirectory
from roundledger.owner.ordering.orders import fetch_handover, issue_actions
from roundledger.owner.ordering.signing import Owner, create_owner_directory
from roundledger.owner.requests import open_session
from roundledger.owner.takedown.documents import DocumentRecord, save_applied_ranges, save_documents
from roundledger.owner.takedown.fingerprints import Fingerprint
from roundledger.owner.takedown.planner import TakedownPlanner, build_exclusion
from roundledger.owner.takedown.sealed_fingerprints import seal_records, upload_records
from roundledger.protocol.added_data import get_byte_offsets
from roundledger.protocol.amendments import list_added_specs
from roundledger.protocol.errors import ConfigurationError, RoundledgerError, VerificationError
from roundledger.protocol.orders import HandOver
from roundledger.protocol.recipe import DatasetSpec
from roundledger.server.config import write_manifest
from roundledger.storage.local_files import write_file


@dataclass(frozen=True)
class SuccessorExclusion:
    """What `data exclude` has named in the run of `owner`."""

    owner: Owner
    document_paths: Sequence[Path]
    text_field: str
    byte_ranges: Sequence[range]
    fingerprints: Sequence[Fingerprint]
    report_note: Callable[[str], None]

    async def exclude_in_successors(self, session: Session) -> None:
        """Call it after the order, so that either it or a concurrent `hand-over` sees the other."""
        parent = self.owner
        if not (handover := await fetch_handover(session, parent.run)):
            return
        offsets = await _fetch_dataset_offsets(session, parent)
        directory: RunDirectory | None = parent.directory
        with TemporaryDirectory(dir=parent.directory.path) as root:
            while handover:
                try:
                    parent = await _create_owner(parent, handover, Path(root))
                    directory = directory and _find_successor_directory(directory, parent)
                    async with open_session(parent.directory) as successor_session:
                        await self._exclude_data(successor_session, parent, offsets, directory)
                        handover = await fetch_handover(successor_session, parent.run)
                except RoundledgerError as error:
                    raise ConfigurationError(
                        "the exclusion is in this run's ledger, but the run was handed over, and a "
                        f"successor may still train on the data: {error}. Repeat the command once "
                        "that run serves, or exclude the data there and pass --skip-related-runs"
                    ) from error

    async def _exclude_data(
        self,
        session: Session,
        successor: Owner,
        old_offsets: dict[DatasetSpec, range],
        directory: RunDirectory | None,
    ) -> None:
        planner, manifest = TakedownPlanner(successor.directory, session), successor.run.manifest
        planner.requires_documents = False  # The owner may have deleted them from its files.
        new_offsets, byte_ranges = await _fetch_dataset_offsets(session, successor), []
        for spec in old_offsets.keys() & new_offsets:
            shift = new_offsets[spec].start - old_offsets[spec].start
            contained = (item for item in self.byte_ranges if item.start in old_offsets[spec])
            byte_ranges += [range(item.start + shift, item.stop + shift) for item in contained]
        ranges = await planner.locate_chunks(byte_ranges, self.document_paths, self.text_field)
        if new_ranges := await planner.select_new_ranges(ranges):
            await issue_actions(session, successor, [build_exclusion(manifest.recipe, new_ranges)])
        record = DocumentRecord(ranges, [*self.fingerprints, *planner.fingerprints], ())
        if directory and ranges:  # `restore` takes an exclusion that its ledger lacks from these.
            save_documents(directory.owner_path, record)
            save_applied_ranges(directory.owner_path, ranges)
        await upload_records(session, manifest, seal_records(successor, [record]))
        name = f"run {successor.run.run_id.hex()}"
        if len(byte_ranges) < len(self.byte_ranges):
            raise ConfigurationError(f"{name} has another dataset, in which --bytes means nothing")
        chunk_count = sum(item.stop - item.start for item in ranges)
        self.report_note(
            f"The successor, {name}, has the data in {chunk_count} chunks"
            + (", which are excluded. Run `data remove` there too." if ranges else ".")
        )
        if ranges and not directory:
            self.report_note(
                f"Not recorded in the owner/ of {name}, whose directory is unknown. Repeat `data "
                "exclude` there, or a `restore` from an earlier backup loses the exclusion."
            )


def save_successor_path(directory: RunDirectory, successor: RunDirectory) -> None:
    with suppress(RoundledgerError, OSError):  # Without the file, `data exclude` prints a note.
        write_file(directory.successor_record_path, os.fsencode(successor.path.resolve()))


def _find_successor_directory(directory: RunDirectory, successor: Owner) -> RunDirectory | None:
    """Return None if the directory of `successor` has moved, or is on another machine."""
    with suppress(RoundledgerError, OSError):
        found = RunDirectory(Path(os.fsdecode(directory.successor_record_path.read_bytes())))
        if found.read_run().run_id == successor.run.run_id and found.owner_path.is_dir():
            return found
    return None


async def _fetch_dataset_offsets(session: Session, owner: Owner) -> dict[DatasetSpec, range]:
    added = list_added_specs((await Reader(session).fetch_takedowns()).training)
    specs = enumerate((owner.run.manifest.recipe.dataset, *added))
    return {spec: get_byte_offsets(index, spec) for index, spec in specs}


async def _create_owner(parent: Owner, handover: HandOver, root: Path) -> Owner:
    """Write a run directory for the run at the URLs of `handover`, below `root`."""
    revoked, system_roots = parent.directory.read_revocations(), handover.system_roots
    async with connect_run(
        handover.replica_urls, parent.key.public_key, system_roots=system_roots, revoked=revoked
    ) as connection:
        if not await is_descendant_of(connection, parent.run.run_id):
            raise VerificationError(f"the run at {connection.reached_url} is no successor")
    directory = RunDirectory(root / connection.run.run_id.hex())
    write_manifest(directory.path, connection.run)
    ClusterUrls(1, system_roots, connection.published_urls).write(directory.urls_path)
    directory.revoke_certificates(revoked)
    create_owner_directory(directory.owner_path, parent.get_seed(), 0, 0)
    directory.shards_path.symlink_to(parent.directory.shards_path.absolute())  # Spares downloads.
    return Owner(directory.path)
