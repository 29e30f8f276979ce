import os
from pathlib import Path

import pytest


@pytest.fixture(scope="session", params=["midday", "premarket"])
def real_tape(request):
    if "LOMOND_REAL_TAPES" not in os.environ:
        pytest.skip("LOMOND_REAL_TAPES is not set")
    return Path(os.environ["LOMOND_REAL_TAPES"]) / f"nasdaq_20191230_{request.param}.itch.gz"
