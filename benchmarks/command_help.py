"""The wall time of `roundledger --help` and of each command's `--help`, in a new process."""

import statistics
import subprocess
import sys
from functools import partial

from benchmarks.reporting import create_parser, measure_seconds, print_result
from roundledger.cli.main import COMMANDS


def request_help(*command_words: str) -> None:
    arguments = [sys.executable, "-m", "roundledger", *command_words, "--help"]
    output = subprocess.run(arguments, capture_output=True, text=True, check=True).stdout
    if not output.startswith(" ".join(["Usage: roundledger", *command_words])):
        raise RuntimeError(f"{arguments} printed no usage line: {output!r:.200}")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--repeats", type=int, default=5, help="runs of each command")
    arguments = parser.parse_args()
    samples: dict[str, list[float]] = {name: [] for name in ("", *COMMANDS)}
    for _ in range(arguments.repeats):
        for name, seconds in samples.items():
            seconds.append(measure_seconds(partial(request_help, *name.split())))
    medians = {name: statistics.median(samples[name]) for name in COMMANDS}
    result = {
        "command_list_seconds": statistics.median(samples[""]),
        "slowest_command_seconds": max(medians.values()),
        "slowest_run_seconds": max(map(max, samples.values())),
        "command_seconds": medians,
    }
    print_result(result, arguments.json)


if __name__ == "__main__":
    main()
