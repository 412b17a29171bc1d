"""Stores the key generations that a volunteer has seen, so that a restart forgets no rotation."""

from contextlib import suppress
from pathlib import Path

from roundledger.network.tls import get_seen_generations
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Unsigned
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.signatures import PublicKey, Signed, Statement, verify_signature
from roundledger.storage.local_files import read_record_file, write_record_file

_FILE_KIND = "key-generations"


class KeyGeneration(Statement, frozen=True):
    """The owner has replaced the run's certificates of lower generations. No ledger holds it."""

    DOMAIN = "key-generation"

    generation: Unsigned


def record_generation(signed: Signed[KeyGeneration], run_id: Digest, owner_key: PublicKey) -> None:
    """Make this process refuse the run's earlier certificates, before it has reached any node."""
    from roundledger.network.certificates import format_authority_name

    generation = verify_signature(run_id, signed, owner_key).generation
    seen, authority_name = get_seen_generations(owner_key), format_authority_name(run_id)
    seen[authority_name] = max(generation, seen.get(authority_name, 0))


def synchronize_generations(state_directory: Path, owner_key: PublicKey) -> None:
    """Raise the file's generations and this process's to the higher of both."""
    path, seen = (
        state_directory / f"{owner_key.hex()[:16]}.generations",
        get_seen_generations(owner_key),
    )
    saved: dict[str, int] = {}
    with suppress(RoundledgerError):
        saved = read_record_file(path, _FILE_KIND, dict[str, int])
    for authority_name, generation in saved.items():
        if generation > seen.get(authority_name, 0):
            seen[authority_name] = generation
    if seen != saved:
        with suppress(RoundledgerError, OSError):
            write_record_file(path, _FILE_KIND, dict(seen))
