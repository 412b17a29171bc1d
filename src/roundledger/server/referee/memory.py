"""Fits a referee's executions to its memory. Each can have a worker's confirmation beside it."""

import logging

from msgspec.structs import replace

from roundledger.client.local.machine import refuse_repeated_gpus
from roundledger.network.runtime import read_memory_limit_bytes
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import WEIGHT_BYTES, Recipe
from roundledger.server.referee.settings import RefereeSettings
from roundledger.training.registry import is_built_in, load_program

logger = logging.getLogger(__name__)


def fit_settings(recipe: Recipe, settings: RefereeSettings) -> RefereeSettings:
    """Fix each device's variant for all processes, and set `max_reexecutions` to what fits."""
    if not is_built_in(recipe.program.name):  # Only the evaluator may import a plug-in first.
        return settings
    programs = [load_program(recipe, name) for name in settings.device.split(",")]
    names, loss_count = [program.device for program in programs], int(settings.records_loss)
    if len(programs) == 1:
        needs = [programs[0].fit_memory(2 + loss_count)]
        count = min(settings.max_reexecutions, (needs[0].max_execution_count - loss_count) // 2)
    elif len(programs) % 2:
        raise ConfigurationError(f"device={settings.device!r} must be one device, or pairs of them")
    else:
        refuse_repeated_gpus(names)
        needs = [programs[0].fit_memory(1 + loss_count), *(x.fit_memory() for x in programs[1:])]
        count = len(programs) // 2
    # One more slot is loaded than runs, and may be suspended.
    weights_bytes = WEIGHT_BYTES * recipe.parameter_count
    spare_bytes = read_memory_limit_bytes() - weights_bytes - needs[0].suspended_bytes
    pair_bytes = 2 * (weights_bytes + max(item.execution_bytes for item in needs))
    count = max(1, min(count, spare_bytes // pair_bytes))
    device = ",".join(program.device for program in programs[: 2 * count])
    if count != settings.max_reexecutions:
        logger.info("the devices and the memory hold max_reexecutions=%d on %s", count, device)
    return replace(settings, device=device, max_reexecutions=count)
