"""After a move without --data, a cancelled job runs again and stays done, if the nodes that noted its cancellation are late.

Nodes 2 and 3 go down while a job runs, and it is cancelled. The cluster is moved, and nodes 0 and 1 are over a minute late.
In the control all four come at once. A job that waits for them, or is cancelled once they come, would do.

Promise: P44 (`cancel` holds).
Cause: Deeds::restore takes a job from an open deed, and it is traced, though any of the awaited nodes may have its end.
"""

from lead_lib import Lab, await_first_leg, gated_job, judge, must_do, need, say, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(4)).settle()
    path, gate = gated_job(folder, count=400)
    job = lab.submit(path)
    await_first_leg(lab, job)
    need(until(lambda: lab.having(job, "job") == [0, 1, 2, 3], 20), "some node lacks the deed")
    lab.kill([2, 3])
    lab.settle()
    must_do(lab.call("cancel", job))
    lab.kill()
    gate.touch()
    must_do(lab.call("move", "--etcd", lab.address(2), "--nodes", 4))
    lab.start([2, 3] if fault else range(4)).settle()
    lab.knows(job, 90)
    if fault:
        until(lambda: lab.state(job) == "done", 40)
        say("without nodes 0 and 1:", lab.state(job))
        lab.start([0, 1]).settle()
    if not until(lambda: lab.state(job) == "cancelled", 15):
        need(lab.state(job) == "done", f"the job is {lab.state(job)}")
        return "cancel exited 0, and with every node back the job is done"


judge(trial)
