"""`watch` and `witness-key`."""

from __future__ import annotations

import os
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from roundledger.cli.downstream import (
    AncestorKeysOption,
    AncestorUrlsOption,
    ClosingsOption,
    OwnerKeyOption,
    SkipAncestorsOption,
    UrlArgument,
    check_encodable,
    parse_ancestor_sources,
)
from roundledger.cli.exit_statuses import exit_with_result, format_failures, select_exit_status
from roundledger.cli.options import JsonOption, parse_owner_key
from roundledger.cli.output import escape_text, print_error, print_report
from roundledger.cli.stop_signals import STOP_SIGNALS
from roundledger.protocol.errors import ConfigurationError, RoundledgerError

if TYPE_CHECKING:
    import socket

    from roundledger.protocol.witnessing import WitnessKey
    from roundledger.verify.checkpoints.checkpoint_files import LoadedCheckpoint
    from roundledger.verify.watch.supervisor import Supervisor

MAX_SAMPLE_COUNT = 100_000

StateDirectoryOption = Annotated[
    Path, typer.Option(help="Holds the position in the ledger, and a witness's key.")
]


def create_witness_key(
    name: Annotated[str, typer.Argument(help="The witness's name, such as witness.example.org.")],
    state_directory: StateDirectoryOption = Path("watch"),
    as_json: JsonOption = False,
) -> None:
    """Create the key for `watch --witness`, or print the existing one's public part."""
    from roundledger.storage.disk import lock_directory
    from roundledger.verify.watch.supervisor import KEY_NAME, load_witness_key

    if not (state_directory / KEY_NAME).exists():
        with lock_directory(state_directory):
            load_witness_key(state_directory, name.strip())
    text = str(load_witness_key(state_directory, name.strip()).witness)
    print_report({"witness": text}, text, as_json=as_json)


def watch_run(
    url: UrlArgument,
    owner_key: OwnerKeyOption,
    state_directory: StateDirectoryOption = Path("watch"),
    round_number: Annotated[
        int | None,
        typer.Option(
            "--round", min=0, callback=check_encodable, help="Start after it. Default: the latest."
        ),
    ] = None,
    checkpoint: Annotated[
        Path | None, typer.Option("--from", help="Start after this checkpoint from `fetch`.")
    ] = None,
    depth: Annotated[
        Literal["ledger", "deltas", "updates"], typer.Option(help="What to download and check.")
    ] = "updates",
    samples: Annotated[
        int | None,
        typer.Option(
            min=0,
            max=MAX_SAMPLE_COUNT,
            help="Re-executions per round. Default: 1, if this machine can.",
        ),
    ] = None,
    device: Annotated[str, typer.Option(help="Where to re-execute: cpu or cuda.")] = "cpu",
    listen: Annotated[
        str | None, typer.Option(help="HOST:PORT for /metrics and the cosignatures.")
    ] = None,
    is_witness: Annotated[
        bool, typer.Option("--witness", help="Cosign each checked final checkpoint.")
    ] = False,
    is_moved: Annotated[
        bool, typer.Option("--moved", help="The witness's directory is a copy, and the latest.")
    ] = False,
    is_once: Annotated[
        bool, typer.Option("--once", help="Exit at the ledger's present end.")
    ] = False,
    ancestor_urls: AncestorUrlsOption = None,
    ancestor_keys: AncestorKeysOption = None,
    closing_paths: ClosingsOption = None,
    skip_ancestors: SkipAncestorsOption = False,
    as_json: JsonOption = False,
) -> None:
    """Follow a run and its successors, and check every round. It needs no invite.

    The exit status is 1 if the run has committed a false result, and 4 if it has forked. With
    --once, it is 3 for an advisory, a withdrawal or a fake, and 5 if a check could not finish.
    With --listen and without --once, the process stays up.
    """
    import asyncio

    from roundledger.network.tls import normalize_url
    from roundledger.storage.disk import lock_directory
    from roundledger.verify.checkpoints.checkpoint_files import load_checkpoint
    from roundledger.verify.watch.supervisor import (
        Supervisor,
        SupervisorSettings,
        check_witness_directory,
        load_witness_key,
    )
    from roundledger.verify.watch.watcher import Depth, WatchSettings

    if checkpoint and round_number is not None:
        raise ConfigurationError("--from and --round exclude each other")
    if is_witness and not (listen or is_once):
        raise ConfigurationError("--witness needs --listen, where users get the cosignatures")
    url, key = normalize_url(url), parse_owner_key(owner_key)
    witness_key = load_witness_key(state_directory) if is_witness else None
    start = load_checkpoint(checkpoint, key) if checkpoint else None
    settings = SupervisorSettings(
        WatchSettings(Depth(depth), is_witness, round_number, is_once),
        1 if samples is None else samples,
        device,
        outlives_findings=bool(listen) and not is_once,
        ancestors=parse_ancestor_sources(
            ancestor_urls, ancestor_keys, closing_paths, allows_fork=True
        ),
        skip_ancestors=skip_ancestors,
        requires_samples=bool(samples),
    )
    with lock_directory(state_directory):
        if is_witness:
            check_witness_directory(state_directory, is_moved=is_moved)
        supervisor = Supervisor(url, key, state_directory, settings)
        listener = _bind_listener(listen) if listen else None
        _print_log_records()
        try:
            asyncio.run(_run_tasks(supervisor, start, listener, witness_key, is_once, as_json))
        except RoundledgerError as error:
            print_error(error, as_json=as_json)
            raise typer.Exit(
                select_exit_status(
                    [error, *supervisor.failures], has_advisory=supervisor.has_advisory
                )
            ) from error
    _print_summary(supervisor, as_json)
    exit_with_result(supervisor.failures, has_advisory=supervisor.has_advisory)


def _bind_listener(address: str) -> socket.socket:
    import socket

    from roundledger.network.tls import parse_address

    host, port = parse_address(address)
    return socket.create_server(
        (host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET
    )


def _print_log_records() -> None:
    import logging

    class Handler(logging.Handler):
        def emit(self, record: logging.LogRecord) -> None:
            print(escape_text(record.getMessage()), file=sys.stderr, flush=True)

    logger = logging.getLogger("roundledger.verify.watch")
    logger.handlers, logger.propagate = [Handler()], False
    logger.setLevel(logging.INFO)


async def _run_tasks(
    supervisor: Supervisor,
    start: LoadedCheckpoint | None,
    listener: socket.socket | None,
    witness_key: WitnessKey | None,
    is_once: bool,
    as_json: bool,
) -> None:
    import asyncio
    from contextlib import suppress
    from functools import partial

    from roundledger.concurrency import TaskScope
    from roundledger.network.http_server import HttpServer
    from roundledger.network.settings import HttpSettings
    from roundledger.protocol.replies import Position
    from roundledger.protocol.rpc import Service
    from roundledger.protocol.witnessing import GET_COSIGNATURE
    from roundledger.server.problems import ProblemRegistry
    from roundledger.server.telemetry import MetricsPage
    from roundledger.verify.watch.following import serve_cosignature

    def exit_process(signal_number: int) -> None:
        """A re-execution cannot be interrupted, and no file needs a clean exit."""
        _print_summary(supervisor, as_json)
        failures = [supervisor.finding.build_error()] if supervisor.finding else []
        if not is_once:  # A signal is how such a watcher ends.
            os._exit(select_exit_status(failures))
        has_advisory = supervisor.has_advisory
        os._exit(
            select_exit_status(failures, has_advisory=has_advisory, signal_number=signal_number)
        )

    for signal_number in STOP_SIGNALS:
        with suppress(NotImplementedError):  # Windows.
            asyncio.get_running_loop().add_signal_handler(
                signal_number, exit_process, signal_number
            )
    async with TaskScope() as scope:
        if listener:
            service = Service(lambda: Position(0, 0))
            if witness_key:
                service.bind(
                    GET_COSIGNATURE, partial(serve_cosignature, supervisor.disk, witness_key)
                )
            server = HttpServer(service, HttpSettings())
            metrics = MetricsPage(ProblemRegistry(), supervisor.collect_metrics)
            server.add_page("/metrics", metrics.build_page)
            scope.create_task(server.serve(listener, None))
        await supervisor.run(start)


def _print_summary(supervisor: Supervisor, as_json: bool) -> None:
    watcher, counts = supervisor.watcher, supervisor.counts
    checked_round = watcher.checked_round if watcher else 0
    skipped_count = counts["failed_samples"] + counts["dropped_samples"]
    skipped_count += watcher.sampler.pending_count if watcher and watcher.sampler else 0
    report = {
        "run_id": watcher and watcher.run.run_id,
        "checked_round": checked_round,
        "has_advisory": supervisor.has_advisory,
        **counts,
        **format_failures(supervisor.failures),
    }
    print_report(
        report,
        f"Checked {counts['entries']} entries and {counts['checked_rounds']} final rounds, up to "
        f"round {checked_round}: the deltas of {counts['checked_deltas']}, the sums of "
        f"{counts['checked_sums']} and the optimizer steps of {counts['checked_steps']}.",
        f"Re-executed {counts['samples']} contributions, and found {counts['fakes']} fakes.",
        *([f"Not checked: {skipped_count} further samples."] if skipped_count else []),
        as_json=as_json,
    )
