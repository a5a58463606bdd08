"""While one of two zones is full, a node that is cut from all the others takes the lead from them again and again.

Four of five nodes reach each other, and hold a done job twice. The only disk of the second zone is full. The fifth node
reaches only etcd. It takes the lead about every 50 s, for some 20 s. Each time the job is `repairing`, with all
its chunks missing, and `read` waits. In the control the disk has room: the lead stays, and the job stays `done`.

Promises: P16 (a minority's partition is outlasted), P15 (the others do not wait for a lost node).
Cause: Nodes::strength (src/control/coordinator/nodes.cpp) counts a side that cannot store results as one node. So it is no stronger
than a lone node, which can store none either, and Election::term_ends_at (src/control/election.cpp) lets them take turns for ever.
"""

from lead_lib import MIB, brief, gyre_job, judge, need, say, until
from record_lib import Net


def trial(folder, fault):
    lab = Net(folder, 5, etcd=(0,)).own_disks([3], 200)
    lab.in_order([0, 1, 2], "--zone", "a").in_order([3], "--zone", "b")
    job = lab.finish(gyre_job(folder))
    lab.in_order([4], "--zone", "a")
    if fault:
        lab.disks[3].fill(but=4 * MIB)
    lab.isolate([4], "tcp dport 5400")
    need(until(lambda: lab.ready() == 4, 30), "node 4 is not absent")
    if missing := until(lambda: lab.status(job).get("chunks_missing"), 75, 1):
        leader = lab.coordinator()
        say("read:", brief(lab.call("read", job)))
        return f"node {leader} took the lead, and counted {missing} chunks of a done job as missing"


judge(trial)
