"""Many jobs that are paused for a missing wind file keep a sound job of lower priority in the queue, for good.

One user has 200 jobs, of priorities 1 and 2, on a file that goes away. Another submits a one-second job on a synthetic
flow, with the default priority. The nodes are idle, but it stays `queued`, with "earlier jobs are being traced", for as
long as the file is away. Sixteen of the stuck jobs are shown as `running` at every moment.

Promises: P225 (jobs that are paused for their own input take no place), P98 (other jobs go on), P25/P163.
Cause: Coordinator::choose_traced (src/control/coordinator/coordinator.cpp). Beyond eight hindered jobs, each is set aside
for 15 s and then tried again in a full place, at its own priority, until a node reports the missing file some 2.5 s later.
From about 120 such jobs on, these tries fill all sixteen places all the time.
Control: --control gives the 200 jobs one priority, so that they fill only eight places.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from flow_lib import *


def story(folder):
    cluster = Cluster(folder, etcd=(0,)).start(range(2)).settle()
    wind = write_wind(folder / "wind.nc")
    stuck, long = wind_job(folder, "stuck", wind), gyre_job(folder, "long", count=20000, end=10000.0, every=5000.0)
    earlier = [cluster.submit(long, f"priority={90 + k % 2}") for k in range(16)]  # so that none of the 200 has begun
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda k: cluster.submit(stuck, f"priority={1 if CONTROL else 1 + k % 2}"), range(200)))
    wind.rename(folder / "away")
    for job in earlier:
        need(cluster.call("delete", job).returncode == 0, "delete")
    tried = set()

    def all_have_paused():
        tried.update(id for id, job in states(cluster).items() if job["state"] == "paused")
        return len(tried) == 200

    need(until(all_have_paused, 120, 1), "not all of the jobs paused")
    say("each of the 200 jobs has paused")
    status = follow(cluster, cluster.submit(gyre_job(folder, "sound")), 60)
    say("the sound job is", gist(status), dict(Counter(job["state"] for job in states(cluster).values())))
    if status["state"] != "done":
        return f"a one-second job stayed {gist(status)} for 60 s, behind jobs that only lack their wind"


run(story)
