# cloud-12: the cache fills a disk of its own

- Class: other promise
- State: open
- Test: `tests/bugs/cloud-12-cache-fills-its-own-disk.py`, expected to fail
- Found by: an independent test (cloud)

**How it showed.** DATA/cache is a disk of its own, as a node's scratch SSD would be. The cache then fills that disk until it refuses a write of 4 MiB.

Promise: P332 (the cache leaves an eighth of the disk free, or 1 GiB if that is less).

**Cause.** src/platform/real/objects/cached_ranges.cpp, keep() and shrink() measure `folder_.parent_path()`, and src/node/serve.cpp, make_objects()
takes the margin from the data folder's disk.

**Fix.** None yet. The plan is to tell "changed" from "away" by one clock for each object, and bound every wait.
