"""Two damaged bytes in one node's `deleted.jobs` erase a done job from every disk.

A deleted job returns, since etcd is lost and the disks with the note are forgotten. `restore` finds it, and exits 0. A forgotten node
wakes, and appends the line that takes its note back. Later two bytes of that line rot. In the control only one does.

Promises: P33 (flipped files are not trusted), P381 and docs/moving.md ("No earlier deletion then ends it"), P146.

Cause: the old note stays in the file, and burials_in (src/store/paper_files.cpp) passes over a damaged line as if it were not there.
The node has the current list of disks by then, so the note looks new, and Deeds::best takes one node's note against etcd and every deed.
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

    lab.start(NOTERS[:1]).settle()
    need(until(lambda: notes.read_text().count(job) == 2, 10), "the note was not taken back")
    time.sleep(3)
    need(lab.call("read", job).stdout == whole, "the job went too early")
    with open(notes, "r+b") as file:
        file.seek(-10, 2)
        file.write(b"??" if fault else b"?")
    until(lambda: not lab.having(job, "chunks"), 20 if fault else 12)
    read = lab.call("read", job)
    say("read:", brief(read), "; nodes with its chunks:", lab.having(job, "chunks"))
    if read.stdout != whole:
        return "damage on one disk erased the job"


judge(trial)
