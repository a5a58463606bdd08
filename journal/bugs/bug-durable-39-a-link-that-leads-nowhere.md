# durable-39: one dangling link in a data folder takes the node out

- Class: other promise
- State: fixed
- Test: `tests/unit/platform/disk_test.cpp`, `RealDisk.ALinkThatLeadsNowhereHidesNoFile`
- Found by: an independent tester of the operator's tools

**How it showed.** `DATA/cache` was a link to a scratch disk that had been purged. The node never joined, and said that it could not list its folder. With that on each node, no job could be read.

**Cause.** A listing failed whole if one entry could not be looked at.

**Fix.** A link that cannot be followed, or a file that has just gone, is left out. Any other error still fails the listing, so that a disk is not taken for a new one.

**Cost.** None.

**Review.** An independent tester found that a node with `--cache-disk` still would not start. It now warns, and does without the cache (`tests/system/test_kept_wind.py::test_a_node_does_without_a_cache_whose_link_leads_nowhere`).
