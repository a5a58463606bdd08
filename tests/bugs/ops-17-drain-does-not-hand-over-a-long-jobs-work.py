"""A draining node does not hand over its work while a long job is young: `drain` waits until two legs of the whole job are stored.

The job needs over an hour, with default tuning. The other four nodes are sound and have room. After 150 s, `drain` still says "is
handing over the shards that it traces", and not one shard has moved. It would go on so for a good part of the job's run, however
long that is. (A job that is paused holds every drain for a minute in the same way.) The control cancels the job, and the
same drain then ends in seconds.

Promise: P226 and operating.md ("A draining node hands over its work"); P228 names the only reasons for which `drain` waits.
Cause: Nodes::post (control/coordinator/nodes.cpp) presents a draining node as merely slow. Homes::needs_home (homes.cpp) bears
"passing" slowness for leg_time_, and until two legs are stored Supervisor::place_homes sets that to the job's whole age, which
grows as fast as the wait.
"""

from ops_lib import *


def story(folder):
    cluster = Cluster(folder).start(range(5)).settle()
    file, _ = slow_job(folder, count=6000)
    file.write_text(file.read_text().partition("[tuning]")[0].replace("start = 0.0", "start = 0.5"))
    job = cluster.submit(file)
    homes = need(until(lambda: cluster.node(4).get("homes"), 30), "the node got no work")
    time.sleep(5)
    drained = cluster.call("drain", cluster.address(4), "--timeout", 150, timeout=170)
    left, told = cluster.node(4).get("homes"), cluster.status(job)
    say(
        "drain:",
        brief(drained),
        f"| shards: {homes}, then {left} | job: {told['state']}, {told['seconds_left']} s left",
    )
    cluster.must("cancel", job)
    say("control:", brief(cluster.must("drain", cluster.address(4), "--timeout", 30)))
    if drained.returncode:
        return f"after 150 s the draining node still has {left} of its {homes} shards, with sound nodes to take them"


run(story)
