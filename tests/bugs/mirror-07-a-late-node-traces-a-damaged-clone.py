"""A job is done with wrong bits if a node joins after `submit` with a damaged clone of the wind's disk.

Promises: P2, P97 (no byte is used unless it is from the object that `submit` pinned). docs/reading.md: without checksums
"a node reads no copy". journal/checking-copies.md foresees it, but docs/on-trust.md does not list it.

Story: a wind of over 2 GiB lies on a disk image, as on a cloud volume. A node that joins has a clone with a stretch of zeros.
In the control the clone is sound. Two squashfs images that are built from different winds of one size and time show it too.

Cause: `submit` knows a local file by its boot and device too, but FileStore::check (src/platform/real/objects/file_store.cpp)
goes by the inode and ctime alone, which a clone keeps. It then skips the sample, and the sighting's file system.
"""

from mirror_lib import *


def trial(folder, fault):
    write_wind(folder / "files/w.nc")
    must(f"cd {folder} && truncate -s 16M wind.img && mkfs.ext4 -q -b 4096 -d files wind.img")
    image, speeds = (folder / "wind.img").read_bytes(), struct.pack(">f", 10) * 1024
    (folder / "copy.img").write_bytes(image.replace(speeds, bytes(4096), 100) if fault else image)
    for name in "wind", "copy":
        must(f"cd {folder} && mkdir {name} && mount -o loop,ro {name}.img {name}")
    wanted = tw("reference", file := job_on(folder), "--fast")
    need(wanted.returncode == 0, brief(wanted))
    lab = Lab(folder, etcd=(0,)).start(range(2)).settle()
    ahead = fill_queue(lab)
    job = lab.submit(file)
    lab.start_under(2, seeing(folder, "copy")).settle()
    for each in ahead:
        lab.call("delete", each)
    status = outcome(lab, job)
    need(fault or status["state"] == "done", "the job is not done")
    if status["state"] == "done" and status["digest"] not in wanted.stderr:
        rows = set(lab.call("read", job).stdout.splitlines()) - set(wanted.stdout.splitlines())
        verified = lab.call("verify", job).returncode
        return f"the job is done, and {len(rows)} of 5000 ends are wrong; verify: exit {verified}"


judge(trial)
