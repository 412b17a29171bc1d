"""Each row of the known issues names a test that is expected to fail."""

import ast
import re
from pathlib import Path

import pytest

TESTS_PATH = Path(__file__).parent
UNTRACED_PREFIX = "| Untraced: "


def list_rows(name, first_heading):
    text = (TESTS_PATH.parent / name).read_text().partition(first_heading)[2]
    text = text.partition("\n## ")[0] if name == "README.md" else text
    return [row for row in text.splitlines() if row.startswith("| ") and not row.endswith("Test |")]


def list_expected_failures(path):
    functions = (
        item
        for item in ast.walk(ast.parse(path.read_text()))
        if isinstance(item, ast.FunctionDef | ast.AsyncFunctionDef)
    )
    return [
        item.name
        for item in functions
        if re.search("xfail|expect_failure|marks=", "".join(map(ast.unparse, item.decorator_list)))
    ]


@pytest.mark.parametrize(
    ("name", "first_heading"), [("README.md", "## Known issues"), ("docs/known-issues.md", "## ")]
)
def test_each_row_names_an_expected_failure(name, first_heading):
    rows = [row for row in list_rows(name, first_heading) if not row.startswith(UNTRACED_PREFIX)]
    assert rows
    for row in rows:
        references = re.findall(r"`([\w/]+\.py)(?:::(\w+))?`", row.rsplit("|", 2)[1])
        assert references, row
        for path, test_name in references:
            names = list_expected_failures(TESTS_PATH / path)
            assert test_name in names if test_name else names, row
