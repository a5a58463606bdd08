# revived-by-forget: a deleted job returns once every disk that knew is forgotten

- Class: wrong answer
- State: open
- Test: `tests/system/test_old_notes.py::test_a_deletion_outlives_every_disk_that_noted_it`, expected to fail
- Found by: an earlier review, which only recorded it

**How it showed.** Two holders were away during `delete`. etcd and both disks that had noted it were wiped, and forgotten. The job was done again.

**Cause.** Nothing that is left has ever heard of the deletion.

**Why no fix is possible.** The two remaining folders were not written to after their nodes were killed. So they have the same bytes as if the job had never been deleted, and there the job must be served. To hide all jobs that such disks hold loses data. To have `delete` wait for every holder breaks P45. A note beside the cluster file was built once, and failed for every copy of that file. Delete the job again; it is also deleted as soon as a forgotten disk returns, unless a `restore` has asked for it since.
