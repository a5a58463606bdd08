"""Eight jobs that wait for a third copy keep every other job queued for good, on idle nodes.

Eight jobs with `copies = 3` run on three nodes, and one node is lost. They are traced to their end and pause, as P195 says.
A small job with two copies, for which two nodes are enough, then stays `queued`: "earlier jobs are being traced". None is.
The control, inline, has seven such jobs.

Promises: P25, P163 (none starves another), P15 (the others do not wait), P47 (the reason is true).
Cause: Coordinator::choose_traced frees a place only if Supervisor::hindrance() says so, but the state comes from
Supervisor::reason_to_pause(), which knows more reasons. A job with nothing left to trace keeps its place.
"""

from concurrent.futures import ThreadPoolExecutor

from stall_lib import *


def trial(folder, jobs):
    cluster = Cluster(folder / str(jobs), options=SMALL).start(range(3)).settle()
    big = job_file(folder, "three", count=10, top="copies = 3", physics=dear_physics(folder, 0.005))
    cluster.call("delete", cluster.submit(big))  # so that the physics is compiled
    with ThreadPoolExecutor(jobs) as pool:
        ids = list(pool.map(cluster.submit, [big] * jobs))
    cluster.kill([2])
    need(
        until(
            lambda: all(
                cluster.status(job)["state"] == "paused" and cluster.status(job)["share_done"] == 1 for job in ids
            ),
            100,
            1,
        ),
        "the jobs with three copies did not all pause at their end: "
        + ", ".join(cluster.status(job)["state"] for job in ids),
    )
    say(jobs, "jobs are", told(cluster, ids[0]))
    small = cluster.submit(job_file(folder, "small"))
    took, state = watch(cluster, small, 45), told(cluster, small)
    say("the small job is", state)
    cluster.close()
    return None if took else state


def story(folder):
    need(trial(folder, 7) is None, "the control did not finish")
    if state := trial(folder, 8):
        return f"a job of 100 particles is {state} after 45 s on two idle nodes, behind eight jobs that only wait for a third copy"


run(story)
