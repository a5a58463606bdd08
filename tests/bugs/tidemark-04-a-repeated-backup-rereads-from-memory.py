"""A repeated `backup` exits 0 over a file that has rotted on its device, since it rereads the page cache.

A job is backed up to a file system of its own. One block of a pack is then spoilt on the device. `backup` runs again, and says "already
there". The job is deleted, the file system is mounted again, and `restore` fails. In the control it is mounted again before the second
`backup`, which then mends the file.

Promises: P381 (`backup` succeeds only if every job there is whole), and docs/moving.md (a repeat "rereads all that is there").

Cause: scrub (src/backup/scrub.cpp) reads through Place::read, which does not drop a file's pages first, as the nodes' checks do. Each
repeat also keeps those pages in use, so a back-up that fits in memory may never be read from its disk.
"""

import os

from store_lib import Disk, Lab, brief, gyre_job, judge, must, need, say


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,)).start(range(3)).settle()
    job = lab.finish(gyre_job(folder), seconds=30)
    disk = Disk(folder / "vault", 64)
    saved, image = disk.path / "saved", f"{disk.path}.img"
    remount = f"umount {disk.path} && mount -o loop {image} {disk.path}"
    need(lab.call("backup", saved).returncode == 0, "backup")
    block = max(saved.glob("*/*.results"), key=os.path.getsize).read_bytes()[4096:5120]
    must(f"sync -f {disk.path}")
    with open(image, "r+b") as device:
        at = device.read().find(block)
        need(at > 0, "the block was not found")
        device.seek(at)
        device.write(bytes(byte ^ 1 for byte in block))
        device.flush()
        os.fsync(device.fileno())
    if not fault:
        must(remount)
    again = lab.call("backup", saved)
    say("backup:", brief(again), again.stdout.strip())
    need(lab.call("delete", job).returncode == 0, "delete")
    must(remount)
    restored = lab.call("restore", saved)
    say("restore:", restored.returncode, restored.stderr.strip())
    need(fault or "written again" in again.stderr, "the damage did not bite")
    if again.returncode == 0 and restored.returncode != 0:
        return "`backup` exited 0, and the job cannot be restored"


judge(trial)
