"""After a `restore` that found its job "already there", `delete` counts notes that are void, and the job returns.

Promises: P45 (`delete` holds), P144 (a deleted job stays deleted), and a deletion is noted on two disks.

Story: node 2 is away while `restore` is repeated, and node 1 while the job is deleted. Node 2 comes back, and `delete`
exits 0. Node 0 is lost with etcd, and `move` brings up the other two. The deleted job is back, and done, though the
disk that `delete` counted is there. The control leaves out the `restore`.

Cause: a node that lacks the revised deed notes the deletion with its own older number, or 0 (Papers::bury). Nothing
ever raises it, as the tombstone has no number. The coordinator counts that note for `delete`, and later calls it void.
"""

from store_lib import *


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(3)).settle()
    job = lab.finish(gyre_job(folder, count=200), seconds=30)
    need(lab.call("backup", folder / "saved").returncode == 0, "backup")
    lab.kill([2], number=signal.SIGTERM)
    if fault:
        restored = lab.call("restore", folder / "saved", timeout=40)
        need(restored.returncode == 0, f"restore: {brief(restored)}")
    lab.kill([1], number=signal.SIGTERM)
    threading.Timer(2, lab.start, [[2]]).start()
    deleted = lab.call("delete", job, timeout=60)
    say("delete:", brief(deleted))
    need(deleted.returncode == 0, "delete")
    time.sleep(4)
    need(job in (lab.data(2) / "deleted.jobs").read_text(), "node 2 has no note")
    lab.kill([0], wipe=True)
    lab.move_to([1, 2])
    say("forget:", brief(lab.call("forget", lab.address(0))))
    lab.knows(job, 10)
    read = lab.call("read", job, timeout=30)
    say("state:", lab.state(job), "; read:", brief(read))
    if lab.state(job) != "error":
        return f"the deleted job is {lab.state(job)}, and `read` gives {len(read.stdout.splitlines())} lines"


judge(trial)
