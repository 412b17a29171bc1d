"""The command-line and output conventions that all benchmarks share."""

import argparse
import json
import statistics
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from urllib.request import ProxyHandler, build_opener

from prometheus_client.parser import text_string_to_metric_families

from roundledger.network.runtime import count_usable_cores


def create_parser(description: str | None) -> argparse.ArgumentParser:
    """Return a parser that already has the `--json` option."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--json", action="store_true", help="print the result as one JSON line")
    return parser


def print_progress(message: str) -> None:
    """Print to standard error, so that standard output holds only the result."""
    print(message, file=sys.stderr, flush=True)


def print_result(result: Mapping[str, object], as_json: bool) -> None:
    """Print `result` and the core count, as one JSON object or as one line per field."""
    fields = {**result, "core_count": count_usable_cores()}
    if as_json:
        print(json.dumps(fields))
        return
    name_width = max(map(len, fields))
    for name, value in fields.items():
        print(f"{name:<{name_width}}  {_format_value(value)}")


def measure_seconds(function: Callable[[], object]) -> float:
    """Return the wall time of one call of `function`."""
    start = time.perf_counter()
    function()
    return time.perf_counter() - start


def summarize_samples(samples: Sequence[float]) -> dict[str, float]:
    return {"min": min(samples), "median": statistics.median(samples), "max": max(samples)}


def _format_value(value: object) -> str:
    match value:
        case float():
            return f"{value:.5g}"
        case Mapping():
            return "{" + ", ".join(f"{k}: {_format_value(v)}" for k, v in value.items()) + "}"
        case list() | tuple():
            return "[" + ", ".join(map(_format_value, value)) + "]"
        case _:
            return str(value)


def fetch_metric(metrics_url: str, name: str) -> float:
    with build_opener(ProxyHandler({})).open(metrics_url) as response:
        families = text_string_to_metric_families(response.read().decode())
    return next(family.samples[0].value for family in families if family.name == name)
