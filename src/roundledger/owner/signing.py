"""What the owner's key signs, offline, after the manifest: invites and orders."""

import secrets
import time
import unicodedata
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import fields

from roundledger.client.invitation import Invitation
from roundledger.client.state_directory import find_state_home
from roundledger.network.certificates import RunAuthority
from roundledger.network.tls import CertificateId, normalize_url
from roundledger.owner.directory import RunDirectory
from roundledger.protocol.api.fingerprints import SealedFingerprints
from roundledger.protocol.digests import hash_values
from roundledger.protocol.encoding import MAX_INTEGER, Record, Unsigned, encode
from roundledger.protocol.enrollment import Invite
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Run
from roundledger.protocol.order_authorization import (
    AuthorizedOrder,
    authorize_order,
    compute_authorized_number,
    split_authorization,
)
from roundledger.protocol.orders import (
    Action,
    Order,
    Pardon,
    Reinstate,
    ReplaceBeacon,
    ReplaceReplicaKey,
    Revoke,
)
from roundledger.protocol.recipe import ProgramSpec
from roundledger.protocol.signatures import (
    KEY_SEED_BYTES,
    KeySeed,
    Signed,
    SigningKey,
    verify_signature,
)
from roundledger.server.config import read_key_file, write_key_file
from roundledger.storage.disk import FileDisk, lock_directory
from roundledger.storage.local_files import (
    MAX_RECORD_FILE_BYTES,
    read_record_file,
    write_record_file,
)

MAX_OPERATOR_CHARACTERS = 200
MAX_INVITES_PER_CALL = 100_000
# Nothing records the unredeemed invites after a backup, so a restore skips more than those. The
# random part separates two restores of one backup.
MIN_SKIPPED_INVITES, MAX_SKIPPED_INVITES = 100_000, 10_000_000
MAX_RESERVATION_ATTEMPTS = 100
# Keeps an order below the size limit of a request.
MAX_PARTICIPANTS_PER_ORDER = 10_000
_KEY_FILE = "owner.key"
_COUNTERS_FILE = "counters.bin"
_ORIGINAL_NUMBERS_FILE = "original-numbers.bin"
_NumberKind = Literal["order-number", "key-generation"]
_SecretAction = ReplaceReplicaKey | ReplaceBeacon
# Returns the first free participant index if it refuses the range, or else None.
_IndexReserver = Callable[[range], int | None]


class _Counters(Record, frozen=True):
    invite_count: Unsigned
    order_count: Unsigned


class _InviteCount(Record, frozen=True):
    invite_count: Unsigned = 0
    # The inode and change time of the counters file. A copy or a restored backup has others.
    counters_identity: str = ""


class _OrderFile(Record, frozen=True):
    orders: tuple[AuthorizedOrder, ...]
    # The directory from which the file is submitted may lack these.
    revoked_certificates: tuple[CertificateId, ...] = ()
    fingerprints: tuple[Signed[SealedFingerprints], ...] = ()


def generate_seed() -> KeySeed:
    return secrets.token_bytes(KEY_SEED_BYTES)


def create_owner_directory(path: Path, seed: KeySeed, invite_count: int, order_count: int) -> None:
    path.mkdir(mode=0o700)
    write_key_file(path / _KEY_FILE, seed)
    write_record_file(path / _COUNTERS_FILE, "counters", _Counters(invite_count, order_count))
    record = _InviteCount(invite_count, _identify_file(path / _COUNTERS_FILE))
    write_record_file(RunDirectory(path.parent).invite_count_path, "invite-count", record)


def _identify_file(path: Path) -> str:
    status = path.stat()
    return f"{status.st_ino}:{status.st_ctime_ns}"


def _read_invite_count(path: Path) -> _InviteCount:
    with suppress(RoundledgerError):
        return read_record_file(path, "invite-count", _InviteCount)
    return _InviteCount()


def _draw_skipped_count(program: ProgramSpec) -> int:
    """A harmless copy looks like a restore, so a skip must not change the data that hosts read."""
    if program.name not in ("decoder", "synthetic"):
        return 0
    step = program.settings.get("shard_count", 1)
    first_count = MIN_SKIPPED_INVITES + -MIN_SKIPPED_INVITES % step
    return secrets.choice(range(first_count, MAX_SKIPPED_INVITES, step))


class Owner:
    """The holder of the owner's key of the run directory `path`."""

    def __init__(self, path: Path) -> None:
        self.directory = RunDirectory(path)
        self.run = self.directory.read_run()
        self._counters_path = self.directory.owner_path / _COUNTERS_FILE
        key_path = self.directory.owner_path / _KEY_FILE
        self._seed = read_key_file(key_path)
        self.key = SigningKey(self._seed)
        if self.key.public_key != self.run.manifest.owner_key:
            raise ConfigurationError(f"{key_path} is not the key that signed this run's manifest")
        state_home, name = find_state_home(), f"{self.run.run_id.hex()[:16]}.invite-count"
        self._external_count_path = state_home / name if state_home else None

    def create_invitations(
        self,
        count: int,
        *,
        is_host: bool = True,
        is_auditor: bool = False,
        operator: str | None = None,
        reserve_indexes: _IndexReserver | None = None,
    ) -> list[Invitation]:
        """Return invitations for the next `count` participant indexes, which start at 0."""
        if not 0 <= count <= MAX_INVITES_PER_CALL:
            raise ConfigurationError(f"{count=} is not in 0..{MAX_INVITES_PER_CALL}")
        if not is_host and not is_auditor:
            raise ConfigurationError("an invite needs the host role, the auditor role or both")
        cluster, replica_names = self.directory.read_urls(), self.run.manifest.list_replica_names()
        if missing_names := [name for name in replica_names if name not in cluster.urls]:
            raise ConfigurationError(f"{self.directory.urls_path} has no URL of {missing_names[0]}")
        replica_urls = tuple(normalize_url(cluster.urls[name]) for name in replica_names)
        operator_seed = None if operator is None else self._derive_invite_seed(operator)
        counters = self._advance_counters(invite_count=count, reserve_indexes=reserve_indexes)
        first_index = counters.invite_count - count
        invitations = []
        for participant_index in range(first_index, first_index + count):
            seed = operator_seed or generate_seed()
            invite = Invite(
                ParticipantIndex(participant_index),
                is_host,
                is_auditor,
                SigningKey(seed).public_key,
            )
            invitations.append(
                Invitation(
                    replica_urls,
                    self.run.run_id,
                    self.key.public_key,
                    self.key.sign(self.run.run_id, invite),
                    seed,
                    cluster.own_certificates,
                )
            )
        return invitations

    def sign_order(self, action: Action, original_number: int | None = None) -> AuthorizedOrder:
        """Sign the next order. The ledger refuses an order once a later one is applied.

        `original_number` is the number under which `action` was first signed.
        """
        if isinstance(action, Revoke | Reinstate | Pardon):
            self._check_participants(action.participant_indexes)
        for field in fields(action):
            try:
                msgspec.convert(getattr(action, field.name), field.type)
            except msgspec.ValidationError as error:
                raise ConfigurationError(
                    f"the order's {field.name} is not valid: {error}"
                ) from error
        sequence_number = self._advance_counters(signs_order=True).order_count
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
        FileDisk(self.directory.owner_path).delete_file(self._get_unconfirmed_path(action).name)

    def list_unconfirmed_orders(self) -> list[Signed[Order]]:
        orders: list[Signed[Order]] = []
        for path in sorted(self.directory.owner_path.glob("unconfirmed-*.order")):
            try:
                orders += read_order_file(path, self.run)
            except ConfigurationError:
                if path.exists():  # Otherwise a concurrent command has confirmed it.
                    raise
        return orders

    def skip_used_numbers(self, invite_count: int, order_count: int) -> None:
        """Catch up with the ledger, after the counters were restored from a backup."""
        self._advance_counters(used=_Counters(invite_count, order_count))

    def raise_invite_count(self, invite_count: int) -> None:
        """Continue after the invites that another copy of this directory has issued."""
        self._advance_counters(min_index=invite_count)

    def lock_files(self) -> AbstractContextManager[object]:
        """Exclude other commands that change the run directory. Signing takes this lock too."""
        return lock_directory(self.directory.owner_path, is_blocking=True)

    def check_counters(self) -> None:
        """Raise unless the counters can be read and written."""
        self._advance_counters()

    def may_be_restored(self) -> bool:
        """Return whether the counters were copied or restored since they last met the ledger's."""
        record = _read_invite_count(self.directory.invite_count_path)
        return record.counters_identity != _identify_file(self._counters_path)

    def get_seed(self) -> KeySeed:
        return self._seed

    def count_invites(self) -> int:
        return self._read_counters().invite_count

    def save_invite_count(self) -> None:
        """Copy the count to the user's state directory, which a restore of the run leaves alone."""
        if path := self._external_count_path:
            with suppress(RoundledgerError, OSError), self.lock_files():
                write_record_file(path, "invite-count", _InviteCount(self.count_invites()))

    def save_number(self, kind: _NumberKind, number: int) -> None:
        """Do the same for a number from the clock, which may have been ahead."""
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
        name = hash_values("unconfirmed", action).hex()[:16]
        return self.directory.owner_path / f"unconfirmed-{name}.order"

    def _derive_invite_seed(self, operator: str) -> KeySeed:
        """The ledger recognizes one operator's invites by their shared key."""
        if not self.run.manifest.policy.draws_at_acceptance:
            raise ConfigurationError("a version 1 run cannot tell operators apart")
        name = " ".join(unicodedata.normalize("NFKC", operator).casefold().split())
        if not (0 < len(name) <= MAX_OPERATOR_CHARACTERS and name.isprintable()):
            raise ConfigurationError(
                f"operator must be 1 to {MAX_OPERATOR_CHARACTERS} printable characters"
            )
        # Not bound to the run id, because a successor inherits the invites of this run.
        return hash_values("operator", self._seed, name)

    def _check_participants(self, participant_indexes: Sequence[ParticipantIndex]) -> None:
        if len(participant_indexes) > MAX_PARTICIPANTS_PER_ORDER:
            raise ConfigurationError(
                f"the order names {len(participant_indexes)} participants; "
                f"the limit is {MAX_PARTICIPANTS_PER_ORDER}"
            )
        invite_count = self._read_counters().invite_count
        for index in participant_indexes:
            if not 0 <= index < invite_count:
                raise ConfigurationError(
                    f"participant {index} was never invited; {invite_count} invites exist, "
                    "numbered from 0"
                )

    def _read_counters(self) -> _Counters:
        stored = read_record_file(self._counters_path, "counters", _Counters)
        paths = filter(None, (self.directory.invite_count_path, self._external_count_path))
        counts = (_read_invite_count(path).invite_count for path in paths)
        order_count = max(stored.order_count, self.read_saved_number("order-number"))
        return _Counters(max(stored.invite_count, *counts), order_count)

    def _is_invite_count_original(self) -> bool:
        with suppress(RoundledgerError, OSError):
            identity = read_record_file(self.directory.invite_identity_path, "identity", str)
            return identity == _identify_file(self.directory.invite_count_path)
        return False

    def _reserve_range(self, first_index: int, count: int, reserve_indexes: _IndexReserver) -> int:
        """Return the start of `count` reserved indexes, which is at least `first_index`."""
        for _ in range(MAX_RESERVATION_ATTEMPTS):
            if (free_index := reserve_indexes(range(first_index, first_index + count))) is None:
                return first_index
            skipped_count = _draw_skipped_count(self.run.manifest.recipe.program)
            first_index = max(first_index, free_index) + skipped_count
        raise ConfigurationError(
            f"the replicas refused {MAX_RESERVATION_ATTEMPTS} ranges of participant indexes; "
            "repeat the command once no other copy of this directory runs `invite`"
        )

    def _advance_counters(
        self,
        *,
        invite_count: int = 0,
        min_index: int = 0,
        signs_order: bool = False,
        used: _Counters | None = None,
        reserve_indexes: _IndexReserver | None = None,
    ) -> _Counters:
        """Return the new counters once they are durable. `used` has the numbers of the ledger."""
        directory = self.directory
        with self.lock_files():
            stored, may_be_restored = self._read_counters(), self.may_be_restored()
            next_index = max(stored.invite_count, min_index, used.invite_count if used else 0)
            is_copied = may_be_restored and not self._is_invite_count_original()
            if is_copied or next_index > stored.invite_count:
                next_index += _draw_skipped_count(self.run.manifest.recipe.program)
            if reserve_indexes:
                next_index = self._reserve_range(next_index, invite_count, reserve_indexes)
            last_number = max(stored.order_count, used.order_count if used else 0)
            if signs_order:
                # A restore can leave no trace, and the order files from before it stay valid.
                last_number = compute_authorized_number(max(last_number, time.time_ns() // 1000))
                if last_number > MAX_INTEGER:
                    raise ConfigurationError(
                        f"order number {last_number} exceeds {MAX_INTEGER}; correct the clock"
                    )
            new = _Counters(next_index + invite_count, last_number)
            write_record_file(self._counters_path, "counters", new)
            identity = _identify_file(self._counters_path) if used or not may_be_restored else ""
            record = _InviteCount(new.invite_count, identity)
            write_record_file(directory.invite_count_path, "invite-count", record)
            identity = _identify_file(directory.invite_count_path)
            write_record_file(directory.invite_identity_path, "identity", identity)
        return new


def write_order_file(
    path: Path,
    orders: Sequence[Signed[Order]],
    revoked: frozenset[CertificateId] = frozenset(),
    fingerprints: Sequence[Signed[SealedFingerprints]] = (),
) -> None:
    records = tuple(AuthorizedOrder(order.body, order.signature) for order in orders)
    content = _OrderFile(records, tuple(sorted(revoked)), tuple(fingerprints))
    if len(encode(content)) > MAX_RECORD_FILE_BYTES - 1024:
        raise ConfigurationError(
            f"{path} would exceed {MAX_RECORD_FILE_BYTES} bytes; name fewer documents per order"
        )
    write_record_file(path, "orders", content)


def read_order_fingerprints(path: Path) -> tuple[Signed[SealedFingerprints], ...]:
    return read_record_file(path, "orders", _OrderFile).fingerprints


def read_order_revocations(path: Path) -> frozenset[CertificateId]:
    return frozenset(read_record_file(path, "orders", _OrderFile).revoked_certificates)


def read_order_file(path: Path, run: Run) -> tuple[Signed[Order], ...]:
    orders = read_record_file(path, "orders", _OrderFile).orders
    for order in orders:
        verify_signature(run.run_id, split_authorization(order)[0], run.manifest.owner_key)
    return orders
