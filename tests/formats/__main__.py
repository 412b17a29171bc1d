"""Compares the generated documents with the code, or rewrites them with --write."""

import argparse
import json
import sys
from pathlib import Path

from tests.formats.layouts import MARKER, format_record_tables
from tests.formats.vectors import build_vectors

FORMATS_PATH = Path(__file__).parents[2] / "docs/reference/formats.md"
VECTORS_PATH = FORMATS_PATH.parents[1] / "vectors.json"


def build_documents():
    """Return the expected text by path."""
    prose, _ = FORMATS_PATH.read_text().split(MARKER)
    return {
        FORMATS_PATH: prose + MARKER + format_record_tables(),
        VECTORS_PATH: json.dumps(build_vectors(), indent=1) + "\n",
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--write", action="store_true")
    arguments = parser.parse_args()
    for path, text in build_documents().items():
        if arguments.write:
            path.write_text(text)
        elif path.read_text() != text:
            sys.exit(f"{path} differs from the code")


if __name__ == "__main__":
    main()
