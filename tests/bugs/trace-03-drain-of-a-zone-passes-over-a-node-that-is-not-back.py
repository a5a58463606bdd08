"""After a stop of all nodes, `drain --zone` exits 0 and leaves out a node of that zone which is not back yet.

Promises: P226 and P228, `drain` waits while a node is absent, and a drained node takes no new copies. P229, a drain outlasts
restarts. Its help: "All the nodes of this zone", and "Exits 0 only when they are safe to stop".

Story: nodes 3 and 4 are the zone `old`. All nodes stop, and all but node 4 start. `drain --zone old` exits 0. Node 4 then
comes up, serves, and takes copies of the next job. When the zone is switched off, that job has lost copies.
In the control node 4 is as absent, but the others never stopped. Then `drain` waits for it, and it takes nothing.

Cause (from reading): etcd's roster has only addresses, so a node that has not joined since the stop has no zone or host.
`chosen` in src/cli/departures.cpp takes it for a node of another zone, and says nothing of it.
"""

from store_lib import *

ZONES = ["a", "b", "c", "old", "old"]


def start(lab, nodes):
    for node in nodes:
        lab.start([node], "--zone", ZONES[node])
    return lab.settle()


def trial(folder, fault):
    lab = start(Lab(folder), range(5))
    file = gyre_job(folder, count=4000)
    lab.finish(file, "tuning.shard_size=50")
    lab.kill(range(5) if fault else [4], number=signal.SIGTERM)
    start(lab, range(4) if fault else [])
    drained = lab.call("drain", "--zone", "old", "--timeout", 15)
    say(f"drain --zone old: {drained.stdout.strip()!r}; {brief(drained)}")
    start(lab, [4])
    if drained.returncode:
        drained = lab.call("drain", "--zone", "old", "--timeout", 30)
        need(drained.returncode == 0, f"drain, with all nodes there: {brief(drained)}")

    job = lab.finish(file, "tuning.shard_size=50")
    holders = lab.having(job, "chunks")
    lab.kill([3, 4])
    short = until(lambda: lab.status(job).get("chunks_under_replicated"), 3, 0.02)
    say(f"the next job is on nodes {holders}; without the zone, {short or 0} of its chunks are seen to lack a copy")
    if 4 in holders:
        return "`drain --zone` exited 0, but a node of that zone went on to take new copies"


judge(trial)
