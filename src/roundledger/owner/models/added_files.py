"""Tokenizes the files of an added dataset with the run's own tokenizer."""

from collections.abc import Callable, Sequence
from pathlib import Path

from roundledger.owner.models.configuration import CONFIGURATION_NAME, parse_configuration
from roundledger.owner.models.data_files import (
    check_file,
    describe_files,
    describe_skipped_files,
    list_data_files,
)
from roundledger.owner.models.tokenization import TOKENIZER_NAME, FileTokenizer
from roundledger.protocol.recipe import Recipe
from roundledger.training.dataset import Dataset


def check_added_files(
    names: Sequence[str], text_field: str, report_note: Callable[[str], None]
) -> list[Path]:
    """Read and list every file that `names` match."""
    data = list_data_files(Path(), names)
    summaries = [check_file(path, text_field) for path in data.paths]
    for line in (
        *describe_files("Added data", summaries),
        *describe_skipped_files(data.skipped_paths),
    ):
        report_note(line)
    return data.paths


def load_run_tokenizer(
    recipe: Recipe, first_dataset: Dataset, text_field: str, *, spells_special_tokens: bool
) -> FileTokenizer:
    """`first_dataset` holds the model's files."""
    byte_ranges = {item.name: item.byte_range for item in recipe.files}
    configuration, _ = parse_configuration(
        CONFIGURATION_NAME, first_dataset.read_range(byte_ranges[CONFIGURATION_NAME])
    )
    definition = first_dataset.read_range(byte_ranges[TOKENIZER_NAME])
    return FileTokenizer(
        definition, configuration, text_field, spells_special_tokens=spells_special_tokens
    )
