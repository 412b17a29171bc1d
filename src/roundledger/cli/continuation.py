"""`continue`."""

from typing import Annotated

import typer

from roundledger.cli.options import JsonOption, RunDirectoryArgument
from roundledger.cli.orders import (
    OutputOption,
    YesOption,
    confirm_action,
    issue_order,
    query_cluster,
)
from roundledger.cli.output import print_report
from roundledger.protocol.errors import ConfigurationError


def continue_run(
    directory: RunDirectoryArgument,
    nonce: Annotated[
        int | None, typer.Option(min=1, help="With --output: the nonce that /v1/restore shows.")
    ] = None,
    output: OutputOption = None,
    is_confirmed: YesOption = False,
    as_json: JsonOption = False,
) -> None:
    """Let replicas go on that started on copies of their latest data, as after a move.

    After a start of all nodes, it also ends the wait of finality for an archive that is down.
    If the run went on after the copies were made, use `restore` instead.
    """
    from roundledger.owner.directory import RunDirectory
    from roundledger.protocol.api.common import Read
    from roundledger.protocol.api.restores import GET_RESTORE
    from roundledger.protocol.closing import ClosingReason
    from roundledger.protocol.orders import ContinueInPlace, RestoreId
    from roundledger.storage.closing_files import CLOSING_NAME, read_closing_file

    path = directory / CLOSING_NAME
    if path.exists() and read_closing_file(path).body.reason is ClosingReason.RESTORED:
        raise ConfigurationError(f"{path} has closed this run for good")
    if nonce is None:
        reply = query_cluster(
            RunDirectory(directory), lambda session: session.call_replica(GET_RESTORE, Read())
        )
        if reply.is_contradicted:
            raise ConfigurationError(
                "the run went on after these copies were made, as a volunteer's certificate shows; "
                "start the nodes on their latest data directories, or run `roundledger restore`"
            )
        if (nonce := reply.nonce or reply.archive_nonce) is None:
            print_report({"orders": []}, "The run is not waiting for this order.", as_json=as_json)
            return
    confirm_action(
        "Confirm that the run never went on after the data on which it started", is_confirmed
    )
    issue_order(directory, ContinueInPlace(RestoreId(nonce=nonce)), output, as_json)
