"""A done job that has lost its copies stays `repairing` and unreadable for as long as one node of three comes and goes.

The two sound nodes alone repair it in under half a minute: that is the control, inline. When the third is restarted every
4.5 s, some shards are never made again, though a leg takes a small part of that.

Promises: P15 (the others do not wait), P32, P238, P198.
Cause: Homes::cluster_has_grown takes each return (2 -> 3 nodes) for growth by half, since every rehoming lowers `dealt_among_`.
Homes::reconcile then moves the first shards to that node, past the `shunned` of core-22. It reckons that a move wastes one leg,
but a repair stores nothing before its shard's end (store::Remakes). A running job with legs longer than the period stalls likewise.
"""

from stall_lib import *


def trial(folder, flaps, limit):
    cluster = Cluster(folder / str(flaps), etcd=(0,), options=SMALL).start([0]).settle().start([1, 2]).settle()
    job = cluster.finish(
        job_file(
            folder,
            "job",
            count=48,
            physics=dear_physics(folder, 0.008),
            more="[tuning]\nleg_steps = 10\nshard_size = 4",
        )
    )
    cluster.kill()
    for node in range(3):
        for file in [*cluster.data(node).glob("*.chunks"), *cluster.data(node).glob("*.index")]:
            file.unlink()
    cluster.start([0]).settle().start([1, 2]).settle()
    over = threading.Event()

    def flap():
        while not over.is_set():
            cluster.kill([2])
            over.wait(1 if flaps else 1e4)
            cluster.start([2])
            over.wait(3.5)

    thread = threading.Thread(target=flap)
    thread.start()
    need(until(lambda: cluster.status(job)["state"] == "repairing", 10), "the loss was not seen")
    took, status = watch(cluster, job, limit, 20), cluster.status(job)
    over.set()
    thread.join()
    say("flapping:" if flaps else "away for good:", f"{status['state']} after {took or limit:.0f} s")
    cluster.close()
    return took, status


def story(folder):
    usual = need(trial(folder, False, 90)[0], "the control did not finish")
    limit = max(100, 4 * usual)
    took, status = trial(folder, True, limit)
    if not took:
        return (
            f"the job is {status['state']} after {limit:.0f} s, with {status['chunks_missing']} chunks missing, while one node of three "
            f"comes and goes; without that node the repair takes {usual:.0f} s"
        )


run(story)
