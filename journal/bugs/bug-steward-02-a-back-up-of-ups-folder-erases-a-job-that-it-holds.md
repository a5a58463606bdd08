# steward-02: a back-up of a cluster of `up` erases a job that was deleted during the copying

- Class: lost data
- State: fixed
- Test: `tests/system/test_moving_safely.py`, `test_a_backup_of_ups_folder_keeps_a_job_that_was_deleted_while_it_was_copied`
- Found by: an independent test (steward)

**How it showed.** A back-up of a cluster of `up` erases a job that it holds whole, if the job was deleted during the copying.

The job is done before the copying begins, and is deleted when only the last node's folder is left to copy. `move --backup` refuses
the copy, and says to run `up` on it. That removes the job's last copies, without a word. In the control the job is deleted just
after the copying.

Promises: P186, P253 (a back-up holds every job that was done before it began, even one deleted once its files were copied).

**Cause.** only `move --backup` calls keep_done_jobs, the fix of keeper-01, and move_cluster (src/deploy/move.cpp) refuses clusters of
`up`. `up` has no way to open a back-up, so the last folder's note of the deletion reaches all the others.

**Fix.** `up --backup` takes back the same deletions as `move --backup`, which now points to it. etcd's files may have been copied after the deletion too, so it sets them aside, and the nodes restore the jobs from their deeds.

`up` cannot do this unasked: a back-up that is put back in its place has the bytes of a cluster whose node missed a deletion (second-01).

**Cost.** A flag. Plain `up` on such a copy still completes the deletion.
