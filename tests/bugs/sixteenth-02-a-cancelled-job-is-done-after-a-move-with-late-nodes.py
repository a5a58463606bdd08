"""A job that was cancelled runs again while nodes are awaited after a move, and stays done once they have come.

Nodes 2 and 3 go down while a job runs, and `cancel` exits 0. After a move without --data, nodes 0 and 1 are over a minute late.
The cluster knows that, but traces the job, and `wait` exits 0. In the control all four come, and the job stays cancelled.

Promises: P44 (`cancel` holds).
Cause: Coordinator::reconcile (src/control/coordinator/coordinator.cpp) traces a job that Deeds::restore took from an open deed,
whatever Outlook::awaited says, and done outranks cancelled. The fix of audit-02 holds back only readers.
"""

import time

from lead_lib import Lab, await_first_leg, brief, gated_job, judge, must_do, need, say, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(4)).settle()
    path, gate = gated_job(folder, count=400)
    job = lab.submit(path)
    await_first_leg(lab, job)
    need(until(lambda: lab.having(job, "job") == [0, 1, 2, 3], 20), "some node lacks the deed")
    lab.kill([2, 3])
    need(until(lambda: lab.ready() == 2, 20), "the nodes are not missed")
    must_do(lab.call("cancel", job))
    lab.kill()
    gate.touch()
    must_do(lab.call("move", "--etcd", lab.address(2), "--nodes", 4))
    lab.start([2, 3] if fault else range(4)).settle()
    lab.knows(job, 90)
    say("wait:", brief(lab.call("wait", job, "--timeout", 15)), lab.status().get("warnings"))
    if fault:
        lab.start([0, 1]).settle()
    time.sleep(5)
    if (state := lab.state(job)) != "cancelled":
        return f"a job that was cancelled is {state}, with all nodes present"


judge(trial)
