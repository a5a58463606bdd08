"""An ensemble's file labels its members 1, 2 and 3 along `member`. A mask that is made from that wind, such as of the members
with the weakest wind, silently selects the next member's trajectories. 0.11.0 selects the right ones.

Promise: docs/queries.md, that `member` takes a mask. A regression.
Cause: python/tidewright/selections.py, _labels_of(), takes a coordinate `member` for the job's numbers. Results call those
`ensemble_member`, and count them from 0 whatever the wind's labels are.
"""

from user_lib import *


def weakest(cluster, first):
    data = xr.concat([wind(u=u) for u in (1.0, 2.0, 3.0)], pd.Index(np.arange(3) + first, name="member"))
    job = cluster.submit(job_file(data, particles={"file": saved("lon,lat\n5,0\n", ".csv")}))
    job.wait()
    result = job.dataset(member=data.u.mean(["time", "lat", "lon"]) < 1.5)
    return differs("the selected member's speed", (float(result.lon[0, -1]) - 5) * DEGREE / 86400, 1.0, 1e-3)


command("up", "--dir", "cluster", "--nodes", "2", "--threads", "1")
try:
    own = tw.Cluster("cluster/cluster.toml")
    judge({"labels from 0": lambda: weakest(own, 0)}, {"labels from 1": lambda: weakest(own, 1)})
finally:
    command("down", "--dir", "cluster")
