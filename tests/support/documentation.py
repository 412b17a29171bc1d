"""Extracts the commands and Python snippets that README.md and docs/ show."""

import re
import textwrap
from pathlib import Path

ROOT = Path(__file__).parents[2]
# Its commands span lines and share variables, so `test_tutorial` runs them as one script.
TUTORIAL = ROOT / "docs/tutorial.md"
PAGES = [ROOT / "README.md", *sorted(set((ROOT / "docs").rglob("*.md")) - {TUTORIAL})]

_CODE = re.compile(r"^ *```(?P<language>\w*)\n(?P<block>.*?)^ *```|`(?P<span>[^`]+)`", re.M | re.S)
_MENTION = re.compile(r"roundledger [^A-Z]+")
_PROGRAM = re.compile(r"([\w./]*/)?(roundledger|python3?|pip|pytest|make|curl|node) [^A-Z]")


def list_commands(page):
    """Return, in order, each line of `sh` blocks, and other code that starts with a program.

    A sentence may name a command and options without its arguments. With `--help` appended, such a
    command succeeds if they all exist.
    """
    commands = []
    for match in _CODE.finditer(page.read_text()):
        lines = [match["span"]] if match["span"] else match["block"].replace("\\\n", "").split("\n")
        for line in lines:
            command = " ".join(re.sub(r"(^|\s)# .*", "", line).split()).removeprefix("$ ")
            if match["span"] and _MENTION.fullmatch(command):
                command += " --help"
            if command and (match["language"] == "sh" or _PROGRAM.match(command)):
                commands.append(command.replace(".venv/bin/", ""))
    return commands


def list_python_snippets(page):
    matches = _CODE.finditer(page.read_text())
    return [textwrap.dedent(match["block"]) for match in matches if match["language"] == "python"]
