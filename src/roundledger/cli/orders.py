"""`revoke`, `reinstate`, `pardon`, `pause`, `resume`, `end`, `withdraw` and `submit`."""

from __future__ import annotations

import re
import sys
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from roundledger.cli.options import JsonOption, RunDirectoryArgument, check_new_file
from roundledger.cli.output import create_retry_printer, escape_text, print_report
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.client.session import Session
    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.signing import Owner
    from roundledger.protocol.api.fingerprints import SealedFingerprints
    from roundledger.protocol.identifiers import ParticipantIndex
    from roundledger.protocol.orders import Action, InviteSelection, Order
    from roundledger.protocol.replies import Position
    from roundledger.protocol.signatures import Signed

    # The hashes that the aggregators keep for an exclusion.
    _Fingerprints = Sequence[Signed[SealedFingerprints]]

T = TypeVar("T")

OutputOption = Annotated[
    Path | None,
    typer.Option(help="Sign offline: write the order to this file, for `roundledger submit`."),
]
YesOption = Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")]
_ParticipantsArgument = Annotated[
    list[str], typer.Argument(help="Invite ids, participant indexes or ranges, such as 7 10-19.")
]


def revoke_participants(
    directory: RunDirectoryArgument,
    participants: _ParticipantsArgument,
    output: OutputOption = None,
    as_json: JsonOption = False,
) -> None:
    """Bar participants from rounds that have not opened. Their accepted work stays.

    The id of an unredeemed invite withdraws that invite.
    """
    from roundledger.protocol.orders import Revoke, RevokeInvites

    selection = select_invites(directory, participants)
    indexes = selection.participant_indexes
    is_assigned = selection.invite_ids or max(indexes) >= selection.min_assigned_index
    action = RevokeInvites(selection) if is_assigned else Revoke(indexes)
    issue_order(directory, action, output, as_json)


def reinstate_participants(
    directory: RunDirectoryArgument,
    participants: _ParticipantsArgument,
    output: OutputOption = None,
    as_json: JsonOption = False,
) -> None:
    """Undo a revocation. For a conviction, see `pardon`."""
    from roundledger.protocol.orders import Reinstate, ReinstateInvites

    selection = select_invites(directory, participants)
    indexes = selection.participant_indexes
    action = ReinstateInvites(selection) if selection.invite_ids else Reinstate(indexes)
    issue_order(directory, action, output, as_json)


def pardon_participants(
    directory: RunDirectoryArgument,
    participants: _ParticipantsArgument,
    output: OutputOption = None,
    as_json: JsonOption = False,
) -> None:
    """End a conviction or lift a probation, for example after a hardware repair.

    Removed work stays removed, and the first 32 contributions after a conviction are audited twice.
    """
    from roundledger.protocol.orders import Pardon

    issue_order(directory, Pardon(fetch_indexes(directory, participants)), output, as_json)


def pause_run(
    directory: RunDirectoryArgument, output: OutputOption = None, as_json: JsonOption = False
) -> None:
    """Open no new round. Audits, disputes, re-derivation and finalization continue."""
    from roundledger.protocol.orders import Pause

    issue_order(directory, Pause(), output, as_json)


def resume_run(
    directory: RunDirectoryArgument, output: OutputOption = None, as_json: JsonOption = False
) -> None:
    """Undo a pause."""
    from roundledger.protocol.orders import Resume

    issue_order(directory, Resume(), output, as_json)


def confirm_action(question: str, is_confirmed: bool) -> None:
    """Ask only in a terminal, so that scripts need no option."""
    if sys.stdin.isatty() and not is_confirmed:
        typer.confirm(f"{question}? This cannot be undone.", abort=True, err=True)


def confirm_end(directory: Path, is_confirmed: bool) -> None:
    confirm_action(f"End the run in {escape_text(str(directory))}", is_confirmed)


def end_run(
    directory: RunDirectoryArgument,
    output: OutputOption = None,
    is_confirmed: YesOption = False,
    as_json: JsonOption = False,
) -> None:
    """Make the latest opened round the last one. This cannot be undone."""
    from roundledger.protocol.orders import EndRun

    confirm_end(directory, is_confirmed)
    issue_order(directory, EndRun(), output, as_json)


def withdraw_rounds(
    directory: RunDirectoryArgument,
    rounds: Annotated[str, typer.Argument(help="Such as 40, 40-55, or 40- for all from 40 on.")],
    reason: Annotated[str, typer.Option(help="Shown to every user, in at most 200 characters.")],
    recommend_round: Annotated[int | None, typer.Option(help="A round to use instead.")] = None,
    successor: Annotated[str | None, typer.Option(help="The id of a run to use instead.")] = None,
    output: OutputOption = None,
    is_confirmed: YesOption = False,
    as_json: JsonOption = False,
) -> None:
    """Tell users, in the certificates, not to use the checkpoints of some rounds."""
    from roundledger.owner.directory import RunDirectory
    from roundledger.protocol.identifiers import RoundNumber
    from roundledger.protocol.orders import Withdraw
    from roundledger.protocol.signatures import parse_public_key

    match = re.fullmatch(r"([0-9]{1,15})(-([0-9]{1,15})?)?", rounds.strip())
    if match is None:
        raise ConfigurationError(f"{rounds!r:.40} is not a round or a range like 40-55 or 40-")
    last_round = match[3] if match[2] else match[1]
    action = Withdraw(
        int(match[1]),
        int(last_round) if last_round else None,
        escape_text(reason),
        recommend_round,
        None if successor is None else parse_public_key(successor, "--successor"),
    )
    if not action.includes_round(RoundNumber(action.first_round)):
        raise ConfigurationError(f"the range {rounds!r} is empty")
    if recommend_round is not None and action.includes_round(RoundNumber(recommend_round)):
        raise ConfigurationError(f"--recommend-round {recommend_round} is itself withdrawn")
    if recommend_round and not output:
        query_cluster(
            RunDirectory(directory), lambda session: _check_recommended_round(session, action)
        )
    confirm_action(f"Withdraw the rounds {match[0]}", is_confirmed)
    issue_order(directory, action, output, as_json)


async def _check_recommended_round(session: Session, action: Action) -> None:
    """A notice stays in the certificates for good."""
    from roundledger.client.reader import Reader
    from roundledger.protocol.identifiers import RoundNumber
    from roundledger.protocol.orders import Withdraw

    if not (isinstance(action, Withdraw) and (round_number := action.recommended_round)):
        return
    reader = Reader(session)
    await reader.fetch_takedowns()  # Its read barrier makes the next two reads current.
    if action in (notices := (await reader.fetch_incidents()).withdrawals):
        return
    if round_number > (await reader.fetch_status()).head_round:
        raise ConfigurationError(f"--recommend-round {round_number} is not committed")
    if any(notice.includes_round(RoundNumber(round_number)) for notice in notices):
        raise ConfigurationError(f"--recommend-round {round_number} is withdrawn")


def submit_order_file(
    directory: RunDirectoryArgument,
    order_file: Annotated[Path, typer.Argument(help="A file that --output or `retire` wrote.")],
    sign_again: Annotated[
        bool,
        typer.Option("--sign-again", help="Complete a superseded file. Needs the owner's key."),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Submit signed orders. DIRECTORY needs only manifest.bin and urls.toml."""
    from roundledger.client.state_directory import read_record_kind
    from roundledger.owner.amendments import check_remaining_rate
    from roundledger.owner.directory import RunDirectory
    from roundledger.owner.orders import present_credential, submit_signed_orders
    from roundledger.owner.renumbering import sign_orders_again
    from roundledger.owner.signing import (
        Owner,
        read_order_credential,
        read_order_file,
        read_order_fingerprints,
        read_order_revocations,
    )
    from roundledger.storage.closing_files import CLOSING_KIND

    if read_record_kind(order_file) == CLOSING_KIND:
        _submit_closing(RunDirectory(directory), order_file, as_json)
        return
    orders = read_order_file(order_file, RunDirectory(directory).read_run())
    run_directory = RunDirectory(directory, read_order_revocations(order_file))
    owner = Owner(directory) if sign_again else None

    async def submit_file(session: Session) -> Sequence[Signed[Order]]:
        present_credential(session, read_order_credential(order_file))
        await _check_removals(run_directory, session, orders)
        for order in orders:
            await _check_recommended_round(session, order.body.action)
            await check_remaining_rate(session, run_directory.read_run(), order.body.action)
        if owner is None:
            await submit_signed_orders(session, orders)
            return orders
        renumbering = await sign_orders_again(session, owner, orders)
        print_notes(*renumbering.notes)
        return renumbering.orders

    _submit_and_report(run_directory, submit_file, as_json, read_order_fingerprints(order_file))


def _submit_closing(directory: RunDirectory, path: Path, as_json: bool) -> None:
    from roundledger.protocol.api.related_runs import SUBMIT_CLOSING, ClosingRequest
    from roundledger.storage.closing_files import read_closing_file

    request = ClosingRequest(read_closing_file(path))
    reply = query_cluster(directory, lambda session: session.call_replica(SUBMIT_CLOSING, request))
    report = {"orders": [], "position": reply.position}
    print_report(report, "The closing statement is in the ledger.", as_json=as_json)


async def _check_removals(
    directory: RunDirectory, session: Session, orders: Sequence[Signed[Order]]
) -> None:
    from roundledger.protocol.orders import RemoveData

    for action in (order.body.action for order in orders):
        if isinstance(action, RemoveData):
            from roundledger.owner.takedown.planner import TakedownPlanner

            try:
                planner = TakedownPlanner(directory, session)
            except ConfigurationError as error:  # `submit` does not require the run's plug-in.
                print_notes(f"Not checked: that the removal lists all of its readers: {error}")
            else:
                await planner.check_readers(action)


def print_notes(*lines: str) -> None:
    """Print to standard error, so that `--json` hides none of `lines`."""
    for line in lines:
        print(escape_text(line), file=sys.stderr, flush=True)


def query_cluster(directory: RunDirectory, query: Callable[[Session], Awaitable[T]]) -> T:
    import asyncio

    from roundledger.owner.requests import open_session

    async def run_query() -> T:
        async with open_session(directory, create_retry_printer()) as session:
            return await query(session)

    return asyncio.run(run_query())


def prepare_signing(owner: Owner, output: Path | None) -> None:
    """Raise if no order could be signed and saved. Call it before any key is written."""
    from tempfile import TemporaryFile

    check_new_file(output)
    owner.check_counters()
    if output:
        try:
            output.parent.mkdir(parents=True, exist_ok=True)
            TemporaryFile(dir=output.parent).close()
        except OSError as error:
            raise ConfigurationError(f"cannot write {output}: {error.strerror}") from error


def issue_order(
    directory: Path,
    action: Action,
    output: Path | None,
    as_json: bool,
    fingerprints: _Fingerprints = (),
) -> None:
    from roundledger.owner.signing import Owner

    owner = Owner(directory)
    prepare_signing(owner, output)
    sign_or_issue(owner, action, output, as_json, fingerprints)


def sign_or_issue(
    owner: Owner,
    action: Action,
    output: Path | None,
    as_json: bool,
    fingerprints: _Fingerprints = (),
) -> None:
    from roundledger.owner.orders import issue_actions

    if output:
        save_orders(
            owner, [action], output, "Pass it to `roundledger submit`.", as_json, fingerprints
        )
    else:
        _submit_and_report(
            owner.directory,
            lambda session: issue_actions(session, owner, [action]),
            as_json,
            fingerprints,
        )


def save_orders(
    owner: Owner,
    actions: Sequence[Action],
    output: Path,
    next_step: str,
    as_json: bool,
    fingerprints: _Fingerprints = (),
) -> None:
    from roundledger.owner.signing import write_order_file

    orders = [owner.sign_order(action) for action in actions]
    owner.save_number("order-number", orders[-1].body.sequence_number)
    write_order_file(
        output, orders, owner.directory.read_revocations(), fingerprints, owner.format_credential()
    )
    report = {"orders": [order.body for order in orders], "output": str(output)}
    print_report(report, f"Wrote {output}. {next_step}", as_json=as_json)


def select_invites(directory: Path, arguments: Sequence[str]) -> InviteSelection:
    from roundledger.owner.signing import Owner
    from roundledger.protocol.enrollment import INVITE_ID_PREFIX, parse_invite_id
    from roundledger.protocol.orders import InviteSelection

    owner, words = Owner(directory), " ".join(arguments).replace(",", " ").split()
    id_words = dict.fromkeys(word for word in words if word.lower().startswith(INVITE_ID_PREFIX))
    index_words = [word for word in words if word not in id_words]
    return InviteSelection(
        invite_ids=tuple(parse_invite_id(word, owner.key.public_key) for word in id_words),
        min_assigned_index=owner.count_invites(),
        participant_indexes=parse_indexes(index_words) if index_words or not id_words else (),
    )


def fetch_indexes(directory: Path, arguments: Sequence[str]) -> tuple[ParticipantIndex, ...]:
    """Ask the ledger for the index of each invite id in `arguments`."""
    from roundledger.owner.directory import RunDirectory
    from roundledger.protocol.api.invites import GET_INVITE, InviteRead

    selection = select_invites(directory, arguments)

    async def fetch_all(session: Session) -> list[ParticipantIndex]:
        requests = map(InviteRead, selection.invite_ids)
        return [(await session.call_replica(GET_INVITE, i)).participant_index for i in requests]

    fetched = query_cluster(RunDirectory(directory), fetch_all) if selection.invite_ids else ()
    return tuple(sorted({*selection.participant_indexes, *fetched}))


def parse_indexes(arguments: Sequence[str]) -> tuple[ParticipantIndex, ...]:
    from roundledger.owner.signing import MAX_PARTICIPANTS_PER_ORDER
    from roundledger.protocol.identifiers import ParticipantIndex

    indexes: set[int] = set()
    for word in " ".join(arguments).replace(",", " ").split() or [""]:
        match = re.fullmatch(r"([0-9]{1,15})(?:-([0-9]{1,15}))?", word)
        index_range = range(int(match[1]), int(match[2] or match[1]) + 1) if match else None
        if not index_range:
            raise ConfigurationError(f"{word!r:.40} is not a participant index or a range like 3-9")
        indexes.update(index_range[: MAX_PARTICIPANTS_PER_ORDER + 1])
        if len(indexes) > MAX_PARTICIPANTS_PER_ORDER:
            raise ConfigurationError(
                f"one order can name at most {MAX_PARTICIPANTS_PER_ORDER} participants"
            )
    return tuple(map(ParticipantIndex, sorted(indexes)))


def _submit_and_report(
    directory: RunDirectory,
    submit_orders: Callable[[Session], Awaitable[Sequence[Signed[Order]]]],
    as_json: bool,
    fingerprints: _Fingerprints = (),
) -> None:
    from roundledger.owner.orders import describe_order
    from roundledger.owner.referees import record_membership
    from roundledger.owner.takedown.documents import save_applied_ranges
    from roundledger.protocol.orders import ExcludeData

    async def submit_and_locate(session: Session) -> tuple[Sequence[Signed[Order]], Position]:
        return await submit_orders(session), session.position

    orders, position = query_cluster(directory, submit_and_locate)
    actions = [order.body.action for order in orders]
    exclusions = [action for action in actions if isinstance(action, ExcludeData)]
    for exclusion in exclusions:
        save_applied_ranges(directory.owner_path, exclusion.ranges)
    if fingerprints:
        _upload_fingerprints(directory, fingerprints)
    print_report(
        {"orders": [order.body for order in orders], "position": position},
        *(f"Order {describe_order(order)} is in the ledger." for order in orders),
        as_json=as_json,
    )
    record_membership(directory, actions)
    for action in actions:
        report_other_runs(directory, action)


def _upload_fingerprints(directory: RunDirectory, fingerprints: _Fingerprints) -> None:
    from roundledger.owner.takedown.sealed_fingerprints import upload_records
    from roundledger.protocol.replies import UnavailableError

    manifest = directory.read_run().manifest
    try:
        query_cluster(directory, lambda session: upload_records(session, manifest, fingerprints))
    except UnavailableError as error:
        raise UnavailableError(
            f"the exclusion is in the ledger, but {error}; repeat this command"
        ) from error


def report_other_runs(directory: RunDirectory, action: Action) -> None:
    """Call it after the order, so that either it or a concurrent `hand-over` sees the other."""
    from roundledger.owner.orders import fetch_orders
    from roundledger.protocol.orders import (
        ExcludeData,
        HandOver,
        Pardon,
        Reinstate,
        ReinstateInvites,
        Revoke,
        RevokeInvites,
    )
    from roundledger.protocol.replies import RequestError

    match action:
        case ExcludeData():
            advice = "exclude the data there too"
        case Revoke() | RevokeInvites():
            advice = "revoke the participants there too"
        case Reinstate() | ReinstateInvites() | Pardon():
            advice = "a participant that it has not inherited needs a new invite"
        case _:
            return
    parent = directory.read_run().manifest.parent
    if parent and isinstance(action, ExcludeData):
        print_notes(
            f"This run continues run {parent.run_id.hex()}. If that run or an earlier one has "
            "the data, its servers publish it until you take it down there too."
        )
    try:
        orders = query_cluster(
            directory, lambda session: fetch_orders(session, directory.read_run())
        )
    except RequestError as error:
        print_notes(f"If the run has a successor, {advice}. Not checked: {error}")
        return
    applied = [order.body.action for order in orders]
    if any(isinstance(item, HandOver) for item in applied):
        print_notes(f"The run was handed over. If its successor exists, {advice}.")
    if parent and isinstance(action, Reinstate):
        revoked = (item.participant_indexes for item in applied if isinstance(item, Revoke))
        has_other_form = any(isinstance(item, RevokeInvites) for item in applied)
        if not has_other_form and (indexes := set(action.participant_indexes).difference(*revoked)):
            print_notes(
                f"This run has never revoked participant {min(indexes)}. "
                "A key that an earlier run revoked needs a new invite."
            )
