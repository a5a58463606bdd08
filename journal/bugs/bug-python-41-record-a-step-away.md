# python-41: `Job.dataset(time=)` also gives records that are a step away

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_results.py::test_a_moment_selects_no_record_that_is_a_step_away`
- Found by: a developer, following a lead of the review of the Python package

**How it showed.** With records every 30 days and steps of 1 s, a particle's release at 00:00:01 was given for 00:00:00.

**Cause.** The slack for rounding was a millionth of the recording interval, however long that was.

**Fix.** That part of it is half a millisecond at most.

**Cost.** None.
