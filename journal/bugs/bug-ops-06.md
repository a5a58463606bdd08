# ops-06: a cluster is healthy with all copies on its last host

- Class: wrong answer
- State: open
- Test: `tests/bugs/ops-06-healthy-with-all-copies-on-the-last-host.py`, expected to fail
- Found by: an independent test (ops)

**How it showed.** With one of two hosts lost, and every copy on the other, the cluster calls itself healthy, unless the zones were named.

"A node that names none has its host as its zone", and "the cluster is unhealthy until another zone is back". Host A has three
nodes and host B two, with no `--zone`. B dies. The copies are made again on A alone, and `status` then has no warning and
`healthy: true`. The control gives the same nodes `--zone A` and `--zone B`, and stays unhealthy.

Promise: P212 (0 if only one of several zones is alive), P219, P221.

**Cause.** is_down_to_one_zone (control/health.cpp) compares Spread::zones, which Ring::Ring (store/holders.cpp) does not count
unless some node names a zone; and it expects back only absent nodes that named one.

**Fix.** None yet. The plan is to derive both from what is known to be sound, for every piece that a job should have.
