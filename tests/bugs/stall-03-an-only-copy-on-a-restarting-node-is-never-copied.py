"""A done job's only copy is neither copied nor traced again for as long as the node that has it keeps restarting.

Of four nodes, one is lost with its disk, and its partner dies two seconds after each start and is started again after one, as
the systemd unit does. Two sound nodes stay idle, and the job stays `repairing`, with its last copy on the sickest machine.
To copy it would take milliseconds. The control, inline, leaves that node dead, and the job is done again within seconds.

Promises: P32, P148 (lost copies are made again), P15, P218 (an only copy that cannot be copied for 45 s is traced again).
Cause: two timers of 3 s, each of which the other's state resets. While the node lives the chunk is single, and
Copies::mend waits `repair_grace` from `since`. While it is dead the chunk is missing, which resets `since` and `moved_at_`, and
Supervisor::reconcile_done waits from `holed_at_`, which each return resets. Detector::admit forgets a node's absences at
each start, so there is no probation either.
"""

from stall_lib import *


def trial(folder, returns):
    cluster = Cluster(folder / str(returns), etcd=(0,), options=SMALL).start([0]).settle().start(range(1, 4)).settle()
    job = cluster.finish(job_file(folder, "job", count=2000))
    cluster.kill([1], wipe=True)
    cluster.kill([3])
    need(until(lambda: cluster.status(job).get("chunks_missing"), 2, 0.05), "those two nodes did not share a chunk")
    over = threading.Event()

    def restart():
        while returns and not over.is_set():
            cluster.start([3])
            over.wait(2)
            cluster.kill([3])
            over.wait(1)

    thread = threading.Thread(target=restart)
    thread.start()
    took, status = watch(cluster, job, 100, 20), cluster.status(job)
    over.set()
    thread.join()
    say("restarting:" if returns else "dead for good:", f"{status['state']} after {took or 100:.0f} s")
    cluster.close()
    return None if took else status


def story(folder):
    need(trial(folder, False) is None, "the control did not finish")
    if status := trial(folder, True):
        return (
            f"after 100 s the job is {status['state']}, with {status['chunks_missing']} chunks missing and "
            f"{status['chunks_under_replicated']} short of copies, while two sound nodes are idle"
        )


run(story)
