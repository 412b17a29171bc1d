"""Requires that a majority of the named witnesses has cosigned a checkpoint."""

import asyncio
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import product
from pathlib import Path
from typing import cast

from roundledger.concurrency import TaskScope
from roundledger.network.http_transport import HttpTransport
from roundledger.network.tls import ServerTrust, normalize_url
from roundledger.protocol.errors import ConfigurationError, ForkError
from roundledger.protocol.manifest import Run, compute_majority
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import Transport
from roundledger.protocol.witnessing import (
    GET_COSIGNATURE,
    MAX_NOTE_CHARACTERS,
    CosignatureRead,
    CosignatureReply,
    Witness,
    format_note_text,
    parse_witnesses,
)
from roundledger.storage.local_files import read_file, write_file
from roundledger.verify.evidence.certificates import VerifiedCertificate
from roundledger.verify.reporting import require_regular_file

# Hidden, like every file of a checkpoint that the run did not certify.
NOTE_NAME = ".cosignatures"
TIMEOUT_MS = 10_000


class UnwitnessedError(UnavailableError):
    # The latest earlier round that a majority claims to have cosigned, or 0.
    witnessed_round = 0


@dataclass(frozen=True)
class WitnessPolicy:
    # The user's. With `uses_owner_witnesses`, each of the two lists needs its own majority.
    witnesses: tuple[Witness, ...] = ()
    uses_owner_witnesses: bool = False

    def __bool__(self) -> bool:
        return bool(self.witnesses) or self.uses_owner_witnesses

    def list_groups(self, run: Run) -> list[tuple[Witness, ...]]:
        groups = [self.witnesses] if self.witnesses else []
        if self.uses_owner_witnesses:
            if not (texts := run.manifest.extensions.witnesses):
                raise ConfigurationError("the run's manifest names no witnesses; pass --witness")
            groups.append(parse_witnesses(texts))
        return groups


def parse_witness_policy(texts: Sequence[str], uses_owner_witnesses: bool = False) -> WitnessPolicy:
    witnesses = parse_witnesses(tuple(texts))
    for url in filter(None, (item.url for item in witnesses)):
        normalize_url(url)
    return WitnessPolicy(witnesses, uses_owner_witnesses)


@dataclass
class _Tally:
    """The answers of one list of witnesses about one checkpoint."""

    witnesses: Sequence[Witness]
    certificate: VerifiedCertificate
    lines: dict[Witness, str] = field(default_factory=dict)
    contradicting_names: list[str] = field(default_factory=list)
    # A witness that claims a later round without cosigning this one has no earlier one either.
    last_rounds: dict[Witness, int] = field(default_factory=dict)
    errors: list[str] = field(default_factory=list)

    @property
    def has_majority(self) -> bool:
        return len(self.lines) >= compute_majority(len(self.witnesses))

    def add_note(self, witness: Witness, note: str) -> None:
        if line := witness.find_signature(note, _format_text(self.certificate)):
            self.lines[witness] = line

    def add_reply(self, witness: Witness, reply: CosignatureReply) -> None:
        self.add_note(witness, note := reply.note or "")
        number = self.certificate.finalization.round_number
        if reply.last_round < number:
            self.last_rounds[witness] = max(reply.last_round, self.last_rounds.get(witness, 0))
        subject = self.certificate.run.run_id, number
        if witness not in self.lines and witness.find_signed_digest(note, *subject):
            self.contradicting_names.append(witness.name)

    def require_majority(self) -> None:
        if self.has_majority:
            return
        number = self.certificate.finalization.round_number
        if names := self.contradicting_names:
            raise ForkError(
                f"{', '.join(sorted(set(names)))} cosigned another checkpoint of round {number}"
            )
        majority = compute_majority(len(self.witnesses))
        silent_names = (item.name for item in self.witnesses if item not in self.lines)
        error = UnwitnessedError(
            f"{len(self.lines)} of {len(self.witnesses)} witnesses cosigned round {number}, and "
            f"{majority} must; no cosignature came from {', '.join(silent_names)}"
            + "".join(f"; {text}" for text in sorted(self.errors))
        )
        last_rounds = self.last_rounds | dict.fromkeys(self.lines, number)
        error.witnessed_round = [*sorted(last_rounds.values(), reverse=True), *[0] * majority][
            majority - 1
        ]
        raise error


def _format_text(certificate: VerifiedCertificate) -> str:
    finalization = certificate.finalization
    digest = finalization.checkpoint.compute_digest()
    return format_note_text(certificate.run.run_id, finalization.round_number, digest)


async def fetch_note(
    certificate: VerifiedCertificate, policy: WitnessPolicy, stored_note: str = ""
) -> str:
    """Return a signed note with enough cosignatures. Those of `stored_note` need no request."""
    groups = policy.list_groups(certificate.run)
    # A witness can be in both lists, and have moved since the manifest was signed.
    witnesses = dict.fromkeys(item for group in groups for item in group if item.url)
    urls = {_get_name(item): cast(str, item.url) for item in witnesses}
    trust = ServerTrust(certificate.run.manifest.owner_key, system_roots=True)
    async with HttpTransport(urls, trust) as transport:
        lines = [
            line
            for group in groups
            for line in await collect_cosignatures(
                transport, certificate, group, stored_note, witnesses
            )
        ]
    return f"{_format_text(certificate)}\n{''.join(dict.fromkeys(lines))}"


def _get_name(witness: Witness) -> str:
    return f"{witness.name} at {witness.url}"


async def collect_cosignatures(
    transport: Transport,
    certificate: VerifiedCertificate,
    witnesses: Sequence[Witness],
    stored_note: str,
    addresses: Iterable[Witness],
) -> list[str]:
    """Return the signature lines of a majority, without waiting for the other witnesses.

    Each witness is asked at the URL of every one of `addresses` that has its key.
    """
    tally = _Tally(witnesses, certificate)
    request = CosignatureRead(certificate.run.run_id, certificate.finalization.round_number)

    async def ask_witness(witness: Witness, name: str) -> None:
        try:
            async with asyncio.timeout(TIMEOUT_MS / 1000):
                reply = await transport.call(name, GET_COSIGNATURE, request, timeout_ms=TIMEOUT_MS)
        except RequestError as error:
            tally.errors.append(f"{witness.name}: {error}")
        except TimeoutError:
            tally.errors.append(f"{name} did not answer within {TIMEOUT_MS} ms")
        else:
            tally.add_reply(witness, reply)

    for witness in witnesses:
        tally.add_note(witness, stored_note)
    async with TaskScope() as scope:
        tasks = {
            scope.create_task(ask_witness(witness, _get_name(address)))
            for witness, address in product(witnesses, addresses)
            if witness.key_id == address.key_id and not tally.has_majority
        }
        while tasks and not tally.has_majority:
            _, tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    tally.require_majority()
    return [tally.lines[item] for item in witnesses if item in tally.lines]


def write_note(directory: Path, note: str) -> None:
    write_file(directory / NOTE_NAME, note.encode())


def read_note(checkpoint_path: Path) -> str:
    """Return the unverified note beside a checkpoint, or an empty string."""
    path = (checkpoint_path if checkpoint_path.is_dir() else checkpoint_path.parent) / NOTE_NAME
    if not require_regular_file(path).exists():
        return ""
    return read_file(path, MAX_NOTE_CHARACTERS).decode(errors="replace")
