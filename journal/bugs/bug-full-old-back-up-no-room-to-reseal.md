# full-old-back-up: a back-up that 0.13.0 opened cannot start on a full disk

- Class: crash or hang
- State: open
- Test: `tests/system/test_old_notes.py::test_a_backup_that_0_13_0_opened_starts_on_a_full_disk`, expected to fail
- Found by: an earlier review, which only recorded it

**How it showed.** The node exits 1, and says that it cannot write `deleted.jobs`. It starts once a few KiB are free.

**Cause.** Its notes must be resealed first, which needs a second file.

**Fix.** None was tried, for lack of time. The node could start with the old notes in memory, and reseal them later.
