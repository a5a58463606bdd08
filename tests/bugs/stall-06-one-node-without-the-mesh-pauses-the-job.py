"""One node of five that cannot see the wind files pauses every job on a curvilinear grid for good, though four can run it.

The node has come up without the mount. A job on a plain grid is done in a second, since others read for that node: that is
the control, inline. The same job on a curvilinear grid stays `paused`, even if that node is drained. If it is killed, the job
is done at once: a node that is half alive does more harm than a dead one.

Promises: P15 (the others do not wait), P6 (placement and recovery are the system's); compare P157 and P338, by which a node
that cannot step a job leaves it to the others. P328 allows a pause for a missing file, but this one is not missing.
Cause: every node reads the mesh for itself (supply::GridReader). Without it, Traversal::prepare admits nothing, but the node
keeps its shards and is sent particles. It reports `trouble`, which only sets the state (Supervisor::hindrance). Only `unfit`
moves work away (Unfit::apply_to).
"""

from stall_lib import *


def story(folder):
    plain, curved = wind_job(folder), wind_job(folder, curved=True)
    cluster = start_without(Cluster(folder, options=SMALL).start(range(4)), 4, folder / "wind").settle()
    say(
        f"on a plain grid the job takes {need(watch(cluster, cluster.submit(plain), 60), 'the control did not finish'):.1f} s"
    )
    job = cluster.submit(curved)
    if watch(cluster, job, 75, 25):
        return None
    state = told(cluster, job).replace(str(folder), "")
    cluster.kill([4])
    took = need(watch(cluster, job, 60), "the job does not end without that node either")
    return f"after 75 s the job is {state}; with that one node of five killed, it is done in {took:.1f} s"


run(story)
