"""A moved cluster that has shrunk, and then loses etcd's disk, says that a node has "not come since the move", and stays unhealthy.

All four nodes come after the move. One is drained and forgotten, as the manual says. In the control it stays.

Promises: P144 and P173; moving.md awaits only nodes that have not come.
Cause: Coordinator::who_is_awaited compares the cluster file's count with etcd's roster. Only etcd knew that all had come.
"""

from lead_lib import Lab, gyre_job, judge, must_do, need, say, until


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(4)).settle()
    job = lab.finish(gyre_job(folder))
    lab.move_to([0, 1, 2, 3])
    need(lab.knows(job, 60) and until(lab.healthy, 30), "the moved cluster is not healthy")
    if fault:
        must_do(lab.call("drain", lab.address(3), "--timeout", 60, timeout=80))
        lab.kill([3], wipe=True)
        lab.settle()
        must_do(lab.call("forget", lab.address(3)))
        need(until(lab.healthy, 30), "the smaller cluster is not healthy")
    nodes = list(lab.running)
    lab.kill([0], wipe=True)
    lab.kill()
    lab.start(nodes).settle()
    need(lab.knows(job, 90), "the job was not restored")
    if not until(lab.healthy, 20):
        warnings = lab.status().get("warnings", [])
        say(warnings)
        return need(next((each for each in warnings if "since the move" in each), None), "unhealthy for another reason")


judge(trial)
