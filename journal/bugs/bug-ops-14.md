# ops-14: a cluster is healthy before a restarted node has checked its disk

- Class: other promise
- State: open
- Test: `tests/bugs/ops-14-healthy-before-a-restarted-node-has-checked-its-disk.py`, expected to fail
- Found by: an independent test (ops)

**How it showed.** `status` says `healthy: true` in the same answer that shows a restarted node as present and not yet ready.

A node with some hundred MB is killed, its copies are made again, and it is started. While it rereads its disk, there is no warning.
An operator who restarts nodes one by one, and goes on whenever the cluster is healthy, is not held back. (The node is paused for
nine tenths of the time, so that its check is long enough to see.) The control asks as often with no restart.

Promise: P212 (0 if a restarted node has not checked its disk).

**Cause.** Health::of (control/health.cpp) never looks at NodeStatus::ready. It relies on jobs being uncounted, but
Supervisor::is_counted_ stays true once it is set, so that works only just after a new coordinator has begun.

**Fix.** None yet. The plan is to derive both from what is known to be sound, for every piece that a job should have.
