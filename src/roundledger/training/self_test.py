"""What a machine checks about a run's program before it signs a result.

A program's `KNOWN_ANSWER` comes with the program, so it cannot tell two releases apart. The
manifest therefore pins a digest of the program's behaviour under the run's own settings.
"""

from collections.abc import Iterator

import numpy as np
from msgspec import structs

from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest, create_hasher, hash_values
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.protocol.recipe import CHUNK_PARAMETERS, LARGE_MODEL_CODEC, CodecName, CodecSpec
from roundledger.training.codecs import create_codec
from roundledger.training.dataset import WholeDataset
from roundledger.training.execution import execute_contribution
from roundledger.training.float_mode import FloatModeError, check_float_mode
from roundledger.training.graph import hash_value
from roundledger.training.program import Program
from roundledger.training.registry import (
    build_initial_weights,
    build_self_test_text,
    load_program,
    run_self_test,
)
from roundledger.training.step_trace import trace_step
from roundledger.training.weights import Weights

PINNED_SLOT_COUNT = 4
# Primes, so that the probe's slots cover every residue of a small modulus.
_ROUND_STRIDE, _HOST_STRIDE = 37, 101
_CODEC_SPECS = {
    CodecName.INT8: (CodecSpec(),),
    CodecName.TERNARY: (CodecSpec(CodecName.TERNARY),),
    CodecName.TOP_K: (CodecSpec(CodecName.TOP_K, 64, 2), LARGE_MODEL_CODEC),
    CodecName.BALANCED: (CodecSpec(CodecName.BALANCED, 57, 1),),
    CodecName.SAMPLED: (CodecSpec(CodecName.SAMPLED, 57, 1),),
}
_CODEC_KNOWN_ANSWERS = {
    CodecName.INT8: "542da5ed8043a76add5baf8ca17875dd629509b9b1316ea82b7421dd2a03e79d",
    CodecName.TERNARY: "551b0712fb1d2582d2375726280d9f0197cf8e8f541320aa359cf74a2ad6edb0",
    CodecName.TOP_K: "91f7a0cc991f9c4bc4cbcd6741ef3a09fc86face6624e6e9e7ed4524e1c0398b",
    CodecName.BALANCED: "098c921dce6ea72f4cc60d0ac313cbca5e18cf12abbef3eba83368a7cdd40a70",
    CodecName.SAMPLED: "62c13b4b41176fd0c98c9cf4792e779c0d11419df39286504cddd0e8f8df3907",
}


class Probe:
    """Executes a run's program on a fixed text and its initial weights, without any download."""

    def __init__(self, program: Program) -> None:
        self._dataset = WholeDataset(build_self_test_text())
        recipe = structs.replace(program.get_probe_recipe(), dataset=self._dataset.spec)
        self._program = load_program(recipe, program.device)
        self._weights = Weights((hash_values("probe"),) * recipe.stripe_count)
        if self._program.reads_weights:
            self._weights = build_initial_weights(self._program)

    def compute_trace(self, slot_index: int) -> tuple[Digest, ...]:
        """Return the state after each step of one of the probe's slots."""
        execution = execute_contribution(*self._build_inputs(slot_index))
        return (*execution.step_digests, execution.update_digest)

    def iterate_claims(self) -> Iterator[tuple[Digest, ...]]:
        """Yield the states that a party signs about the first and the last step of slot 0.

        A dispute executes operations one by one, which no contribution with a fused path does.
        """
        inputs = self._build_inputs(0)
        execution = execute_contribution(*inputs)
        ends = {0: execution.step_digests[0], self._program.step_count - 1: execution.update_digest}
        for step_index, expected in () if execution.declared_error else ends.items():
            state_digests = trace_step(*inputs, step_index).state_digests
            if state_digests[-1] != expected:
                raise VerificationError(
                    f"step {step_index} of program {self._program.recipe.program.name!r} gives "
                    "another result when its operations run one by one, as they do in a dispute"
                )
            yield state_digests

    def _build_inputs(self, slot_index: int) -> tuple[Program, Slot, Weights, WholeDataset]:
        round_number, host_index = _get_slot_position(slot_index)
        slot = Slot(RoundNumber(round_number), self._weights.digest, ParticipantIndex(host_index))
        return self._program, slot, self._weights, self._dataset


def _get_slot_position(slot_index: int) -> tuple[int, int]:
    return 1 + slot_index * _ROUND_STRIDE, slot_index * _HOST_STRIDE


def compute_codec_digest(*specs: CodecSpec) -> Digest:
    """Encode and decode chunks with ties, zeros and saturating values, with and without a cap."""
    shifts = np.repeat([8, 16, 24, 29, 31], CHUNK_PARAMETERS)[:-100].astype(np.int32)
    values = np.frombuffer(create_hasher("self-test").digest(4 * len(shifts)), "<i4") >> shifts
    results = []
    for codec in map(create_codec, specs):
        for norm_cap in (None, 64):
            payload = codec.encode(values, norm_cap)
            results.append((payload, hash_value(codec.decode(payload, len(values)))))
    return hash_values("self-test", results)


def compute_program_digest(program: Program) -> Digest:
    """Return a digest of the behaviour of the installed release of `program`."""
    probe, recipe, slot_indexes = Probe(program), program.recipe, range(PINNED_SLOT_COUNT)
    data_ranges = [
        (byte_range.start, byte_range.stop)
        for slot_index in slot_indexes
        for byte_range in program.get_data_ranges(*_get_slot_position(slot_index))
    ]
    return hash_values(
        "program",
        list(map(probe.compute_trace, slot_indexes)),
        list(probe.iterate_claims()),
        list(map(program.count_operations, range(program.step_count))),
        data_ranges,
        compute_codec_digest(recipe.update_codec, recipe.delta_codec),
    )


def verify_program(program: Program, program_digest: Digest | None) -> Digest:
    """Raise `VerificationError` unless this machine computes what the run's owner signed.

    `program_digest` is the manifest's or a prefix of it, and None in version 1. Return this
    machine's whole digest.
    """
    recipe = program.recipe
    try:
        check_float_mode()
    except FloatModeError as error:
        raise VerificationError(f"{error}; its contributions would fail audits") from error
    program.run_self_test()  # Early, because it reports a missing dependency.
    run_self_test(recipe.program.name)
    for name in sorted({recipe.update_codec.name, recipe.delta_codec.name}):
        if compute_codec_digest(*_CODEC_SPECS[name]).hex() != _CODEC_KNOWN_ANSWERS[name]:
            raise VerificationError(f"this machine fails the self-test of the {name} codec")
    # Computing the digest also tests the path of disputes, so version 1 runs do it too.
    actual_digest = compute_program_digest(program)
    if program_digest is not None and not actual_digest.startswith(program_digest):
        raise VerificationError(
            f"the installed release of program {recipe.program.name!r} behaves differently from "
            f"the run's: its digest is {actual_digest.hex()[:16]}, and the manifest has "
            f"program_digest={program_digest.hex()[:16]}; install the release that `init` used"
        )
    return actual_digest
