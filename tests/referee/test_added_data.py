"""An order adds a dataset while hosts, auditors and the referee are at work."""

import asyncio
from contextlib import closing
from itertools import pairwise
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from roundledger.harness.behaviors import CorruptOperation
from roundledger.owner.added_data import upload_shards
from roundledger.protocol import orders
from roundledger.protocol.added_data import DATASET_STRIDE_CHUNKS
from roundledger.protocol.amendments import Amendments, TrainingAmendment, TrainingChange
from roundledger.protocol.api import participation
from roundledger.protocol.api.added_data import (
    LEASE_MS,
    STORE_SHARD,
    StorageGrant,
    StoreShardRequest,
)
from roundledger.protocol.api.ownership import Takedowns
from roundledger.protocol.api.stripes import GET_DATASET_CHUNK, DatasetRead
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.contributions import Slot
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Rederivation
from roundledger.protocol.replies import InvalidRequestError, NotFoundError, UnavailableError
from roundledger.server.aggregator.serve import unordered_datasets
from roundledger.training.dataset import JoinedDataset, WholeDataset
from roundledger.training.exclusions import ChunkMap, apply_amendments
from roundledger.training.execution import CorruptInputError, execute_contribution
from roundledger.training.registry import build_initial_weights, load_program
from roundledger.training.sequential import SequentialRun
from roundledger.training.trace import list_operation_chunks, verify_chunks
from roundledger.verify.checkpoints.checkpoint_files import LoadedCheckpoint
from roundledger.verify.checkpoints.model_card import format_model_card
from roundledger.verify.downloads import fetch_verified_certificate
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import build_decoder_recipe, wait_for_completion
from tests.referee.scenarios import ManualAuditor
from tests.referee.test_amended_training import CHEATER, HOSTS, LAST_ROUND, create_decoder_cluster
from tests.simulation.added_data import (
    build_added_dataset,
    build_addition,
    encode_shard,
    get_shard_name,
    join_datasets,
    store_dataset,
)
from tests.simulation.loop import SimulatedLoop, wait_until
from tests.simulation.owner_orders import build_exclusion, build_removal
from tests.support.convictions import get_convictions
from tests.support.runs import TEST_TEXT, derive_key

ADDITION, DATASET = build_addition(1, 900_000), build_added_dataset(1)
AMENDMENT = TrainingAmendment(change=ADDITION.change, first_round=3)
AGGREGATOR_NAMES = "aggregator-0", "aggregator-1", "aggregator-2"


async def submit_order(cluster, number, action):
    order = cluster.keyed_run.owner_key.sign(cluster.run.run_id, orders.Order(number, action))
    request = participation.OrderRequest(order)
    await cluster.create_session("owner").call_replica(participation.SUBMIT_ORDER, request)


async def start_and_add(cluster):
    """The last aggregator gets no upload."""
    cluster.start_nodes()
    await store_dataset(cluster, 1, AGGREGATOR_NAMES[:2])
    for index in HOSTS:
        cluster.start_participant(index, is_auditor=True)
    await cluster.wait_for_state(lambda state: state.last_opened_round == 2)
    await submit_order(cluster, 1, ADDITION)


def assert_mixed_lineage(cluster):
    recipe = cluster.run.manifest.recipe
    mixed, plain = (SequentialRun(recipe, join_datasets(TEST_TEXT)) for _ in range(2))
    mixed.amendments = Amendments(training=(AMENDMENT,))
    for final in cluster.observer.final_rounds:
        for run in mixed, plain:
            run.advance_round(HOSTS)
        assert build_checkpoint(final.commit.results) == mixed.checkpoint
        assert (plain.checkpoint == mixed.checkpoint) == (mixed.round_count < AMENDMENT.first_round)
    assert mixed.round_count == LAST_ROUND


def read_shard_files(cluster):
    return [cluster.node_disks[i].copy_image().get(get_shard_name(1)) for i in AGGREGATOR_NAMES]


def test_rollback_keeps_each_round_s_data_and_the_export_replays(tmp_path):
    cluster = create_decoder_cluster(
        4, rederivation=Rederivation.FULL, window_ms=6_000, move_timeout_ms=20_000
    )

    async def run_scenario():
        behavior = CorruptOperation(first_round=LAST_ROUND, step_index=1, operation_index=9)
        cluster.start_participant(CHEATER, behaviors=[behavior])
        await start_and_add(cluster)
        state = await wait_for_completion(cluster)
        await export_run(cluster.create_session("user"), cluster.run, tmp_path)
        return state

    state, owner_key = cluster.loop.run(run_scenario()), cluster.run.manifest.owner_key
    assert get_convictions(state).keys() == {CHEATER} and state.rollbacks[0].first_round == 1
    assert_mixed_lineage(cluster)
    assert replay_export(tmp_path, owner_key, reexecute=True).checked_counts["fraud_proofs"] == 1
    (tmp_path / get_shard_name(1)).write_bytes(encode_shard(build_added_dataset(2)))
    with pytest.raises(VerificationError, match="is damaged"):
        replay_export(tmp_path, owner_key)


@pytest.mark.parametrize("wrong_action", [None, build_addition(1, 100_000)])
def test_replica_with_a_wrong_mix_convicts_nobody_and_costs_no_slot(wrong_action):
    cluster, edited_types, faulty_names = create_decoder_cluster(), set(), []
    wrong = (replace(AMENDMENT, change=wrong_action.change),) if wrong_action else ()

    def edit_reply(source, target, endpoint, message_type, data):
        if message_type is participation.Duties and not faulty_names:
            faulty_names.append(source)  # Hosts do not poll the leader, which the schedule selects.
        if source not in faulty_names or message_type not in (Takedowns, participation.Duties):
            return data
        edited_types.add(message_type)
        if isinstance(reply := decode(data, message_type), Takedowns):
            return encode(replace(reply, training=wrong))
        digest = Amendments((), wrong).compute_named_digest()
        return encode(replace(reply, exclusions_digest=digest))

    async def run_scenario():
        await start_and_add(cluster)
        cluster.network.message_editors.append(edit_reply)
        return await wait_for_completion(cluster)

    assert not get_convictions(cluster.loop.run(run_scenario())) and len(edited_types) == 2
    assert_mixed_lineage(cluster)


def test_auditor_that_ignores_the_addition_cannot_challenge():
    """Release 0.3.0 reads only the manifest's dataset, and would be convicted for its result."""
    cluster = create_decoder_cluster()

    async def fetch_empty_map(_, round_number):
        return ChunkMap(Amendments(), round_number)

    async def run_scenario():
        await start_and_add(cluster)
        auditor = await ManualAuditor(cluster, 50).enroll()
        auditor.resources.exclusions.fetch_chunk_map = fetch_empty_map
        with pytest.raises(InvalidRequestError, match="does not name the training of round 3"):
            await auditor.open_challenge(3, 0)

    cluster.loop.run(run_scenario())


def test_no_result_comes_from_another_dataset_under_the_same_index():
    program = load_program(build_decoder_recipe())
    weights = build_initial_weights(program)
    slot = Slot(AMENDMENT.first_round, weights.digest, 0)
    source = JoinedDataset([WholeDataset(TEST_TEXT), build_added_dataset(2)])
    dataset = apply_amendments(program, slot, source, Amendments(training=(AMENDMENT,)))
    with pytest.raises(CorruptInputError):
        execute_contribution(program, slot, weights, dataset)


def test_witness_must_hold_the_chunks_of_the_added_dataset():
    program = load_program(build_decoder_recipe()).amend_training((AMENDMENT,))
    slot, dataset = Slot(AMENDMENT.first_round, bytes(32), 0), join_datasets(TEST_TEXT)
    operation = next(item for item in program.graph.steps[1].operations if item.select_data(1, 0))
    byte_ranges, indexes = (
        operation.select_data(3, 0),
        list_operation_chunks(program, slot, operation),
    )
    verified = verify_chunks(program, slot, operation, list(map(dataset.get_chunk, indexes)))
    assert verified.read_ranges(byte_ranges) == dataset.read_ranges(byte_ranges)
    chunks = [dataset.get_chunk(index % DATASET_STRIDE_CHUNKS) for index in indexes]
    with pytest.raises(VerificationError):
        verify_chunks(program, slot, operation, chunks)


def test_aggregators_complete_their_copies_and_never_restore_an_erased_chunk():
    cluster, shard = create_decoder_cluster(), encode_shard(DATASET)
    record_bytes = len(shard) // 4
    erased_shard = shard[:record_bytes] + bytes(record_bytes) + shard[2 * record_bytes :]

    async def run_scenario():
        await start_and_add(cluster)
        await wait_until(lambda: read_shard_files(cluster) == [shard] * 3)
        await wait_for_completion(cluster)
        await submit_order(
            cluster, 2, build_exclusion(cluster.keyed_run, DATASET_STRIDE_CHUNKS + 1)
        )
        state = await cluster.wait_for_state(lambda state: state.exclusions)
        cluster.kill_process("aggregator-2")
        await submit_order(cluster, 3, build_removal(cluster.keyed_run, state.exclusions, []))
        await wait_until(lambda: read_shard_files(cluster) == [erased_shard] * 2 + [shard])
        cluster.kill_process("aggregator-1")
        cluster.node_disks["aggregator-1"].delete_file(get_shard_name(1))
        for name in AGGREGATOR_NAMES[1:]:
            cluster.start_node(name)
        await wait_until(lambda: read_shard_files(cluster) == [erased_shard] * 3)
        await store_dataset(cluster, 1)
        await asyncio.sleep(1)
        assert read_shard_files(cluster) == [erased_shard] * 3
        with pytest.raises(NotFoundError, match="has removed"):
            request = DatasetRead(DATASET.spec.root, 1)
            await cluster.create_session("user").call(["aggregator-0"], GET_DATASET_CHUNK, request)

    cluster.loop.run(run_scenario())


def test_aggregator_that_is_behind_the_ledger_does_not_deny_an_added_dataset():
    cluster = create_decoder_cluster()

    async def run_scenario():
        await start_and_add(cluster)
        for name in *cluster.run.manifest.list_replica_names(), "aggregator-0":
            cluster.kill_process(name)
        cluster.start_node("aggregator-0")
        await asyncio.sleep(1)
        transport, request = (
            cluster.create_session("user").transport,
            DatasetRead(DATASET.spec.root, 0),
        )
        with pytest.raises(UnavailableError):
            await transport.call("aggregator-0", GET_DATASET_CHUNK, request, timeout_ms=60_000)

    cluster.loop.run(run_scenario())


def test_aggregator_stores_only_what_the_owner_granted_and_serves_it_only_after_the_order():
    cluster, grant = create_decoder_cluster(), StorageGrant(spec=DATASET.spec)
    owner_key, shard = cluster.keyed_run.owner_key, encode_shard(DATASET)

    async def run_scenario():
        cluster.start_nodes()
        session = cluster.create_session("user")
        for key, shard_index, data in (
            (derive_key("stranger"), 0, shard),
            (owner_key, 1, shard),
            (owner_key, 0, shard[:-1]),
            (owner_key, 0, encode_shard(build_added_dataset(2))),
        ):
            request = StoreShardRequest(key.sign(cluster.run.run_id, grant), shard_index, data)
            with pytest.raises(InvalidRequestError):
                await session.call(["aggregator-0"], STORE_SHARD, request)
        assert read_shard_files(cluster) == [None] * 3
        await store_dataset(cluster, 1, ["aggregator-0"])
        with pytest.raises(NotFoundError):
            await session.call(["aggregator-0"], GET_DATASET_CHUNK, DatasetRead(grant.spec.root, 0))

    cluster.loop.run(run_scenario())


def test_ledger_refuses_an_addition_or_an_exclusion_that_does_not_fit():
    cluster, second = create_decoder_cluster(), build_addition(2, 1).change.dataset
    datasets = {
        "already has": replace(second, spec=DATASET.spec),
        "has index 2, not 3": replace(second, index=3),
        "chunk_bytes=4096": replace(second, spec=replace(second.spec, chunk_bytes=8192)),
        "must have 1 to": replace(second, spec=replace(second.spec, byte_count=0)),
    }

    async def run_scenario():
        await start_and_add(cluster)
        for message, dataset in datasets.items():
            with pytest.raises(InvalidRequestError, match=message):
                await submit_order(
                    cluster, 2, orders.AmendTraining(TrainingChange(dataset=dataset))
                )
        for index in (
            DATASET_STRIDE_CHUNKS - 1,
            DATASET_STRIDE_CHUNKS + 4,
            2 * DATASET_STRIDE_CHUNKS,
        ):
            with pytest.raises(InvalidRequestError, match="or chunks of an added dataset"):
                await submit_order(cluster, 2, build_exclusion(cluster.keyed_run, index))

    cluster.loop.run(run_scenario())


def test_shards_without_an_order_are_deleted_a_lease_after_their_upload(monkeypatch):
    monkeypatch.setattr(unordered_datasets, "LEASE_MS", lease_ms := 24_000)
    cluster = create_decoder_cluster()

    def list_stored_indexes():
        image = cluster.node_disks["aggregator-0"].copy_image()
        return [index for index in (1, 2, 3) if get_shard_name(index) in image]

    async def run_scenario():
        # As `hand-over` installs it, before the successor has logged its first orders.
        with closing(
            cluster.node_disks["aggregator-0"].open_file(get_shard_name(3), create=True)
        ) as file:
            file.append([encode_shard(build_added_dataset(3))])
            file.sync()
        await start_and_add(cluster)
        for index in (2, 3):
            await store_dataset(cluster, index, AGGREGATOR_NAMES[:1])
        await asyncio.sleep(0.9 * lease_ms / 1000)
        await store_dataset(cluster, 2, AGGREGATOR_NAMES[:1])
        await asyncio.sleep(0.9 * lease_ms / 1000)
        assert list_stored_indexes() == [1, 2, 3]
        cluster.kill_process("aggregator-0")
        cluster.start_node("aggregator-0")
        await asyncio.sleep(1.2 * lease_ms / 1000)
        assert list_stored_indexes() == [1, 3]

    cluster.loop.run(run_scenario())


def test_upload_keeps_the_lease_of_a_node_that_has_finished():
    stored = []

    async def store_shard(names, _, request):
        await asyncio.sleep(1.5 * LEASE_MS / 1000 if names == ["slow"] else 0)
        stored.append((names[0], asyncio.get_running_loop().time()))

    upload = upload_shards(Mock(call=store_shard), ["fast", "slow"], Mock(), 1, lambda _: b"")
    SimulatedLoop(0).run(upload)
    times = [time for name, time in stored if name == "fast"] + [stored[-1][1]]
    assert max(later - earlier for earlier, later in pairwise(times)) < LEASE_MS / 1000 / 2


def test_model_card_names_the_datasets_of_its_round():
    cluster = create_decoder_cluster()

    async def run_scenario():
        await start_and_add(cluster)
        await wait_for_completion(cluster)
        session = cluster.create_session("user")
        return [await fetch_verified_certificate(session, cluster.run, number) for number in (2, 3)]

    weights = build_initial_weights(load_program(cluster.run.manifest.recipe))
    earlier, later = (
        format_model_card(
            LoadedCheckpoint(cluster.run, 0, item.finalization.checkpoint, item, weights)
        )
        for item in cluster.loop.run(run_scenario())
    )
    assert "Added dataset" not in earlier
    assert f"root {DATASET.spec.root.hex()}, weight 0.9 from round 3 on" in later


def test_no_dataset_is_added_after_the_lease_of_its_shards_has_expired(monkeypatch):
    monkeypatch.setattr(unordered_datasets, "LEASE_MS", 24_000)
    cluster = create_decoder_cluster()

    async def run_scenario():
        cluster.start_nodes()
        await store_dataset(cluster, 1)
        await asyncio.sleep(29)
        assert not any(read_shard_files(cluster))
        for names in (), AGGREGATOR_NAMES[:1]:
            if names:
                await store_dataset(cluster, 1, names)
            with pytest.raises(InvalidRequestError, match=f"only {len(names)} of 3 aggregators"):
                await submit_order(cluster, 1, ADDITION)
        await asyncio.sleep(1)
        assert not cluster.observer.state.training_amendments
        await store_dataset(cluster, 1)
        await submit_order(cluster, 1, ADDITION)

    cluster.loop.run(run_scenario())
