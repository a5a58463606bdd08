# lead-09: two stale nodes of four vouch that a done job is not done

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/reading_test.cpp`, `Reading.NorCanAllTheNodesThatThereWereBeforeOthersJoined`
- Found by: an independent test (lead)

**How it showed.** Two nodes slept while two more joined and finished the job. With only the first two up, `read` exited 0 with prefixes.

**Cause.** "All nodes but one" were counted by a list that came from the same nodes.

**Fix.** Only etcd, or a coordinator that it has just accepted, can say that a job is not done. Nodes join through etcd, so no node can tell an etcd that is down from one behind a partition with newcomers. The story that asserted the old rule now asserts its opposite.

**Cost.** While etcd is out of reach, `read` of an unfinished job prints its prefixes and exits 1. Done jobs are read as before. `export --partial` and `scan --partial` refused it too, until [custody-06](bug-custody-06-prefixes-are-refused-without-etcd.md).
