# pages-05: a wind file whose restore stalls fails the job

- Class: other promise
- State: open
- Test: `tests/system/test_promises_kept_in_part.py::test_a_restored_file_that_gets_its_time_late_only_pauses_the_job`
- Found by: a check of the documents against the program

**How it showed.** A paused job's missing file was put back. Half of it was written and then nothing more, and after 30.6 s the job failed with "has changed". So it did 3 s after a whole copy had not been given its old time.
A copy that grew for 40 s, in steps 5 s apart, only paused the job.

Promises: P13 (a fault never fails a sound job), P98 (a file that is being restored pauses it).

**Cause.** P97 demands that a changed file fails the job. A file that was cut short for good has the bytes of one whose restore has stalled, and they differ only in what happens later. So `Restorations` draws the line by time.

**Fix.** None keeps both promises: any longer wait has the same case beyond it, and with no end to it a changed file never fails its job. Restore under another name and rename it, as `rsync -a` does. No record is wrong or lost, but the job must be submitted again.
