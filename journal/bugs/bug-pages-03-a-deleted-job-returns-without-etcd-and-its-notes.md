# pages-03: a deleted job is served again, if etcd is lost and every node that noted the deletion is away

- Class: other promise
- State: fixed
- Test: `tests/system/test_disk_list.py::test_a_deleted_job_is_not_served_without_etcd_and_the_disks_that_noted_it`
- Found by: a check of the documents against the program

**How it showed.** A job's two holders were down as it was deleted, and two other nodes noted that. Then etcd's disks and those two nodes' were taken away. The holders came back, and `read` gave the job with exit 0. Once the other disks were back, it was gone again.

Promises: P45, P144 (a deleted job stays deleted). `storage.md` gave this as the design.

**Cause.** The holders' disks have the very bytes that they would have if the job had never been deleted. P144 demands that such a job outlives etcd's disks, so it is restored.

**Fix.** None is possible in the nodes. `delete` could wait for every holder, but would then never end while one is lost, and an old copy of a disk would still bring the job back. The client's `FILE.deleted` could withhold it, as after a `move`, but only where that file is: see [left-14](bug-left-14-a-job-deleted-with-another-cluster-file-is-served-again.md).

**Fix in 0.14.0.** [The disk list](../the-disk-list.md). The holders' bytes do differ once they list the other disks. A new etcd serves nothing until those have reported or are forgotten.
