"""The participants that a successor inherits, and the invites that it keeps for them."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import count
from typing import TypeVar

from msgspec.structs import replace

from roundledger.client.calls.session import Session
from roundledger.concurrency import run_concurrently
from roundledger.owner.directory import RunDirectory
from roundledger.owner.ordering.signing import Owner
from roundledger.protocol.api.admission import GET_INHERITANCE, OwnerProof, OwnerRead
from roundledger.protocol.api.browsing import LIST_PARTICIPANTS, PageRead
from roundledger.protocol.api.ownership import InheritedInvite
from roundledger.protocol.api.reads import READ_ENTRIES, EntriesRead, ParticipantReply
from roundledger.protocol.encoding import decode
from roundledger.protocol.enrollment import Enrollment, Invite, verify_enrollment
from roundledger.protocol.entries import Enroll, Entry
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.inheritance import (
    MAX_INHERITED_KEYS,
    AncestorKey,
    Inherit,
    Inheritance,
    convert_credit,
)
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import (
    Action,
    Order,
    Probation,
    Reinstate,
    ReinstateInvites,
    Revoke,
    RevokeInvites,
)
from roundledger.protocol.probation import InheritedProbation, InheritProbation, ProbationStatus
from roundledger.protocol.progress import compute_step_ratio
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.signatures import PublicKey, Signed, SigningKey, verify_signature
from roundledger.server.config import NodeDirectory

# A key takes at most 400 bytes, and an order at most 1 MiB.
ITEMS_PER_ORDER = 2_000
MAX_SKIPPED_ENTRIES = 16
PARALLEL_READ_COUNT = 16

T = TypeVar("T")


@dataclass(frozen=True)
class InheritedParticipant:
    invite: Invite
    public_key: PublicKey
    # This many of its next contributions are audited twice.
    probation_count: int
    probation: ProbationStatus = ProbationStatus.AVAILABLE

    def build_probation_action(self) -> Probation | InheritProbation | None:
        index, count = self.invite.participant_index, self.probation_count
        if self.probation is ProbationStatus.AVAILABLE:
            return Probation(index, count) if count else None
        is_active = self.probation is not ProbationStatus.EXHAUSTED
        return InheritProbation(
            InheritedProbation(
                contribution_count=count, is_active=is_active, participant_index=index
            )
        )


def _list_invite_holders(directory: RunDirectory, run: Run) -> list[NodeDirectory]:
    """`owner/` has a copy, because the replicas' directories may have moved to their servers."""
    replicas = map(directory.get_node_directory, run.manifest.list_replica_names())
    return [NodeDirectory(directory.owner_path), *replicas]


def write_inheritance(
    directory: RunDirectory,
    run: Run,
    owner_key: SigningKey,
    participants: Sequence[InheritedParticipant],
    actions: Sequence[Action] = (),
) -> None:
    """Each probation takes one order number, from 1 on, and then each of `actions`."""
    invites, numbers = [], count(1)
    for item in participants:
        order = None
        if action := item.build_probation_action():
            order = owner_key.sign(run.run_id, Order(next(numbers), action))
        invite = owner_key.sign(run.run_id, item.invite)
        invites.append(InheritedInvite(invite, item.public_key, order))
    # A replica that lacks the invites must not let the later orders supersede the probations.
    orders = [item.probation_order for item in invites if item.probation_order]
    orders += [owner_key.sign(run.run_id, Order(next(numbers), item)) for item in actions]
    for holder in _list_invite_holders(directory, run):
        # A successor's replica without the file cannot tell whether it inherits a key.
        if invites or any(isinstance(item, Inherit) for item in actions):
            holder.write_inherited_invites(invites)
        if orders:
            holder.write_initial_orders(orders)


def _read_inherited_participants(owner: Owner) -> list[InheritedParticipant]:
    holders = _list_invite_holders(owner.directory, owner.run)
    invites = next(filter(None, (holder.read_inherited_invites() for holder in holders)), {})
    participants = []
    for item in invites.values():
        invite = verify_signature(owner.run.run_id, item.invite, owner.key.public_key)
        action = item.probation_order.body.action if item.probation_order else None
        participants.append(InheritedParticipant(invite, item.public_key, *_read_probation(action)))
    return participants


def read_ancestor_keys(owner: Owner) -> tuple[list[AncestorKey], set[int]]:
    """Return the keys that the run's ancestors have enrolled, and the indexes that it admits."""
    holders = _list_invite_holders(owner.directory, owner.run)
    orders = next(filter(None, (holder.read_initial_orders(owner.run) for holder in holders)), [])
    actions = (order.body.action for order in orders)
    keys = [key for item in actions if isinstance(item, Inherit) for key in item.inheritance.keys]
    return keys, {item.invite.participant_index for item in _read_inherited_participants(owner)}


def _read_probation(action: object) -> tuple[int, ProbationStatus]:
    if isinstance(action, InheritProbation):
        is_active, count = action.probation.is_active, action.probation.contribution_count
        return count, ProbationStatus.ACTIVE if is_active else ProbationStatus.EXHAUSTED
    count = action.contribution_count if isinstance(action, Probation) else 0
    return count, ProbationStatus.AVAILABLE


def _list_revoked_indexes(orders: Sequence[Signed[Order]], invites: Iterable[Invite]) -> set[int]:
    """It is complete for the inherited keys that have not followed."""
    indexes: set[int] = set()
    indexes_by_id = {invite.invite_id: invite.participant_index for invite in invites}
    link_keys: list[AncestorKey] = []
    for action in (order.body.action for order in orders):
        if isinstance(action, Inherit):
            link_keys += (key for key in action.inheritance.keys if key.link_id)
        if isinstance(action, RevokeInvites | ReinstateInvites):
            ids, link_ids = (
                indexes_by_id.keys() & action.selection.invite_ids,
                action.selection.link_ids,
            )
            selected = (
                *action.selection.participant_indexes,
                *map(indexes_by_id.__getitem__, ids),
                *(key.participant_index for key in link_keys if key.link_id in link_ids),
            )
            action = Revoke(selected) if isinstance(action, RevokeInvites) else Reinstate(selected)
        if isinstance(action, Revoke):
            indexes.update(action.participant_indexes)
        elif isinstance(action, Reinstate):
            indexes.difference_update(action.participant_indexes)
    return indexes


def select_participants(
    owner: Owner,
    enrolled: Iterable[tuple[Enrollment, ParticipantReply]],
    orders: Sequence[Signed[Order]],
) -> list[InheritedParticipant]:
    """Return those that are neither revoked nor banned, also if they have not followed yet.

    A pending probation starts in the successor, because a lost run can no longer start it.
    """
    participants: dict[int, InheritedParticipant] = {
        item.invite.participant_index: item for item in _read_inherited_participants(owner)
    }
    barred_indexes = _list_revoked_indexes(orders, (item.invite for item in participants.values()))
    for enrollment, reply in enrolled:
        barred_indexes.discard(reply.participant_index)
        if reply.is_revoked or (
            reply.conviction and reply.probation is not ProbationStatus.PENDING
        ):
            barred_indexes.add(reply.participant_index)
        participants[reply.participant_index] = InheritedParticipant(
            verify_enrollment(owner.run, enrollment).fix_index(reply.participant_index),
            enrollment.public_key,
            reply.probation_count,
            reply.probation,
        )
    return [participants[index] for index in sorted(participants.keys() - barred_indexes)]


async def fetch_inheritance(session: Session, owner: Owner) -> Inheritance:
    request = OwnerRead(owner.key.sign(owner.run.run_id, OwnerProof()))
    return (await session.call_replica(GET_INHERITANCE, request)).inheritance


def admit_indexed_invites(
    inheritance: Inheritance, owner: Owner, orders: Sequence[Signed[Order]]
) -> Inheritance:
    """Keep the unredeemed invites of releases up to 0.3.0 valid, if `owner` may have issued any."""
    indexes, count = {key.participant_index for key in inheritance.keys}, owner.count_invites()
    if sum(index < count for index in indexes) == count:
        return inheritance
    invites = (item.invite for item in _read_inherited_participants(owner))
    barred_indexes = _list_revoked_indexes(orders, invites) - indexes
    return replace(inheritance, barred_indexes=tuple(map(ParticipantIndex, sorted(barred_indexes))))


def check_key_count(inheritance: Inheritance) -> None:
    if (key_count := len(inheritance.keys)) > MAX_INHERITED_KEYS:
        raise ConfigurationError(
            f"the run and its ancestors have {key_count:,} keys, and a successor inherits at most "
            f"{MAX_INHERITED_KEYS:,}; use `init --from`, whose run starts without keys"
        )


def split_inheritance(
    inheritance: Inheritance,
    participants: Sequence[InheritedParticipant],
    parent_recipe: Recipe,
    recipe: Recipe,
) -> list[Inherit]:
    """Return orders of a bounded size, with credit in the steps of `recipe`."""
    ratio = compute_step_ratio(parent_recipe, recipe)

    def convert_key(key: AncestorKey) -> AncestorKey:
        return replace(key, credit=convert_credit(key.credit, ratio))

    # A key can enroll between the two reads.
    invites = (item.invite for item in participants)
    keys = {i.participant_index: AncestorKey(i.participant_index, i.invite_id) for i in invites}
    keys |= {key.participant_index: convert_key(key) for key in inheritance.keys}
    parts = [
        *(Inheritance(links=part) for part in _split_items(inheritance.links)),
        *(Inheritance(keys=part) for part in _split_items([keys[i] for i in sorted(keys)])),
        *(Inheritance(revoked_ids=part) for part in _split_items(inheritance.revoked_ids)),
        *(Inheritance(deducted_slots=part) for part in _split_items(inheritance.deducted_slots)),
        Inheritance(barred_indexes=inheritance.barred_indexes, run_ids=inheritance.run_ids),
    ]
    return list(map(Inherit, parts))


def _split_items(items: Sequence[T]) -> list[tuple[T, ...]]:
    return [tuple(items[i : i + ITEMS_PER_ORDER]) for i in range(0, len(items), ITEMS_PER_ORDER)]


async def fetch_inherited_participants(
    session: Session, owner: Owner, orders: Sequence[Signed[Order]]
) -> list[InheritedParticipant]:
    replies: list[ParticipantReply] = []
    while page := (
        await session.call_replica(LIST_PARTICIPANTS, PageRead(offset=len(replies), max_count=500))
    ).participants:
        replies += page
    enrollments = await _fetch_enrollments(session, {item.enroll_index for item in replies})
    return select_participants(owner, ((enrollments[i.enroll_index], i) for i in replies), orders)


async def _fetch_enrollments(session: Session, log_indexes: set[int]) -> dict[int, Enrollment]:
    """Read neighbouring entries together, because nobody trains meanwhile."""
    spans: list[range] = []
    for index in sorted(log_indexes):
        is_near = spans and index - spans[-1].stop <= MAX_SKIPPED_ENTRIES
        spans.append(range(spans.pop().start if is_near else index, index + 1))
    enrollments, remaining_spans = dict[int, Enrollment](), iter(spans)

    async def read_spans() -> None:
        for span in remaining_spans:
            while span:
                request = EntriesRead(span.start, len(span), min_log_index=span[-1])
                entries = (await session.call_replica(READ_ENTRIES, request)).entries
                for index in log_indexes.intersection(span[: len(entries)]):
                    command = decode(entries[index - span.start], Entry).command
                    if not isinstance(command, Enroll):
                        raise VerificationError(f"ledger entry {index} is not an enrollment")
                    enrollments[index] = command.enrollment
                span = span[len(entries) :]

    await run_concurrently(read_spans() for _ in range(PARALLEL_READ_COUNT))
    return enrollments
