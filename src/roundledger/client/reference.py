"""Tests this machine's program against contributions that others have executed and audited.

Colluders can finalize fakes, so references are drawn at random and one match passes.
"""

from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from random import Random
from typing import NamedTuple

from roundledger.client.reader import Reader
from roundledger.protocol.api.reads import RoundReply
from roundledger.protocol.audits import SlotResult, get_claimed_result
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import Manifest, Run
from roundledger.training.execution import Execution

# The size of a draw, which follows a mismatch in the latest final round.
MAX_REFERENCE_COUNT = 3
# A volunteer must learn of a wrong installation, so its check ends. It repeats no reference.
MAX_DRAW_COUNT = 8
# The final rounds from which one draw takes further candidates.
MAX_SEARCHED_ROUNDS = 8


class ReferenceMismatchError(ConfigurationError):
    """This machine reproduces none of the audited final contributions that it tried."""


class Reference(NamedTuple):
    """A result that a participant has signed."""

    slot: Slot
    stripe_weights: tuple[Digest, ...]
    result: SlotResult


async def fetch_base_weights(
    reader: Reader, manifest: Manifest, reply: RoundReply
) -> tuple[Digest, ...]:
    """Return the per-stripe digests of the weights on which a round's hosts computed."""
    if reply.base_commit:
        return build_checkpoint(reply.base_commit.results).stripe_weights
    parent_round, epoch = reply.summary.round_number - 1, reply.position.epoch
    return (await reader.fetch_checkpoint(manifest, parent_round, epoch)).stripe_weights


def draw_headers(headers: Iterable[Header], random: Random) -> list[Header]:
    """Return up to `MAX_REFERENCE_COUNT` of `headers`, from distinct executors where possible."""
    shuffled = list(headers)
    random.shuffle(shuffled)
    distinct = list({header.executor_index: header for header in shuffled}.values())
    random.shuffle(distinct)
    return list(dict.fromkeys((*distinct, *shuffled)))[:MAX_REFERENCE_COUNT]


def _list_audited_headers(reply: RoundReply) -> list[Header]:
    host_indexes = set(reply.reexecuted_hosts)
    return [item.body for item in reply.headers if item.body.slot.host_index in host_indexes]


async def _iterate_references(
    run: Run, reader: Reader, final_round: int, draw_count: int
) -> AsyncIterator[Reference]:
    first_round, random = 1, reader.session.random
    if final_round and run.manifest.format_version > 1:
        takedowns = await reader.fetch_takedowns()
        if takedowns.removed.ranges:  # Earlier rounds may have read them.
            first_round = takedowns.exclusions[-1].first_round
    if final_round < first_round:
        return
    replies = {final_round: await reader.fetch_round(final_round)}

    async def build_reference(header: Header) -> Reference:
        weights = await fetch_base_weights(reader, run.manifest, replies[header.slot.round_number])
        return Reference(header.slot, weights, get_claimed_result(header))

    # The weights of the latest round are the cheapest to obtain.
    drawn = draw_headers(_list_audited_headers(replies[final_round]), random)[:1]
    for header in drawn:
        yield await build_reference(header)
    earlier_rounds = range(first_round, final_round)
    sample_size = min(len(earlier_rounds), MAX_SEARCHED_ROUNDS - 1)
    for _ in range(draw_count):
        for number in set(random.sample(earlier_rounds, sample_size)) - replies.keys():
            replies[number] = await reader.fetch_round(number)
        headers = [header for reply in replies.values() for header in _list_audited_headers(reply)]
        for header in draw_headers((item for item in headers if item not in drawn), random):
            drawn.append(header)
            yield await build_reference(header)


async def verify_against_references(
    run: Run,
    reader: Reader,
    final_round: int,
    execute_slot: Callable[[Slot, tuple[Digest, ...]], Awaitable[Execution]],
    fallbacks: Sequence[Reference] = (),
    draw_count: int = MAX_DRAW_COUNT,
) -> bool:
    """Return whether an audited final contribution exists, or raise `ReferenceMismatchError`.

    If no final contribution matches, one of `fallbacks` may instead.
    """

    async def is_reproduced(reference: Reference) -> bool:
        execution = await execute_slot(reference.slot, reference.stripe_weights)
        return execution.compute_result(run.run_id, reference.slot) == reference.result

    mismatches = []
    async for reference in _iterate_references(run, reader, final_round, draw_count):
        if await is_reproduced(reference):
            return True
        slot = reference.slot
        mismatches.append(f"host {slot.host_index} in final round {slot.round_number}")
    if not mismatches:
        return False
    for reference in fallbacks:
        if await is_reproduced(reference):
            return True
    raise ReferenceMismatchError(
        f"this machine does not reproduce any of {len(mismatches)} audited contributions, such as "
        f"that of {mismatches[0]}; "
        f"install the release of program {run.manifest.recipe.program.name!r} with which the run "
        "started. If it is installed, those are fakes, and another attempt draws others"
    )
