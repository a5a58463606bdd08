"""A machine that goes from a cluster to its opened back-up, with its data folder, erases a job that the back-up had kept.

A done job is backed up, and then deleted by mistake. The back-up is opened on other machines, and has the job. Then the
original is stopped, and one of its machines is started with the new cluster file and its usual --data. The job is erased
from every disk, and the back-up is used up. In the control that machine starts on an empty folder.

Promises: P186 and P253 (a back-up holds every job that was done before it began, even one that is deleted later), and
docs/moving.md: "The two clusters are then independent."
Cause: `move --backup` keeps the cluster's id, which seals notes of deletions (src/store/paper_files.cpp), and only raises its
generation. So enter_generation (src/deploy/generation.cpp) takes any folder of the original for one that is late for a move.
"""

import shutil

from lead_lib import Lab, brief, file_job, judge, must_do, need, say, time, until

OLD, NEW = [0, 1, 2], [3, 4, 5]


def trial(folder, fault):
    lab = Lab(folder / "live").start(OLD).settle()
    job = lab.finish(file_job(folder))
    whole = must_do(lab.call("read", job)).stdout
    backup = folder / "backup"
    backup.mkdir(mode=0o700)
    shutil.copy(lab.file, folder / "backup.toml")
    for node in OLD:
        (backup / f"n{node}").mkdir(mode=0o700)
        for path in filter(lambda path: path.is_file(), lab.data(node).iterdir()):
            shutil.copy(path, backup / f"n{node}")
    must_do(lab.call("delete", job))
    lab.kill()

    lab.file, usual = folder / "backup.toml", lab.data
    lab.data = lambda node: backup / str(NEW.index(node)) if node in NEW else usual(node)
    etcd = ",".join(map(lab.address, NEW))
    must_do(lab.call("move", "--backup", "--data", backup, "--etcd", etcd, "--nodes", len(NEW)))
    lab.start(NEW).settle()
    need(until(lambda: lab.call("read", job).stdout == whole, 40), "the back-up lacks the job")

    if not fault:
        shutil.rmtree(lab.data(0))
    lab.start([0])
    need(until(lambda: lab.running[0].poll() is not None or lab.ready() == 4, 30), "it neither joins nor ends")
    time.sleep(5)
    read = lab.call("read", job)
    say("read:", brief(read), "files left:", len(list(backup.glob(f"*/{job}*"))))
    if read.stdout != whole:
        return "a node on a folder of the original erased the job from the opened back-up"


judge(trial)
