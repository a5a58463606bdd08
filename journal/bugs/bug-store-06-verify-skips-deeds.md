# store-06: `verify` passes with every deed ruined

- Class: wrong answer
- State: fixed
- Test: `tests/sim/stories/rereading_test.cpp`, `Rereading.VerifyFailsUntilRottenSeedsAndDeedsAreMadeAgain`
- Found by: an independent test (store)

**How it showed.** etcd was lost, `verify` exited 0, and `move` then lost the done job.

**Cause.** Holders reread their deeds, but never told the outcome.

**Fix.** They are asked for the deed as it lies on the device, and `verify` demands the job's copies of it. Without a coordinator, `status` counts deeds too.

**Cost.** One more request to each holder.
