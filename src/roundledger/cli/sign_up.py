"""`roundledger sign-up`."""

from __future__ import annotations

import sys
import time
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.creation import InviteRole
from roundledger.cli.options import JsonOption, RunDirectoryArgument, check_new_file
from roundledger.cli.orders import OutputOption, YesOption, issue_order, print_notes, query_cluster
from roundledger.cli.output import ExitStatus, print_report
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from collections.abc import Sequence

    from roundledger.client.calls.session import Session
    from roundledger.owner.enrollment.sign_up import WaitingKey
    from roundledger.owner.ordering.signing import Owner
    from roundledger.protocol.identifiers import ParticipantIndex

MAX_DAYS = 3650
MAX_QUOTA = 1_000_000
SECONDS_PER_DAY = 86_400
MAX_PRINTED_REFUSALS = 10

app = typer.Typer(help="Let volunteers sign themselves up with a link.")

_LinkFilter = Annotated[str | None, typer.Option(help="Only the applications of this link.")]
_CapableFilter = Annotated[
    bool, typer.Option("--capable", help="Only machines that say that they can contribute.")
]
_AddressFilter = Annotated[
    int | None, typer.Option(min=1, help="Leave out every address with more applications.")
]


def _format_time(seconds: int) -> str:
    return f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%d %H:%M} UTC"


@app.command("create")
def create_link(
    directory: RunDirectoryArgument,
    quota: Annotated[int, typer.Option(min=1, max=MAX_QUOTA, help="The most keys that it admits.")],
    days: Annotated[float, typer.Option(help="The time until it expires.")] = 30,
    operator: Annotated[
        str | None,
        typer.Option(
            help="A party that you know. Its keys need no approval, and are one operator."
        ),
    ] = None,
    role: Annotated[
        InviteRole | None, typer.Option(case_sensitive=False, help="As for `invite`.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Print a link, which volunteers pass to `roundledger join`. This works offline."""
    from roundledger.cli.creation import select_role
    from roundledger.client.enrollment.link_tokens import format_link_token
    from roundledger.owner.enrollment.token_generations import sign_key_generation
    from roundledger.owner.ordering.signing import Owner

    if not 0 < days <= MAX_DAYS:
        raise ConfigurationError(f"--days must be above 0 and at most {MAX_DAYS}, not {days}")
    role = select_role(owner := Owner(directory), role)
    token = owner.issue_link(
        quota,
        round(time.time() + days * SECONDS_PER_DAY),
        is_host=role != InviteRole.AUDITOR,
        is_auditor=role != InviteRole.HOST,
        operator=operator,
    )
    link, text = token.link.body, format_link_token(token, sign_key_generation(owner))
    print_notes(
        f"Created {link.name} for {quota:,} keys with role {role}, until "
        f"{_format_time(link.expiry_seconds)}.",
        "It is a secret: whoever has it joins without your approval."
        if link.party
        else "You can publish it. `roundledger sign-up queue` lists who waits for your approval.",
    )
    print_report({"link_id": link.name, "link": text}, text, as_json=as_json)


@app.command("links")
def list_links(directory: RunDirectoryArgument, as_json: JsonOption = False) -> None:
    """List the links with which anybody has joined or applied."""
    from roundledger.owner.enrollment.sign_up import fetch_links
    from roundledger.owner.ordering.signing import Owner
    from roundledger.protocol.api.admission import LinkStatus

    keys = _fetch_keys(owner := Owner(directory))
    statuses = {
        key.form.link.body.link_id: LinkStatus(key.form.link.body, 0, False) for key in keys
    }
    statuses |= query_cluster(owner.directory, fetch_links)
    waiting_counts = Counter(key.form.link.body.link_id for key in keys)
    rows = [
        {
            "link_id": item.link.name,
            "needs_approval": not item.link.party,
            "key_count": item.key_count,
            "quota": item.link.quota,
            "waiting_count": waiting_counts[link_id],
            "expiry": _format_time(item.link.expiry_seconds),
            "is_closed": item.is_closed,
        }
        for link_id, item in statuses.items()
    ]
    lines = (
        f"{row['link_id']}  {'public' if row['needs_approval'] else 'party '}  "
        f"{row['key_count']:,} of {row['quota']:,} keys, {row['waiting_count']:,} waiting, "
        + ("closed" if row["is_closed"] else f"until {row['expiry']}")
        for row in rows
    )
    summary = "A link is listed once somebody has joined or applied with it."
    print_report({"links": rows}, *lines, summary, as_json=as_json)


@app.command("queue")
def show_queue(
    directory: RunDirectoryArgument,
    link: _LinkFilter = None,
    capable: _CapableFilter = False,
    max_per_address: _AddressFilter = None,
    output: Annotated[
        Path | None, typer.Option(help="Write a CSV file, for `approve --file`.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """List the keys that wait for approval, the oldest first. Each states its own results."""
    from roundledger.owner.enrollment.application_files import describe_key, write_queue_file
    from roundledger.owner.ordering.signing import Owner

    check_new_file(output)
    all_keys = _fetch_keys(owner := Owner(directory))
    keys = _filter_keys(owner, all_keys, link, capable, max_per_address)
    summary = f"{len(keys):,} of {len(all_keys):,} waiting keys"
    if output:
        write_queue_file(output, keys)
        report = {"application_count": len(keys), "output": str(output)}
        print_report(report, f"Wrote {summary} to {output}.", as_json=as_json)
        return
    lines = map(_format_key, () if as_json else keys)
    rows = list(map(describe_key, keys if as_json else ()))
    print_report({"applications": rows}, *lines, f"{summary}.", as_json=as_json)


def _format_key(key: WaitingKey) -> str:
    """The applicant's own text is quoted, so that it cannot pass for another column."""
    profile, machine = key.form.profile, key.form.machine
    return (
        f"{key.invite_name}  {key.address}  seen {key.absence_ms // 1000} s ago  "
        f"{machine.device_count} x {machine.device!r}  {machine.contribution_ms / 1000:g} s  "
        f"{profile.name!r}"
        + (f"  team {profile.team!r}" if profile.team else "")
        + (f"  cannot contribute: {machine.problem!r}" if machine.problem else "")
    )


@app.command("approve")
def approve_applications(
    directory: RunDirectoryArgument,
    invite_ids: Annotated[list[str] | None, typer.Argument(help="Ids from `queue`.")] = None,
    file: Annotated[
        Path | None, typer.Option(help="A file of `queue --output`, or one id per line.")
    ] = None,
    approves_all: Annotated[bool, typer.Option("--all", help="Every waiting key.")] = False,
    link: _LinkFilter = None,
    capable: _CapableFilter = False,
    max_per_address: _AddressFilter = None,
    is_confirmed: YesOption = False,
    as_json: JsonOption = False,
) -> None:
    """Enroll waiting keys. Their `join` starts by itself. `revoke ID` refuses one instead."""
    from roundledger.owner.enrollment.application_files import read_invite_ids
    from roundledger.owner.enrollment.sign_up import approve_keys, find_enrolled_indexes
    from roundledger.owner.ordering.orders import present_credential
    from roundledger.owner.ordering.signing import Owner
    from roundledger.protocol.enrollment import parse_invite_id

    if bool(invite_ids or file) == approves_all:
        raise ConfigurationError("name the keys by their ids or with --file, or else pass --all")
    owner, words = Owner(directory), " ".join(invite_ids or ()).replace(",", " ").split()
    ids = {parse_invite_id(word, owner.key.public_key) for word in words}
    ids.update(read_invite_ids(file, owner.key.public_key) if file else ())
    all_keys = _fetch_keys(owner)
    keys = _filter_keys(owner, all_keys, link, capable, max_per_address)
    keys = [key for key in keys if approves_all or key.invite_id in ids]
    if approves_all and keys and sys.stdin.isatty() and not is_confirmed:
        address_count = len({key.address for key in keys})
        question = f"Approve {len(keys):,} keys from {address_count:,} addresses?"
        typer.confirm(question, abort=True, err=True)

    async def approve_selection(session: Session) -> dict[str, ParticipantIndex | str]:
        present_credential(session, owner.format_credential())
        absent_ids = sorted(ids.difference(key.invite_id for key in all_keys))
        earlier = await find_enrolled_indexes(session, absent_ids)
        return earlier | await approve_keys(session, owner.run, owner.key, keys)

    results = query_cluster(owner.directory, approve_selection)
    refusals = {name: item for name, item in results.items() if isinstance(item, str)}
    indexes = {name: item for name, item in results.items() if name not in refusals}
    print_report(
        {"participant_indexes": indexes, "refusals": refusals},
        *[f"Not approved: {name}: {item}" for name, item in refusals.items()][
            :MAX_PRINTED_REFUSALS
        ],
        f"{len(indexes):,} of {len(results):,} keys are enrolled.",
        as_json=as_json,
    )
    if refusals:
        raise typer.Exit(ExitStatus.FAILURE)


@app.command("close")
def close_link(
    directory: RunDirectoryArgument,
    link: Annotated[str, typer.Argument(help="The link or its id.")],
    output: OutputOption = None,
    as_json: JsonOption = False,
) -> None:
    """Admit no further key, and refuse those that wait. `revoke` also bars the admitted ones."""
    from roundledger.cli.participant_orders import parse_link_id
    from roundledger.owner.ordering.signing import Owner
    from roundledger.protocol.orders import InviteSelection, RevokeInvites

    link_id = parse_link_id(link, Owner(directory).key.public_key)
    issue_order(directory, RevokeInvites(InviteSelection(invite_ids=(link_id,))), output, as_json)


def _fetch_keys(owner: Owner) -> list[WaitingKey]:
    from roundledger.owner.enrollment.sign_up import fetch_queue

    queue = query_cluster(
        owner.directory, lambda session: fetch_queue(session, owner.run, owner.key)
    )
    for name, error in queue.failures.items():
        print_notes(f"Not listed: applications that only {name} has ({error}).")
    return queue.keys


def _filter_keys(
    owner: Owner,
    keys: Sequence[WaitingKey],
    link: str | None,
    is_capable: bool,
    max_per_address: int | None,
) -> list[WaitingKey]:
    from roundledger.cli.participant_orders import parse_link_id

    link_id = None if link is None else parse_link_id(link, owner.key.public_key)
    address_counts = Counter(key.address for key in keys)
    return [
        key
        for key in keys
        if link_id in (None, key.form.link.body.link_id)
        and not (is_capable and key.form.machine.problem)
        and address_counts[key.address] <= (max_per_address or len(keys))
    ]
