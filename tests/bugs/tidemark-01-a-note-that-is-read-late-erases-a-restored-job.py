"""A forgotten node cannot read its notes for a few seconds as it wakes. Then an old one erases a job that `restore` had confirmed.

A job is deleted while two holders are away. etcd is lost, the disks with the note are forgotten, and the job returns. `restore` finds it,
and exits 0. Then one forgotten node starts, and reads of its `deleted.jobs` give EIO for a while. Once they work again, the job is
erased from every disk. In the control that file can be read at once, the note is taken back, and the job stays.

Promises: P381 and docs/moving.md ("No earlier deletion then ends it"), P370, P146.

Cause: a note is dated by the list of disks that its node has now. DiskTracker::spread (src/control/coordinator/disk_tracker.cpp) holds
the current list back from a node with void notes, but not from one with `has_unread_notes`. So the note that is read later looks new.
"""

import signal
import time

from store_lib import Lab, brief, gyre_job, judge, need, say, until

HOLDERS, NOTERS = [1, 2], [3, 4]


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start([0, *HOLDERS]).settle()
    job = lab.finish(gyre_job(folder, count=200), seconds=30)
    whole = lab.call("read", job).stdout
    need(lab.call("backup", folder / "saved").returncode == 0, "backup")
    lab.start(NOTERS).settle()
    lab.kill(HOLDERS, number=signal.SIGTERM)
    need(lab.call("delete", job).returncode == 0, "delete")
    notes = lab.data(NOTERS[0]) / "deleted.jobs"
    need(until(lambda: notes.exists() and job in notes.read_text(), 10), "the deletion is not noted")
    lab.kill(NOTERS)
    lab.kill([0], wipe=True)

    lab.start([0, *HOLDERS]).settle()
    need(until(lambda: lab.call("forget", "--absent").returncode == 0 and lab.knows(job, 3), 20), "it did not return")
    restored = lab.call("restore", folder / "saved")
    say("restore:", brief(restored), restored.stdout.strip())
    need(restored.returncode == 0 and lab.call("read", job).stdout == whole, "the job is not whole")

    node = NOTERS[0]
    lab.start_under(node, ["sh", "-c", 'while [ ! -e "$0" ]; do sleep 0.1; done; exec "$@"', folder / "go"])
    tracer = lab.inject(node, "read,pread64,preadv,preadv2", "error=EIO", [notes]) if fault else None
    (folder / "go").touch()
    lab.settle()
    time.sleep(2)
    need(lab.call("read", job).stdout == whole, "the job went too early")
    if tracer:
        tracer.terminate()
    until(lambda: not lab.having(job, "chunks"), 20 if fault else 12)
    read = lab.call("read", job)
    say("read:", brief(read), "; nodes with its chunks:", lab.having(job, "chunks"))
    if read.stdout != whole:
        return "a deletion from before the restore erased the job"


judge(trial)
