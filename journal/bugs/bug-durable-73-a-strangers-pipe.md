# durable-73: another user's pipe in a sticky data folder hangs the node's disk

- Class: security
- State: fixed
- Test: `tests/unit/platform/disk_test.cpp`, `RealDisk.APipeHoldsNothingUp` and `ReadsNoFileOfAnotherUser`
- Found by: an independent tester of the operator's tools

**How it showed.** Another user made a pipe named `deleted.jobs` in each sticky data folder. After the first `delete`, every job paused for good.

**Cause.** The node asked who owns a file only after opening it, and opening a pipe waits. Reading did not ask at all.

**Fix.** Files are opened without waiting, and another user's are not read.

**Cost.** One more system call for each read. While a stranger holds that name, the node cannot note deletions, and `delete` says so if no other node can.
