"""`confirm-referee`."""

from typing import Annotated

import typer

from roundledger.cli.options import JsonOption, RunDirectoryArgument
from roundledger.cli.orders import query_cluster, sign_or_issue
from roundledger.protocol.errors import ConfigurationError


def confirm_referee(
    directory: RunDirectoryArgument,
    node: Annotated[str, typer.Argument(help="Its name.")] = "referee-0",
    as_json: JsonOption = False,
) -> None:
    """Declare that a running referee has the run's program and dependencies, until it restarts.

    It then convicts although it reproduces no audited contribution, and searches the final rounds
    for the fakes that keep volunteers from starting. With a wrong installation, it convicts
    honest keys.
    """
    from roundledger.owner.ordering.signing import Owner
    from roundledger.protocol.api.common import Empty
    from roundledger.protocol.api.disputes import GET_REFEREE_INSTANCE
    from roundledger.protocol.orders import ConfirmReferee
    from roundledger.protocol.rpc import NodeRole

    owner = Owner(directory)
    owner.check_counters()
    if node not in (names := NodeRole.REFEREE.select_names(owner.directory.read_urls().urls)):
        raise ConfigurationError(f"the run has no referee {node!r}; it has {', '.join(names)}")
    reply = query_cluster(
        owner.directory, lambda session: session.call([node], GET_REFEREE_INSTANCE, Empty())
    )
    sign_or_issue(owner, ConfirmReferee(reply.instance), None, as_json)
