"""After all nodes were paused, a job that had a task in hand gets no more turns until another job has had as long as the pause.

A short job runs beside a long one on four nodes. The nodes are suspended for eight hours (they are stopped, and a preloaded
library moves their steady clocks on). The short job, with seconds of work left, then stands still. The control, inline, stops
them for one second. With `--real` no clock is moved: the nodes are truly stopped for 100 s, which has the same effect for 100 s.

Promises: P25, P163 (none starves another, a short job passes a long one), P180 (through faults too), P12, P19.
Cause: Threads::step times a task by the raw clock, and Tracing::finish adds that to the job's `served`. Tracing::next_task
bounds the lead of a job only when it is chosen, which the one that is hours ahead no longer is.
"""

from stall_lib import *


def trial(cluster, path, clock, seconds, real_seconds=1):
    job = cluster.submit(path)
    need(until(lambda: cluster.status(job).get("share_stepped", 0) > 0.3, 60, 0.05), "the short job did not begin")
    suspend(cluster, clock, seconds, real_seconds=real_seconds)
    took, state = watch(cluster, job, 75, 20), told(cluster, job)
    say(f"suspended for {seconds + real_seconds} s: the short job is {state} after {took or 75:.1f} s")
    return None if took else state


def story(folder):
    clock, env = movable_clock(folder)
    env, pause = ({}, (0, 100)) if "--real" in sys.argv else (env, (8 * 3600,))
    cluster = (
        Cluster(folder, etcd=(0,), options=SMALL).start([0], env=env).settle().start(range(1, 4), env=env).settle()
    )
    long = cluster.submit(job_file(folder, "long", count=40000, end=10.0, physics=dear_physics(folder, 0.0005)))
    short = job_file(folder, "short", count=300, physics=dear_physics(folder, 0.0005))
    need(trial(cluster, short, clock, 0) is None, "the control did not finish")
    for _ in range(3):  # the short job must have a task in hand on some node at that instant
        if state := trial(cluster, short, clock, *pause):
            need(cluster.status(long)["state"] == "running", "the long job is not running")
            cluster.call("cancel", long)
            say(
                f"with the long job cancelled, it is done in {watch(cluster, cluster.status()['jobs'][-1]['id'], 30)} s"
            )
            return f"75 s after the nodes woke, a job with five seconds of work left is {state}"


run(story)
