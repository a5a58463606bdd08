# durable-74: etcd is started in another user's folder once its own has been removed

- Class: security
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_a_folder_that_another_user_puts_in_place_of_a_members_is_not_used`
- Found by: an independent tester of the operator's tools

**How it showed.** `DATA/etcd` was removed from a sticky data folder while its node ran, and another user made it again. The node wrote the cluster's key there, to start its member. By reading, it would also have offered that user's files to the other members.

**Cause.** As in files-67, the folder was checked only as the node started.

**Fix.** Its owner is checked before the member is tended or started, and before another member is told of its log or sent its files. If it has gone from a sticky folder, the node takes the name again first. Only the starting is tested.

**Cost.** An `lstat` at each of those. While a stranger's folder is there, the member is not started, and its node is silent to the other members, so etcd does not come back from a stop of all. The node's log names the folder.

**Left.** The folder is still used by its path. So one that is removed and taken between a check and the use that follows is noticed only at the next check.
