"""`declare-lost`."""

from __future__ import annotations

from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.options import JsonOption, RunDirectoryArgument
from roundledger.cli.orders import query_cluster
from roundledger.cli.output import print_report
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.client.calls.session import Session


def declare_replicas_lost(
    directory: RunDirectoryArgument,
    replicas: Annotated[list[str], typer.Argument(help="Such as replica-2.")],
    as_json: JsonOption = False,
) -> None:
    """Let a run go on that waits for a replica which did not return after a power cut.

    That replica counts among the minority that may lose data until it returns or is replaced.
    """
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.servers.lost_replicas import declare_lost
    from roundledger.protocol.nodes import parse_node_name
    from roundledger.protocol.rpc import NodeRole

    owner, given_names = Owner(directory), [name.strip().lower() for name in replicas]
    names = NodeRole.REPLICA.select_names(owner.directory.read_urls().urls)
    if unknown_names := sorted(set(given_names).difference(names)):
        raise ConfigurationError(f"{unknown_names[0]!r:.40} is not one of {', '.join(names)}")

    async def declare_in_session(session: Session) -> bool:
        indexes = (parse_node_name(name).index for name in given_names)
        return await declare_lost(session, owner.run, owner.key, indexes)

    if is_declared := query_cluster(owner.directory, declare_in_session):
        message = f"The replicas go on without {', '.join(given_names)}."
    else:
        message = "The replicas have a quorum, and suspend an absent one by themselves."
    print_report({"is_declared": is_declared}, message, as_json=as_json)
