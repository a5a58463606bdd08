"""A job pauses for good if its wind's own disk drops out, and comes back under another device number.

Promises: P98 (a missing file or a hung filesystem pauses the job, which then goes on), P12. 0.16.0 finishes the job.

Story: a wind of over 2 GiB lies on a disk of its own, and a job on it is queued. The disk is unmounted, and the job
pauses. The same disk is attached again, untouched, at the same path, but as another device, as a USB, iSCSI or cloud
volume often is. The job says "put the old one back" for ever. In the control the disk gets its old device.

Cause: Volume::may_be (src/platform/file_marks.hpp) demands the device number that `submit` saw, until the next boot.
FileStore::check asks it through is_on_sighted_disk, since 96e19e0b.
"""

from mirror_lib import *


def trial(folder, fault):
    write_wind(folder / "files/w.nc")
    must(f"cd {folder} && truncate -s 16M wind.img && mkfs.ext4 -q -b 4096 -d files wind.img && mkdir wind")
    # Both are attached beforehand, so that their numbers differ. Only one is mounted at a time.
    devices = [need(sh(f"losetup --find --show --read-only {folder}/wind.img"), "no loop device") for _ in range(2)]
    held = [open(device, "rb") for device in devices]
    must(f"losetup --detach {' '.join(devices)}")  # takes effect once they are closed
    must(f"mount -o ro {devices[0]} {folder}/wind")
    wanted = tw("reference", file := job_on(folder), "--fast")
    need(wanted.returncode == 0, brief(wanted))
    lab = Lab(folder, etcd=(0,)).start(range(2)).settle()
    ahead = fill_queue(lab)
    job = lab.submit(file)
    must(f"umount -l {folder}/wind")
    for each in ahead:
        lab.call("delete", each)
    need(until(lambda: lab.state(job) == "paused", 15), "the job did not pause for its missing file")
    must(f"mount -o ro {devices[fault]} {folder}/wind")
    status = outcome(lab, job, 25)
    for device in held:
        device.close()
    if status["state"] != "done" or status["digest"] not in wanted.stderr:
        return f"25 s after the wind's own disk came back, the job is {status['state']}: {status['reason']}"


judge(trial)
