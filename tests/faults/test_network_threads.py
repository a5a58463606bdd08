"""Nodes that are large enough to move their bytes on threads of their own."""

import time

from machines import apart
from rig import frozen, kill

THREADS = 8


def test_one_is_killed_and_another_paused(local):
    with local(5, threads=THREADS) as trial:
        job = trial.start()
        with trial.fault("kill a home"):
            kill(trial.rig.pids(trial.rig.in_role("home")))
        trial.advance(job)
        trial.rig.up()
        with trial.fault("pause the coordinator"), frozen(trial.rig.pids(trial.rig.in_role("coordinator"))):
            time.sleep(8)
        trial.rig.await_ready()
        trial.finish(job)


def test_links_are_cut(separate):
    with separate(5, threads=THREADS) as trial:
        rig, job = trial.rig, trial.start()
        for what, pairs in (("one link", apart([1], [2])), ("a node", apart([4], [0, 1, 2, 3]))):
            with trial.fault(f"cut off {what}"):
                rig.block(pairs)
            trial.advance(job)
            assert rig.packets_blocked() > 0, "the cut missed all traffic"
            rig.heal()
            rig.await_ready()
        trial.finish(job)
