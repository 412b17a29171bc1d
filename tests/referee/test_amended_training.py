"""An order changes the local steps while hosts, auditors and the referee are at work."""

import pytest
from msgspec.structs import replace

from roundledger.dispute.proofs import verify_fraud_proof
from roundledger.harness.behaviors import CorruptOperation
from roundledger.protocol import orders
from roundledger.protocol.amendments import Amendments, TrainingAmendment, TrainingChange
from roundledger.protocol.api import participation
from roundledger.protocol.api.ownership import Takedowns
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import PolicyV2, Rederivation
from roundledger.protocol.replies import InvalidRequestError
from roundledger.training.dataset import WholeDataset
from roundledger.training.exclusions import ChunkMap
from roundledger.training.registry import build_initial_weights, load_program
from roundledger.training.sequential import SequentialRun
from roundledger.verify.checkpoints.checkpoint_files import LoadedCheckpoint
from roundledger.verify.checkpoints.model_card import format_model_card, is_model_card
from roundledger.verify.downloads import fetch_verified_certificate
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import build_decoder_recipe, create_cluster, wait_for_completion
from tests.referee.scenarios import ManualAuditor, record_verdicts
from tests.referee.test_mistakes import FULL_AUDITS
from tests.support.convictions import get_convictions
from tests.support.runs import TEST_TEXT

HOSTS, CHEATER, LAST_ROUND, LOCAL_STEPS = (0, 1, 2), 3, 4, 5
AMENDMENT = TrainingAmendment(change=TrainingChange(local_steps=LOCAL_STEPS), first_round=3)


def create_decoder_cluster(host_count=3, **fields):
    return create_cluster(
        recipe=build_decoder_recipe(),
        policy_type=PolicyV2,
        start_host_count=host_count,
        last_round=LAST_ROUND,
        round_ms=1_000,
        audit=FULL_AUDITS,
        seal_when_complete=False,
        **fields,
    )


async def start_and_amend(cluster):
    cluster.start_nodes()
    for index in HOSTS:
        cluster.start_participant(index, is_auditor=True)
    await amend_after_round_2(cluster)


async def amend_after_round_2(cluster):
    await cluster.wait_for_state(lambda state: state.last_opened_round == 2)
    order = orders.Order(1, orders.AmendTraining(AMENDMENT.change))
    request = participation.OrderRequest(
        cluster.keyed_run.owner_key.sign(cluster.run.run_id, order)
    )
    await cluster.create_session("owner").call_replica(participation.SUBMIT_ORDER, request)


def assert_amended_lineage(cluster):
    """Compare with two plain programs, which know nothing of amendments."""
    recipe = cluster.run.manifest.recipe
    settings = recipe.program.settings | {"local_steps": LOCAL_STEPS}
    run = SequentialRun(recipe, WholeDataset(TEST_TEXT))
    for final in cluster.observer.final_rounds:
        if final.commit.round_number == AMENDMENT.first_round:
            run.program = load_program(
                replace(recipe, program=replace(recipe.program, settings=settings))
            )
        run.advance_round(HOSTS)
        assert build_checkpoint(final.commit.results) == run.checkpoint
    assert run.round_count == LAST_ROUND


def test_rollback_across_the_amendment_keeps_each_round_s_steps_and_replays(tmp_path):
    cluster = create_decoder_cluster(
        4, rederivation=Rederivation.FULL, window_ms=6_000, move_timeout_ms=20_000
    )
    verdicts = record_verdicts(cluster)

    async def run_scenario():
        # The manifest's program has no such step.
        behavior = CorruptOperation(
            first_round=LAST_ROUND, step_index=LOCAL_STEPS - 1, operation_index=9
        )
        cluster.start_participant(CHEATER, behaviors=[behavior])
        await start_and_amend(cluster)
        state = await wait_for_completion(cluster)
        await export_run(cluster.create_session("user"), cluster.run, tmp_path)
        return state

    state = cluster.loop.run(run_scenario())
    assert state.training_amendments == (AMENDMENT,)
    assert get_convictions(state).keys() == {CHEATER} and state.rollbacks[0].first_round == 1
    assert_amended_lineage(cluster)
    report = replay_export(tmp_path, cluster.run.manifest.owner_key, reexecute=True)
    assert report.checked_counts["fraud_proofs"] == 1

    [proof] = [proof for verdict in verdicts for proof in verdict.fraud_proofs]
    program, key = load_program(cluster.run.manifest.recipe), state.participants[CHEATER].public_key
    other = replace(AMENDMENT, change=TrainingChange(local_steps=LOCAL_STEPS + 1))
    for training in ((), (other,)):
        with pytest.raises(VerificationError, match="other amendments"):
            verify_fraud_proof(cluster.run.run_id, program, proof, key, training)


@pytest.mark.parametrize("wrong_steps", [None, LOCAL_STEPS + 1])
def test_replica_with_wrong_steps_convicts_nobody_and_costs_no_slot(wrong_steps):
    cluster = create_decoder_cluster()
    wrong = (
        (replace(AMENDMENT, change=TrainingChange(local_steps=wrong_steps)),) if wrong_steps else ()
    )
    edited_types = set()

    def edit_reply(source, target, endpoint, message_type, data):
        if source != "replica-0" or message_type not in (Takedowns, participation.Duties):
            return data
        edited_types.add(message_type)
        if isinstance(reply := decode(data, message_type), Takedowns):
            return encode(replace(reply, training=wrong))
        return encode(
            replace(reply, exclusions_digest=Amendments((), wrong).compute_named_digest())
        )

    async def run_scenario():
        await start_and_amend(cluster)
        cluster.network.message_editors.append(edit_reply)
        return await wait_for_completion(cluster)

    assert not get_convictions(cluster.loop.run(run_scenario()))
    assert len(edited_types) == 2
    assert_amended_lineage(cluster)


def test_auditor_that_ignores_the_amendment_cannot_challenge():
    """Release 0.3.0 executes the manifest's steps, and would be convicted for its result."""
    cluster = create_decoder_cluster()

    async def fetch_empty_map(_, round_number):
        return ChunkMap(Amendments(), round_number)

    async def run_scenario():
        await start_and_amend(cluster)
        auditor = await ManualAuditor(cluster, 50).enroll()
        auditor.resources.exclusions.fetch_chunk_map = fetch_empty_map
        with pytest.raises(InvalidRequestError, match="does not name the training of round 3"):
            await auditor.open_challenge(3, 0)

    cluster.loop.run(run_scenario())


def test_sequential_data_continues_after_each_amendment():
    program = load_program(build_decoder_recipe())
    later = TrainingAmendment(change=TrainingChange(local_steps=1), first_round=5)
    counts = [
        program.amend_training(
            Amendments((), (AMENDMENT, later)).select_round(number).training
        ).count_earlier_steps(number)
        for number in range(1, 8)
    ]
    assert counts == [0, 2, 4, 9, 14, 15, 16]


def test_auditors_that_ignore_the_amendment_cannot_pass_the_manifest_s_steps():
    """A cheater executes them, and signs under the amendment. Release 0.3.0 agrees with it."""
    cluster, auditor_indexes = create_decoder_cluster(1, audit_timeout_ms=1_000), (50, 51)
    empty_map = ChunkMap(Amendments(), 1)

    async def fetch_empty_map(_, round_number):
        return empty_map

    async def run_scenario():
        cluster.start_nodes()
        resources = cluster.start_participant(0).resources
        load_ranges = resources.load_mapped_ranges
        resources.load_mapped_ranges = lambda downloader, *_: load_ranges(
            downloader, empty_map, [range(len(TEST_TEXT))]
        )
        for index in auditor_indexes:
            auditor = cluster.start_participant(index, is_host=False, is_auditor=True)
            auditor.resources.exclusions.fetch_chunk_map = fetch_empty_map
        await amend_after_round_2(cluster)
        await cluster.wait_for_state(lambda state: state.head_round == LAST_ROUND)
        assert not cluster.observer.state.rounds[3].get_contribution(0).is_reexecuted
        cluster.start_participant(52, is_host=False, is_auditor=True)
        return await cluster.wait_for_state(
            lambda state: state.convictions or state.final_round >= 3
        )

    assert get_convictions(cluster.loop.run(run_scenario())).keys() == {0}


def test_model_card_states_the_amended_steps_of_its_round():
    cluster = create_decoder_cluster()

    async def run_scenario():
        await start_and_amend(cluster)
        await wait_for_completion(cluster)
        session = cluster.create_session("user")
        return [await fetch_verified_certificate(session, cluster.run, number) for number in (2, 3)]

    weights = build_initial_weights(load_program(cluster.run.manifest.recipe))
    earlier, later = (
        LoadedCheckpoint(cluster.run, 0, item.finalization.checkpoint, item, weights)
        for item in cluster.loop.run(run_scenario())
    )
    assert "Amended" not in format_model_card(earlier)
    card, row = format_model_card(later), "| Amended from round 3 on | `local_steps` is 5 |\n"
    assert row in card and is_model_card(card, later)
    assert not is_model_card(card.replace(row, row.replace("5", "6")), later)
    assert is_model_card(card.replace(row, ""), later)  # As release 0.4.0 writes it.
