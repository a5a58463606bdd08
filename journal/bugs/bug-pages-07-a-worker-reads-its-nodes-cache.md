# pages-07: a C++ physics can read other jobs' wind in its node's cache

- Class: security
- State: fixed
- Test: `tests/system/test_guest.py`
- Found by: a check of the documents against the program

**How it showed.** Two jobs' workers on one node had mapped the same region of its memory, for reading. A worker's environment also had the node's `LD_LIBRARY_PATH`, and nothing else.

Promise: P112 (a worker has none of its node's memory or environment). `security.md` states both exceptions.

**Cause.** Jobs share one cache, so that they read a wind once (P168), and a worker maps it in whole regions. The loader needs `LD_LIBRARY_PATH` to start the worker at all.

**Fix.** None was tried. Whoever can submit a physics has the cluster file, and can name any wind that the nodes can read. So this matters only to someone who submits a physics that they do not trust, and then hands back its results.

**Fix.** Each job has its own arena, and a worker's environment is wiped before the physics is loaded. [The design](../what-a-neighbour-can-reach.md).
