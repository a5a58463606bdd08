"""A job is done with wrong bits if one machine's copy of a wind of over 2 GiB differs, and the copies lie on FUSE.

Promises: P2, P97 (no byte is used unless it is from the object that `submit` pinned).

Story: each machine has the wind on a FUSE file system that gives the mtime as the ctime, as `rclone mount` does. Node 2's is a
copy with the same size and time, and a stretch of zeros. All nodes are there at `submit`. The job is done, and passes `verify`.
In the control that copy is sound. It needs /dev/fuse. With --rclone PROGRAM the mounts are real ones.

Cause: on the "forgetful" file systems of src/platform/real/objects/copies.cpp, identity_of_file() and edition_of() are the ctime
alone, which there is the mtime that `cp -p` keeps. So `submit` finds no copy and takes no checksums, and the node skips even the sample.
"""

import ctypes

from mirror_lib import *

GETATTR, OPEN, READ, RELEASE, STATFS, FLUSH, INIT, INTERRUPT = 3, 14, 15, 18, 17, 25, 26, 36


def serve(fuse, file):
    """One file, by the kernel's FUSE protocol."""
    status = os.fstat(file)
    seconds, rest = divmod(status.st_mtime_ns, 10**9)
    while True:
        request = os.read(fuse, 2**20)
        operation, number = struct.unpack_from("=IQ", request, 4)
        error, answer = 0, b""
        if operation == INTERRUPT:
            continue
        if operation == INIT:
            answer = struct.pack("IIIIHHI", 7, 22, 0, 32, 0, 0, 2**17)
        elif operation == GETATTR:
            marks = status.st_ino, status.st_size, 0, *[seconds] * 3, *[rest] * 3
            answer = struct.pack("QII6Q10I", 3600, 0, 0, *marks, 0o100400, 1, 0, 0, 0, 4096, 0)
        elif operation == STATFS:
            answer = bytes(80)
        elif operation == OPEN:
            answer = struct.pack("QII", 0, 1, 0)  # past the page cache
        elif operation == READ:
            _, offset, size = struct.unpack_from("QQI", request, 40)
            answer = os.pread(file, size, offset)
        elif operation not in (RELEASE, FLUSH):
            error = -38
        os.write(fuse, struct.pack("IiQ", 16 + len(answer), error, number) + answer)


def mount(disk, place):
    place.mkdir()
    if "--rclone" in sys.argv:
        subprocess.Popen([sys.argv[-1], "mount", "--quiet", "--read-only", "--config=/dev/null", disk, place])
        need(until((place / "w.nc").exists, 10), "rclone did not mount")
        return
    (place / "w.nc").touch()
    need(os.path.exists("/dev/fuse"), "this needs /dev/fuse")
    fuse = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={fuse},rootmode=100000,user_id=0,group_id=0".encode()
    need(ctypes.CDLL(None).mount(b"wind", bytes(place / "w.nc"), b"fuse", 0, options) == 0, "cannot mount FUSE")
    if os.fork() == 0:
        try:
            serve(fuse, os.open(disk / "w.nc", os.O_RDONLY))
        finally:
            os._exit(0)
    os.close(fuse)


def trial(folder, fault):
    write_wind(folder / "disk/w.nc")
    must(f"cp -a {folder}/disk {folder}/other")
    if fault:
        with open(folder / "other/w.nc", "r+b") as file:
            file.seek(8192)
            file.write(bytes(600_000))
        must(f"touch -r {folder}/disk/w.nc {folder}/other/w.nc")
    time.sleep(1.1)
    mount(folder / "disk", folder / "wind")
    mount(folder / "other", folder / "copy")
    wanted = tw("reference", file := job_on(folder), "--fast")
    need(wanted.returncode == 0, brief(wanted))
    lab = Lab(folder, etcd=(0,)).start(range(2)).start_under(2, seeing(folder, "copy")).settle()
    status = outcome(lab, job := lab.submit(file))
    need(fault or status["state"] == "done", "the job is not done")
    if status["state"] == "done" and status["digest"] not in wanted.stderr:
        rows = set(lab.call("read", job).stdout.splitlines()) - set(wanted.stdout.splitlines())
        return f"the job is done, and {len(rows)} of 5000 ends are wrong; verify: exit {lab.call('verify', job).returncode}"


judge(trial)
