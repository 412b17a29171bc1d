"""Takedowns, amended training, withdrawals and probations. They are scheduled like faults."""

from contextlib import suppress

from roundledger.harness.checker.levels import is_upper_slot
from roundledger.protocol.amendments import Amendments, TrainingChange
from roundledger.protocol.api.participation import ENROLL, EnrollRequest
from roundledger.protocol.orders import (
    AmendSchedule,
    AmendTraining,
    ExcludeData,
    InviteSelection,
    Probation,
    ReinstateInvites,
    RemoveData,
    RevokeInvites,
    Withdraw,
)
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.schedule import Schedule
from roundledger.protocol.takedowns import (
    ChunkRange,
    RemovedChunks,
    RoundReaders,
    list_range_indexes,
    merge_exclusions,
)
from roundledger.training.dataset import count_chunks, hash_chunk
from roundledger.training.exclusions import reads_chunks
from roundledger.training.registry import load_program
from tests.simulation.added_data import draw_chunk_index, join_datasets


def build_exclusion(keyed_run, chunk_index):
    training_chunk_count = count_chunks(keyed_run.run.manifest.recipe.dataset) - 1
    return ExcludeData((ChunkRange(chunk_index, chunk_index + 1),), training_chunk_count)


def build_removal(keyed_run, exclusions, slots, training=(), upper_slots=()):
    """`slots` are those that any round has accepted."""
    recipe, ranges = keyed_run.run.manifest.recipe, merge_exclusions(exclusions)
    program, dataset, readers = load_program(recipe), join_datasets(keyed_run.text), {}
    for slot in slots:
        amendments = Amendments(exclusions, training).select_level(
            slot.round_number, slot in upper_slots
        )
        if reads_chunks(program, slot, amendments, ranges):
            readers.setdefault(slot.round_number, set()).add(slot.host_index)
    digests = (hash_chunk(dataset.get_chunk(i).data) for i in list_range_indexes(ranges))
    return RemoveData(
        RemovedChunks(ranges, tuple(digests)),
        tuple(RoundReaders(number, tuple(sorted(readers[number]))) for number in sorted(readers)),
    )


async def take_data_down(injector):
    """Remove the excluded chunks if the ledger allows it, or else exclude one."""
    simulation, keyed_run = injector.simulation, injector.simulation.keyed_run
    state, timeline = simulation.monitor.state, simulation.monitor.timeline
    if not state.rules.allows_takedowns:
        return
    if state.exclusions and state.exclusions[-1].first_round <= state.final_round + 1:
        slots = [item.header.slot for item in timeline.contributions]
        upper_slots = {i for i in slots if is_upper_slot(timeline, i.round_number, i.host_index)}
        training, name = state.training_amendments, "removal"
        action = build_removal(keyed_run, state.exclusions, slots, training, upper_slots)
    else:
        chunk_index = draw_chunk_index(state, injector.random)
        name, action = "exclusion", build_exclusion(keyed_run, chunk_index)
    # The referee may still need the data, or another exclusion may have overtaken the order.
    with suppress(InvalidRequestError):
        await simulation.submit_order(action)
        injector.record_fault(name, action)


async def amend_training(injector):
    """Change the local steps, or the learning rate."""
    if injector.simulation.monitor.state.rules.amends_training:
        local_steps = injector.random.randint(2, 7)
        action = AmendTraining(TrainingChange(local_steps=local_steps))
        if local_steps > 5:
            action = AmendSchedule(Schedule(peak_ppm=injector.random.randint(1, 16) * 500_000))
        injector.record_fault("training_amendment", action)
        await injector.simulation.submit_order(action)


async def withdraw_rounds(injector):
    first_round = injector.random.randint(1, injector.simulation.monitor.state.head_round + 1)
    last_round = injector.random.choice([None, first_round])
    injector.record_fault("withdrawal", first_round, last_round)
    await injector.simulation.submit_order(Withdraw(first_round, last_round, "test", None, None))


async def order_probation(injector):
    state = injector.simulation.monitor.state
    if state.rules.allows_pardons and state.participants:
        index = injector.random.choice(sorted(state.participants))
        injector.record_fault("probation", index)
        await injector.simulation.submit_order(Probation(index, injector.random.randint(1, 4)))


async def redeem_invite(injector):
    """Its holder has no role, so that no round waits for it."""
    simulation, random = injector.simulation, injector.random
    number, min_index = random.getrandbits(32), len(simulation.configuration.participants) + 1
    enrollment = simulation.keyed_run.build_id_enrollment(number, min_index, is_host=False)
    selection = InviteSelection(invite_ids=(enrollment.invite.body.invite_id,))
    injector.record_fault("invite_id", number)
    if random.random() < 0.3:
        await simulation.submit_order(RevokeInvites(selection))
        await simulation.submit_order(ReinstateInvites(selection))
    await simulation.create_session("owner").call_replica(ENROLL, EnrollRequest(enrollment))
    if random.random() < 0.5:
        await simulation.submit_order(RevokeInvites(selection))
