# sixteenth-01: a paused coordinator lets a done job be read in part after a move

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/reading_test.cpp`, `Reading.AnEtcdThatAwaitsDisksCannotRuleOutThatAJobIsDone`
- Found by: an independent test (sixteenth)

**How it showed.** As in [audit-02](bug-audit-02-a-done-job-runs-again-while-nodes-are-awaited.md), the two nodes that had finished a job were over a minute late after a move, and `read` exited 1. Then the coordinator was paused. `read` exited 0 with 2,400 of 16,400 records, and said that the job was "not done", against P30.
`cancel` of that job also exits 0, and `read` then gives the same prefixes with exit 0. The job is `done` once the late nodes come.

**Cause.** If no coordinator answers for 2.5 s, `Client::snapshot` (src/client/client.cpp) reads the job's record from etcd, and takes an open one for proof. Only `Desk::try_to_answer` (src/control/coordinator/desk.cpp) heeds `JobRecord::restored` and the nodes that are awaited, and only while the job is open.

**Fix.** In a moved cluster, the client does not take an open record that was restored for proof. Without a coordinator, `read` of such a job prints its prefixes and exits 1.

What `cancel` does while nodes are awaited is unchanged: the job is cancelled, and is done after all if a late node brings its end.

**Cost.** For the few seconds without a coordinator, `read` also exits 1 for an unfinished job from before a move whose nodes have all come.
