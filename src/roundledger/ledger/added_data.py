"""The rules for adding a dataset."""

from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol.added_data import DATASET_STRIDE_CHUNKS, AddedDataset, count_chunks
from roundledger.protocol.amendments import list_added_specs


def check_added_dataset(state: LedgerState, dataset: AddedDataset) -> None:
    first_spec, spec = state.manifest.recipe.dataset, dataset.spec
    specs = first_spec, *list_added_specs(state.training_amendments)
    if any(item.root == spec.root for item in specs):
        raise RejectedCommandError(f"the run already has the dataset {spec.root.hex()}")
    if dataset.index != len(specs):
        raise RejectedCommandError(f"the next dataset has index {len(specs)}, not {dataset.index}")
    if spec.chunk_bytes != first_spec.chunk_bytes:
        raise RejectedCommandError(f"a dataset must have chunk_bytes={first_spec.chunk_bytes}")
    if not all(0 < count_chunks(item) < DATASET_STRIDE_CHUNKS for item in (first_spec, spec)):
        raise RejectedCommandError(f"a dataset must have 1 to {DATASET_STRIDE_CHUNKS - 1} chunks")
