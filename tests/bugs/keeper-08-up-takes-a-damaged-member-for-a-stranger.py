"""Row known-48. With one member's small files emptied, `up` exits 2, blames another cluster, and starts nothing.

One of etcd's three members has its label, certificates and database cut to nothing. The other two are sound. In the control only
its database is emptied, and it is replaced.

Promises: P142 (a damaged member is replaced from sound ones), P38, P51.
Cause: without a label, EtcdMember::check_folder (src/deploy/etcd/member.cpp) takes any other bytes in certificate.pem, even none,
for another cluster's.
"""

import os

from ops_lib import brief, gyre_job, need, run, say, tw


def attempt(folder, emptied):
    def up():
        return tw("up", "--dir", folder, "--nodes", 2, "--threads", 1)

    def call(*words):
        return tw(*words, "--cluster", folder / "cluster.toml")

    need(up().returncode == 0, "up")
    job = call("submit", gyre_job(folder.parent)).stdout.strip()
    need(call("wait", job).returncode == 0, "wait")
    tw("down", "--dir", folder)
    for name in emptied:
        os.truncate(folder / "etcd/1" / name, 0)
    again, read = up(), call("read", job)
    say(emptied, "| up:", brief(again), "| read:", brief(read))
    tw("down", "--dir", folder)
    return None if again.returncode == read.returncode == 0 else f"up: {brief(again)}"


def story(folder):
    need(not attempt(folder / "control", ["data/member/snap/db"]), "the control failed")
    return attempt(folder / "fault", ["data/member/snap/db", "data/label", "certificate.pem"])


run(story)
