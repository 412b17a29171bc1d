"""Datasets that the owner adds. Dataset `i` of every run has the same text."""

from contextlib import suppress
from functools import cache

from roundledger.owner.added_data import upload_shards
from roundledger.protocol.added_data import ADDED_SHARDS, AddedDataset, get_chunk_indexes
from roundledger.protocol.amendments import TrainingChange, list_added_specs
from roundledger.protocol.api.added_data import StorageGrant
from roundledger.protocol.orders import AmendTraining
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.aggregator.store.added_shards import AddedShards
from roundledger.training.dataset import JoinedDataset, WholeDataset
from roundledger.training.shards import SHARDS_NAME, ShardLayout, get_added_directory_name

MAX_ADDED_COUNT = 3


@cache
def build_added_dataset(index):
    """It has four chunks, the last one short."""
    return WholeDataset(b"".join(b"row %d of dataset %d\n" % (row, index) for row in range(700)))


def join_datasets(text):
    return JoinedDataset(
        [WholeDataset(text), *map(build_added_dataset, range(1, MAX_ADDED_COUNT + 1))]
    )


def build_addition(index, weight_ppm):
    spec = build_added_dataset(index).spec
    return AmendTraining(
        TrainingChange(dataset=AddedDataset(index=index, spec=spec, weight_ppm=weight_ppm))
    )


def encode_shard(dataset, shard_index=0):
    layout = ShardLayout(dataset.spec, ADDED_SHARDS)
    chunks = map(dataset.get_chunk, layout.get_chunk_indexes(shard_index))
    return b"".join(map(layout.encode_record, chunks))


def get_shard_name(index):
    directory = get_added_directory_name(build_added_dataset(index).spec)
    return f"{SHARDS_NAME}/{directory}/shard-v1-000000.bin"


async def store_dataset(cluster, index, names=None):
    dataset = build_added_dataset(index)
    grant = cluster.keyed_run.owner_key.sign(cluster.run.run_id, StorageGrant(spec=dataset.spec))
    names = names or NodeRole.AGGREGATOR.select_names(cluster.node_names)
    session = cluster.create_session("owner")
    await upload_shards(session, names, grant, 1, lambda _: encode_shard(dataset))


def draw_chunk_index(state, random):
    """Return one of the first four chunks of any dataset of the run."""
    specs = state.manifest.recipe.dataset, *list_added_specs(state.training_amendments)
    index = random.randrange(len(specs))
    return get_chunk_indexes(index, specs[index])[random.randrange(4)]


async def add_data(injector):
    """Add a dataset, or else damage one aggregator's copy of one."""
    simulation, random = injector.simulation, injector.random
    state = simulation.monitor.state
    if not state.rules.amends_training:
        return
    count = len(list_added_specs(state.training_amendments))
    if count == MAX_ADDED_COUNT or (count and random.random() < 0.3):
        _damage_copy(injector, random.randint(1, count))
        return
    await store_dataset(simulation, count + 1)
    action = build_addition(count + 1, random.choice([1, 300_000, 500_000, 900_000, 1_000_000]))
    with suppress(InvalidRequestError):  # Another addition may have overtaken the order.
        await simulation.submit_order(action)
        injector.record_fault("data_addition", action)


def _damage_copy(injector, index):
    """Only while three aggregators hold the same bytes, since another may be lost for good."""
    simulation, name = injector.simulation, get_shard_name(index)
    spec, holders = build_added_dataset(index).spec, []
    for node_name in NodeRole.AGGREGATOR.select_names(simulation.node_names):
        shards = AddedShards(disk := simulation.node_disks[node_name], spec)
        if (
            len(shards.parse_shard(0, disk.copy_image().get(name, b"")))
            == shards.layout.chunk_count
        ):
            holders.append(disk)
    if len(holders) >= 3:
        injector.record_fault("added_data_damage", index)
        disk = injector.random.choice(holders)
        injector.random.choice([disk.delete_file, disk.flip_bit])(name)
