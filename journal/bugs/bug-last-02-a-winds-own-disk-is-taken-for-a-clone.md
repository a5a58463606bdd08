# last-02: a large wind's own disk is taken for a clone, and the job pauses for good

- Class: hang or crash
- State: open
- Test: `tests/bugs/last-02-a-disk-that-is-attached-again-pauses-a-job-for-good.py`, `tests/bugs/last-02-a-reboot-under-a-new-name-pauses-a-job-for-good.py`
- Found by: an independent test

**How it showed.** A job had a wind of over 2 GiB on a local disk, and so no checksums. The disk came back under another device number, or the machine rebooted under another host name. The job paused, and asked for the old file, which was there (P12, P21, P98). 0.16.0 finishes it.

**Cause.** `Volume::may_be` wants the device that `submit` saw or, after a boot, its host name and machine id. That is how [a clone is told from the original](../checking-copies.md).

**Why it is open.** No fix has been tried. Inodes, ctimes and the file system's own id are the same on a clone, so only checksums can tell, and `submit` would have to read every wind on a local disk. The check stays, since without it a damaged clone was traced (mirror-07). A job with `pin = "bytes"` is not asked about its disk.
