"""A node restarts without its mount, and jobs with a [[grid]] on a curvilinear wind stand still for minutes a leg.

Four nodes trace such jobs. One dies, and then all restart, one without the wind's mount. The three others take over its work,
but seconds later the jobs stand still. If that node is killed, they are done within seconds. A restart of that node alone
does the same, less often. The control, inline, restarts the node with its mount.

Promises: P15 (the others do not wait), P6, and operating.md ("A node that cannot read a job's wind leaves that job to the
nodes that can").
Cause: until the node is known to be unfit, Recounts::order may give it a leg to count again. Without the mesh the order
stays in Recounter::waiting_. Only shards and particles are taken from an unfit node, so Traversal::activity reports that leg
as occupied for good. Recounts::is_due then waits out job::stillness_borne, two minutes, for this and each later spoilt leg.
"""

from stall_lib import SMALL, Cluster, is_done, need, run, say, start_without, told, until, watch, wind_job

MORE = '[[grid]]\nname = "g"\nx = [0, 40, 20]\ny = [0, 30, 20]\nevery = "2h"\n[tuning]\nleg_steps = 200\nsum_parts = 4\nshard_size = 100\n'


def trial(folder, has_mount):
    file = wind_job(folder, curved=True, count=1000)
    file.write_text(file.read_text().replace("step = 600", "step = 10") + MORE)
    cluster = Cluster(folder / str(has_mount), options=SMALL).start(range(4)).settle()
    wrong = None
    for _ in range(1 if has_mount else 6):  # a recount must fall into the node's first three seconds
        jobs = [cluster.submit(file, f"tuning.sum_parts={1 + nth % 4}") for nth in range(8)]
        need(
            until(lambda job=jobs[-1]: cluster.status(job).get("share_done", 0) > 0.05, 60, 0.05),
            "the jobs did not begin",
        )
        cluster.kill([2])
        until(
            lambda jobs=jobs: any(f"{job}: the sums" in cluster.log(node) for job in jobs for node in range(4)),
            20,
            0.01,
        )
        cluster.kill()
        if has_mount:
            cluster.start([3])
        else:
            start_without(cluster, 3, folder / "wind")
        cluster.start(range(3))
        if stuck := next((job for job in jobs if stands_still(cluster, job)), None):
            state = told(cluster, stuck).replace(str(folder), "")
            cluster.kill([3])
            took = need(watch(cluster, stuck, 60), "the job does not end without that node either")
            wrong = f"a job stored nothing for 45 s, and is {state}; with that node killed it is done in {took:.0f} s"
            break
        say("the jobs are done, with node 3", "as it was" if has_mount else "lacking the mount")
        cluster.kill([3])
        cluster.start([3]).settle()
    cluster.close()
    return wrong


def stands_still(cluster, job):
    while not is_done(cluster, job):
        share = cluster.status(job).get("share_done")
        if not until(
            lambda share=share: is_done(cluster, job) or cluster.status(job).get("share_done") != share, 45, 0.5
        ):
            return True
    return False


def story(folder):
    need(not trial(folder, True), "the control did not finish")
    return trial(folder, False)


run(story)
