"""Seeds of the simulator in which a job or a repair stalls. See journal/bugs/bug-stalling-seeds.md."""

import subprocess
from pathlib import Path

import pytest
from harness import BINARY

STALLS = pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError, reason="stalling-seeds")


@pytest.mark.parametrize(
    "seed", [pytest.param("950080016", marks=STALLS), "950036285", pytest.param("1000950006927", marks=STALLS)]
)
def test_the_cluster_recovers(seed):
    line = [Path(BINARY).with_name("tidewright-sim"), "--seed", seed]
    subprocess.run(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)
