"""Stores the key generations that a volunteer has seen, so that a restart forgets no rotation."""

from contextlib import suppress
from pathlib import Path

from roundledger.network.tls import get_seen_generations
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.signatures import PublicKey
from roundledger.storage.local_files import read_record_file, write_record_file

_FILE_KIND = "key-generations"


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
