"""A job that is deleted while a back-up is being copied is erased from that back-up when it is opened, though all of it had been copied.

Promises: P186 and P253 (a back-up holds every job that was done before the copying began, even one that is deleted later).

Two of three folders have been copied, and so every chunk and a deed. The job is deleted, and the third folder is copied.
Opened with `move --backup`, the back-up has no such job, and its nodes remove the job's files from it.

Cause: the last folder has the deletion in `deleted.jobs`. `spread_burials` (src/store/regroup.cpp) gives it to all, also with `--backup`,
and `Worker::erase_deleted` (src/control/worker.cpp) obeys. Nothing tells a deletion during the copying from one before it.
"""

import shutil

from store_lib import Lab, brief, gyre_job, judge, need, say, until


class BackUp(Lab):
    def ip(self, node):
        return f"127.0.10.{node + 1}"

    def data(self, node):
        return self.folder / "folders" / str(node)


def trial(folder, fault):
    lab, back = Lab(folder / "live", etcd=[0]).start(range(3)).settle(), BackUp(folder / "back", etcd=[0])
    job = lab.finish(gyre_job(folder))
    whole = lab.call("read", job).stdout

    def copy(node):
        back.data(node).mkdir(parents=True, mode=0o700)
        for file in lab.data(node).iterdir():
            if file.is_file():
                shutil.copy(file, back.data(node))

    shutil.copy(lab.file, back.file)
    for node in range(2 if fault else 3):
        copy(node)
    need(lab.call("delete", job).returncode == 0, "delete")
    if fault:
        copy(2)
    moved = back.call("move", "--backup", "--etcd", back.address(0), "--nodes", 3, "--data", back.folder / "folders")
    need(moved.returncode == 0, f"move: {brief(moved)}")
    back.start(range(3)).settle()
    if until(lambda: back.call("read", job).stdout == whole, 15, 1):
        return None
    say("read:", brief(back.call("read", job)))
    return f"a job that was done before the back-up began is not in it; {len(back.having(job, 'chunks'))} of its folders still have chunks"


judge(trial)
