"""A sound job with a large grid fails for good if one node happens to be away in the second of its submission.

Three nodes with 64 MiB of particle memory trace a job with a grid of 2,304 by 2,304 cells. One of them, with no member of
etcd, is paused for two seconds while the same job is submitted again. It is accepted, the node goes on, and with all three
alive it then ends as `failed`: "the job's grids are too large for this cluster".

Promises: P13 (a fault never fails a sound job), P12, P5 (with too few nodes a job pauses or is refused), P67.
Cause: Desk::shape (src/control/coordinator/desk.cpp) leaves out absent and draining nodes, and choose_sum_parts
(src/job/plan.cpp) caps the number of parts by that shape's memory, though it knows that the cells may then not fit. The plan
never changes. SumHome::take and Closed::seal (src/ledger/sum_home.cpp) fail the job when one part of a leg passes a fixed
number of cells, or a chunk's size, whatever memory there is by then.
Control (inline): the first submission, with no pause, is done.
"""

from flow_lib import *


def story(folder):
    cluster = (
        Cluster(folder, etcd=(0,), options=["--particle-memory", "64MiB"]).start(range(2)).settle().start([2]).settle()
    )
    job = job_file(
        folder,
        "map",
        field={"source": "vortices", "cells": [32, 32, 32], "interval": 0.5},
        particles={"count": 150000},
        time={"start": 0.0, "end": 1.0, "step": 0.005},
        grid=[{"name": "g", "x": [0, 1, 2304], "y": [0, 1, 2304]}],
    )
    control = follow(cluster, cluster.submit(job), 80)
    say("control:", gist(control))
    need(control["state"] == "done", "the job is not done without the fault either")
    cluster.call("delete", control["id"])
    paused = cluster.pids(2)
    send(paused, signal.SIGSTOP)
    need(until(lambda: cluster.ready() == 2, 30), "the paused node was not missed")
    submitted = cluster.call("submit", job)
    send(paused, signal.SIGCONT)
    if submitted.returncode:
        return say("refused, which is allowed:", brief(submitted))
    cluster.settle()
    say("all three are back, and the job is", gist(cluster.status(submitted.stdout.strip())))
    status = follow(cluster, submitted.stdout.strip(), 80)
    if status["state"] != "done" or status["digest"] != control["digest"]:
        return f"after a short pause of one node, the same job is {gist(status)}"


run(story)
