"""Seeds of the simulator that show an open bug. A change to the protocols may move one, and another must then be found."""

import subprocess

import pytest
from harness import BINARY, PATIENCE_S


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="core-45")
def test_slow_jobs_end_on_the_half_of_a_cluster_that_is_not_deaf():
    line = [BINARY.with_name("tidewright-sim"), "--seed", "3000072000072"]
    done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    if "waited in vain for every job to end" in done.stdout + done.stderr:
        raise TimeoutError("the jobs did not end")
    assert done.returncode == 0
