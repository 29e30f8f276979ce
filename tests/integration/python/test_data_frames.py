"""`Run.read_stream` converts an export in batches."""

import json
import runpy

import pandas
import pytest
from harness import ROOT

ROWS = [
    {"type": "accepted", "symbol": None, "quantity": 100, "fee": None, "is_final": None, "name": None},
    {"type": "accepted", "symbol": "NA", "quantity": 2**53 + 1, "fee": None, "is_final": None, "name": "=1"},
    {"type": "filled", "symbol": "007", "quantity": 3, "fee": 0.1, "is_final": True, "name": ""},
    {"type": "filled", "symbol": "TRUE", "quantity": 4, "fee": 2, "is_final": False, "name": "a\nb", "level": 7},
]


@pytest.mark.parametrize("row_count", [0, 2, 4])
@pytest.mark.parametrize("batch_size", [1, 150, 1 << 20])
def test_batches_do_not_change_values_or_types(row_count, batch_size):
    parse_data_frame = runpy.run_path(ROOT / "python/wheel/runs.py")["_parse_data_frame"]
    rows = ROWS[:row_count]
    frame = parse_data_frame("".join(json.dumps(row) + "\n" for row in rows).encode(), batch_size)
    pandas.testing.assert_frame_equal(frame, pandas.DataFrame(rows), check_exact=True, check_index_type=row_count > 0)
