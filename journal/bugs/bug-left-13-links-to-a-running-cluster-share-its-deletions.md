# left-13: links to a running cluster of `up` share its deletions

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py`, `test_links_to_a_running_cluster_do_not_share_its_later_deletions`
- Found by: a test of what the fix of [steward-01](bug-steward-01-a-linked-copy-of-ups-folder-shares-its-deletions.md) leaves

**How it showed.** `cp -al` copied the folder of a running cluster, which docs/cluster.md advises against. A job was then deleted in the original. Plain `up` on the copy erased it there too, against P243.

**Cause.** etcd writes in place, and gets files of its own only as it starts.

**What would not do.** To count the links of etcd's files: the copy has the only ones once the original has restarted or been removed. To doubt every deletion that no node has noted: nodes on old disks must learn of those.

**Fix.** From `up` to `down` the folder has the file `up.mark` (src/deploy/run_mark.cpp), which holds its own time of birth and its folder's. The same file in another folder is a link that was made while the cluster was up. `down` removes the mark and then writes into it, so that a later copy of the linked copy says so too.
`up` sets the etcd of such a folder aside, and the jobs are restored from their deeds. The nodes' notes were never shared, so deletions from before the linking hold.

**Cost.** A small file, and `etcd.before` in such a copy. A cluster that crashed and was linked before `down` is treated alike.

**Limit.** There is no mark on a disk with no room for it, or while an older version runs. A linked copy that is copied again by content, before the original's `down`, has the bytes of a cluster whose nodes missed a deletion: open it with `up --backup`.
