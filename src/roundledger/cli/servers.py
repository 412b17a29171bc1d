"""`servers`."""

from __future__ import annotations

from enum import StrEnum
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.options import JsonOption, RunDirectoryArgument
from roundledger.cli.orders import prepare_signing, print_notes, query_cluster
from roundledger.cli.output import print_report
from roundledger.cli.stripe_moves import balance_stripes, drain_aggregators

if TYPE_CHECKING:
    from pathlib import Path

    from roundledger.client.calls.session import Session
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.servers.replica_changes import ReplicaChanger
    from roundledger.protocol.nodes import NodeRecord

app = typer.Typer()
app.command("balance")(balance_stripes)
app.command("drain")(drain_aggregators)

NodeArgument = Annotated[str, typer.Argument(help="A node name, such as replica-3.")]
TimeoutOption = Annotated[
    float, typer.Option(min=0, help="The seconds for which each step may wait for the servers.")
]
DEFAULT_TIMEOUT_SECONDS = 3_600


class _Role(StrEnum):
    REPLICA = "replica"
    AGGREGATOR = "aggregator"


def open_owner(directory: Path) -> Owner:
    from roundledger.owner.ordering.signing import Owner

    prepare_signing(owner := Owner(directory), None)
    return owner


def _build_changer(session: Session, owner: Owner, timeout_seconds: float) -> ReplicaChanger:
    from roundledger.owner.servers.nodes import build_changer

    return build_changer(
        session, owner, lambda cause: print_notes(f"Waiting: {cause}."), 1000 * timeout_seconds
    )


@app.command("add")
def add_server(
    directory: RunDirectoryArgument,
    role: Annotated[_Role, typer.Argument(case_sensitive=False)],
    machine: Annotated[str, typer.Option(help="The host name of its server.")] = "127.0.0.1",
    port: Annotated[
        int | None, typer.Option(min=1, max=65_534, help="The lower of its two ports.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Write the directory of a new node, and admit it without a vote or a stripe."""
    from roundledger.owner.servers.nodes import add_node
    from roundledger.protocol.rpc import NodeRole

    def report_node(node: NodeRecord) -> None:
        name, path = node.id.name, f"nodes/{node.id.name}"
        next_step = f"promote DIR {name}" if role is _Role.REPLICA else "balance DIR"
        print_report(
            {"node": name, "url": node.url},
            f"Copy {path} to its server, and run: roundledger node {path}",
            f"Then run: roundledger servers {next_step}",
            as_json=as_json,
        )

    owner = open_owner(directory)
    query_cluster(
        owner.directory,
        lambda session: add_node(session, owner, NodeRole(role), machine, port, report_node),
    )


@app.command("promote")
def promote_replica(
    directory: RunDirectoryArgument,
    node: NodeArgument,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Give an added replica its vote, once it holds the whole ledger."""
    owner, name = open_owner(directory), node.strip().lower()
    query_cluster(
        owner.directory,
        lambda session: _build_changer(session, owner, timeout).promote_replica(name),
    )
    _report_voters(owner, name, f"{name} votes.", as_json)


@app.command("remove")
def remove_server(
    directory: RunDirectoryArgument,
    node: NodeArgument,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Make every node and client refuse a replica or a drained aggregator, for good."""
    from roundledger.owner.servers.beacons import replace_exposed_beacon
    from roundledger.protocol.rpc import NodeRole

    owner, name = open_owner(directory), node.strip().lower()

    async def remove_node(session: Session) -> list[str]:
        """Return the notes for the owner."""
        await _build_changer(session, owner, timeout).remove_node(name)
        if not NodeRole.REPLICA.select_names([name]):
            return ["If you cannot erase its directory, replace the secret key of each archive."]
        return [
            f"{item} lacks the new beacon chain, and cannot lead. Repeat the command once it runs."
            for item in await replace_exposed_beacon(session, owner)
        ]

    notes = query_cluster(owner.directory, remove_node)
    _report_voters(owner, name, f"{name} is removed. Stop it, and erase its directory.", as_json)
    print_notes(*notes)


def _report_voters(owner: Owner, node_name: str, message: str, as_json: bool) -> None:
    names = owner.directory.read_nodes().voter_names
    summary = f"The voting replicas are {', '.join(names)}."
    if len(names) % 2 == 0:
        summary += f" They tolerate no more faults than {len(names) - 1} voters would."
    print_report({"node": node_name, "voters": names}, message, summary, as_json=as_json)
