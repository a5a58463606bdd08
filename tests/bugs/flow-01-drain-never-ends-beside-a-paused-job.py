"""`drain` never ends while a job with a large seed file is paused.

Three nodes with 32 MiB of particle memory get a job of 1.5 million listed seeds, whose wind file then goes away, so that it
pauses. All nodes are alive and their disks are nearly empty. `drain` of one node says "is handing over the shards that it
traces" for as long as the job is paused, and not one shard moves. So one user's missing file keeps the operator from
retiring any machine, though these shards have nothing that would be lost.

Promises: P226 and P228 (`drain` waits if the others' disks are full or the node is absent; otherwise it ends once they
hold the copies), P173, and P98 (a missing file pauses only its job).
Cause: Departures::hindrance (src/control/coordinator/departures.cpp) waits for `homes == 0`. A draining node gives up a
shard only once another has taken it, and Homes::reconcile (homes.cpp) skips the shard while `are_all_stocked` or
`!has_room`: the others each hold their 8 MiB of seeds, or 1,024 shards. In a paused job they never use those up.
Control: --control has 20,000 seeds, and the drain ends after the minute for which a slow home is borne.
"""

import numpy as np
from flow_lib import *


def story(folder):
    cluster = Cluster(folder, etcd=(0,), options=["--particle-memory", "32MiB"]).start(range(3)).settle()
    wind = write_wind(folder / "wind.nc")
    places = np.random.default_rng(1).random((1000, 3)) * [360, 120, 600] + [0, -60, 300]
    rows = "".join("%.2f,%.2f,%.1f\n" % tuple(place) for place in places)
    (folder / "seeds.csv").write_text("lon,lat,z\n" + rows * (20 if CONTROL else 1500))
    job = cluster.submit(wind_job(folder, "listed", wind, step=60, particles={"file": "seeds.csv"}))
    wind.rename(folder / "away")
    need(until(lambda: cluster.status(job)["state"] == "paused", 30), "the job did not pause")
    homes = lambda: [node["homes"] for node in cluster.status()["nodes"]]
    say(gist(cluster.status(job)), "homes:", homes())
    drained = cluster.call("drain", cluster.address(2), "--timeout", 120, timeout=150)
    say("drain:", brief(drained), "homes:", homes())
    if drained.returncode:
        return f"with all nodes alive and room on every disk, drain gave {brief(drained)}"


run(story)
