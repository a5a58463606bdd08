# python-29: an interrupt during `tw.trace`'s submit leaves the job running

- Class: other promise
- State: fixed
- Test: `tests/system/test_python_processes.py::test_an_interrupt_just_as_the_job_has_become_durable_cancels_it`
- Found by: an independent review, by reading

**How it showed.** An independent review suspected it, and the test shows it.

**Cause.** The job was durable before its id was known, so nothing cancelled it.

**Fix.** On an interrupt, `tw.trace` waits up to 10 s for the id, and cancels the job. A submit that takes longer still is ended, and may
have taken effect, as any other that is killed.

**Cost.** An interrupt during a slow submit takes up to 10 s. A second one ends that.
