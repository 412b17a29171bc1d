"""Tests this machine's program against contributions that others have executed and audited.

Colluders can finalize fakes, so references are drawn at random and one match passes.
"""

from collections.abc import AsyncIterator, Awaitable, Callable, Container, Iterable, Sequence
from random import Random
from typing import NamedTuple, Self

from roundledger.client.calls.reader import Reader
from roundledger.protocol.api.reads import RoundReply
from roundledger.protocol.audits import SlotResult, get_claimed_result
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.contributions import Header, SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import Manifest, Run
from roundledger.training.exclusions import reads_chunks
from roundledger.training.execution import Execution
from roundledger.training.program import Program

# The references of one attempt of a referee, which repeats its check until it passes.
MAX_REFERENCE_COUNT = 3
# A volunteer must learn of a wrong installation, so its check ends after this many.
MAX_VOLUNTEER_REFERENCE_COUNT = 24
# A rollback can leave a final round without an audited contribution.
MAX_SEARCHED_ROUNDS = 8
# A volunteer also looks for further executors in this many random earlier rounds.
MAX_SAMPLED_ROUNDS = 56


class ReferenceMismatchError(ConfigurationError):
    """This machine reproduces none of the audited final contributions that it tried."""

    # The first of them.
    header: Header | None = None


class Reference(NamedTuple):
    """A result that a participant has signed."""

    slot: Slot
    stripe_weights: tuple[Digest, ...]
    result: SlotResult
    # The `exclusions_digest` of the slot's header, which tells its level.
    named_digest: Digest | None = None

    @classmethod
    def from_header(cls, signed: SignedHeader, stripe_weights: tuple[Digest, ...]) -> Self:
        header = signed.body
        return cls(
            header.slot, stripe_weights, get_claimed_result(header), signed.exclusions_digest
        )


# It takes a reference's `slot`, `stripe_weights` and `named_digest`.
ExecuteSlot = Callable[[Slot, tuple[Digest, ...], Digest | None], Awaitable[Execution]]


async def fetch_base_weights(
    reader: Reader, manifest: Manifest, reply: RoundReply
) -> tuple[Digest, ...]:
    """Return the per-stripe digests of the weights on which a round's hosts computed."""
    if reply.base_commit:
        return build_checkpoint(reply.base_commit.results).stripe_weights
    parent_round, epoch = reply.summary.round_number - 1, reply.position.epoch
    return (await reader.fetch_checkpoint(manifest, parent_round, epoch)).stripe_weights


def shuffle_by_executor(headers: Iterable[SignedHeader], random: Random) -> list[SignedHeader]:
    """Return one random header of each executor, in a random order."""
    shuffled = list(headers)
    random.shuffle(shuffled)
    distinct = list({header.body.executor_index: header for header in shuffled}.values())
    random.shuffle(distinct)
    return distinct


async def _iterate_references(
    run: Run,
    program: Program,
    reader: Reader,
    final_round: int,
    is_referee: bool,
    tried_slots: Container[Slot],
) -> AsyncIterator[tuple[Header, Reference]]:
    """Yield each executor's latest audited work: a wrong release may match in early rounds only.

    A referee's mistake convicts others, so it uses only the latest round that has any.
    """
    random, takedowns = reader.session.random, None
    if final_round and run.manifest.rules.allows_takedowns:
        takedowns = await reader.fetch_takedowns()
    numbers = range(final_round, 0, -1)
    recent, earlier = numbers[:MAX_SEARCHED_ROUNDS], numbers[MAX_SEARCHED_ROUNDS:]
    sample = [] if is_referee else random.sample(earlier, min(len(earlier), MAX_SAMPLED_ROUNDS))
    max_count = MAX_REFERENCE_COUNT if is_referee else MAX_VOLUNTEER_REFERENCE_COUNT
    tried_indexes: set[int] = set()
    for round_number in (*recent, *sorted(sample, reverse=True)):
        reply = await reader.fetch_round(round_number)
        host_indexes = set(reply.reexecuted_hosts)
        audited = (item for item in reply.headers if item.body.slot.host_index in host_indexes)
        untried = (item for item in audited if item.body.executor_index not in tried_indexes)
        shuffled = shuffle_by_executor(untried, random)
        for header in sorted(shuffled, key=lambda item: item.body.slot in tried_slots):
            if len(tried_indexes) == max_count:
                break
            if takedowns and reads_chunks(
                program,
                header.body.slot,
                takedowns.amendments.select_header(header),
                takedowns.removed.ranges,
            ):
                continue
            tried_indexes.add(header.body.executor_index)
            stripe_weights = await fetch_base_weights(reader, run.manifest, reply)
            yield header.body, Reference.from_header(header, stripe_weights)
        if len(tried_indexes) == max_count or (is_referee and tried_indexes):
            return


async def verify_against_references(
    run: Run,
    program: Program,
    reader: Reader,
    final_round: int,
    execute_slot: ExecuteSlot,
    fallbacks: Sequence[Reference] = (),
    *,
    is_referee: bool = False,
    tried_slots: Container[Slot] = (),
) -> bool:
    """Return whether a reference matches, or raise `ReferenceMismatchError`.

    If no final contribution matches, one of `fallbacks` may instead. If none exists, nothing is
    raised. `tried_slots` are drawn last.
    """

    async def is_reproduced(reference: Reference) -> bool:
        slot, stripe_weights, result, named_digest = reference
        execution = await execute_slot(slot, stripe_weights, named_digest)
        return execution.compute_result(run.run_id, slot) == result

    mismatches = []
    async for header, reference in _iterate_references(
        run, program, reader, final_round, is_referee, tried_slots
    ):
        if await is_reproduced(reference):
            return True
        mismatches.append(header)
    for reference in fallbacks:
        if await is_reproduced(reference):
            return True
    if not mismatches:
        return False
    slot = mismatches[0].slot
    error = ReferenceMismatchError(
        f"this machine does not reproduce any of {len(mismatches)} audited contributions, such as "
        f"that of host {slot.host_index} in final round {slot.round_number}; "
        f"install the release of program {run.manifest.recipe.program.name!r} with which the run "
        "started. If it is installed, colluders have finalized those as fakes, which the owner can "
        "have judged with `roundledger confirm-referee`"
    )
    error.header = mismatches[0]
    raise error
