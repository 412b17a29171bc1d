"""Fits a referee's executions to its memory. Each can have a worker's confirmation beside it."""

import logging

from msgspec.structs import replace

from roundledger.network.runtime import read_memory_limit_bytes
from roundledger.protocol.recipe import Recipe
from roundledger.server.referee.settings import RefereeSettings
from roundledger.training.registry import is_built_in, load_program

logger = logging.getLogger(__name__)


def fit_settings(recipe: Recipe, settings: RefereeSettings) -> RefereeSettings:
    """Fix the device's variant for all processes, and lower `max_reexecutions` to what fits."""
    if not is_built_in(recipe.program.name):  # Only the evaluator may import a plug-in first.
        return settings
    program, loss_count = load_program(recipe, settings.device), int(settings.records_loss)
    needs = program.fit_memory(2 + loss_count)
    host_count = read_memory_limit_bytes() // max(1, needs.execution_bytes)
    count = max(1, min(needs.max_execution_count - loss_count, host_count) // 2)
    if count < settings.max_reexecutions:
        logger.info("the memory holds only max_reexecutions=%d on %s", count, program.device)
    count = min(count, settings.max_reexecutions)
    return replace(settings, device=program.device, max_reexecutions=count)
