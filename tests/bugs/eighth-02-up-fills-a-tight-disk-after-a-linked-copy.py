"""After a copy by hard links, `up` fills a disk that has 100 MiB free, and the cluster does not start.

The cluster is down while `cp -al` copies it, as docs/cluster.md allows. `up` on the original exits 1, leaves no byte free, and fails
again. 0.12.0 starts. The control has as little room, and no copy. It needs a loop device.

Promises: P51 (`up` restarts what has stopped), P143 (etcd recovers despite a full disk), P140.
Cause: unshare_data (src/deploy/etcd/data_folder.cpp), the fix of steward-01, writes all 64 MB of each member's log, though nearly all
of it is unwritten. It does not look at the room first, and the reserves are given up only once under 16 MiB are free.
"""

import shutil

from ops_lib import brief, gyre_job, need, run, say, sh, tw


def must(*arguments):
    result = tw(*arguments)
    need(result.returncode == 0, f"{arguments[0]}: {brief(result)}")
    return result.stdout


def attempt(disk, is_copied):
    disk.mkdir()
    sh(f"truncate -s 1200M {disk}.img && mkfs.ext4 -q -m0 {disk}.img && mount -o loop {disk}.img {disk}")
    original = disk / "original"
    cluster = ("--cluster", original / "cluster.toml")
    try:
        must("up", "--dir", original, "--nodes", 2, "--threads", 1)
        job = must("submit", gyre_job(disk.parent), *cluster).strip()
        must("wait", job, *cluster)
        records = must("read", job, *cluster)
        must("down", "--dir", original)
        if is_copied:
            sh(f"cp -al {original} {disk}/copy")
        sh(f"fallocate -l {shutil.disk_usage(disk).free - (100 << 20)} {disk}/other")
        for _ in range(3):
            started = tw("up", "--dir", original, timeout=50)
            found = f"up: {brief(started)}; {shutil.disk_usage(disk).free >> 20} of 100 MiB are still free"
            say("copied:" if is_copied else "control:", found)
            if started.returncode == 0 and tw("read", job, *cluster).stdout == records:
                return None
        return found
    finally:
        tw("down", "--dir", original)
        sh(f"umount -l {disk}")


def story(folder):
    need(not attempt(folder / "control", False), "the control failed")
    return attempt(folder / "fault", True)


run(story)
