"""docs/reference/settings.md has every key of run.toml and node.toml, with its default."""

import json
import re
from typing import get_args

import msgspec

from roundledger.owner.setup.settings import RunSettings
from roundledger.server.config import NodeConfig
from roundledger.training.decoder.program import DecoderProgram
from roundledger.training.llama.dimensions import SETTINGS as LLAMA_SETTINGS
from roundledger.training.synthetic import SyntheticProgram
from tests.support.documentation import ROOT


def read_documented_tables():
    """Return each table's keys with their defaults, by the names in its first header cell."""
    page, tables = (ROOT / "docs/reference/settings.md").read_text(), {}
    for header, rows in re.findall(r"^\| (.*) \| Default \|.*\n.*\n((?:\|.*\n)+)", page, re.M):
        for name in re.findall(r"`\[?([\w.]+)\]?`", header):
            tables[name] = dict(re.findall(r"^\| `(\w+)` \| (.*?) \|", rows, re.M))
    mirror_name = "settings.aggregator.mirror"
    tables[mirror_name] = tables["settings.aggregator.archive"] | tables[mirror_name]
    return tables


def iterate_defaults(struct_type, table_name, prefix=""):
    for field in msgspec.structs.fields(struct_type):
        candidates = (field.type, *get_args(field.type))
        if subtable := next(filter(msgspec.inspect.is_struct_type, candidates), None):
            yield from iterate_defaults(subtable, prefix + field.name, f"{prefix}{field.name}.")
        elif field.name != "program_settings":
            yield table_name, field.name, field.default


def format_default(key, value):
    if value is msgspec.NODEFAULT:
        return "Required"
    if isinstance(value, bool):
        return json.dumps(value)
    if isinstance(value, str | tuple):
        return f"`{json.dumps(value)}`"
    for unit, size in (("GiB", 2**30), ("MiB", 2**20)):
        if "bytes" in key and value >= size and value % size == 0:
            return f"{value // size} {unit}"
    return f"{value:,}".removesuffix(".0")


def test_every_key_is_documented_with_its_default():
    defaults = [
        *iterate_defaults(RunSettings, "run.toml"),
        *iterate_defaults(NodeConfig, "node.toml"),
    ]
    programs = {
        "llama": LLAMA_SETTINGS,
        "decoder": DecoderProgram.SETTINGS,
        "synthetic": SyntheticProgram.SETTINGS,
    }
    for name, settings in programs.items():
        defaults += [(name, key, i.default) for key, i in settings.items() if not i.is_derived]
    documented, expected = read_documented_tables(), {}
    for table_name, key, value in defaults:
        if table_name.startswith("nodes."):  # The same tables as those of node.toml.
            continue
        # The page describes in words what a key without a value does.
        description = documented.get(table_name, {}).get(key, "a description")
        cell = description if value is None else format_default(key, value)
        expected.setdefault(table_name, {})[key] = cell
    assert documented == expected
