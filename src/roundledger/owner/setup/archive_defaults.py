"""What a new run's archive holds, and when its backups may be deleted."""

import math

from msgspec.structs import replace

from roundledger.owner.setup.settings import RunSettings
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import Recipe
from roundledger.server.config import NodeSettings

# From this size on, the backups of 90 s rounds grow by up to 190 GB a day.
LARGE_RUN_PARAMETER_COUNT = 50_000_000
# For this long after a round's finality, anyone can download its updates and check their sum.
UPDATE_SERVING_SECONDS = 600


def choose_archive_content(settings: RunSettings, recipe: Recipe) -> RunSettings:
    """A large, fully audited run archives sums, unless its owner has set `archive_sums`."""
    aggregator = settings.nodes.aggregator
    is_large = recipe.parameter_count >= LARGE_RUN_PARAMETER_COUNT
    is_undecided = aggregator.archive is not None and aggregator.archive_sums is None
    if not (is_large and is_undecided and settings.audits.audit_rate == 1):
        return settings
    round_count = math.ceil(UPDATE_SERVING_SECONDS / settings.rounds.round_seconds)
    retention_rounds = aggregator.retention_rounds or round_count
    aggregator = replace(aggregator, archive_sums=True, retention_rounds=retention_rounds)
    return replace(settings, nodes=replace(settings.nodes, aggregator=aggregator))


def check_second_copy(nodes: NodeSettings, recipe: Recipe) -> None:
    settings = nodes.aggregator
    has_second_copy = settings.backup_archive or settings.is_archive_replicated
    is_large = recipe.parameter_count >= LARGE_RUN_PARAMETER_COUNT
    if is_large and settings.archive and settings.keep_backups and not has_second_copy:
        raise ConfigurationError(
            f"with parameter_count={recipe.parameter_count:,}, the backups of archived rounds will "
            "fill the aggregators' disks, and one is deleted only if a second copy exists. In "
            "run.toml, add a [nodes.aggregator.backup_archive] table with another bucket, or set "
            "is_archive_replicated = true under [nodes.aggregator] if the archive replicates itself"
        )
