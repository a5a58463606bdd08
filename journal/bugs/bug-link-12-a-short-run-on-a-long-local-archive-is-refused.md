# link-12: a short run on a long local archive is refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_short_cuts.py::test_a_short_run_on_an_archive_whose_names_would_not_fit_into_a_job`
- Found by: an independent test of 0.16.0

**How it showed.** Two hours of twelve years' hourly files made a job of over 6 MiB.

**Cause.** The job listed every file that it left out, so that no export would replace one.

**Fix.** It lists 3 MiB of names at most, and knows the others by their series. The finder's script left the distant files empty, which is now refused, so the test has real ones under long names.
