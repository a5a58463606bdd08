# durable-01: a node deletes intact chunk files that were out of sight

- Class: lost data
- State: fixed
- Test: `tests/unit/store/recovery_test.cpp`, `Scrub.FilesThatWereAwayAreKeptAndCountAgain`; `tests/faults/test_soak.py::test_files_that_come_and_go_under_load`
- Found by: the independent review of durability and etcd in 0.4.0

**How it showed.** A done job's files were moved away for 8 s and put back. At the next write of any job, every node unlinked them.

**Cause.** A file that a listing did not show was given the size 0, and a file of size 0 was taken for one that had never held a chunk.

**Fix.** Only a file that this process made and never synced is removed without a deletion. A missing file is forgotten, and any file that appears or changes
its size is scanned, also on a node that holds nothing. New files are numbered from the clock, so that one which returns does not find its name taken.
A sync fails if its file has been moved, since what it wrote is then not in the folder.

**Cost.** One `lstat` for each sync. A node lists its folder every 5 s even while it is empty.

**Review.** An independent review read every path that unlinks a file, and tried removing chunk files under running nodes. It found nothing.
