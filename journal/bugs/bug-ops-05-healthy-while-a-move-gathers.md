# ops-05: a moved cluster was healthy, with no jobs, while all their holders were away

- Class: wrong answer
- State: fixed
- Test: `tests/unit/control/arrivals_test.cpp`, `Arrivals.OnlyForgettingEndsTheWaitForADiskAndItNamesTheDisk`
- Found by: an independent test (ops)

**How it showed.** `status` listed three nodes of six, and no warning.

**Cause.** Nodes that have never joined are in no list.

**Fix.** The count of ops-03 is a warning too.

**Cost.** The cluster is not healthy until they come, or `forget --absent` is run.
