"""How much a run has trained, in the units that its users compare."""

from fractions import Fraction

from roundledger.protocol.amendments import Training, compute_work_size, select_training
from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.recipe import Recipe


class TrainingProgress(Message, frozen=True):
    # The outer optimizer's steps up to the head, with inherited ones, and its rate in the next.
    step_count: Unsigned
    learning_rate: float
    # Both are None unless the program has the settings of `count_step_tokens`.
    # Of this run's final rounds.
    final_token_count: int | None
    # Of the committed rounds since the latest final one. None also while there is no such round.
    tokens_per_second: float | None
    # The hosts with an upper slot in the newest round. None if that round has one work level.
    upper_host_count: Unsigned | None = None


def count_step_tokens(recipe: Recipe) -> int | None:
    """Return the tokens of one local step. The built-in decoder's tokens are bytes."""
    settings = recipe.program.settings
    return settings.get("batch_size", 0) * settings.get("context_length", 0) or None


def compute_step_ratio(parent_recipe: Recipe, recipe: Recipe) -> Fraction:
    """Return how many local steps of `recipe` hold the tokens of one step of `parent_recipe`."""
    old_tokens, new_tokens = count_step_tokens(parent_recipe), count_step_tokens(recipe)
    return Fraction(old_tokens, new_tokens) if old_tokens and new_tokens else Fraction(1)


def get_local_steps(recipe: Recipe, training: Training, round_number: int) -> int:
    """Return the local steps of a lower slot of that round."""
    return compute_work_size(recipe, select_training(training, round_number)).lower_steps
