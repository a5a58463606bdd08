# last-02: a large wind's own disk is taken for a clone, and the job pauses for good

- Class: hang or crash
- State: fixed in part: not if the machine has another name after a reboot
- Test: `tests/system/test_wind_disks.py::test_a_disk_that_comes_back_as_another_device_is_read`. For the rest, `tests/bugs/last-02-a-reboot-under-a-new-name-pauses-a-job-for-good.py`
- Found by: an independent test

**How it showed.** A job had a wind of over 2 GiB on a local disk, and so no checksums. The disk came back under another device number, or the machine rebooted under another host name. The job paused, and asked for the old file, which was there (P12, P21, P98). 0.16.0 finishes it.

**Cause.** `Volume::may_be` wants the device that `submit` saw or, after a boot, its host name and machine id. That is how [a clone is told from the original](../checking-copies.md).

**Fix.** `submit` also notes what lies behind the device: a disk's world-wide id with any partition or logical volume, or a loop device's image. Until the next boot, a node reads a file on that medium under any device number. Only loop devices were tried. A disk that the kernel does not name, as on Btrfs, ZFS or plain virtio, is still held to its number.

**What stays.** After a reboot under a new name, a node sees just what it would on a clone of the machine, which must not be traced unchecked (mirror-07). [Checking copies](../checking-copies.md#a-renamed-machine) has the options. The job goes on once the machine has its old name, and the message now names that. A job with `pin = "bytes"` is not asked about its disk.

**Cost.** A few reads of sysfs for each folder at `submit`, and seven bytes in the job for each file without checksums.
