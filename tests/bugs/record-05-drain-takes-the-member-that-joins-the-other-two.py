"""With one link cut between two of etcd's three members, `drain` calls the third safe to stop. Stopping it takes the quorum.

Promises: P227 and P173 (`drain` exits 1 if etcd's quorum would not stay; nodes that it calls safe may be destroyed at once), P16.

The cluster works and is called healthy with that link cut. Once the drained node is stopped, no job is taken or advances.

Cause: `members_among` and `call_roll` (src/cli/departures.cpp) count the members that serve a read now. Both do, but only through the
leader, which is the one that leaves. Nothing asks whether those that stay reach each other.
"""

import time

from record_lib import Net
from store_lib import brief, gyre_job, judge, need, say, until


def trial(folder, fault):
    lab = Net(folder, 4).start(range(4)).settle()
    for leaving in (0, 2, 1, 1, 0, 2, 2, 1, 0):  # it bites only on the leader of etcd, and cuts may move the lead
        one, other = (node for node in range(3) if node != leaving)
        need(until(lab.healthy, 40), "the cluster is not healthy")
        if fault:
            lab.cut([one], [other])
            time.sleep(8)
        drained = lab.call("drain", lab.address(leaving), "--timeout", 20)
        say(f"drain {leaving}:", brief(drained), drained.stdout.strip(), "healthy:", lab.healthy())
        if drained.returncode == 0:
            lab.kill([leaving])
            if until(
                lambda: (
                    lab.call("submit", gyre_job(folder)).returncode == 0
                    and not time.sleep(3)
                    and lab.status()["trouble"] == ""
                ),
                30,
            ):
                return None
            return f"after the node that was safe to stop is stopped: {lab.status().get('trouble')}"
        lab.mend()
        lab.call("drain", "--undo", lab.address(leaving))
    need(fault, "no member can be drained")
    return None


judge(trial)
