"""`rankings`."""

from __future__ import annotations

from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.downstream import OwnerKeyOption, UrlArgument, check_encodable, query_run
from roundledger.cli.options import JsonOption
from roundledger.cli.orders import print_notes
from roundledger.cli.output import print_report

if TYPE_CHECKING:
    from roundledger.client.calls.session import Session
    from roundledger.protocol.api.rankings import Ranking, TeamRanking
    from roundledger.protocol.rpc import Endpoint, ReplyT


def show_rankings(
    url: UrlArgument,
    owner_key: OwnerKeyOption,
    count: Annotated[int, typer.Option(min=1, max=500, help="The rows to show.")] = 20,
    offset: Annotated[
        int, typer.Option(min=0, callback=check_encodable, help="The rows to skip.")
    ] = 0,
    teams: Annotated[bool, typer.Option("--teams", help="Rank the teams instead.")] = False,
    as_json: JsonOption = False,
) -> None:
    """List the volunteers by the local steps that they computed and audited in final rounds."""
    from roundledger.client.calls.reader import Reader
    from roundledger.protocol.api.browsing import PageRead
    from roundledger.protocol.api.rankings import LIST_RANKINGS, LIST_TEAMS

    def fetch_page(endpoint: Endpoint[PageRead, ReplyT]) -> ReplyT:
        async def read_page(session: Session, _: object) -> ReplyT:
            if urls := (await Reader(session).fetch_status()).successor_urls:
                print_notes(
                    f"This run has ended. Its successor at {urls[0]} counts later work too."
                )
            return await session.call_replica(endpoint, PageRead(offset=offset, max_count=count))

        return query_run(url, owner_key, read_page)

    if teams:
        page = fetch_page(LIST_TEAMS)
        print_report(
            {"total_count": page.total_count, "teams": page.teams},
            _format_row("rank", "keys", "trained steps", "audited steps", "team"),
            *(_format_work(item, item.key_count, item.team) for item in page.teams),
            f"{len(page.teams)} of {page.total_count:,} teams with final work.",
            as_json=as_json,
        )
        return
    reply = fetch_page(LIST_RANKINGS)
    print_report(
        {"total_count": reply.total_count, "rankings": reply.rankings},
        _format_row("rank", "participant", "trained steps", "audited steps", "name [team]"),
        *(
            _format_work(
                item, item.participant_index, item.name + f" [{item.team}]" * bool(item.team)
            )
            for item in reply.rankings
        ),
        f"{len(reply.rankings)} of {reply.total_count:,} keys with final work.",
        as_json=as_json,
    )


def _format_work(item: Ranking | TeamRanking, number: int, text: str) -> str:
    counts = f"{item.executed_step_count:,}", f"{item.audited_step_count:,}"
    return _format_row(item.rank, number, *counts, text)


def _format_row(rank: object, number: object, trained: str, audited: str, text: str) -> str:
    """A volunteer's text comes last, so that no width or direction of it moves a column."""
    return f"{rank:>6} {number:>12} {trained:>15} {audited:>15}  {text}".rstrip()
