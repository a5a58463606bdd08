"""The processes that run a physics fail, and so does the server that has the winds, while nodes fail too."""

import itertools
import random
import signal
import time

import jobs
import pytest
from product import unreliable, until
from rig import frozen, kill, repeating, send

STORE_FAULTS = [500, 503, "reset", "short", "half", "late", "gzip"]


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=lambda number: number.name)
def test_workers_fail_again_and_again(local, number):
    """One that is stopped is never woken."""
    with local(5, threads=2) as trial:
        rig, job = trial.rig, trial.start(physics="walkers", flow="gyre")
        dice, hit = random.Random(1), set()

        def strike():
            if workers := rig.workers(rig.nodes):
                hit.add(worker := dice.choice(workers))
                send([worker], number)
            time.sleep(0.1 if number == signal.SIGKILL else 1)

        with trial.fault(f"{number.name} for one worker after another"), repeating(strike):
            trial.advance(job)
            with trial.fault("kill a home"):
                kill(rig.pids(rig.in_role("home")))
            trial.advance(job)
            with trial.fault("pause the coordinator"), frozen(rig.pids(rig.in_role("coordinator"))):
                trial.advance(job)
            until(lambda: len(hit) > 2, "three workers have been hit")
        trial.finish(job)


def test_the_server_of_the_winds_fails_and_so_do_their_readers(local):
    with local(5) as trial, unreliable(trial.folder) as server:
        rig, job = trial.rig, trial.write(jobs.on_files)
        job.settings = (f"field.files={[f'{server.url}/{job.file.stem}.nc'] * 2}",)
        trial.submit(job)
        trial.begin_waiting(job)
        dealt, faults = [], itertools.cycle(each for fault in STORE_FAULTS for each in (fault, None))
        server.fault = lambda: dealt.append(fault := next(faults)) or fault
        with trial.fault("every other request fails"):
            trial.advance(job)
            trial.read_a_prefix(job)
            for role in ("home", "coordinator"):
                kill(rig.pids(rig.in_role(role)))
                rig.up()
                trial.advance(job)
        flaky, server.fault = server.fault, lambda: 503
        with trial.fault("the server is down, and every node restarts"):
            kill(rig.pids(rig.nodes))
            rig.up()
            paused = lambda status: status["state"] == "paused" and server.url in status["reason"]
            trial.await_status(job, paused, "the job is paused for its winds")
        server.fault = flaky
        trial.advance(job)
        for _ in STORE_FAULTS:  # nodes may need few requests, but each restart brings one at least
            if not set(dealt) >= set(STORE_FAULTS):
                kill(rig.pids(rig.nodes))
                rig.up()
                trial.advance(job, legs=1)
        trial.finish(job)
        assert set(dealt) >= set(STORE_FAULTS)
