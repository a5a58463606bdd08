# steward-10: `backup` and `restore` wait for ever if the place hangs only for the nodes

- Class: hang or crash
- State: fixed
- Test: `tests/unit/export/parallel_test.cpp`
- Found by: an independent test (steward)

**How it showed.** If a back-up's folder hangs on the nodes' machines, but not on the client's, `backup` and `restore` wait for ever and say nothing.

The nodes have a mount that never answers at the folder's path, as when they have lost an NFS server that the login machine still reaches.
In the control they have an empty folder there, and each command copies by itself within seconds.

Promises: P370 (both commands outlast a lost node, and can be repeated), P15 (the others do not wait for a node that hangs).

**Cause.** Scribe::may_begin (src/export/scribe.cpp) answers "not yet" for as long as a task of the same store is in hand, however long that
has hung, and Dealer::is_hopeful (src/export/dealer.cpp) takes each such answer for hope. So Workforce::copy never does without the nodes.

**Fix.** A node fails an errand once its place has not answered for a minute. If no node finished anything in that time, the command copies by itself. The first half alone took 15 s more for each node, since the errand went to one after another.
