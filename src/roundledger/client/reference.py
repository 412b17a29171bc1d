"""Tests this machine's program against contributions that others have executed and audited."""

from collections.abc import Awaitable, Callable

from roundledger.client.reader import Reader
from roundledger.protocol.api.reads import RoundReply
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import Manifest, Run
from roundledger.training.execution import Execution

# One could be a fake that a colluding auditor passed.
MAX_REFERENCE_COUNT = 3
# A rollback can leave a final round without an audited contribution.
MAX_SEARCHED_ROUNDS = 8


class ReferenceMismatchError(ConfigurationError):
    """This machine reproduces none of the audited final contributions that it tried."""


async def fetch_base_weights(
    reader: Reader, manifest: Manifest, reply: RoundReply
) -> tuple[Digest, ...]:
    """Return the per-stripe digests of the weights on which a round's hosts computed."""
    if reply.base_commit:
        return build_checkpoint(reply.base_commit.results).stripe_weights
    parent_round, epoch = reply.summary.round_number - 1, reply.position.epoch
    return (await reader.fetch_checkpoint(manifest, parent_round, epoch)).stripe_weights


async def verify_against_references(
    run: Run,
    reader: Reader,
    final_round: int,
    execute_slot: Callable[[Slot, tuple[Digest, ...]], Awaitable[Execution]],
) -> bool:
    """Return whether an audited final contribution exists, or raise `ReferenceMismatchError`."""
    first_round = max(1, final_round - MAX_SEARCHED_ROUNDS + 1)
    if final_round and run.manifest.format_version > 1:
        takedowns = await reader.fetch_takedowns()
        if takedowns.removed.ranges:  # Earlier rounds may have read them.
            first_round = max(first_round, takedowns.exclusions[-1].first_round)
    for round_number in range(final_round, first_round - 1, -1):
        reply = await reader.fetch_round(round_number)
        if not (host_indexes := reply.reexecuted_hosts[:MAX_REFERENCE_COUNT]):
            continue
        stripe_weights = await fetch_base_weights(reader, run.manifest, reply)
        for header in (signed_header.body for signed_header in reply.headers):
            if header.slot.host_index in host_indexes:
                execution = await execute_slot(header.slot, stripe_weights)
                if execution.compute_result(run.run_id, header.slot) == get_claimed_result(header):
                    return True
        raise ReferenceMismatchError(
            f"this machine does not reproduce the audited contributions of hosts "
            f"{list(host_indexes)} to final round {round_number}; install the release of program "
            f"{run.manifest.recipe.program.name!r} with which the run started"
        )
    return False
