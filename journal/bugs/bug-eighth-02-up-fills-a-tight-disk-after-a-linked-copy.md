# eighth-02: after a copy by hard links, `up` fills a tight disk and does not start

- Class: other promise
- State: fixed
- Test: `tests/system/test_etcd_members.py`, `test_a_linked_copy_does_not_keep_up_from_starting_on_a_nearly_full_disk`
- Found by: an independent test (eighth)

**How it showed.** The cluster is down while `cp -al` copies it, as docs/cluster.md allows. The disk has 100 MiB free. `up` on the original
exits 1, leaves no byte free, and fails again. 0.12.0 starts. The control has as little room, and no copy.

With 10 MiB free and a linked copy, 0.12.0 fails too, though both start without the copy.

Promises: P51 (`up` restarts what has stopped), P143 (etcd recovers despite a full disk), P140.

**Cause.** `unshare_data` (src/deploy/etcd/data_folder.cpp), the fix of steward-01, writes all 64 MB of each member's log, though nearly all
of it is unwritten. It does not look at the room first, and the reserves are given up only once under 16 MiB are free.

**Fix.** Only the written part of a log's file is copied. The rest claims its room again if the disk has plenty.
That alone failed: etcd claims 64 MB for its next file, and the linked copy still held the old one's. That file is now emptied, if it has only zeros and no etcd has locked it.

**Cost.** On a nearly full disk, the log then has no room claimed until its next file.
