# left-13: links to a running cluster of `up` share its deletions

- Class: lost data
- State: open
- Test: `tests/bugs/left-13-links-to-a-running-cluster-share-its-deletions.py`
- Found by: a test of what the fix of [steward-01](bug-steward-01-a-linked-copy-of-ups-folder-shares-its-deletions.md) leaves

**How it showed.** `cp -al` copied the folder of a running cluster, which docs/cluster.md advises against. A job was then deleted in the original. Plain `up` on the copy erased it there too, against P243.

**Cause.** etcd writes in place, and gets files of its own only as it starts.
