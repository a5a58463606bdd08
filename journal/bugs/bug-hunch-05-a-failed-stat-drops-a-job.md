# hunch-05: a failed `stat` struck a job from a back-up's list

- Class: other promise
- State: fixed
- Test: `tests/system/test_backups_hold.py::test_a_folder_that_cannot_be_looked_up_stays_in_the_list`
- Found by: an independent test

**How it showed.** `stat` of a job's folder gave ESTALE. `backup` called the folder gone, and exited 0.

**Cause.** `Place::folders` and `Place::files` dropped their errors.

**Fix.** What cannot be looked up is listed as a folder, so that reading it succeeds or fails aloud. That includes a link to a disk that is not mounted. `files` fails.
