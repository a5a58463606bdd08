# durable-33: `up` takes the processes of a copy of its folder for its own

- Class: lost data
- State: fixed
- Test: `tests/system/test_folders.py::test_a_copy_of_a_folder_is_not_started_while_the_other_answers`
- Found by: an independent tester of the operator's tools

**How it showed.** A backup of a local cluster's folder was up for a drill. `up` on the real folder warned and exited 0, though none of its processes ran. A job that was then done lay in the drill's folder, and went with it.
And a backup that was started beside the real cluster, to get a deleted job back, learned of the deletion through a node whose port was free, and erased the job.

**Cause.** The copy has the same ports and keys. `up` judged etcd and the nodes by what answered at their addresses.

**Fix.** Before it starts anything, `up` looks at each port that is taken and whose process it cannot find in this folder. If that answers with the cluster's keys, `up` refuses.

**Cost.** None, unless a port is taken by another program: then one question.

**Review.** An independent tester found that a member of etcd which had no leader was overlooked, since it refused the question. It is now asked for its seats, which it gives without one. The test has that case.
