"""The key generation that new invites and links carry."""

from roundledger.client.calls.key_generations import KeyGeneration
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.servers.credentials import read_key_generation
from roundledger.protocol.signatures import Signed


def sign_key_generation(owner: Owner) -> Signed[KeyGeneration] | None:
    """Return None until `amend keys` has replaced a certificate, so that older releases read it."""
    if not owner.directory.read_revocations():
        return None
    generation = read_key_generation(owner.directory)
    return owner.key.sign(owner.run.run_id, KeyGeneration(generation)) if generation else None
