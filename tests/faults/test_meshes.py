"""Jobs on an ocean model's own grid, whose mesh each node reads for itself and lends to its workers."""

import random
import signal
import time

import jobs
from rig import frozen, kill, repeating, send


def test_nodes_and_workers_fail_under_a_job_on_a_mesh(local):
    with local(5, threads=2) as trial:
        rig, job = trial.rig, trial.start(jobs.on_a_mesh)
        dice = random.Random(1)

        def strike():
            if workers := rig.workers(rig.nodes):
                send([dice.choice(workers)], signal.SIGKILL)
            time.sleep(0.3)

        with trial.fault("SIGKILL for one worker after another"), repeating(strike):
            for role in ("home", "coordinator"):
                with trial.fault(f"kill a {role}, which starts again"):
                    kill(rig.pids(rig.in_role(role)))
                    rig.up()
                    trial.advance(job)
            with trial.fault("pause a home"), frozen(rig.pids(rig.in_role("home"))):
                trial.advance(job)
        trial.finish(job)


def test_the_mesh_is_away_when_every_node_restarts(local):
    with local(4) as trial:
        rig, job = trial.rig, trial.start(jobs.on_a_mesh)
        mesh = job.file.with_suffix("") / "mesh.nc"
        with trial.fault("the mesh is away, and every node restarts"):
            away = mesh.rename(mesh.with_suffix(".away"))
            kill(rig.pids(rig.nodes))
            rig.up()
            paused = lambda status: status["state"] == "paused" and str(mesh) in status["reason"]
            trial.await_status(job, paused, "the job is paused for its mesh")
            away.rename(mesh)
        trial.advance(job)
        trial.finish(job)
