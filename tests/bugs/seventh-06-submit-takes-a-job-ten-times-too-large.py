"""`submit` takes a job whose results are many times the disks' room, and says that it fits if its records pack well.

Three disks have room for about 2.5 GiB. A plain job of 500 particles has 45 GiB of records, or 28 once they are packed. It is taken,
with a warning that names just over the room. 0.11.0 refuses it. In the control 100,000 particles make as many records.

Promise: P181 (`submit` refuses a job that surely cannot fit on the disks).
Cause: check_room (src/client/room.cpp) has sample_result_bytes stop once the unpacked size passes the room, and then shrinks
that figure by packing. So no job is refused whose sample takes over a second to get there.
"""

from ops_lib import Cluster, brief, gyre_job, need, run, say, sh


def story(folder):
    cluster = Cluster(folder, etcd=(0,))
    for node in range(3):
        cluster.data(node).mkdir()
        sh(f"mount -t tmpfs -o size=1200m,mode=700 disk {cluster.data(node)}")
    cluster.start(range(3)).settle()
    control = cluster.call("submit", gyre_job(folder, count=100_000, end=100.0, every=0.01))
    say("control:", brief(control))
    need("cannot fit" in control.stderr, "the control failed")
    answer = cluster.call("submit", gyre_job(folder, count=500, end=20_000.0, every=0.01))
    say(brief(answer))
    need(answer.returncode == 0 or "cannot fit" in answer.stderr, brief(answer))
    return f"a job of 45 GiB is taken: {brief(answer)}" if answer.returncode == 0 else None


run(story)
