"""What the owner's key signs, offline, after the manifest: invites, links and orders."""

import secrets
import time
import unicodedata
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, suppress
from itertools import chain
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec.structs import astuple, fields, replace

from roundledger.client.calls.fallback_urls import attach_fallback_urls
from roundledger.client.enrollment.invitation import Invitation
from roundledger.client.enrollment.link_tokens import LinkToken, PartySeeds
from roundledger.client.local.state_directory import find_state_home
from roundledger.network.certificates import RunAuthority
from roundledger.network.tls import CertificateId, normalize_url
from roundledger.owner.directory import RunDirectory
from roundledger.protocol.api.fingerprints import SealedFingerprints
from roundledger.protocol.digests import hash_values
from roundledger.protocol.encoding import MAX_INTEGER, Record, Unsigned, encode
from roundledger.protocol.enrollment import (
    INVITE_ID_RANDOM_BYTES,
    Invite,
    InviteHolder,
    Party,
    SignUpLink,
    build_invite_id,
    build_link_id,
)
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Run
from roundledger.protocol.order_authorization import (
    MIN_AUTHORIZED_NUMBER,
    AuthorizedOrder,
    authorize_order,
    normalize_order,
)
from roundledger.protocol.orders import (
    Action,
    Order,
    Pardon,
    Reinstate,
    ReinstateInvites,
    ReplaceBeacon,
    ReplaceReplicaKey,
    Revoke,
    RevokeInvites,
)
from roundledger.protocol.signatures import (
    KEY_SEED_BYTES,
    KeySeed,
    Signed,
    SigningKey,
    verify_signature,
)
from roundledger.protocol.upload_credentials import OWNER_INDEX, format_credential
from roundledger.server.config import read_key_file, write_key_file
from roundledger.storage.disk import FileDisk, MissingFileError, lock_directory
from roundledger.storage.local_files import (
    MAX_RECORD_FILE_BYTES,
    read_record_file,
    write_record_file,
)

MAX_OPERATOR_CHARACTERS = 200
MAX_INVITES_PER_CALL = 100_000
# Keeps an order below the size limit of a request.
MAX_PARTICIPANTS_PER_ORDER = 10_000
_KEY_FILE = "owner.key"
_COUNTERS_FILE = "counters.bin"
_ORIGINAL_NUMBERS_FILE = "original-numbers.bin"
_NumberKind = Literal["order-number", "key-generation"]
_SecretAction = ReplaceReplicaKey | ReplaceBeacon


class _Counters(Record, frozen=True):
    # Above every index that an invite names, and every one that this directory has seen enrolled.
    invite_count: Unsigned
    last_order_number: Unsigned


class _InviteCount(Record, frozen=True):
    """Releases 0.2.0 and 0.3.0 kept this copy of the count outside `owner/`."""

    invite_count: Unsigned = 0
    counters_identity: str = ""


class _OrderFile(Record, frozen=True):
    orders: tuple[AuthorizedOrder, ...]
    # The directory from which the file is submitted may lack these.
    revoked_certificates: tuple[CertificateId, ...] = ()
    fingerprints: tuple[Signed[SealedFingerprints], ...] = ()
    # The owner's upload credential, without which slow senders can delay a large order.
    credential: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{0,400}\Z")] = ""


def generate_seed() -> KeySeed:
    return secrets.token_bytes(KEY_SEED_BYTES)


def create_owner_directory(
    path: Path, seed: KeySeed, invite_count: int, last_order_number: int
) -> None:
    path.mkdir(mode=0o700)
    write_key_file(path / _KEY_FILE, seed)
    write_record_file(path / _COUNTERS_FILE, "counters", _Counters(invite_count, last_order_number))


def _read_invite_count(path: Path) -> _InviteCount:
    with suppress(RoundledgerError):
        return read_record_file(path, "invite-count", _InviteCount)
    return _InviteCount()


def _format_order_name(stage: str, action: Action) -> str:
    return f"{stage}-{hash_values('unconfirmed', action).hex()[:16]}.order"


class Owner:
    """The holder of the owner's key of the run directory `path`."""

    def __init__(self, path: Path) -> None:
        self.directory = RunDirectory(path)
        self.run = self.directory.read_run()
        self._counters_path = self.directory.owner_path / _COUNTERS_FILE
        self.key_path = key_path = self.directory.owner_path / _KEY_FILE
        self._seed = read_key_file(key_path)
        self.key = SigningKey(self._seed)
        if self.key.public_key != self.run.manifest.owner_key:
            raise ConfigurationError(f"{key_path} is not the key that signed this run's manifest")
        state_home, name = find_state_home(), f"{self.run.run_id.hex()[:16]}.invite-count"
        self._external_count_path = state_home / name if state_home else None

    def issue_invitations(
        self,
        count: int,
        *,
        is_host: bool = True,
        is_auditor: bool = False,
        operator: str | None = None,
    ) -> list[Invitation]:
        """Return invitations with random ids. The ledger assigns each index at its enrollment."""
        sign_invitation = self._prepare_invitations(count, is_host, is_auditor, operator)
        min_index = ParticipantIndex(self.count_invites())
        random_ids = (secrets.token_bytes(INVITE_ID_RANDOM_BYTES) for _ in range(count))
        invite_ids = (build_invite_id(self.key.public_key, item) for item in random_ids)
        # After a hand-over, an invite serves only to check this run's rounds.
        run_id = None if self.directory.handover_marker_path.exists() else self.run.run_id
        holders = (
            InviteHolder(invite_id=i, min_index=min_index, run_id=run_id) for i in invite_ids
        )
        urls = self._read_token_urls()
        return [replace(sign_invitation(holder), replica_urls=urls) for holder in holders]

    def issue_link(
        self,
        quota: int,
        expiry_seconds: int,
        *,
        is_host: bool = True,
        is_auditor: bool = False,
        operator: str | None = None,
    ) -> LinkToken:
        """Return a sign-up link. Its keys need no approval if it has an `operator`."""
        seeds = party = None
        if operator is not None:
            seeds = PartySeeds(generate_seed(), self._derive_invite_seed(operator))
            party = Party(*(SigningKey(seed).public_key for seed in astuple(seeds)))
        owner_key, run_id = self.key.public_key, self.run.run_id
        link = SignUpLink(
            expiry_seconds=expiry_seconds,
            is_auditor=is_auditor,
            is_host=is_host,
            link_id=build_link_id(owner_key, secrets.token_bytes(INVITE_ID_RANDOM_BYTES)),
            min_index=ParticipantIndex(self.count_invites()),
            party=party,
            quota=quota,
        )
        urls, system_roots = self._read_token_urls(), self.directory.read_urls().own_certificates
        return LinkToken(urls, run_id, owner_key, system_roots, self.key.sign(run_id, link), seeds)

    def create_invitations(
        self,
        count: int,
        *,
        is_host: bool = True,
        is_auditor: bool = False,
        operator: str | None = None,
    ) -> list[Invitation]:
        """Return invitations that name the next `count` indexes, for a scripted fleet.

        A copy of the directory repeats those indexes, so `roundledger invite` never uses this.
        """
        sign_invitation = self._prepare_invitations(count, is_host, is_auditor, operator)
        stop_index = self._advance_counters(invite_count=count).invite_count
        return [sign_invitation(ParticipantIndex(i)) for i in range(stop_index - count, stop_index)]

    def sign_order(self, action: Action, original_number: int | None = None) -> AuthorizedOrder:
        """Sign the next order. The ledger refuses an order once a later one is applied.

        `original_number` is the number under which `action` was first signed.
        """
        self._check_participants(action)
        for field in fields(action):
            try:
                msgspec.convert(getattr(action, field.name), field.type)
            except msgspec.ValidationError as error:
                raise ConfigurationError(
                    f"the order's {field.name} is not valid: {error}"
                ) from error
        sequence_number = self._advance_counters(signs_order=True).last_order_number
        if isinstance(action, _SecretAction):
            with self.lock_files():
                numbers = self.read_original_numbers()
                self._write_original_numbers(
                    numbers | {action: numbers.get(action) or original_number or sequence_number}
                )
        return authorize_order(self.key, self.run.run_id, Order(sequence_number, action))

    def read_original_numbers(self) -> dict[Action, int]:
        """Return the first number of each signed secret, which tells its age. 0 is unknown."""
        path = self.directory.owner_path / _ORIGINAL_NUMBERS_FILE
        if not path.exists():
            return {}
        return dict(read_record_file(path, "original-numbers", list[tuple[Action, int]]))

    def save_unconfirmed_order(self, order: Signed[Order]) -> None:
        """Keep `order` until its outcome is known, so that a repeated command sends it again."""
        write_order_file(self._get_unconfirmed_path(order.body.action), [order])

    def delete_unconfirmed_order(self, action: Action) -> None:
        for stage in "unconfirmed", "unreported":
            FileDisk(self.directory.owner_path).delete_file(_format_order_name(stage, action))

    def keep_unreported_order(self, action: Action) -> None:
        """The order is confirmed, but a repeated command must still find it."""
        names = (_format_order_name(stage, action) for stage in ("unconfirmed", "unreported"))
        with suppress(MissingFileError):  # An earlier command has renamed it.
            FileDisk(self.directory.owner_path).rename_file(*names)

    def list_unconfirmed_orders(self) -> list[Signed[Order]]:
        """Include those whose command has not reported the confirmation."""
        orders: list[Signed[Order]] = []
        patterns = "unconfirmed-*.order", "unreported-*.order"
        for path in sorted(chain(*map(self.directory.owner_path.glob, patterns))):
            try:
                orders += read_order_file(path, self.run)
            except ConfigurationError:
                if path.exists():  # Otherwise a concurrent command has confirmed it.
                    raise
        return orders

    def skip_used_numbers(self, invite_count: int, last_order_number: int) -> None:
        """Catch up with the ledger, after the counters were restored from a backup."""
        self._advance_counters(used=_Counters(invite_count, last_order_number))

    def lock_files(self) -> AbstractContextManager[object]:
        """Exclude other commands that change the run directory. Signing takes this lock too."""
        return lock_directory(self.directory.owner_path, is_blocking=True)

    def check_counters(self) -> None:
        """Raise unless the counters can be read and written."""
        self._advance_counters()

    def format_credential(self) -> str:
        return format_credential(self.run.run_id, OWNER_INDEX, self.key)

    def get_seed(self) -> KeySeed:
        return self._seed

    def count_invites(self) -> int:
        return self._read_counters().invite_count

    def save_number(self, kind: _NumberKind, number: int) -> None:
        """Keep a number from the clock, which may be ahead, outside the run directory."""
        if path := self._external_count_path:
            with suppress(RoundledgerError, OSError), self.lock_files():
                number = max(number, self.read_saved_number(kind))
                write_record_file(path.with_suffix(f".{kind}"), kind, number)

    def read_saved_number(self, kind: _NumberKind) -> int:
        if path := self._external_count_path:
            with suppress(RoundledgerError):
                return read_record_file(path.with_suffix(f".{kind}"), kind, int)
        return 0

    def create_authority(self, generation: int) -> RunAuthority:
        return RunAuthority(self.run.run_id, self._seed, generation)

    def _write_original_numbers(self, numbers: dict[Action, int]) -> None:
        path = self.directory.owner_path / _ORIGINAL_NUMBERS_FILE
        write_record_file(path, "original-numbers", list(numbers.items()))

    def _get_unconfirmed_path(self, action: Action) -> Path:
        return self.directory.owner_path / _format_order_name("unconfirmed", action)

    def _prepare_invitations(
        self, count: int, is_host: bool, is_auditor: bool, operator: str | None
    ) -> Callable[[ParticipantIndex | InviteHolder], Invitation]:
        """Check the arguments, and return the function that signs one invitation."""
        if not 0 <= count <= MAX_INVITES_PER_CALL:
            raise ConfigurationError(f"{count=} is not in 0..{MAX_INVITES_PER_CALL}")
        if not is_host and not is_auditor:
            raise ConfigurationError("an invite needs the host role, the auditor role or both")
        urls, system_roots = self._read_replica_urls()
        operator_seed = None if operator is None else self._derive_invite_seed(operator)

        def sign_invitation(holder: ParticipantIndex | InviteHolder) -> Invitation:
            seed, run_id = operator_seed or generate_seed(), self.run.run_id
            invite = Invite(holder, is_host, is_auditor, SigningKey(seed).public_key)
            signed, owner_key = self.key.sign(run_id, invite), self.key.public_key
            return Invitation(urls, run_id, owner_key, signed, seed, system_roots)

        return sign_invitation

    def _read_replica_urls(self) -> tuple[tuple[str, ...], bool]:
        """Return them, and whether they have publicly trusted certificates."""
        cluster, replica_names = self.directory.read_urls(), self.directory.read_nodes().voter_names
        if missing_names := [name for name in replica_names if name not in cluster.urls]:
            raise ConfigurationError(f"{self.directory.urls_path} has no URL of {missing_names[0]}")
        urls = tuple(normalize_url(cluster.urls[name]) for name in replica_names)
        return urls, cluster.own_certificates

    def _read_token_urls(self) -> tuple[str, ...]:
        return attach_fallback_urls(self._read_replica_urls()[0], self.directory.read_urls().urls)

    def _derive_invite_seed(self, operator: str) -> KeySeed:
        """The ledger recognizes one operator's invites by their shared key."""
        if not self.run.manifest.rules.draws_at_acceptance:
            raise ConfigurationError("a version 1 run cannot tell operators apart")
        name = " ".join(unicodedata.normalize("NFKC", operator).casefold().split())
        if not (0 < len(name) <= MAX_OPERATOR_CHARACTERS and name.isprintable()):
            raise ConfigurationError(
                f"operator must be 1 to {MAX_OPERATOR_CHARACTERS} printable characters"
            )
        # Not bound to the run id, because a successor inherits the invites of this run.
        return hash_values("operator", self._seed, name)

    def _check_participants(self, action: Action) -> None:
        if isinstance(action, RevokeInvites | ReinstateInvites):
            count = len(action.selection.invite_ids) + len(action.selection.participant_indexes)
        elif isinstance(action, Revoke | Reinstate | Pardon):
            count = len(action.participant_indexes)
        else:
            return
        if count > MAX_PARTICIPANTS_PER_ORDER:
            raise ConfigurationError(
                f"the order names {count} participants; the limit is {MAX_PARTICIPANTS_PER_ORDER}"
            )

    def _read_counters(self) -> _Counters:
        stored = read_record_file(self._counters_path, "counters", _Counters)
        paths = filter(None, (self.directory.invite_count_path, self._external_count_path))
        counts = (_read_invite_count(path).invite_count for path in paths)
        last_order_number = max(stored.last_order_number, self.read_saved_number("order-number"))
        return _Counters(max(stored.invite_count, *counts), last_order_number)

    def _advance_counters(
        self, *, invite_count: int = 0, signs_order: bool = False, used: _Counters | None = None
    ) -> _Counters:
        """Return the new counters once they are durable. `used` has the numbers of the ledger."""
        with self.lock_files():
            stored = self._read_counters()
            next_index = max(stored.invite_count, used.invite_count if used else 0)
            last_number = max(stored.last_order_number, used.last_order_number if used else 0)
            if signs_order:
                # A restore can leave no trace, and the order files from before it stay valid.
                last_number = max(last_number + 1, time.time_ns() // 1000, MIN_AUTHORIZED_NUMBER)
                if last_number > MAX_INTEGER:
                    raise ConfigurationError(
                        f"order number {last_number} exceeds {MAX_INTEGER}; correct the clock"
                    )
            new = _Counters(next_index + invite_count, last_number)
            write_record_file(self._counters_path, "counters", new)
        return new


def write_order_file(
    path: Path,
    orders: Sequence[Signed[Order]],
    revoked: frozenset[CertificateId] = frozenset(),
    fingerprints: Sequence[Signed[SealedFingerprints]] = (),
    credential: str = "",
) -> None:
    records = tuple(map(normalize_order, orders))
    content = _OrderFile(records, tuple(sorted(revoked)), tuple(fingerprints), credential)
    if len(encode(content)) > MAX_RECORD_FILE_BYTES - 1024:
        raise ConfigurationError(
            f"{path} would exceed {MAX_RECORD_FILE_BYTES} bytes; name fewer documents per order"
        )
    write_record_file(path, "orders", content, is_secret=True)


def read_order_fingerprints(path: Path) -> tuple[Signed[SealedFingerprints], ...]:
    return read_record_file(path, "orders", _OrderFile).fingerprints


def read_order_credential(path: Path) -> str:
    return read_record_file(path, "orders", _OrderFile).credential


def read_order_revocations(path: Path) -> frozenset[CertificateId]:
    return frozenset(read_record_file(path, "orders", _OrderFile).revoked_certificates)


def read_order_file(path: Path, run: Run) -> tuple[Signed[Order], ...]:
    stored = read_record_file(path, "orders", _OrderFile).orders
    orders = tuple(map(normalize_order, stored))
    for order in orders:
        verify_signature(run.run_id, order, run.manifest.owner_key)
    return orders
