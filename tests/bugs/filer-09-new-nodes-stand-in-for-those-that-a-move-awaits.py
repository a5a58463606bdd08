"""Two new, empty nodes are added to a moved cluster that awaits two late ones, which alone know a done job. The cluster then awaits nobody, is
healthy, and says that there is no such job. In the control the new nodes stay away, and it cannot tell.

Promises: P27 (a job is never forgotten), P186; moving.md: until the rest come, "the cluster is not healthy, and cannot tell about a job
that it does not know (exit 1)".
Cause: Coordinator::who_is_awaited (src/control/coordinator/coordinator.cpp) counts addresses, whatever their folders hold.
"""

from lead_lib import Lab, gyre_job, judge, must_do, need, say, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(4)).settle()
    lab.kill([2, 3])
    need(until(lambda: lab.ready() == 2, 20), "the nodes are not missed")
    job = lab.finish(gyre_job(folder))
    lab.kill()
    must_do(lab.call("move", "--etcd", lab.address(2), "--nodes", 4))
    lab.start([2, 3]).settle()
    if fault:
        lab.start([4, 5]).settle()
    denied = until(lambda: lab.call("status", job).returncode == 2, 40 if fault else 5)
    say(f"denied: {denied}; healthy: {lab.healthy()}")
    lab.start([0, 1]).settle()
    need(until(lambda: lab.state(job) == "done", 30), "the late nodes did not bring the job")
    if denied:
        return "a done job was denied while two of the four nodes that were moved had not come"


judge(trial)
