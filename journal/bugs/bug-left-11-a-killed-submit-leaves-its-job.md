# left-11: a killed `submit` leaves its job

- Class: other promise
- State: fixed
- Test: `tests/system/test_submit_keys.py`, and `tests/unit/control/keys_test.cpp`
- Found by: a test of what the fix of [sim-07](bug-sim-07-a-submit-that-is-tried-again-leaves-two-jobs.md) leaves

**How it showed.** `submit` was killed while it waited for slow disks, before it had printed an id. Run again, it made a second job, and both were traced. Nothing is lost or wrong, and no numbered promise covers it.

**Cause.** Only the client withdraws a job that was never confirmed.

**Why it needs a declaration.** A client that is killed just before it prints the id has sent the same messages as one that is killed just after, whose job must be kept. And a retry has the bytes of a second job that is meant.

**Fix.** `submit --key` finds the job that has the key. Without a key there are still two, which docs/on-trust.md says. See [the decision](../ends-without-guesses.md).
