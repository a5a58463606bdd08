"""Priorities and the refusal of jobs that cannot fit, while other jobs run and nodes fail."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import jobs
from product import until, write_job
from rig import kill

STOPS = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Stops {
  void step(tw::Particle<>& p, const tw::Field&, double, tw::Random& random) const {
    p.position = {random.uniform() / 100, random.uniform() / 100, random.uniform() / 100};
    if (p.id %% %d != 0) p.stop();
  }
};
TIDEWRIGHT_PHYSICS(Stops)
"""


def shares_stepped(rig):
    return {job["id"]: job["share_stepped"] for job in until(rig.status, "status answers")["jobs"]}


def gains(trial, urgent, share):
    """What each job steps while the urgent one steps that share of itself. They are all of one size."""
    before = shares_stepped(trial.rig)
    goal = before[urgent.id] + share
    trial.await_status(urgent, lambda status: status["share_stepped"] > goal, "the urgent job advances")
    return {job_id: now - before[job_id] for job_id, now in shares_stepped(trial.rig).items()}


def test_an_urgent_job_passes_a_full_queue_and_keeps_its_share_through_a_fault(local):
    with local(4) as trial:
        rig = trial.rig
        written = trial.write(leg_s=0.25)
        with ThreadPoolExecutor(4) as pool:
            others = list(pool.map(trial.submit, [replace(written) for _ in range(8)]))
        waiting = trial.submit(replace(written))
        urgent = replace(written, settings=("priority=5",))
        trial.submit(urgent)
        began = time.monotonic()
        assert trial.await_status(urgent, lambda status: status["share_stepped"] > 0, "it steps")["priority"] == 5
        assert time.monotonic() - began < 5
        assert "PRIORITY" in rig.call("status").stdout

        def check_shares():
            gained = gains(trial, urgent, 0.12)
            assert gained[urgent.id] > 2 / 3 * sum(gained.values()), gained
            assert all(gained[job.id] > 0 for job in others), gained
            assert trial.clients.status(waiting)["state"] == "queued"

        check_shares()
        with trial.fault("kill the coordinator"):
            kill(rig.pids(rig.in_role("coordinator")))
        trial.advance(urgent, 2)
        check_shares()

        trial.read_a_prefix(urgent)
        assert all(trial.clients.end(job, "cancel")["exit"] == 0 for job in others[1:])
        for job in (urgent, others[0], waiting):
            trial.finish(job)


def large_job(trial, name, count, one_lasts_in=1):
    """A trajectory that lasts has 1,001 records of 24 bytes, which packing hardly shrinks."""
    time = {"end": 1.0, "step": 0.001, "record_every": 0.001}
    code = STOPS % one_lasts_in
    return jobs.Job(write_job(trial.folder, name=name, code=code, time=time, particles={"count": count}), count)


def refusal(rig, job):
    """The MiB that the job needs at least and at most, and the room that there is."""
    answer = rig.call("submit", job.file)
    assert answer.returncode == 1 and "cannot fit" in answer.stderr, answer.stderr
    return [int(figure) for figure in re.findall(r"(\d+) MiB", answer.stderr)[:3]]


def test_a_job_that_cannot_fit_is_refused_and_one_whose_particles_stop_is_not(separate):
    with separate(4, with_disks=True) as trial:
        rig, running = trial.rig, trial.start()
        whole_mib = 2 * 100_000 * 1001 * 24 / 2**20
        least, most, room = refusal(rig, large_job(trial, "whole", 100_000))
        free_mib = sum(node["free_bytes"] for node in rig.status()["nodes"]) / 2**20
        assert 0.95 * whole_mib < least <= most == round(whole_mib)
        assert 0.7 * free_mib < room < free_mib

        with trial.fault("kill the coordinator"):
            kill(rig.pids(away := rig.in_role("coordinator")))
        trial.advance(running)
        least, most, room = refusal(rig, large_job(trial, "half", 100_000, one_lasts_in=2))
        assert room < least < whole_mib / 2
        assert len(rig.status()["jobs"]) == 1

        fits = trial.submit(large_job(trial, "few", 100_000, one_lasts_in=200))
        rig.start(away)
        trial.finish(fits)
        trial.finish(running)
