"""After the machines were suspended, a job that lost a node stands still for minutes, `running`, while no node has particles.

This is simulator seed 955017560. It needs a cluster that has ever had over 128 addresses: here 12 nodes live, and the others
were forgotten. All nodes are suspended for eight hours (they are stopped, and a preloaded library moves their steady clocks on),
and one does not wake. The control, inline, does the same for one second.

Promises: P19, P121 (a clock may jump), P12, P15, P125 (a lost particle is released again), P230 (a forgotten node leaves the size).
Cause: control reads a Watch that leaves out pauses, but Exchange::on_frame times echoes by the raw clock, so `answer_time_`
becomes hours. It fades only in Exchange::patrol, which stops once no letters flow. Through relay_time() it is the quiet that
Home::chase awaits before it calls a particle lost. What is left is stillness_borne(), 120 s for each leg that lost any.
"""

from stall_lib import *


def trial(cluster, path, clock, seconds):
    job = cluster.submit(path)
    need(until(lambda: cluster.status(job).get("share_stepped", 0) > 0.5, 60, 0.05), "the job did not get half way")
    suspend(cluster, clock, seconds, lost=[max(cluster.running)])
    took, state = watch(cluster, job, 90, 20), told(cluster, job)
    say(f"suspended for {seconds + 1} s: the job is {state} after {took or 90:.1f} s")
    return None if took else state


def story(folder):
    clock, env = movable_clock(folder)
    cluster = (
        Cluster(folder, etcd=(0,), options=SMALL).start([0], env=env).settle().start(range(1, 12), env=env).settle()
    )
    for first in range(12, 132, 30):
        cluster.start(range(first, first + 30)).settle()
        cluster.kill(range(first, first + 30), wipe=True)
    cluster.settle()
    need(
        until(lambda: cluster.call("forget", "--absent").returncode == 0 and len(cluster.status()["nodes"]) == 12, 30),
        "forget",
    )
    say("120 nodes have come, gone and been forgotten")
    path = job_file(
        folder, "job", count=300, end=1.0, physics=dear_physics(folder, 0.001), more="[tuning]\nleg_steps = 10"
    )
    need(trial(cluster, path, clock, 0) is None, "the control did not finish")
    for _ in range(3):  # an echo must be on its way to a home at that instant
        if state := trial(cluster, path, clock, 8 * 3600):
            return f"90 s after the machines woke, a job with two seconds of work left is {state}"


run(story)
