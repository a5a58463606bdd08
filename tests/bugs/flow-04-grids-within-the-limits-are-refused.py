"""A job with 32 grids of 50,000 cells along one axis, as the table of limits allows, is refused, and for a false reason.

The job has a synthetic flow, ten particles, the built-in physics, no files and no releases, and its file has under 2 kB.
`submit` exits 2: "the job's list of files, its releases and its compiled physics come to over 6 MiB: split the job by
member, or cut out a region". Neither remedy would help.

Promises: P264 (jobs up to each size in the table are taken), P52 (a refusal names the key and the remedy).
Cause: src/job/grids.cpp turns `[from, to, cells]` into a list of all its edges, which is stored in the job's definition at
8 bytes each, and so counts against definition_bytes_max in Client::submit (src/client/client.cpp).
Control (inline): eight such grids are taken, and the job is done.
"""

from flow_lib import *


def story(folder):
    cluster = Cluster(folder, etcd=(0,)).start(range(2)).settle()

    def with_grids(count):
        return job_file(
            folder,
            "grids",
            field={"source": "double-gyre", "cells": [64, 32], "interval": 0.5},
            particles={"count": 10},
            time={"start": 0.0, "end": 1.0, "step": 0.01},
            grid=[{"name": f"g{k}", "x": [0, 2, 50000], "y": [0, 1, 1]} for k in range(count)],
        )

    cluster.finish(with_grids(8), seconds=60)
    submitted = cluster.call("submit", with_grids(32))
    if submitted.returncode:
        return f"32 grids with 50,000 cells along x: {brief(submitted)}"
    if (status := follow(cluster, submitted.stdout.strip(), 60))["state"] != "done":
        return f"the job was taken, but is {gist(status)}"


run(story)
