"""The data that the two work levels of a Llama read."""

from roundledger.protocol.amendments import Amendments, TrainingAmendment, TrainingChange
from roundledger.training.registry import build_recipe, load_program
from tests.training.test_llama_windows import DIMENSIONS


def test_two_levels_repeat_no_window_within_a_pass():
    """Hosts 0 and 2 are upper in turn. Four rounds take 8 + 3 * 32 of the 120 windows."""
    settings = {"training_tokens": DIMENSIONS.training_tokens, "slot_count": 4}
    program = load_program(build_recipe("llama", settings))
    change = TrainingChange(upper_step_factor=4)
    amendments = Amendments(training=(TrainingAmendment(change=change, first_round=2),))
    windows = [
        window
        for number in range(1, 5)
        for host_index in range(4)
        for window in program.amend_training(
            amendments.select_level(number, host_index == number % 2 * 2).training
        ).select_data_ranges(number, host_index)
    ]
    assert len(set(windows)) == len(windows) == 4 * 8 + 3 * 6
