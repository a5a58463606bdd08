"""Seeds of the simulator in which a job or a repair stalled. See journal/bugs/bug-stalling-seeds.md."""

import subprocess
from pathlib import Path

import pytest
from harness import BINARY


def simulate(seed):
    """Only a stall is a TimeoutError, so that no other breach or crash can pass for an expected one."""
    line = [Path(BINARY).with_name("tidewright-sim"), "--seeds=1", "-j1", "--from", *seed.split()]
    ran = subprocess.run(line, capture_output=True, text=True, check=False)
    if "FAILED: waited in vain" in ran.stdout:
        raise TimeoutError(ran.stdout)
    assert ran.returncode == 0, ran.stdout + ran.stderr


@pytest.mark.parametrize("seed", ["955017560 --unequal", "950036285", "950080016", "1000950006927", "3000930000029"])
def test_the_cluster_recovers(seed):
    simulate(seed)


@pytest.mark.xfail(strict=False, raises=TimeoutError, reason="sim-04 and stalling-seeds")
@pytest.mark.parametrize("seed", ["6000000000711", "1000930007334"])
def test_an_open_stall(seed):
    simulate(seed)
