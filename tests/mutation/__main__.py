"""Weakens each check of the given source files in turn, and lists the mutants that survive.

python -m tests.mutation consensus storage/segment.py --tests tests/consensus tests/storage
"""

import argparse
import json
import sys
import tomllib
from collections import Counter
from pathlib import Path

import pytest

from tests.mutation import interpreted_rules
from tests.mutation.mutants import SOURCE_DIRECTORY, list_mutants
from tests.mutation.runner import MutationPlugin

# Each file maps the start of a mutant's name to the reason why it may survive.
SURVIVORS_DIRECTORY = Path(__file__).parent / "survivors"


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", nargs="+", help=f"files or packages in {SOURCE_DIRECTORY}")
    parser.add_argument("--tests", nargs="+", required=True, help="paths for pytest")
    parser.add_argument("--match", default="", help="only mutants whose name contains this")
    parser.add_argument("--process-count", type=int, default=4)
    parser.add_argument("--budget-seconds", type=float, default=20, help="test time per mutant")
    parser.add_argument(
        "--results", type=Path, help="a JSON file of outcomes; a later run skips its killed mutants"
    )
    parser.add_argument("--skip-explained", action="store_true", help="do not run known survivors")
    parser.add_argument(
        "--interpret-rules", action="store_true", help="run the ledger's compiled rules as Python"
    )
    arguments = parser.parse_args()
    for source in arguments.sources:
        if not (SOURCE_DIRECTORY / source).exists():
            parser.error(f"{SOURCE_DIRECTORY / source} does not exist")
    return arguments


def main():
    arguments = parse_arguments()
    roots = [SOURCE_DIRECTORY / source for source in arguments.sources]
    paths = [path for root in roots for path in sorted(root.rglob("*.py")) or [root]]
    mutants = [
        item for path in paths for item in list_mutants(path) if arguments.match in item.name
    ]
    explained_prefixes = tuple(
        prefix
        for path in SURVIVORS_DIRECTORY.glob("*.toml")
        for prefix in tomllib.loads(path.read_text())
    )
    results_path = arguments.results
    outcomes = (
        json.loads(results_path.read_text()) if results_path and results_path.exists() else {}
    )

    def classify_mutant(mutant):
        if outcomes.get(mutant.name, "").startswith("killed"):
            return "killed"
        return "explained" if mutant.name.startswith(explained_prefixes) else "unexplained"

    def record_outcome(name, outcome):
        outcomes[name] = outcome
        if results_path:
            results_path.write_text(json.dumps(outcomes, indent=0))

    skipped_classes = ("killed", "explained") if arguments.skip_explained else ("killed",)
    if pending := [item for item in mutants if classify_mutant(item) not in skipped_classes]:
        plugin = MutationPlugin(
            pending, arguments.process_count, arguments.budget_seconds, record_outcome
        )
        options = ["-qq", "--capture=sys", "--tb=no", "--timeout=0", "-p", "no:cacheprovider"]
        plugins = [plugin, interpreted_rules] if arguments.interpret_rules else [plugin]
        if exit_status := pytest.main([*options, *arguments.tests], plugins):
            return exit_status
    for mutant in mutants:
        if classify_mutant(mutant) == "unexplained":
            print(f"{mutant.name}  (line {mutant.node.lineno}, {outcomes[mutant.name]})")
    counts = Counter(map(classify_mutant, mutants))
    print(json.dumps({"mutants": len(mutants), **counts}))
    return int(counts["unexplained"] > 0)


if __name__ == "__main__":
    sys.exit(main())
