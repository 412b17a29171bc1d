"""Each kind of wrong arithmetic fails the self-test, although the known answer still matches."""

import pytest

from roundledger.protocol.errors import VerificationError
from roundledger.protocol.recipe import LARGE_MODEL_CODEC, CodecName, CodecSpec
from roundledger.training.codecs import create_codec
from roundledger.training.decoder import program as decoder
from roundledger.training.self_test import compute_program_digest, verify_program
from tests.training.program_fixtures import create_task


@pytest.mark.parametrize("spec", [CodecSpec(CodecName.TERNARY), LARGE_MODEL_CODEC])
def test_wrong_sparse_codec_is_detected_without_a_pinned_digest(monkeypatch, spec):
    program, codec_type = create_task(update_codec=spec).program, type(create_codec(spec))
    verify_program(program, None)
    encode = codec_type.encode
    monkeypatch.setattr(
        codec_type, "encode", lambda codec, values, cap: encode(codec, values | 1, cap)
    )
    with pytest.raises(VerificationError, match=f"self-test of the {spec.name} codec"):
        verify_program(program, None)


def test_wrong_operation_on_the_path_of_disputes_is_detected(monkeypatch):
    apply_operation = decoder.apply_operation
    monkeypatch.setattr(decoder, "apply_operation", lambda *inputs: apply_operation(*inputs) & ~1)
    with pytest.raises(VerificationError, match="as they do in a dispute"):
        verify_program(create_task().program, None)


def test_release_that_differs_only_after_round_1_fails_the_pinned_digest(monkeypatch):
    program_digest = compute_program_digest(create_task().program)
    verify_program(create_task().program, program_digest)
    select_windows = decoder.DecoderProgram.select_windows
    monkeypatch.setattr(
        decoder.DecoderProgram,
        "select_windows",
        lambda program, step_index, _, host_index: select_windows(
            program, step_index, 1, host_index
        ),
    )
    verify_program(create_task().program, None)
    with pytest.raises(VerificationError, match="install the release that `init` used"):
        verify_program(create_task().program, program_digest)
