"""The record tables of docs/reference/formats.md and docs/vectors.json are true of the code."""

import pytest

from tests.formats.__main__ import FORMATS_PATH, VECTORS_PATH, build_documents


@pytest.mark.parametrize("path", [FORMATS_PATH, VECTORS_PATH], ids=lambda path: path.name)
def test_document_matches_the_code(path):
    assert path.read_text().splitlines() == build_documents()[path].splitlines(), (
        "A format has changed. If it was released, give it a new version. "
        "Then regenerate with: python -m tests.formats --write"
    )
