"""Many nodes go or come at once. Those that are lost do not come back, so the rest must take their particles."""

import jobs
import pytest
from rig import frozen, kill

KINDS = {
    "walkers": {"physics": "walkers", "flow": "gyre"},
    "ensemble": {"members": 2},
    "files": {"kind": jobs.on_files},
}


def by_id(rig, ids):
    entries = rig.status()["nodes"]
    return [entries[each]["node"] for each in ids]


@pytest.mark.parametrize("kind", KINDS)
def test_three_nodes_are_killed_and_then_two_more(local, kind):
    with local(12) as trial:
        rig, job = trial.rig, trial.start(**KINDS[kind])
        victims = [[0, 4, 8], [1, 5]] if kind == "walkers" else [[0, 2, 4], [1, 3]]
        for nodes in [by_id(rig, ids) for ids in victims]:
            with trial.fault(f"kill {nodes}"):
                kill(rig.pids(nodes))
            trial.advance(job)
        trial.finish(job)


@pytest.mark.parametrize("kind", KINDS)
def test_half_the_nodes_sleep_and_wake_far_behind(local, kind):
    """With two members, they are all the nodes of one."""
    with local(8) as trial:
        rig, job = trial.rig, trial.start(**KINDS[kind])
        with trial.fault("pause half"), frozen(rig.pids(by_id(rig, range(4, 8)))):
            trial.advance(job, legs=8)
        trial.advance(job)
        trial.finish(job)


@pytest.mark.parametrize("kind", KINDS)
def test_nodes_join_and_most_of_the_first_are_killed(local, kind):
    with local(4) as trial:
        rig, job = trial.rig, trial.start(**KINDS[kind])
        with trial.fault("five nodes join"):
            rig.up(9)
        trial.advance(job)
        with trial.fault("kill three of the first four"):
            kill(rig.pids(range(3)))
        trial.advance(job)
        trial.finish(job)
