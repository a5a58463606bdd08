# keeper-01: opening a back-up erased a job that was deleted while it was copied

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_backup_keeps_a_job_that_was_deleted_while_it_was_copied`
- Found by: an independent test (keeper)

**How it showed.** Two folders were copied, the job was deleted, and the third was copied. The opened back-up erased its two whole copies. Another test found the same, as record-04.

**Cause.** The last folder's note of the deletion was spread to the others.

**Fix.** `move --backup --data` takes back the deletion of every job that some folder still has as done, and says so. Nothing can bring back files that were erased before they were copied, and the page now says that.

**Cost.** Nothing tells such a deletion from an earlier one that an absent node had missed, so that job is kept in the back-up too.
