"""A confirmed `cancel` is undone if only etcd's nodes were up, and all of them lose their disks before another node returns.

Nodes 0 to 2 run etcd. Nodes 3 and 4 are down during `cancel`. The three are destroyed, the cluster is moved to the other two, and the
job runs again. In the control the two are up during `cancel`.

Promise: P44 (`cancel` holds).
Cause: Safety::will_do_after takes notes on several members' disks for enough while no other node is up (custody-01).
"""

from lead_lib import NEVER_STORES, Lab, brief, gyre_job, judge, need, say, until


def trial(folder, fault):
    lab = Lab(folder).start(range(5)).settle()
    job = lab.submit(gyre_job(folder, count=2000, end=100000.0), *NEVER_STORES)
    need(until(lambda: {3, 4} & set(lab.having(job, "job")), 30), "no node outside etcd has the deed")
    if fault:
        lab.kill([3, 4])
        lab.settle()
    cancelled = lab.call("cancel", job)
    say("cancel:", brief(cancelled))
    if cancelled.returncode != 0:
        return None if fault else "cancel failed"
    lab.kill([0, 1, 2], wipe=True)
    need(lab.move_to([3, 4]).knows(job, 60), "the job was not restored")
    if not until(lambda: lab.state(job) == "cancelled", 10):
        return f"cancel exited 0, and after the move the job is {lab.state(job)}"


judge(trial)
