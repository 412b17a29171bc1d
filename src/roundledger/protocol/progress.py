"""How much a run has trained, in the units that its users compare."""

from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.recipe import Recipe


class TrainingProgress(Message, frozen=True):
    # The outer optimizer's steps up to the head, and its rate in the next one.
    step_count: Unsigned
    learning_rate_ppb: Unsigned
    # Both are None unless the program has the settings of `count_step_tokens`.
    # Of this run's final rounds.
    final_token_count: Unsigned | None
    # Over the rounds that are committed and not final. None also while there is none.
    tokens_per_hour: Unsigned | None


def count_step_tokens(recipe: Recipe) -> int | None:
    """Return the tokens of one local step. The built-in decoder's tokens are bytes."""
    settings = recipe.program.settings
    return settings.get("batch_size", 0) * settings.get("context_length", 0) or None
