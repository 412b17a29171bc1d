"""A process that executes a run's program and shares no memory with the process that starts it.

It answers requests on its standard input until that closes. `worker_process` is the other side.
"""

import ctypes
import os
import signal
import sys
from contextlib import suppress
from typing import BinaryIO

from roundledger.dispute.proofs import verify_fraud_proof
from roundledger.protocol.amendments import Amendments, Training, list_added_specs
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import Message, decode, encode
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.evidence import FraudProof
from roundledger.protocol.manifest import AnyManifest, compute_run_id
from roundledger.protocol.signatures import PublicKey
from roundledger.protocol.takedowns import Exclusion
from roundledger.storage.installed_programs import import_release, verify_installed_program
from roundledger.training.aggregation import deserialize_weights
from roundledger.training.dataset import DatasetChunk, PartialDataset
from roundledger.training.exclusions import ChunkMap, apply_amendments
from roundledger.training.execution import ExecutionFailedError, execute_contribution
from roundledger.training.held_out_loss import measure_loss
from roundledger.training.program import Program
from roundledger.training.registry import load_program
from roundledger.training.self_test import Probe
from roundledger.training.weights import Weights

# A frame is its length as a big-endian integer of this size, and then its bytes.
LENGTH_BYTES = 8
_PR_SET_PDEATHSIG = 1


class Setup(Message, frozen=True):
    """The first frame. The worker derives its own run id from it."""

    manifest: AnyManifest
    device: str


class ExecuteSlot(Message, frozen=True, tag=True):
    """The reply has the update digest and the trace commitment. A frame per stripe follows."""

    slot: Slot
    stripe_digests: tuple[Digest, ...]
    # Each with its chunk index.
    chunks: tuple[tuple[int, DatasetChunk], ...]
    exclusions: tuple[Exclusion, ...] = ()
    training: Training = ()


class MeasureLoss(Message, frozen=True, tag=True):
    """The reply has the held-out loss. The other fields and the frames are as in `ExecuteSlot`."""

    round_number: int
    stripe_digests: tuple[Digest, ...]
    chunks: tuple[tuple[int, DatasetChunk], ...]
    exclusions: tuple[Exclusion, ...] = ()
    training: Training = ()


class VerifyProof(Message, frozen=True, tag=True):
    proof: FraudProof
    public_key: PublicKey
    training: Training = ()


class VerifyProgram(Message, frozen=True, tag=True):
    """Runs the self-test, which also loads the kernels."""


class ProbeSlot(Message, frozen=True, tag=True):
    """The reply has one digest of the trace of a slot of the probe."""

    slot_index: int


Task = ExecuteSlot | MeasureLoss | VerifyProof | VerifyProgram | ProbeSlot


class WorkerRequest(Message, frozen=True):
    task: Task


class WorkerReply(Message, frozen=True):
    digests: tuple[Digest, ...] = ()
    error: str | None = None
    # As in `ExecutionFailedError`.
    is_program_defect: bool = False
    loss_micronats: int | None = None


def _read_exactly(byte_count: int) -> bytes:
    if len(data := sys.stdin.buffer.read(byte_count)) < byte_count:
        raise EOFError
    return data


def _read_frame() -> bytes:
    return _read_exactly(int.from_bytes(_read_exactly(LENGTH_BYTES)))


def _read_weights(stripe_digests: tuple[Digest, ...]) -> Weights:
    stripes = tuple(deserialize_weights(_read_frame()) for _ in stripe_digests)
    return Weights(stripe_digests, stripes)


def _build_dataset(program: Program, task: ExecuteSlot | MeasureLoss) -> PartialDataset:
    dataset = PartialDataset(program.recipe.dataset, added=list_added_specs(task.training))
    for chunk_index, chunk in task.chunks:
        dataset.set_chunk(chunk_index, chunk)
    return dataset


def _perform_task(setup: Setup, program: Program, task: Task) -> WorkerReply:
    run_id = compute_run_id(setup.manifest)
    match task:
        case ExecuteSlot(slot, stripe_digests, _, exclusions, training):
            weights = (_read_weights if program.reads_weights else Weights)(stripe_digests)
            amendments = Amendments(exclusions, training)
            dataset = apply_amendments(program, slot, _build_dataset(program, task), amendments)
            execution = execute_contribution(program, slot, weights, dataset)
            result = execution.compute_result(run_id, slot)
            return WorkerReply((result.update_digest, result.trace_commitment))
        case MeasureLoss(round_number, stripe_digests, _, exclusions, training):
            weights = _read_weights(stripe_digests)
            chunk_map = ChunkMap(Amendments(exclusions, training), round_number)
            byte_ranges = program.get_held_out_ranges()
            dataset = chunk_map.build_view(_build_dataset(program, task), byte_ranges)
            return WorkerReply(loss_micronats=measure_loss(program, weights, dataset).micronats)
        case VerifyProof(proof, public_key, training):
            verify_fraud_proof(run_id, program, proof, public_key, training)
        case VerifyProgram():
            digests = setup.manifest.extensions.self_test_digests
            verify_installed_program(program, setup.manifest.program_digest, digests)
        case ProbeSlot(slot_index):
            return WorkerReply((hash_values("probe", Probe(program).compute_trace(slot_index)),))
    return WorkerReply()


def _serve_requests(replies: BinaryIO) -> None:
    setup = decode(_read_frame(), Setup)
    import_release(setup.manifest.recipe.program.name)
    program = load_program(setup.manifest.recipe, setup.device)
    while True:
        try:
            task = decode(_read_frame(), WorkerRequest).task
            reply = _perform_task(setup, program, task)
        except RoundledgerError as error:
            is_defect = isinstance(error, ExecutionFailedError) and error.is_program_defect
            reply = WorkerReply(error=str(error), is_program_defect=is_defect)
        data = encode(reply)
        replies.write(len(data).to_bytes(LENGTH_BYTES) + data)
        replies.flush()


def _exit_with_parent(parent_pid: int) -> None:
    """A busy or hanging worker does not notice its closed input."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        if os.getppid() != parent_pid:
            sys.exit()


def main() -> None:
    replies = os.fdopen(os.dup(sys.stdout.fileno()), "wb", 0)
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())  # A plug-in may print.
    # Both mean that the parent has exited.
    with suppress(EOFError, BrokenPipeError):
        _serve_requests(replies)


if __name__ == "__main__":
    _exit_with_parent(int(sys.argv[1]))
    main()
