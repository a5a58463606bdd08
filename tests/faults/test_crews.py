"""A team works as several crews. Nodes that are lost here do not come back, so the rest must take their particles."""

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
def test_a_whole_crew_is_killed_and_then_all_but_one_of_another(local, kind):
    with local(12) as trial:
        rig, job = trial.rig, trial.start(crew_size=3, **KINDS[kind])
        # Crews are dealt in turn: four of one team of twelve, or two of each team of six.
        victims = [[0, 4, 8], [1, 5]] if kind == "walkers" else [[0, 2, 4], [1, 3]]
        for nodes in [by_id(rig, ids) for ids in victims]:
            with trial.fault(f"kill {nodes}"):
                kill(rig.pids(nodes))
            trial.advance(job)
        trial.finish(job)


@pytest.mark.parametrize("kind", KINDS)
def test_half_the_nodes_sleep_and_wake_far_behind(local, kind):
    """With two members, they are a whole team."""
    with local(8) as trial:
        rig, job = trial.rig, trial.start(crew_size=2, **KINDS[kind])
        with trial.fault("pause half"), frozen(rig.pids(by_id(rig, range(4, 8)))):
            trial.advance(job, legs=8)
        trial.advance(job)
        trial.finish(job)


@pytest.mark.parametrize("kind", KINDS)
def test_nodes_join_so_that_crews_are_dealt_anew(local, kind):
    with local(4) as trial:
        rig, job = trial.rig, trial.start(crew_size=2, **KINDS[kind])
        with trial.fault("five nodes join"):
            rig.up(9)
        trial.advance(job)
        with trial.fault("kill three of the first four"):
            kill(rig.pids(range(3)))
        trial.advance(job)
        trial.finish(job)
