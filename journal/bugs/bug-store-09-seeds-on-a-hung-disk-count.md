# store-09: seeds on a disk that hangs go on counting

- Class: wrong answer
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Health.LeavesOutSeedsOnADiskThatHangs`
- Found by: an independent test (store)

**How it showed.** A job with `copies = 3` had its seeds on two working disks, and the cluster was healthy.

**Cause.** Health counted the copies that could be read, and `submit` those that were synced.

**Fix.** Both use [the one count](../one-count.md), which is made again as soon as a holder or the view changes.

**Cost.** None.
