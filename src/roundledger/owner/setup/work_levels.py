"""Whether a recipe allows a second work level."""

from msgspec.structs import replace

from roundledger.protocol.amendments import LOCAL_STEPS
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import Recipe
from roundledger.training.registry import load_program


def check_upper_level(recipe: Recipe, step_factor: int) -> None:
    """Raise unless the program executes `step_factor` times the steps of `recipe`."""
    program, subject = recipe.program, f"upper_step_factor={step_factor}"
    if LOCAL_STEPS not in program.settings:
        raise ConfigurationError(
            f"{subject} needs a setting {LOCAL_STEPS!r}, which program {program.name!r} lacks"
        )
    if not recipe.update_codec.name.is_spread:
        raise ConfigurationError(
            f"{subject} needs balanced or sampled updates: the norm of {recipe.update_codec.name} "
            "updates grows with the steps, so one norm_cap cannot fit both levels"
        )
    settings = program.settings | {LOCAL_STEPS: step_factor * program.settings[LOCAL_STEPS]}
    try:
        upper_program = load_program(replace(recipe, program=replace(program, settings=settings)))
    except ConfigurationError as error:
        raise ConfigurationError(f"with {subject}, {error}") from error
    upper_program.select_data_ranges(1, 0)
