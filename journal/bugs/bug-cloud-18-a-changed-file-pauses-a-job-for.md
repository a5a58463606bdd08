# cloud-18: a changed file pauses a job for ever

- Class: hang
- State: fixed
- Test: `tests/system/test_odd_answers.py::test_a_change_that_lasts_fails_the_job_however_it_is_served`
- Found by: an independent test (cloud)

**How it showed.** The file was kept under another name, or was emptied on a server without ranges.

**Cause.** Another size behind a redirect always counted as an excuse, and an empty answer was never vetted.

**Fix.** The pin notes whether `submit` was redirected to another name too. If so, a change fails the job after 30 seconds. Behind a redirect that `submit` did not see, the job still pauses and says why. Empty answers are vetted.

**Cost.** Two bits of a web object's edition.
