# durable-60: running nodes erase jobs from a backup that is put in their folder's place

- Class: lost data
- State: fixed
- Test: `tests/system/test_folders.py::test_a_backup_that_is_put_in_place_of_a_running_cluster_is_left_whole`
- Found by: an independent tester of the operator's tools

**How it showed.** A job was deleted by mistake, and a backup was moved to the cluster's path with no `down` first. `up` started nothing, and the old nodes erased the job from the backup. After `rm -rf` of a running cluster's folder, every `up` hung for 210 s, and `down` found nothing to end.

**Cause.** A node locked its folder, but used whatever was at that path. `up` and `down` knew a process by the path on its command line alone.

**Fix.** A node's disk fails every call while another folder is at its path. `up` and `down` first end the processes that name a data folder of theirs and do not hold it. `test_the_processes_of_a_folder_that_was_removed_are_ended` shows the second.

**Cost.** Two more `stat`s for each call to the disk. A node whose data folder is replaced, or mounted anew as another device, must be restarted, which `up` does.

**Review.** An independent tester found that `up` and `down` then ended a sound cluster at the same path in another mount namespace. They now pass over processes that see other files.
The tester also found that the old members of etcd, in time, removed the backup's snapshots. A member now works in its folder, and follows it if it is moved. Both have tests. A backup that is copied over a running cluster's own files is not noticed.
