import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import CHUNK_PARAMETERS, CodecName, CodecSpec
from roundledger.training.codecs import create_codec, int8
from roundledger.training.codecs.base import BLOCK_PARAMETERS
from tests.training.codec_reference import create_reference

SPECS = [
    CodecSpec(),
    CodecSpec(CodecName.TERNARY),
    CodecSpec(CodecName.TOP_K, 57, 1),
    CodecSpec(CodecName.TOP_K, 51, 2),
]
for_each_spec = pytest.mark.parametrize("spec", SPECS, ids=["int8", "ternary", "top57", "top51"])
for_each_name = pytest.mark.parametrize("name", CodecName)
parameter_counts = st.integers(1, 70) | st.sampled_from([4095, 4096, 4097, 5001])
norm_caps = st.none() | st.integers(1, 300) | st.sampled_from([2**20, 2**53 - 1])


def draw_spec(data, name):
    if not name.is_sparse:
        return CodecSpec(name)
    capacities = st.integers(1, 130) | st.sampled_from([1024, 2049, 4096])
    return CodecSpec(
        name, data.draw(capacities), data.draw(st.integers(1, 8 if name is CodecName.TOP_K else 1))
    )


@st.composite
def draw_values(draw):
    parameter_count = draw(parameter_counts)
    generator = np.random.default_rng(draw(st.integers(0, 2**32)))
    peak = draw(st.sampled_from([0, 1, 3, 127, 128, 1000, 70_000, 2**20, 2**31 - 1]))
    values = generator.integers(-peak, peak + 1, parameter_count)
    values *= generator.random(parameter_count) < draw(st.sampled_from([1, 0.5, 0.005]))
    outliers = st.sampled_from([-(2**31), 2**31 - 1]) | st.integers(-(2**21), 2**21)
    for outlier in draw(st.lists(outliers, max_size=2)):
        values[generator.integers(parameter_count)] = outlier
    return values.astype(np.int32)


def create_normal_values(parameter_count, deviation=200):
    return np.random.default_rng(0).normal(0, deviation, parameter_count).astype(np.int32)


@for_each_name
@settings(max_examples=120)
@given(data=st.data(), values=draw_values(), norm_cap=norm_caps)
def test_encoding_matches_the_reference_and_validates(name, data, values, norm_cap):
    spec = draw_spec(data, name)
    codec, reference = create_codec(spec), create_reference(spec)
    payload = codec.encode(values, norm_cap)
    assert payload == reference.encode(values.tolist(), norm_cap)
    codec.validate(payload, len(values), norm_cap)
    decoded = codec.decode(payload, len(values))
    assert decoded.tolist() == reference.decode(payload, len(values), norm_cap)
    assert (np.sign(decoded) * np.sign(values) == (decoded != 0)).all()


@for_each_name
@settings(max_examples=200)
@given(data=st.data(), values=draw_values(), norm_cap=norm_caps)
def test_mutated_payloads_are_judged_as_by_the_reference(name, data, values, norm_cap):
    spec = draw_spec(data, name)
    codec = create_codec(spec)
    payload = bytearray(codec.encode(values, norm_cap))
    offsets = st.integers(0, len(payload) - 1) | st.sampled_from([0, 1, 2, -1])
    for offset in data.draw(st.lists(offsets, min_size=1, max_size=3)):
        flipped = st.integers(0, 7).map(lambda bit, byte=payload[offset]: byte ^ 1 << bit)
        payload[offset] = data.draw(flipped | st.sampled_from([0, 128, 243, 255]))
    expected = create_reference(spec).decode(bytes(payload), len(values), norm_cap)
    if expected is None:
        with pytest.raises(VerificationError, match="chunk"):
            codec.validate(payload, len(values), norm_cap)
    else:
        codec.validate(payload, len(values), norm_cap)
        assert codec.decode(payload, len(values)).tolist() == expected


@for_each_name
@settings(max_examples=100)
@given(data=st.data(), parameter_count=parameter_counts, bit_density=st.floats(0, 1))
def test_arbitrary_bytes_write_nothing_outside_the_totals(name, data, parameter_count, bit_density):
    codec = create_codec(draw_spec(data, name))
    generator = np.random.default_rng(data.draw(st.integers(0, 2**32)))
    bits = generator.random(8 * codec.get_encoded_bytes(parameter_count)) < bit_density
    guard_size = 16 * CHUNK_PARAMETERS
    memory = np.zeros(parameter_count + 2 * guard_size, np.int32)
    codec.accumulate([np.packbits(bits).tobytes()], memory[guard_size:-guard_size])
    assert not memory[:guard_size].any() and not memory[-guard_size:].any()


@for_each_name
@settings(max_examples=100)
@given(data=st.data(), seed=st.binary(), parameter_count=parameter_counts, norm_cap=norm_caps)
def test_generated_payloads_are_valid(name, data, seed, parameter_count, norm_cap):
    codec = create_codec(draw_spec(data, name))
    payload = codec.generate(seed, parameter_count, norm_cap)
    codec.validate(payload, parameter_count, norm_cap)
    assert payload == codec.generate(seed, parameter_count, norm_cap)


@for_each_spec
def test_generated_payloads_differ_by_seed_and_cover_every_parameter(spec):
    codec = create_codec(spec)
    payloads = {codec.generate(b"%d" % index, 5000, 100) for index in range(2000)}
    assert len(payloads) == 2000
    assert np.any([codec.decode(payload, 5000) != 0 for payload in payloads], axis=0).all()


@for_each_spec
@pytest.mark.parametrize("extra_bytes", [-1, 1])
def test_payload_of_the_wrong_size_is_rejected_before_any_is_added(spec, extra_bytes):
    codec = create_codec(spec)
    valid_payload = codec.generate(b"", 100, None)
    invalid_payload = bytes(len(valid_payload) + extra_bytes)
    totals = np.zeros(100, np.int32)
    with pytest.raises(VerificationError, match=f"expected {len(valid_payload)}"):
        codec.validate(invalid_payload, 100, None)
    with pytest.raises(VerificationError):
        codec.accumulate([valid_payload, invalid_payload], totals)
    assert not totals.any()


@for_each_spec
def test_norm_cap_applies_to_each_chunk(spec):
    codec = create_codec(spec)
    values = np.zeros(3 * CHUNK_PARAMETERS, np.int32)
    values[-CHUNK_PARAMETERS:] = create_normal_values(CHUNK_PARAMETERS, deviation=1000)
    payload = codec.encode(values, 100)
    last_chunk = codec.decode(payload, len(values))[-CHUNK_PARAMETERS:]
    assert 97 < np.sqrt(np.mean(last_chunk**2.0)) <= 100
    with pytest.raises(VerificationError, match=r"chunk 2 .* norm_cap=97"):
        codec.validate(payload, len(values), 97)


@for_each_spec
def test_payloads_concatenate_at_chunk_boundaries(spec):
    codec = create_codec(spec)
    values = create_normal_values(BLOCK_PARAMETERS + 9000)
    parts = np.split(values, [5 * CHUNK_PARAMETERS])
    payloads = [codec.encode(part, 150) for part in parts]
    assert codec.encode(values, 150) == b"".join(payloads)
    expected = np.concatenate(list(map(codec.decode, payloads, map(len, parts))))
    assert np.array_equal(codec.decode(b"".join(payloads), len(values)), expected)


def test_top_k_breaks_ties_by_the_lower_index():
    codec = create_codec(CodecSpec(CodecName.TOP_K, 3, 8))
    values = np.array([1, 5, -5, 5, 5, 9], np.int32)
    assert codec.decode(codec.encode(values, None), 6).tolist() == [0, 5, -5, 0, 0, 9]


def test_buffer_types_share_one_compilation():
    codec = create_codec(CodecSpec())
    values = create_normal_values(100)
    payload = codec.encode(values, None)
    unaligned_values = np.frombuffer(b"\0" + values.tobytes(), np.int32, offset=1)
    for variant in unaligned_values, np.repeat(values, 2)[::2]:
        assert codec.encode(variant, None) == payload
    for variant in payload, bytearray(payload), memoryview(b"\0" + payload)[1:]:
        codec.validate(variant, 100, None)
    assert len(int8._encode_chunks._dispatcher.signatures) == 1
    assert len(int8._find_defect._dispatcher.signatures) == 1


@pytest.mark.parametrize(
    "fields",
    [("int8", 1, 0), ("top_k", 0, 1), ("top_k", 4097, 1), ("top_k", 8, 0), ("top_k", 8, 9)],
)
def test_unusable_spec_is_rejected(fields):
    with pytest.raises(ValueError, match=r"entries_per_chunk|value_bits"):
        CodecSpec(CodecName(fields[0]), *fields[1:])


@pytest.mark.parametrize("name", [CodecName.BALANCED, CodecName.SAMPLED])
def test_spread_selections_reach_the_rows_that_top_k_never_selects(name):
    updates = np.random.default_rng(0).normal(0, 100, (50, 64, 64))
    updates[:, :8] *= 10

    def count_selected_rows(codec):
        payloads = (codec.encode(item.ravel().astype(np.int32), None) for item in updates)
        return len({i // 64 for item in payloads for i in codec.decode(item, 4096).nonzero()[0]})

    assert count_selected_rows(create_codec(CodecSpec(CodecName.TOP_K, 57, 1))) == 8
    assert count_selected_rows(create_codec(CodecSpec(name, 57, 1))) == 64
