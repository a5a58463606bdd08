"""Seeds of the simulator in which a job or a repair stalled. See journal/bugs/bug-stalling-seeds.md."""

import subprocess
from pathlib import Path

import pytest
from harness import BINARY


@pytest.mark.parametrize("seed", ["950080016", "950036285"])
def test_the_cluster_recovers(seed):
    line = [Path(BINARY).with_name("tidewright-sim"), "--seed", seed]
    subprocess.run(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)


# Not strict, since a seed's run changes with every change to a protocol.
@pytest.mark.xfail(strict=False, raises=subprocess.CalledProcessError, reason="sim-04")
def test_verify_passes_beside_a_restarting_node():
    test_the_cluster_recovers("6000000000711")


@pytest.mark.xfail(strict=False, raises=subprocess.CalledProcessError, reason="sim-06 and sim-07")
@pytest.mark.parametrize(
    "story",
    [
        "Minority.DISABLED_TheOnlySideWithRoomGetsATurnInALargeCluster",
        "Retry.DISABLED_ASubmitThatIsTriedAgainLeavesOneJob",
    ],
)
def test_the_story_of_an_open_bug(story):
    line = [Path(BINARY).with_name("sim_stories"), "--gtest_also_run_disabled_tests", f"--gtest_filter={story}"]
    subprocess.run(line, check=True)


@pytest.mark.xfail(strict=False, raises=subprocess.CalledProcessError, reason="stalling-seeds")
@pytest.mark.parametrize("seed", ["1000950006927", "1000930007334"])
def test_a_job_gets_its_seeds(seed):
    test_the_cluster_recovers(seed)
