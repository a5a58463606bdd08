"""The cluster is healthy, with no trouble and no warning, while `submit` refuses even the smallest job for want of room for etcd.

Another program fills the disks of the three nodes that run etcd, but for 8 MiB. The other two nodes have room. Every `submit`
exits 1, and etcd will die when its log next grows, but `tidewright_cluster_healthy` stays 1. Before the disks are filled, the
same job is taken.

Promise: P212 (0 if jobs cannot run), P211 (a line for each thing that is wrong).
Cause: the coordinator knows it (NodeFacts::etcd_room), but only JobBook::submit looks. Nodes::trouble
(control/coordinator/nodes.cpp) and Health::of (control/health.cpp) do not.
"""

from ops_lib import *


def story(folder):
    cluster = Cluster(folder)
    for node in range(3):
        cluster.data(node).mkdir()
        sh(f"mount -t tmpfs -o size=500m,mode=700 disk {cluster.data(node)}")
        need(os.path.ismount(cluster.data(node)), "mount")
    cluster.start(range(5)).settle().finish(gyre_job(folder, count=10))
    cluster.await_health()
    time.sleep(3)
    for node in range(3):
        sh(f"fallocate -l {shutil.disk_usage(cluster.data(node)).free - 8 * 2**20} {cluster.data(node)}/filler")
    time.sleep(15)
    submitted, health = cluster.call("submit", gyre_job(folder, count=10)), cluster.health()
    say("submit:", brief(submitted), health)
    if submitted.returncode and health["healthy"]:
        return "healthy, with no warning, while every submit is refused since etcd's disks are full"


run(story)
