"""After a move, nodes without their mounts are called safe to stop, though those disks have a done job's only copies.

Nodes 0 to 3 hold a done job. Nodes 4 to 6 come to replace them, and a move gives them etcd. The old nodes start without
their mounts. `status` warns of a job that no living node can give back, and `drain` of the old nodes exits 0. They are
destroyed, and the job is gone. In the control they have their mounts, and the job outlives them.

Promises: P173 (nodes that are safe to stop take no copy that a done job needs), P226, P145, P186.
Cause: Departures::hindrance (src/control/coordinator/departures.cpp) looks only at jobs that etcd has. Desk::judge_departure
(desk.cpp) waits for those that are returning or withheld, but not for Deeds::stranded().
"""

import shutil

from lead_lib import Lab, brief, file_job, judge, must_do, need, say, until

OLD, NEW = [0, 1, 2, 3], [4, 5, 6]


def trial(folder, fault):
    lab = Lab(folder).start(OLD).settle()
    job = lab.finish(file_job(folder))
    whole = must_do(lab.call("read", job)).stdout
    thrice = 3 * lab.status(job)["stored_bytes"]
    need(until(lambda: sum(map(lab.stored, OLD)) >= thrice, 60), "no spare copies were made")
    lab.start(NEW).settle()
    need(until(lambda: lab.having(job, "job") == OLD + NEW, 30), "the new nodes did not note the job's end")
    need(until(lab.healthy, 30), "the cluster is not healthy")
    lab.kill()
    for node in OLD if fault else []:
        lab.data(node).rename(folder / f"unmounted{node}")
    lab.move_to(OLD + NEW, etcd=NEW)
    until(lambda: lab.state(job) == "done" or job in str(lab.status().get("warnings")), 30)
    say("warnings:", lab.status().get("warnings"))
    drained = lab.call("drain", *map(lab.address, OLD), "--timeout", 20 if fault else 60)
    say("drain:", drained.stdout.splitlines(), brief(drained))
    if drained.returncode != 0:
        return None if fault else "drain did not end"
    lab.kill(OLD, wipe=True)
    for mount in folder.glob("unmounted*"):
        shutil.rmtree(mount)
    read = lab.call("read", job)
    say("read:", brief(read))
    if read.stdout != whole:
        return "drain exited 0 for the nodes whose unmounted disks had a done job's only copies"


judge(trial)
