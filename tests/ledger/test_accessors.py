"""Only the state's own classes touch the containers that a table of contributions will replace."""

import ast
from pathlib import Path

import roundledger

ROOT = Path(roundledger.__file__).parent
OWNING_FILES = ("ledger/state.py", "ledger/audits/state.py")
# The names under which the source holds a `Round` and an `AuditState`.
RECEIVERS_BY_FIELD = {
    "contributions": ("round_", "oldest", "newest", "open_round", "current_round", "rounds"),
    "pending": ("audits",),
    "queues": ("audits",),
}
# Its `TracedRound` has a field of the same name.
EXEMPT_FILES = ("owner/forecast/audits.py",)


def get_last_name(node):
    node = node.value if isinstance(node, ast.Subscript) else node
    return getattr(node, "attr", None) or getattr(node, "id", None)


def test_other_modules_use_the_accessors():
    accesses = [
        f"{path.relative_to(ROOT)}:{node.lineno}"
        for path in ROOT.rglob("*.py")
        if path.relative_to(ROOT).as_posix() not in OWNING_FILES + EXEMPT_FILES
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Attribute)
        and get_last_name(node.value) in RECEIVERS_BY_FIELD.get(node.attr, ())
    ]
    assert accesses == []
