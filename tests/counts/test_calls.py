"""Each kind of call on a busy object keeps to its hops, offers and packets. The simulator's counts are exact."""

import pytest
from measures import SEEDS, call_rows, count_calls, excess, read_limits

LIMITS = read_limits()["calls"]


def test_every_row_has_limits():
    assert sorted(LIMITS) == call_rows()


@pytest.mark.parametrize("row", LIMITS)
def test_calls_keep_to_their_limits(row):
    for seed in SEEDS[:2]:
        counts = count_calls(row, seed)
        assert counts.keys() == LIMITS[row].keys()
        assert not excess(counts, LIMITS[row]), f"counts-calls {row} {seed}"
