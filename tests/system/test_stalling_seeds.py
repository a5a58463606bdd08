"""Seeds of the simulator in which a job or a repair stalled. See journal/bugs/bug-stalling-seeds.md."""

import subprocess
from pathlib import Path

import pytest
from harness import BINARY

SEEDS = ["955017560 --unequal", "950036285", "950080016", "1000950006927", "1000930007334", "3000930000029"]
LATER_SEEDS = ["6000000000711", "6000000000956", "6000000003978", "7000000001735"]


@pytest.mark.parametrize("seed", SEEDS + LATER_SEEDS)
def test_the_cluster_recovers(seed):
    line = [Path(BINARY).with_name("tidewright-sim"), "--seed", *seed.split()]
    ran = subprocess.run(line, capture_output=True, text=True, check=False)
    assert ran.returncode == 0, ran.stdout + ran.stderr


def test_a_coordinator_of_ten_jobs_keeps_its_nodes():
    line = [Path(BINARY).with_name("tidewright-sim"), "--from", "1000270154686", "--seeds", "1"]
    ran = subprocess.run(line, capture_output=True, text=True, check=False)
    assert ran.returncode == 0, ran.stdout
