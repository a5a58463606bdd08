# reader-02: a job's Dataset denies its NaN

- Class: other promise
- State: fixed
- Test: `tests/system/test_recorded_names.py`, `test_a_clusters_result_does_not_deny_its_nan`
- Found by: an independent test (reader)

**How it showed.** `job.dataset()` listed a variable with NaN in `tidewright_without_nan`, so going on from it was refused.

**Cause.** The attribute came from an export of trajectory 0.

**Fix.** A lazy Dataset has no such attribute. `tw.trace` works it out for one that it loads.

**Cost.** NaN that a user adds to a lazy Dataset is not noticed on going on.
