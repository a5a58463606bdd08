"""Seeds of the simulator in which a job or a repair stalled. See journal/bugs/bug-stalling-seeds.md."""

import subprocess
from pathlib import Path

import pytest
from harness import BINARY

SEEDS = ["955017560 --unequal", "950036285", "950080016", "1000950006927", "1000930007334", "3000930000029"]
BESIDE_RESTARTING_NODES = ["6000000000711", "6000000000956"]


@pytest.mark.parametrize("seed", SEEDS + BESIDE_RESTARTING_NODES)
def test_the_cluster_recovers(seed):
    line = [Path(BINARY).with_name("tidewright-sim"), "--seed", *seed.split()]
    ran = subprocess.run(line, capture_output=True, text=True, check=False)
    assert ran.returncode == 0, ran.stdout + ran.stderr
