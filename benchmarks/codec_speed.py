"""Microseconds that one core needs for each tensor operation on one stripe."""

import statistics

import numpy as np

from benchmarks.codec_quality import PAIRINGS
from benchmarks.reporting import create_parser, measure_seconds, print_result
from roundledger.protocol.digests import hash_object
from roundledger.training.aggregation import (
    StripeState,
    StripeSum,
    advance_stripe,
    apply_delta,
    hash_weights,
)
from roundledger.training.codecs import create_codec
from roundledger.training.registry import build_recipe
from roundledger.training.screens import StatisticsCollector

NORM_CAP = 256


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--parameters", type=int, default=100_000, help="parameters in the stripe")
    parser.add_argument("--pairing", choices=PAIRINGS, default="int8/int8", help="codecs")
    parser.add_argument("--batch-size", type=int, default=32, help="payloads per batch")
    parser.add_argument("--repeats", type=int, default=9, help="timed calls of each operation")
    options = parser.parse_args()

    parameter_count, pairing = options.parameters, PAIRINGS[options.pairing]
    settings = {"parameter_count": parameter_count}
    recipe = build_recipe("synthetic", settings, **pairing._replace(norm_cap=NORM_CAP)._asdict())
    codec = create_codec(recipe.update_codec)
    values = np.random.default_rng(0).normal(0, 100, parameter_count).astype(np.int32)
    host_indexes = range(options.batch_size)
    batch = [codec.generate(b"%d" % index, parameter_count, NORM_CAP) for index in host_indexes]
    stripe_sum = StripeSum(recipe, 0)
    stripe_sum.add_payloads(batch)
    state, delta, digests = advance_stripe(
        recipe, StripeState.from_weights(recipe, values), stripe_sum
    )
    if hash_weights(apply_delta(recipe, values, delta)) != digests.weights:
        raise RuntimeError("the delta does not reproduce the next weights")
    collector = StatisticsCollector(recipe, 0, stripe_sum, state, sketch_seed=b"")

    operations = {
        "encode": lambda: codec.encode(values, NORM_CAP),
        "generate": lambda: codec.generate(b"", parameter_count, NORM_CAP),
        "validate": lambda: codec.validate(batch[0], parameter_count, NORM_CAP),
        "add": lambda: stripe_sum.add_payloads(batch[:1]),
        "add_in_batch": lambda: stripe_sum.add_payloads(batch),
        "screen_in_batch": lambda: collector.add_payloads(host_indexes, batch),
        "advance_stripe": lambda: advance_stripe(recipe, state, stripe_sum),
        "hash_payload": lambda: hash_object(batch[0]),
        # The floor of advance_stripe, which must write and hash a new state.
        "copy_and_hash_state": lambda: [
            hash_object(np.array(buffer).data) for buffer in state.to_buffers()
        ],
    }
    result: dict[str, object] = {"parameter_count": parameter_count, "update_bytes": len(batch[0])}
    for name, operation in operations.items():
        operation()
        seconds = statistics.median(measure_seconds(operation) for _ in range(options.repeats))
        result[f"{name}_us"] = 1e6 * seconds / (len(batch) if name.endswith("_in_batch") else 1)
    print_result(result, options.json)


if __name__ == "__main__":
    main()
