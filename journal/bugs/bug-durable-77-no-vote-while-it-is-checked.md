# durable-77: `status` says that a member has no vote for as long as it is being checked

- Class: other promise
- State: fixed
- Test: `tests/system/test_etcd_members.py::test_status_tells_of_a_vote_before_the_member_has_been_checked`
- Found by: an independent tester of the core

**How it showed.** With 610 MiB of seeds in etcd, the nodes were restarted. For 40 s, or minutes on busy cores, jobs were accepted while `status` said that two or three of three members had no vote.

**Cause.** A member that has just begun to vote is checked, which reads its whole database. Its node told nothing new until that had ended, and told of a check that had failed as of a lost vote.

**Fix.** `etcd_fault` is cleared as soon as the member is seen to vote, and a failed check does not set it while the member runs. Members are checked, stopped and replaced as before. The log's "votes in a quorum" still waits for the check, and so does `up`.

**Cost.** A check that keeps failing shows only in the node's log. A vote that is lost during a check is told only once the check has ended, as it always was for later checks.
