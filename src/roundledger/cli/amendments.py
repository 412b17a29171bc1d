"""`amend`."""

from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from roundledger.cli.options import JsonOption, RunDirectoryArgument
from roundledger.cli.orders import (
    OutputOption,
    prepare_signing,
    print_notes,
    query_cluster,
    save_orders,
    sign_or_issue,
    submit_and_report,
)
from roundledger.cli.output import print_lines, print_report
from roundledger.protocol.errors import ConfigurationError

if TYPE_CHECKING:
    from roundledger.client.calls.session import Session

app = typer.Typer()

_NodeArgument = Annotated[str, typer.Argument(help="A node name, such as replica-2.")]
_ORDER_FILE_HELP = "The file for the orders that activate the new keys."
_COPY_STEP = "Copy each directory of nodes/ to its server"
# Nodes with the new peer certificate refuse the old one, so a rolling restart can lose its quorum.
_KEY_STEPS = f"{_COPY_STEP}, and restart all nodes together."
_SUBMIT_STEP = "Then pass the file to `roundledger submit`."


def _apply_run_file(directory: Path, command: str, output: Path | None, as_json: bool) -> None:
    from roundledger.owner.ordering import amendments
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.setup.fixed_settings import check_fixed_settings
    from roundledger.owner.setup.settings import RunSettings
    from roundledger.protocol.orders import AmendTraining
    from roundledger.storage.settings_files import read_settings

    owner = Owner(directory)
    settings = read_settings(owner.directory.run_file_path, RunSettings)
    check_fixed_settings(owner.directory.run_file_path, settings)
    if command == "schedule":
        settings.check_schedule(owner.run.manifest.initial_step_count)
    action = amendments.build_amendments(settings)[command]
    warnings = []
    if isinstance(action, AmendTraining):
        warnings = amendments.check_training_change(owner.run, action)
    prepare_signing(owner, output)

    async def compare_with_ledger(session: "Session") -> list[str]:
        notes = await amendments.describe_amendment(session, owner.run, settings, command)
        await amendments.check_remaining_rate(session, owner.run, action)
        return notes

    notes = [f"The order has only the settings that `amend {command}` applies."]
    if not output:
        notes = query_cluster(owner.directory, compare_with_ledger)
    sign_or_issue(owner, action, output, as_json)
    print_notes(*notes, *warnings)


@app.command("audit-policy")
def amend_audit_policy(
    directory: RunDirectoryArgument, output: OutputOption = None, as_json: JsonOption = False
) -> None:
    """Apply the [audits] table of run.toml to later rounds."""
    _apply_run_file(directory, "audit-policy", output, as_json)


@app.command("schedule")
def amend_schedule(
    directory: RunDirectoryArgument, output: OutputOption = None, as_json: JsonOption = False
) -> None:
    """Apply the [training.schedule] table of run.toml to rounds that have not opened."""
    _apply_run_file(directory, "schedule", output, as_json)


@app.command("timing")
def amend_timing(
    directory: RunDirectoryArgument, output: OutputOption = None, as_json: JsonOption = False
) -> None:
    """Apply the round length, the window and the timeouts of run.toml."""
    _apply_run_file(directory, "timing", output, as_json)


@app.command("training")
def amend_training(
    directory: RunDirectoryArgument, output: OutputOption = None, as_json: JsonOption = False
) -> None:
    """Apply local_steps and upper_step_factor of run.toml to rounds that have not opened."""
    _apply_run_file(directory, "training", output, as_json)


@app.command("add-referee")
def add_referee(
    directory: RunDirectoryArgument,
    machine: Annotated[str, typer.Option(help="The host name of its server.")] = "127.0.0.1",
    port: Annotated[
        int | None, typer.Option(min=1, max=65_534, help="The lower of its two ports.")
    ] = None,
    output: OutputOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write the directory of a new referee, and admit it without restarting any node."""
    from roundledger.owner.ordering.orders import fetch_orders, issue_actions
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.servers.referees import create_referee, find_unconfirmed_referee

    owner = Owner(directory)
    prepare_signing(owner, output)
    unconfirmed = None if output else find_unconfirmed_referee(owner, machine, port)
    fetch_applied = partial(fetch_orders, run=owner.run)
    applied = [] if output or unconfirmed else query_cluster(owner.directory, fetch_applied)
    with owner.lock_files():
        action = unconfirmed or create_referee(owner, machine, port, applied)
    if output:
        sign_or_issue(owner, action, output, as_json)
    else:
        issue = partial(issue_actions, owner=owner, actions=[action], keeps_records=True)
        submit_and_report(owner.directory, issue, as_json)
    if not as_json:
        path = f"nodes/referee-{action.referee_index}"
        print_lines(f"Copy {path} to its server, and run: roundledger node {path}")
    owner.delete_unconfirmed_order(action)  # Until now, a repeated command names the same referee.


@app.command("remove-referee")
def remove_referee(
    directory: RunDirectoryArgument,
    node: Annotated[str, typer.Argument(help="Its name, such as referee-1.")],
    output: OutputOption = None,
    as_json: JsonOption = False,
) -> None:
    """Make every node refuse a referee, for good."""
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.servers.referees import plan_offline_removal, plan_removal

    owner = Owner(directory)
    prepare_signing(owner, output)
    if output:
        action = plan_offline_removal(owner.directory, node)
    else:
        action = query_cluster(owner.directory, lambda session: plan_removal(session, owner, node))
    sign_or_issue(owner, action, output, as_json)


@app.command("keys")
def replace_node_keys(
    directory: RunDirectoryArgument,
    node: _NodeArgument,
    output: Annotated[Path | None, typer.Option(help=f"{_ORDER_FILE_HELP} Replicas only.")] = None,
    after_generation: Annotated[
        int, typer.Option(min=0, max=2**52, help="The key generation that a client's error names.")
    ] = 0,
    as_json: JsonOption = False,
) -> None:
    """Replace the keys of a node whose directory leaked, and name the secrets that remain."""
    import asyncio

    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.servers.credentials import (
        list_kept_secrets,
        read_key_generation,
        rotate_node_keys,
    )
    from roundledger.owner.servers.nodes import synchronize_if_serving

    owner = Owner(directory)
    if output is None and node.startswith("replica-"):
        raise ConfigurationError(f"the keys of {node} need --output FILE for their orders")
    prepare_signing(owner, output)
    if not asyncio.run(synchronize_if_serving(owner.directory)):
        print_notes(
            "Not checked: that urls.toml lists every node, because no replica serves. A node that "
            "it lacks is locked out until you repeat this command."
        )
    with owner.lock_files():
        actions = rotate_node_keys(owner, node, after_generation)
        generation = read_key_generation(owner.directory)
    owner.save_number("key-generation", generation)
    print_notes(*(f"Not replaced: {item}" for item in list_kept_secrets(node)))
    if actions and output:
        save_orders(owner, actions, output, f"{_KEY_STEPS} {_SUBMIT_STEP}", as_json)
    else:
        print_report({"orders": []}, _KEY_STEPS, as_json=as_json)


@app.command("beacon")
def replace_beacon(
    directory: RunDirectoryArgument,
    output: Annotated[Path, typer.Option(help=_ORDER_FILE_HELP)],
    as_json: JsonOption = False,
) -> None:
    """Start a new beacon chain before the current one ends."""
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.servers.credentials import rotate_beacon

    owner = Owner(directory)
    prepare_signing(owner, output)
    next_steps = f"{_COPY_STEP}, and restart the replicas one by one. {_SUBMIT_STEP}"
    save_orders(owner, [rotate_beacon(owner)], output, next_steps, as_json)


@app.command("certificate")
def reissue_certificate(
    directory: RunDirectoryArgument, node: _NodeArgument, as_json: JsonOption = False
) -> None:
    """Certify a node for its new host name in urls.toml."""
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.servers.credentials import reissue_server_identity
    from roundledger.owner.servers.referees import share_referee_addresses

    owner = Owner(directory)
    with owner.lock_files():
        reissue_server_identity(owner, node)
    message = f"Copy nodes/{node}/keys/server.pem to its server, and restart {node}."
    if share_referee_addresses(owner.directory, node):
        message = f"Every node.toml now names {node}. {_COPY_STEP}, and restart one by one."
    print_report({"node": node}, message, as_json=as_json)


@app.command("mirror-url")
def print_mirror_signature(
    directory: RunDirectoryArgument,
    url: Annotated[str, typer.Argument(help="The mirror's public_url.")],
    as_json: JsonOption = False,
) -> None:
    """Sign the URL from which clients download deltas and weights."""
    from roundledger.owner.ordering.signing import Owner
    from roundledger.server.aggregator.settings import sign_mirror_url

    owner = Owner(directory)
    signature = sign_mirror_url(url, owner.run.run_id, owner.key)
    message = (
        "Add this to [settings.aggregator.mirror] of every aggregator, and restart them one by "
        f'one:\npublic_url_signature = "{signature}"'
    )
    print_report({"public_url_signature": signature}, message, as_json=as_json)
