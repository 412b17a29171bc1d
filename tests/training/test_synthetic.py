from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import encode
from roundledger.protocol.recipe import CodecName, CodecSpec
from roundledger.training.codecs import create_codec
from roundledger.training.dataset import PartialDataset
from roundledger.training.execution import execute_contribution
from roundledger.training.registry import build_recipe, load_program
from roundledger.training.step_trace import trace_step
from roundledger.training.trace import execute_operation
from roundledger.training.weights import Weights


def create_inputs(recipe, round_number=1, base=b"base", host_index=0):
    """Return the arguments of `execute_contribution`, with no weight values and no data."""
    weights = Weights((hash_object(base),) * recipe.stripe_count)
    slot = Slot(round_number, weights.digest, host_index)
    return load_program(recipe), slot, weights, PartialDataset(recipe.dataset)


def test_every_stripe_depends_on_round_base_and_host():
    recipe = build_recipe("synthetic", text=b"", stripe_count=5)
    variants = [{}, {}, {"round_number": 2}, {"base": b"other"}, {"host_index": 1}]
    executions = [execute_contribution(*create_inputs(recipe, **item)) for item in variants]

    assert executions[0] == executions[1]
    assert len({digest for item in executions for digest in item.stripe_digests}) == 4 * 5


def test_full_size_contribution_needs_only_digests_and_small_witnesses():
    spec = CodecSpec(CodecName.TOP_K, 16, 2)
    settings = {"parameter_count": 1_200_000_000}
    recipe = build_recipe("synthetic", settings, b"", stripe_count=64, update_codec=spec)
    program, slot, *_ = inputs = create_inputs(recipe)
    last_step = program.step_count - 1

    execution = execute_contribution(*inputs)
    trace = trace_step(*inputs, last_step)
    witness = trace.build_witness(63)

    assert not program.reads_weights
    assert len(encode(witness)) < 4096
    digest = execute_operation(program, slot, last_step, 63, trace.state_digests[63], witness)
    assert digest == execution.update_digest
    stripe_size = len(recipe.get_stripe_range(63))
    create_codec(spec).validate(execution.stripe_payloads[63], stripe_size, recipe.norm_cap)
