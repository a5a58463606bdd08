"""After a move, a done job "does not exist" while the nodes that hold it are late, though the cluster knows that some are missing.

Three machines are added to a cluster that has a done job, and `move --nodes 6` makes them run etcd. They start first. For a
minute, questions about the job are put off. Then `status ID`, `read` and `delete` exit 2 with "there is no job", and a `wait`
that was waiting exits 2. When the other three come, the job is back, and done. The control starts all six at once.

Promise: P27 (never forgotten), P43 (`wait` lasts through restarts), P46 (afterwards only `done` or `repairing`), P186.
Cause: Coordinator::look_around (control/coordinator/coordinator.cpp) sets nodes_expected_ to 0 after a minute, both to
restore what it has and to deny what it has not. Desk::try_to_answer then takes the new, empty etcd for the whole truth.
"Cannot tell: 3 of 6 nodes have not come since the move" (exit 1) would be true.
"""

from ops_lib import *


def attempt(folder, late):
    cluster = Cluster(folder).start(range(3)).settle()
    job = cluster.finish(gyre_job(folder), "copies=3")
    records = cluster.records(job)
    cluster.stop()
    cluster.move([3, 4, 5, 0, 1, 2]).start([3, 4, 5] if late else range(6)).settle()
    waited = cluster.call("wait", job, "--timeout", 75)
    answers = {"wait": waited, "status": cluster.call("status", job), "read": cluster.call("read", job)}
    for command, result in answers.items():
        say("late:" if late else "control:", command, brief(result))
    say(cluster.health())
    if late:
        cluster.start(range(3)).settle()
    need(until(lambda: cluster.records(job) == records, 60), "the job did not come back")
    cluster.kill()
    return [command for command, result in answers.items() if result.returncode == 2]


def story(folder):
    need(not attempt(folder / "control", False), "the control failed")
    if denied := attempt(folder / "late", True):
        return f"with 3 of the move's 6 nodes there, {', '.join(denied)} said that a done job does not exist (exit 2)"


run(story)
