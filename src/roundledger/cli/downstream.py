"""What the commands for downstream users share: options, a connection and a progress bar."""

from __future__ import annotations

from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from roundledger.cli.options import parse_owner_key
from roundledger.cli.output import create_retry_printer

if TYPE_CHECKING:
    from roundledger.client.calls.session import Session
    from roundledger.protocol.manifest import Run
    from roundledger.verify.evidence.ancestry import AncestorSources
    from roundledger.verify.reporting import ProgressCallback

T = TypeVar("T")

UrlArgument = Annotated[str, typer.Argument(help="The URL of any replica.")]
OwnerKeyOption = Annotated[str, typer.Option(help="The owner's public key, from the owner.")]
OptionalOwnerKeyOption = Annotated[
    str | None, typer.Option(help="Require that this owner signed the manifest.")
]
AncestorUrlsOption = Annotated[
    list[str] | None,
    typer.Option("--ancestor-url", help="A replica of a run that this one continues. Repeatable."),
]
AncestorKeysOption = Annotated[
    list[str] | None,
    typer.Option("--ancestor-key", help="That run's owner key, if no manifest names it."),
]
ClosingsOption = Annotated[
    list[Path] | None,
    typer.Option("--closing", help="The owner's closing statement of a finished run. Repeatable."),
]
SkipAncestorsOption = Annotated[
    bool, typer.Option("--skip-ancestors", help="Go on if an earlier run does not answer.")
]
SkipFreshnessOption = Annotated[
    bool, typer.Option("--skip-freshness", help="Accept a certificate that may be outdated.")
]
WitnessesOption = Annotated[
    list[str] | None,
    typer.Option("--witness", help="KEY@URL. Repeatable. A majority must have cosigned the round."),
]
OwnerWitnessesOption = Annotated[
    bool, typer.Option("--owner-witnesses", help="Require a majority of those in the manifest.")
]


def check_encodable(value: int | None) -> int | None:
    """An option's `max` would import the encoder also for `--help`."""
    from roundledger.protocol.encoding import MAX_INTEGER

    if value is not None and value > MAX_INTEGER:
        raise typer.BadParameter(f"{value} exceeds the limit of {MAX_INTEGER}")
    return value


def parse_ancestor_sources(
    urls: list[str] | None,
    keys: list[str] | None,
    closing_paths: list[Path] | None = None,
    *,
    allows_fork: bool,
) -> AncestorSources:
    from roundledger.network.tls import normalize_url
    from roundledger.protocol.signatures import parse_public_key
    from roundledger.storage.closing_files import read_closing_file
    from roundledger.verify.evidence.ancestry import AncestorSources

    owner_keys = [parse_public_key(key, "--ancestor-key") for key in keys or ()]
    closings = list(map(read_closing_file, closing_paths or ()))
    urls = list(map(normalize_url, urls or ()))
    return AncestorSources(urls, owner_keys, allows_fork, closings=closings)


def query_run(url: str, owner_key: str, query: Callable[[Session, Run], Awaitable[T]]) -> T:
    import asyncio

    from roundledger.client.calls.connection import connect_run

    async def run_query() -> T:
        async with connect_run(
            url, parse_owner_key(owner_key), system_roots=True, on_retry=create_retry_printer()
        ) as connection:
            return await query(connection.session, connection.run)

    return asyncio.run(run_query())


@contextmanager
def show_progress(description: str, *, counts_bytes: bool = False) -> Iterator[ProgressCallback]:
    """Draw a progress bar on standard error, if that is a terminal."""
    from rich.console import Console
    from rich.progress import DownloadColumn, MofNCompleteColumn, Progress

    console = Console(stderr=True)
    count_column = DownloadColumn() if counts_bytes else MofNCompleteColumn()
    columns = (*Progress.get_default_columns(), count_column)
    # Rounds are drawn without a thread, because `replay` forks only a single-threaded process.
    with Progress(
        *columns,
        console=console,
        transient=True,
        auto_refresh=counts_bytes,
        disable=not console.is_terminal,
    ) as bar:
        task_id = bar.add_task(description, total=None)
        yield lambda completed, total: bar.update(
            task_id, completed=completed, total=total, refresh=not counts_bytes
        )
