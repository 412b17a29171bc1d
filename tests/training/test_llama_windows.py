import pytest

from roundledger.training.llama.dimensions import SETTINGS, Dimensions
from roundledger.training.llama.windows import (
    permute_index,
    select_held_out_windows,
    select_windows,
)

DEFAULTS = {name: setting.default for name, setting in SETTINGS.items()}
# 120 windows, of which four hosts read eight in a round.
DIMENSIONS = Dimensions(**DEFAULTS | {"training_tokens": 120 * 128 + 1, "slot_count": 4})


def list_windows(round_count, host_indexes):
    return [
        window
        for round_number in range(1, round_count + 1)
        for host_index in host_indexes
        for step_index in range(DIMENSIONS.local_steps)
        for window in select_windows(DIMENSIONS, 0, step_index, round_number, host_index)
    ]


@pytest.mark.parametrize("count", [1, 2, 16, 17, 255])
def test_shuffle_is_a_permutation(count):
    assert sorted(permute_index((0,), index, count) for index in range(count)) == [*range(count)]


def test_a_pass_reads_each_training_window_once():
    windows = list_windows(15, range(4))
    assert len(set(windows)) == len(windows) == 120
    assert max(item.stop for item in windows) == select_held_out_windows(DIMENSIONS)[0].start


def test_a_departed_host_leaves_no_window_unread():
    assert len(set(list_windows(120, range(3)))) == 120
