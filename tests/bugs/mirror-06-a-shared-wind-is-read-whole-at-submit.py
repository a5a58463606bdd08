"""`submit` reads all of a shared wind, whatever its size, if one node reaches the very same files through another kind of mount.

Promises: docs/reading.md takes checksums beyond 2 GiB only "if a node has a copy of the files". P536. 0.16.0 reads next to nothing.

Story: there is no copy. One node sees the wind's folder through an overlay, as in a container, with the same inodes and ctimes.
With --nfs LIBRARY it instead has tests/system/nfs.c preloaded, and so sees what a client of the submitting machine's NFS export sees.
The wind has 3 GiB, of which the job needs 1 MiB. In the control all nodes see the folder plainly.

Cause: identity_of_file (src/platform/real/objects/copies.cpp) mixes in the boot and the device unless the file system's type is
on one of two lists. So the two sides differ if either is not: an NFS server and its client, or any unlisted shared file system.
"""

from mirror_lib import *


def bytes_read():
    """By this process, and by the children that it has waited for."""
    return int(Path("/proc/self/io").read_text().split()[1])


def trial(folder, fault):
    write_wind(folder / "wind/w.nc", size=3 << 30)
    (folder / "empty").mkdir()
    lab = Lab(folder, etcd=(0,)).start([0])
    if not fault:
        lab.start([1])
    elif "--nfs" in sys.argv:
        lab.start([1], env={"LD_PRELOAD": sys.argv[-1]})
    else:
        overlay = f'mount -t overlay -o lowerdir={folder}/wind:{folder}/empty none {folder}/wind && exec "$@"'
        lab.start_under(1, ["unshare", "--mount", "sh", "-c", overlay, "-"])
    lab.settle()
    before = bytes_read()
    job = lab.submit(job_on(folder))
    mebibytes = (bytes_read() - before) >> 20
    say(f"submit read {mebibytes} MiB")
    need(outcome(lab, job)["state"] == "done", "the job is not done")
    if mebibytes > 1024:
        return f"`submit` read {mebibytes} MiB of a wind of which there is no copy"


judge(trial)
