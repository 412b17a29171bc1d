"""The token of a sign-up link: everything needed to find and trust a run, and to ask to join it."""

from msgspec.structs import replace

from roundledger.client.calls.fallback_urls import normalize_replica_url
from roundledger.client.calls.key_generations import KeyGeneration, record_generation
from roundledger.client.enrollment.invitation import Invitation, decode_token, encode_token
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Record, decode
from roundledger.protocol.enrollment import Invite, SignUpLink, build_link_invite
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.signatures import KeySeed, PublicKey, Signed, SigningKey, verify_signature


class PartySeeds(Record, frozen=True):
    """The secret halves of `Party`."""

    link_seed: KeySeed
    operator_seed: KeySeed


class LinkToken(Record, frozen=True):
    """It is a secret if it has `party_seeds`."""

    # In order of replica index.
    replica_urls: tuple[str, ...]
    run_id: Digest
    owner_key: PublicKey
    # See `ServerTrust.system_roots`.
    system_roots: bool
    link: Signed[SignUpLink]
    party_seeds: PartySeeds | None

    def __repr__(self) -> str:
        return f"LinkToken({self.link.body.name})"

    def build_invite(self, public_key: PublicKey) -> Invite:
        return build_link_invite(self.link, self.run_id, self.owner_key, public_key)

    def issue_invitation(self, public_key: PublicKey) -> Invitation | None:
        """Return None if only the owner can sign it."""
        if (seeds := self.party_seeds) is None:
            return None
        invite = SigningKey(seeds.link_seed).sign(self.run_id, self.build_invite(public_key))
        terms = self.replica_urls, self.run_id, self.owner_key
        return Invitation(*terms, invite, seeds.operator_seed, self.system_roots)


def format_link_token(token: LinkToken, generation: Signed[KeyGeneration] | None = None) -> str:
    return encode_token(token, generation, is_link=True)


def parse_link_token(text: str) -> LinkToken | None:
    """Decode and verify a pasted token. Return None for that of an invite."""
    is_link, payload, generation = decode_token(text)
    if not is_link:
        return None
    try:
        token = decode(payload, LinkToken)
        verify_signature(token.run_id, token.link, token.owner_key)
        if generation:
            record_generation(generation, token.run_id, token.owner_key)
    except VerificationError as error:
        raise ConfigurationError(f"the sign-up link is not valid: {error}") from error
    return replace(token, replica_urls=tuple(map(normalize_replica_url, token.replica_urls)))
