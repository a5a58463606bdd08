# custody-04: `verify` promises a repair that cannot be made

- Class: other promise
- State: fixed
- Test: `tests/system/test_storage.py`, `test_verify_promises_no_repair_that_cannot_be_made`
- Found by: an independent test (lead)

**How it showed.** It said "the cluster makes them again by itself" of a job whose wind was gone, and of one of another version.

**Cause.** The words were fixed.

**Fix.** It says so if the version or lost seeds rule a repair out. Otherwise it says what a repair needs, and gives the job's reason.

**Cost.** One more question, when `verify` fails.
