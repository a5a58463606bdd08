# mirror-07: a node that joins late traces a damaged clone of the wind

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_wind_disks.py::test_a_clone_that_comes_after_submit_is_not_read`
- Found by: an independent test

**How it showed.** A wind of over 2 GiB lay on a disk image. A node joined after `submit` with a clone that had a stretch of zeros. The job was done and passed `verify`, with 1,401 of 5,000 ends wrong (P2, P97). Two squashfs images of different winds did the same. [Checking copies](../checking-copies.md) foresees it, but `docs/reading.md` says that such a node reads no copy. 0.16.0 has it too.

**Cause.** `submit` knows a local file by its boot and device too, but `FileStore::check` goes by the inode and ctime alone, which a clone keeps.

**Fix.** A job's sighting of a local file now holds its host, boot and device. Without checksums a node reads it only on that device, or on that host after a reboot. Links to several disks are sighted one by one.

**Cost.** Such a job pauses if its disk moves to another host, comes back as another device before a reboot, or if the host has another name after one. Each read looks up one more key in memory. A clone with the same host name and machine id still passes, as does any clone for a job of 0.16.0.
