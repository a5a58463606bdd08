# steward-05: one file that `move --backup` cannot read makes it erase a job that the back-up holds

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_backup_is_not_opened_while_a_paper_that_decides_a_deletion_cannot_be_read`
- Found by: an independent test (steward)

**How it showed.** One file that `move --backup` cannot read just then makes it erase a job that the back-up holds whole.

The job is done before the copying begins, and is deleted once the first folder, which has all of it, has been copied. While the
back-up is opened, reads of one file give EIO: that folder's deed, or a later folder's `deleted.jobs`. `move` exits 0, in the second
case saying that it keeps the job, and the nodes then remove its last copy. The control has no read error. It needs strace.

Promises: P186, P253, P145. docs/moving.md: if a deed cannot be read and no other folder has it, `move` exits 1 and changes no file.

**Cause.** in src/store/regroup.cpp, check_papers excuses the unread deed of a deleted job, and keep_done_jobs takes it for one that is
not done. It also leaves the deletion in a note that it could not read, from which a node later spreads it.

**Fix.** A back-up is refused, unchanged, while any note of deletions cannot be read, or a deed of a deleted job that has chunks and no other deed as done. That holds for `up --backup` too.

**Cost.** Such a file must be mended or removed first.
