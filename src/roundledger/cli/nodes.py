"""`up` and `node`."""

from __future__ import annotations

import signal
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.options import JsonOption, RunDirectoryArgument
from roundledger.cli.output import print_report

if TYPE_CHECKING:
    from roundledger.harness.cluster import LocalCluster


def start_node(
    directory: Annotated[Path, typer.Argument(help="A node directory, such as nodes/replica-0.")],
    data_directory: Annotated[
        Path | None, typer.Option(help="Overrides data_directory of node.toml.")
    ] = None,
) -> None:
    """Run one node until SIGTERM or Ctrl-C. It logs JSON lines to standard error."""
    from roundledger.server.process import run_node

    raise typer.Exit(run_node(directory, data_directory=data_directory))


def start_cluster(
    directory: RunDirectoryArgument,
    ephemeral_ports: Annotated[
        bool,
        typer.Option(
            "--ephemeral-ports",
            help="Use free loopback ports. Invites then work only until this command ends.",
        ),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Run every node of DIRECTORY until SIGTERM or Ctrl-C, and restart any that crashes."""
    import asyncio
    import logging

    from roundledger.harness.cluster import LocalCluster

    logging.basicConfig(format="warning: %(message)s")
    cluster = LocalCluster(directory, ephemeral_ports=ephemeral_ports, tolerates_faults=True)

    async def run_until_signal() -> None:
        task = asyncio.create_task(_serve_cluster(cluster, as_json))
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with suppress(asyncio.CancelledError):
            await task

    asyncio.run(run_until_signal())


async def _serve_cluster(cluster: LocalCluster, as_json: bool) -> None:
    async with cluster:
        problems = cluster.start_problems
        ready_count = len(cluster.nodes) - len(problems)
        summary = f"{ready_count} of {len(cluster.nodes)}" if problems else "All"
        print_report(
            {"node_urls": cluster.node_urls, "pids": cluster.get_pids(), "not_ready": problems},
            *(f"{name:<13} {url}" for name, url in cluster.node_urls.items()),
            *(f"{name} is not ready: {problem}" for name, problem in problems.items()),
            f"{summary} nodes are ready. Logs are in {cluster.directory.logs_path}. "
            "Ctrl-C stops them.",
            as_json=as_json,
        )
        await cluster.supervision
