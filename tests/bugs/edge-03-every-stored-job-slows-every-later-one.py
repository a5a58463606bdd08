"""Each stored job makes every later job dearer, and keeps 27 KB of the coordinator's memory where 640 bytes a shard are stated.

P55, P147; docs/limits.md, "Coordinating". Three nodes run 1,000 jobs of ten particles and two steps, in one shard each, so n jobs take
time as n squared. The control is the first 200.

Cause (from a profile, and reading). Coordinator::take_stock walks all supervisors for every bundle of reports, and
Coordinator::reconcile sorts and reconciles them all, with their deeds and seeds, for every pulse (control/coordinator/coordinator.cpp).
Any job's news brings a pulse within 5 ms. On every node, Worker::erase_deleted and feed_deeds (control/worker.cpp) and Manifest::note
(store/manifest.cpp) walk all jobs or files at each change. A done job keeps its whole Supervisor, with its Division, Forecast and Homes.
"""

import concurrent.futures, time

from edge_lib import *

NODES, BATCH, BATCHES = 3, 200, 5


def story(folder):
    cluster = Cluster(folder / "c", etcd=(0,)).form(NODES)
    job = gyre_job(folder, count=10, end=0.02, every=0.02)
    costs, sizes = [], []
    for batch in range(BATCHES):
        began, before = time.time(), sum(map(cluster.seconds_of, cluster.running))
        with concurrent.futures.ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda n: cluster.finish(job, f"priority={n % 2}"), range(BATCH)))
        costs.append((sum(map(cluster.seconds_of, cluster.running)) - before) / BATCH * 1000)
        sizes.append(max(cluster.memory("VmRSS")))
        say(
            f"up to job {(batch + 1) * BATCH}: {time.time() - began:.0f} s, {costs[-1]:.0f} ms of the nodes' processors a job, "
            f"{sizes[-1]} MiB in the largest node, {cluster.upsets()[0]} changes of coordinator"
        )
        need(
            time.time() - stress_lib.BEGAN < 230 or batch == BATCHES - 1,
            "the machine is too slow: it needs three free cores",
        )
    each_kb = (sizes[-1] - sizes[0]) * 1024 / (BATCH * (BATCHES - 1))
    if costs[-1] > 2 * costs[0] or each_kb > 16:
        return f"a job costs {costs[-1]:.0f} ms after {BATCH * (BATCHES - 1)} others, for {costs[0]:.0f} at first; each keeps {each_kb:.0f} KB"


run(story)
