# steward-01: deleting a job in a hard-linked copy of `up`'s folder erased it from the original

- Class: lost data
- State: fixed
- Test: `tests/system/test_etcd_members.py`, `test_a_job_that_is_deleted_in_a_linked_copy_of_the_folder_stays_in_the_other`
- Found by: an independent test (steward)

**How it showed.** A cluster was down while `cp -al` copied it. A job was deleted in one of the two folders. `up` on the other then removed every copy of it.

**Cause.** etcd writes its log and its database in place, so the other folder got the deletion.

**Fix.** Before any member starts, under `up` or a node, each of its files that has other links is replaced with a copy. Without room for that it does not start.

**Limit.** Links that are made while etcd runs go on sharing its writes until it next starts. `up` now sets such a copy's etcd aside ([left-13](bug-left-13-links-to-a-running-cluster-share-its-deletions.md)). Other clusters' back-ups do not use etcd's files.

**Cost.** Such a start copies at least 61 MiB for each member.
