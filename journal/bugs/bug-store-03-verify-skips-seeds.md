# store-03: `verify` passes with every copy of the seeds ruined

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/rereading_test.cpp`, `Rereading.VerifyFailsUntilRottenSeedsAndDeedsAreMadeAgain`
- Found by: an independent test (store)

**How it showed.** `verify` exited 0. The chunks were then lost, and the job could not be traced again.

**Cause.** It asked only for keys under the job's own id.

**Fix.** It rereads the seeds too, of any job that this version could trace again. A done job whose seeds have too few copies is `repairing`, and health warns if they have none.

**Cost.** `verify` reads every copy of the seeds, and exits 1 for good if a piece is lost.
