"""Seeds of the simulator that show an open bug. A change to the protocols may move one, and another must then be found."""

import subprocess

import pytest
from harness import BINARY, PATIENCE_S


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="core-50")
def test_grids_are_counted_again_in_time_with_very_little_memory():
    line = [BINARY.with_name("tidewright-sim"), "--seed", "1000075001439"]
    done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    if "waited in vain for every job to end" in done.stdout + done.stderr:
        raise TimeoutError("the jobs did not end")
    assert done.returncode == 0
