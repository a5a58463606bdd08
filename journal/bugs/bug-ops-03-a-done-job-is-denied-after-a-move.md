# ops-03: a done job was denied while its holders were late after a move

- Class: wrong answer
- State: fixed
- Test: `tests/unit/control/arrivals_test.cpp`, `Arrivals.OnlyForgettingEndsTheWaitForADiskAndItNamesTheDisk`
- Found by: an independent test (ops)

**How it showed.** Three of six nodes were over a minute late. `wait`, `status` and `read` exited 2: there was no such job.

**Cause.** After the minute, the missing nodes were forgotten, both for restoring jobs and for denying them.

**Fix.** Jobs are restored as before. But until as many addresses have joined as `--nodes` said, or `forget --absent` is run, the cluster cannot tell about a job that it does not know.

**Cost.** If a node never comes, a mistyped id exits 1 and not 2, until `forget --absent`.
