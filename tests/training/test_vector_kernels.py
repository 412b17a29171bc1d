"""The vector kernels of the large models' layout, against the plain reference of the codec."""

import os
import subprocess
import sys

import numpy as np
import pytest

from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import CHUNK_PARAMETERS, LARGE_MODEL_CODEC
from roundledger.training.codecs import create_codec, top_k, vector_kernels
from tests.training.codec_reference import create_reference

CODEC, REFERENCE = create_codec(LARGE_MODEL_CODEC), create_reference(LARGE_MODEL_CODEC)
NORM_CAP = 32
RECORD_BYTES = CODEC.get_encoded_bytes(CHUNK_PARAMETERS)


def create_payload(generator, parameter_count):
    """Chunks have from no entry to all 57, some of them in a few adjacent parameters."""
    chunk_count = -(-parameter_count // CHUNK_PARAMETERS)
    densities = np.repeat(generator.choice([0, 0.001, 0.012, 1], chunk_count), CHUNK_PARAMETERS)
    values = generator.normal(0, 300, len(densities)) * (
        generator.random(len(densities)) < densities
    )
    start = generator.choice([0, generator.integers(parameter_count), CHUNK_PARAMETERS - 70])
    values[start : start + 70] = generator.normal(0, 3000, len(values[start : start + 70]))
    return CODEC.encode(values[:parameter_count].astype(np.int32), NORM_CAP)


@pytest.mark.parametrize("dtype", [np.int32, np.int64])
@pytest.mark.parametrize("payload_count", [1, 2, 15, 16, 17, 35])
@pytest.mark.parametrize("parameter_count", [CHUNK_PARAMETERS, 3 * CHUNK_PARAMETERS + 77])
def test_sums_equal_those_of_the_reference(parameter_count, payload_count, dtype):
    generator = np.random.default_rng(payload_count)
    payloads = [create_payload(generator, parameter_count) for _ in range(payload_count)]
    decoded = [REFERENCE.decode(payload, parameter_count, NORM_CAP) for payload in payloads]
    totals = np.zeros(parameter_count, dtype)
    CODEC.accumulate(payloads, totals)
    assert np.array_equal(totals, np.sum(decoded, axis=0))
    CODEC.accumulate(payloads[1:], totals, sign=-1)
    assert totals.tolist() == decoded[0]


def test_every_flipped_bit_is_judged_as_by_the_reference():
    generator = np.random.default_rng(0)
    for _ in range(5):
        record = create_payload(generator, CHUNK_PARAMETERS)
        for bit in range(8 * RECORD_BYTES):
            data = bytearray(record)
            data[bit // 8] ^= 1 << bit % 8
            array = CODEC.view_payload(data, CHUNK_PARAMETERS)
            is_valid = REFERENCE.decode(bytes(data), CHUNK_PARAMETERS, NORM_CAP) is not None
            assert vector_kernels.count_valid_chunks(array, 1, NORM_CAP**2) == is_valid


def test_the_first_defect_is_that_of_the_general_kernel():
    generator, parameter_count = np.random.default_rng(0), 40 * CHUNK_PARAMETERS + 100
    payload, invalid_count = create_payload(generator, parameter_count), 0
    for _ in range(5_000):
        data = np.frombuffer(payload, np.uint8).copy()
        for bit in generator.integers(8 * len(data), size=generator.integers(4)):
            data[bit // 8] ^= 1 << bit % 8
        records = CODEC.view_payload(data, parameter_count).reshape(-1, RECORD_BYTES)
        defect, index = top_k._find_defect(records, parameter_count, NORM_CAP**2, CODEC.layout)
        if defect:
            invalid_count += 1
            with pytest.raises(VerificationError, match=f"chunk {index} of"):
                CODEC.validate(data, parameter_count, NORM_CAP)
        else:
            CODEC.validate(data, parameter_count, NORM_CAP)
    assert 1_000 < invalid_count < 4_000


@pytest.mark.parametrize("bit_density", [0.1, 0.5, 1])
def test_arbitrary_bytes_write_nothing_outside_the_totals(bit_density):
    generator, parameter_count = np.random.default_rng(0), 2 * CHUNK_PARAMETERS
    payloads = np.packbits(generator.random((50, 16 * RECORD_BYTES)) < bit_density, axis=1)
    guarded = np.zeros(20 * CHUNK_PARAMETERS, np.int32)
    CODEC.accumulate(list(payloads), guarded[parameter_count : 2 * parameter_count])
    assert not guarded[:parameter_count].any() and not guarded[2 * parameter_count :].any()


def test_a_processor_without_wide_vectors_gives_the_same_sums(tmp_path):
    source = (
        f"import {__name__} as tests; tests.test_sums_equal_those_of_the_reference(8192, 17, 'i4')"
    )
    options = {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}
    subprocess.run([sys.executable, "-c", source], env=os.environ | options, check=True)
