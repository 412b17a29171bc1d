"""`retire`."""

from roundledger.cli.options import JsonOption, RunDirectoryArgument
from roundledger.cli.orders import YesOption, confirm_action, print_notes, query_cluster
from roundledger.cli.output import print_report


def retire_run(
    directory: RunDirectoryArgument, is_confirmed: YesOption = False, as_json: JsonOption = False
) -> None:
    """Take no more challenges of an ended run, and sign its closing statement.

    Its checkpoints, and those of its successor, can then be verified without its servers.
    """
    from roundledger.owner.ordering.signing import Owner
    from roundledger.owner.succession import retirement
    from roundledger.storage.closing_files import CLOSING_NAME

    owner = Owner(directory)
    confirm_action("Refuse all further challenges and withdrawals of the run", is_confirmed)
    statement = query_cluster(
        owner.directory, lambda session: retirement.retire_run(session, owner, print_notes)
    ).body
    path, successor_run_id = directory / CLOSING_NAME, statement.successor_run_id
    print_report(
        {
            "closing_file": str(path),
            "final_round": statement.final_round,
            "fully_verified_round": statement.fully_verified_round,
            "successor_run_id": successor_run_id,
        },
        f"Retired the run with round {statement.final_round}. Publish {path} with its checkpoints.",
        *([f"Its successor {successor_run_id.hex()} has logged that."] if successor_run_id else []),
        "Before you delete its nodes, run `roundledger export` to keep it replayable.",
        as_json=as_json,
    )
