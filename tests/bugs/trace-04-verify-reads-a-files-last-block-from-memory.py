"""`verify` passes a job that has just been done, though a disk has spoilt its copy each time that it was written.

Promises: P37, `verify` exits 0 only if every piece is intact twice, and P200, it rereads the whole job from the disks.
docs/on-trust.md gives it as the remedy for such a disk: "Run `verify` before you delete a done job's winds".

Story: of two nodes, one has ext4 on a device that flips a bit whenever a chunk is written to it. A small job is done, and `verify`
exits 0. On its word the wind is deleted. Then the sound copy is lost and the machines restart, and the job has no copy.
In the control, `sync` runs before `verify`, which then finds the damage.
Only the last block of each file is hidden in this way, until the kernel writes it back. It needs /dev/fuse.

Cause (from reading): src/store/log.cpp appends a mark after each sync, and does not sync that. So the file's last page is dirty.
`drop_from_cache` in src/platform/real/disk.cpp only advises the kernel, which keeps such a page, and the read is served from it.
The reading back of new chunks (P34, P430) goes the same way: small jobs are still done on a disk that is known to spoil them.
"""

import ctypes

from store_lib import *

GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT, INTERRUPT = 3, 14, 15, 16, 18, 20, 25, 26, 36
BYTES = 300 * 2**20


def serve_spoiling(fuse, image):
    """One file, by the kernel's FUSE protocol."""
    while True:
        request = os.read(fuse, 2**20)
        operation, number = struct.unpack_from("=IQ", request, 4)
        body, error, answer = request[40:], 0, b""
        if operation == INTERRUPT:
            continue
        if operation == INIT:
            answer = struct.pack("IIIIHHI", 7, 22, 0, 32, 0, 0, 2**17)
        elif operation == GETATTR:
            answer = struct.pack(
                "QII6Q10I", 3600, 0, 0, 1, BYTES, BYTES // 512, *[0] * 6, 0o100600, 1, 0, 0, 0, 4096, 0
            )
        elif operation == OPEN:
            answer = struct.pack("QII", 0, 1, 0)  # past the page cache
        elif operation == READ:
            _, offset, size = struct.unpack_from("QQI", body)
            answer = os.pread(image, size, offset)
        elif operation == WRITE:
            _, offset, size = struct.unpack_from("QQI", body)
            written = bytearray(body[40:])
            if 0 <= (at := written.find(b"TwChunk2")) < size - 200:
                written[at + 200] ^= 16
            answer = struct.pack("II", os.pwrite(image, written, offset), 0)
        elif operation not in (RELEASE, FSYNC, FLUSH):
            error = -38
        os.write(fuse, struct.pack("IiQ", 16 + len(answer), error, number) + answer)


class SpoilingDisk:
    def __init__(self, path):
        self.path, self.device = path, Path(f"{path}.device")
        path.mkdir()
        self.device.touch()
        must(f"truncate -s {BYTES} {path}.img && mkfs.ext4 -q -m0 -b 4096 {path}.img")
        need(os.path.exists("/dev/fuse"), "this needs /dev/fuse")
        fuse = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={fuse},rootmode=100000,user_id=0,group_id=0".encode()
        need(ctypes.CDLL(None).mount(b"spoiling", bytes(self.device), b"fuse", 0, options) == 0, "cannot mount FUSE")
        if os.fork() == 0:
            try:
                serve_spoiling(fuse, os.open(f"{path}.img", os.O_RDWR))
            finally:
                os._exit(0)
        os.close(fuse)
        self.mount()

    def mount(self):
        must(f"mount -t ext4 -o loop,noinit_itable {self.device} {self.path}")
        self.path.chmod(0o700)

    def unmount(self):
        need(until(lambda: not sh(f"umount {self.path} 2>&1"), 10), "the disk is busy")


def trial(folder, fault):
    lab = Lab(folder, etcd=(0,))
    disk = lab.disks[1] = SpoilingDisk(folder / "disk1")
    lab.start(range(2)).settle()
    file = file_job(folder, "count = 8")
    # The node's own rereading may have the page written just in time, so several jobs are tried.
    for nth in range(4 if fault else 1):
        job = lab.submit(file, "tuning.shard_size=8", "tuning.leg_steps=100")
        if lab.call("wait", job, "--timeout", 15).returncode:
            need(nth > 0 or "damaged" in lab.log(1), "the job did not end")
            return say("the job is not done, since the disk is known to spoil chunks")
        if not fault:
            must(f"sync -f {disk.path}")
        verified = lab.call("verify", job)
        say(f"verify: {verified.stdout.strip()}; {brief(verified)}")
        if verified.returncode == 0:
            break
        need("damaged" in lab.log(1), "verify failed for another reason")
    else:
        return None

    (folder / "wind.nc").unlink()
    sound = lab.files(0, job, "chunks")
    lab.kill()
    for file in sound:
        file.unlink()
    disk.unmount()
    disk.mount()
    lab.start(range(2)).settle()
    missing = until(lambda: lab.status(job).get("chunks_missing"), 15)
    say(f"without the sound copy, and after a restart: {missing} chunks are missing")
    if missing:
        return "`verify` passed a job whose second copy was never intact on its disk, and one loss has destroyed it"


judge(trial)
