# mirror-06: `submit` reads a shared wind whole if a node mounts it in another way

- Class: other promise
- State: fixed
- Test: `tests/system/test_wind_disks.py::test_a_wind_behind_an_overlay_is_not_read_whole`
- Found by: an independent test

**How it showed.** One node saw the very same files through an overlay, or with the type of NFS preloaded, as a client of the submitting machine would. `submit` read all 3 GiB, of which the job needed 1 MiB, and nothing bounds that. `docs/reading.md` charges only jobs that have copies. 0.16.0 does not have it.

**Cause.** `identity_of_file` mixes in the boot and the device unless the type of the file system is on one of two lists. So an NFS server differs from its clients, and so do all the machines on an unlisted shared file system.

**Fix.** An identity now holds the machine and device apart from the inode and ctime, and they are compared only if both sides see a local disk. An overlay is held to its machine alone. A file system with no block device counts as shared, unless it is a known local one.

**Cost.** GFS2 and OCFS2 have block devices, so `submit` still reads a wind on them whole. No real network file system was tried.
