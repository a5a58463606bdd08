# store-01: a job with three copies is done on two deeds

- Class: lost data
- State: fixed
- Test: `tests/unit/control/safety_test.cpp`, `Safety.AJobWithThreeCopiesIsNotDoneOnTwoDeeds`
- Found by: an independent test (store)

**How it showed.** One of three nodes lost its deed while its disk was full. The job stayed `done` and the cluster healthy. After the loss of the other two and a move, there was no such job.

**Cause.** `Deeds` asked for two disks, whatever `copies` was.

**Fix.** A deed needs the job's `copies`, by [the one count](../one-count.md). Otherwise `submit` and done wait, a done job is `repairing`, and health warns.

**Cost.** With `copies = 3`, `submit` exits 1 unless three disks take the deed.
