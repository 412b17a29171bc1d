"""`rankings`."""

from __future__ import annotations

from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.downstream import OwnerKeyOption, UrlArgument, check_encodable, query_run
from roundledger.cli.options import JsonOption
from roundledger.cli.output import print_report

if TYPE_CHECKING:
    from collections.abc import Awaitable

    from roundledger.client.session import Session
    from roundledger.protocol.api.rankings import RankingsReply


def show_rankings(
    url: UrlArgument,
    owner_key: OwnerKeyOption,
    count: Annotated[int, typer.Option(min=1, max=500, help="The rows to show.")] = 20,
    offset: Annotated[
        int, typer.Option(min=0, callback=check_encodable, help="The rows to skip.")
    ] = 0,
    as_json: JsonOption = False,
) -> None:
    """List the volunteers by the local steps that they computed and audited in final rounds."""
    from roundledger.protocol.api.browsing import PageRead
    from roundledger.protocol.api.rankings import LIST_RANKINGS

    def fetch_page(session: Session, _: object) -> Awaitable[RankingsReply]:
        return session.call_replica(LIST_RANKINGS, PageRead(offset=offset, max_count=count))

    reply = query_run(url, owner_key, fetch_page)
    print_report(
        {"total_count": reply.total_count, "rankings": reply.rankings},
        f"{'rank':>6} {'participant':>12} {'trained steps':>15} {'audited steps':>15}",
        *(
            f"{item.rank:>6} {item.participant_index:>12} {item.executed_step_count:>15,} "
            f"{item.audited_step_count:>15,}"
            for item in reply.rankings
        ),
        f"{len(reply.rankings)} of {reply.total_count:,} keys with final work.",
        as_json=as_json,
    )
