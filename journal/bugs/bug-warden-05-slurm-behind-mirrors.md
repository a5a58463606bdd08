# warden-05: Slurm never resumes a wind behind mirrors

- Class: other promise
- State: fixed
- Test: `tests/system/test_odd_answers.py::test_mirrors_that_agree_give_one_fingerprint`
- Found by: an independent test (warden)

**How it showed.** Each allocation that was sent to another mirror traced the job from its start.

**Cause.** The fix of cloud-20 put the final URL into the edition, and so into the job's fingerprint.

**Fix.** It is left out if there is a time, and a strong ETag that is no mere count.

**Cost.** Mirrors that differ in their times still start anew.
