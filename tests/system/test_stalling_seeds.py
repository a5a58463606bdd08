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


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="sim-10")
def test_a_majority_that_cannot_store_gives_way():
    options = ["--gtest_also_run_disabled_tests", "--gtest_filter=*AMajorityThatCannotStoreGivesWay"]
    ran = subprocess.run([Path(BINARY).with_name("sim_stories"), *options], capture_output=True, text=True, check=False)
    if "waited in vain" in ran.stdout:
        raise TimeoutError("the job stayed paused")
    assert ran.returncode == 0, ran.stdout


# Not strict, since any change to a protocol gives this seed another run.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="sim-13")
def test_a_coordinator_of_ten_jobs_keeps_its_nodes():
    line = [Path(BINARY).with_name("tidewright-sim"), "--from", "1000270154686", "--seeds", "1"]
    ran = subprocess.run(line, capture_output=True, text=True, check=False)
    assert ran.returncode == 0, ran.stdout
