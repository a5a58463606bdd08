# keeper-09: a new coordinator is healthy for seconds while etcd lacks a member

- Class: wrong answer
- State: open
- Test: `tests/bugs/keeper-09-a-new-coordinator-calls-a-short-etcd-healthy.py`, expected to fail
- Found by: an independent test (keeper)

**How it showed.** For seconds after each change of coordinator, a cluster is healthy though a member of etcd has long been gone.

One of etcd's three machines goes without a word, and `status` says so. The coordinator, which runs no member, is then restarted.
Its successor gives tidewright_cluster_healthy 1 and tidewright_cluster_etcd_members_lacking 0. A rolling restart that waits for
health at each step may go on at just that moment, and take the quorum. The control has no restart.

Promises: P175 (not healthy while etcd lacks a member), P212, P213 (counts are left out until a coordinator has counted).

**Cause.** Tenure::members_lacking_ (src/control/coordinator/tenure.cpp) begins empty, and the first roll call ends only once the silent
member has timed out. Health::of takes that for a count.

**Fix.** None yet. The plan is to give no health until the first roll call of etcd has ended.
