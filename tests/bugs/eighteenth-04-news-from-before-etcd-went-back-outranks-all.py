"""While etcd is down, clients believe an absent node whose news is from before etcd went back in time, against all the others.

Of four nodes, one is cut off. etcd's machine then comes back with an old copy of etcd's files, and the other three go on. One job is
deleted, and one is cancelled. Then etcd hangs. `status` lists the deleted job, and calls the cancelled one `paused`, though the
cluster file's contact knows better. In the control etcd's machine comes back with its own files.

Promises: P144 (a deleted job stays deleted, though etcd goes back in time), P45 (`delete` holds), P44 (`cancel` holds).
Cause: Enquirer::seek_news (src/client/enquirer.cpp) asks absent nodes too, and takes the highest version for the latest news. A version
begins with the coordinator's epoch, a revision of etcd, which is void once etcd has gone back.
"""

import shutil
import time

from lead_lib import await_first_leg, brief, gated_job, gyre_job, must_do, need, run, say, until
from record_lib import Net


def wrong_answers(folder, goes_back):
    lab = Net(folder, 4, etcd=(0,)).start(range(4)).settle()
    lab.kill()
    etcd = lab.data(0) / "etcd"
    shutil.copytree(etcd, folder / "old")
    lab.start(range(4)).settle()
    deleted = [lab.finish(gyre_job(folder)) for _ in range(8)][0]
    cancelled = lab.submit(gated_job(folder)[0])
    await_first_leg(lab, cancelled)
    lab.kill()  # the next coordinator's epoch counts those writes
    lab.start(range(4)).settle()
    time.sleep(2)

    lab.isolate([3])
    lab.kill([0])
    if goes_back:
        shutil.rmtree(etcd)
        (folder / "old").rename(etcd)
    lab.start([0])
    need(until(lambda: lab.call("delete", deleted).returncode == 0, 60, 1), "the job was not deleted")
    must_do(lab.call("cancel", cancelled))
    time.sleep(3)
    need(lab.state(cancelled) == "cancelled" and lab.state(deleted) == "error", "the changes do not show")
    lab.signal_etcd([0])
    time.sleep(8)

    states = {job["id"]: job["state"] for job in lab.status().get("jobs", [])}
    told = lab.call("status", deleted)
    say(folder.name, [states.get(job) for job in (deleted, cancelled)], "status of the deleted job:", brief(told))
    lab.kill()
    faults = {
        "a deleted job is shown": deleted in states or told.returncode == 0,
        "a cancelled job is paused": states.get(cancelled) == "paused",
    }
    return [what for what, is_so in faults.items() if is_so]


def story(folder):
    need(not wrong_answers(folder / "control", False), "the control failed")
    return "; ".join(wrong_answers(folder / "trigger", True))


run(story)
