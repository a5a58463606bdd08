"""One node that cannot keep a worker stops a large job for good, though the other nodes could trace it.

Three nodes with 32 MiB of particle memory get a job with C++ physics and 1.5 million listed seeds. On one node every
worker is killed as it starts. A small job of the same kind is left to the other two, and is done in seconds. The large one
stays `running` at a few per cent, with the two sound nodes idle, until the third is stopped.

Promises: P157 (a node that cannot keep a worker leaves the job to the others), P20/P156, P338, P15.
Cause: a circle of waits. The unfit node gives up a shard only once another has taken it, and Homes::reconcile
(src/control/coordinator/homes.cpp) skips the shard while `are_all_stocked` or `!has_room`. The others get room only by
finishing shards. But Supervisor::leg_limits (supervisor.cpp) holds their particles a few legs ahead of the oldest leg of
any living home, and the unfit node's shards never leave leg 0.
Control: --control has 20,000 seeds, and the same fault. --shards shows the same with no seed file, by over 1,024 shards a node.
"""

import numpy as np
from flow_lib import *

PHYSICS = """#include <tidewright/physics.hpp>
#include <unistd.h>
namespace tw = tidewright;
struct Plain {
  struct State { double age; };
  Plain() { usleep(300000); }  // so that no worker does any work before it is killed
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const { tw::rk4(p, field, dt); }
};
TIDEWRIGHT_PHYSICS(Plain)
"""


def story(folder):
    cluster = (
        Cluster(folder, etcd=(0,), options=["--particle-memory", "32MiB"]).start(range(2)).settle().start([2]).settle()
    )
    (folder / "plain.cpp").write_text(PHYSICS)
    rows = "".join("%.3f,%.3f\n" % tuple(place) for place in np.random.default_rng(1).random((1000, 2)) * [2, 1])
    (folder / "seeds.csv").write_text("x,y\n" + rows * (20 if CONTROL else 1500))
    node = cluster.running[2]

    def kill_workers():
        while node.poll() is None:
            for children in Path(f"/proc/{node.pid}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    send(map(int, children.read_text().split()), signal.SIGKILL)
            time.sleep(0.03)

    threading.Thread(target=kill_workers, daemon=True).start()
    size = {"particles": {"file": "seeds.csv"}}
    if by_shards := "--shards" in sys.argv:
        size = {"particles": {"count": 500 if CONTROL else 50000}, "tuning": {"shard_size": 10, "leg_steps": 1}}
    job = cluster.submit(
        job_file(
            folder,
            "listed",
            field={"source": "double-gyre", "cells": [64, 32], "interval": 0.5},
            time={"start": 0.0, "end": 1.5 if by_shards else 1.0, "step": 0.05, "record_every": 0.1},
            physics={"source": "plain.cpp"},
            **size,
        )
    )
    status = follow(cluster, job, 60, most=170)
    say(gist(status), "homes:", [each["homes"] for each in cluster.status()["nodes"]])
    if status["state"] == "done":
        return None
    cluster.kill([2])
    need(follow(cluster, job, 60)["state"] == "done", "the two sound nodes cannot finish the job alone either")
    return f"the job stood for 60 s, {gist(status)}, and was done once that node was killed"


run(story)
