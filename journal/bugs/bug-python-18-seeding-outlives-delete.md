# python-18: a Python `seed` keeps every thread after `delete`

- Class: hang or crash
- State: fixed
- Test: `tests/system/test_python_processes.py::test_a_slow_seed_keeps_no_other_job_waiting`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** With a slow `seed` and a million particles, every stepping thread stayed busy after `delete`, and no other job moved.

**Cause.** A shard is seeded in one call, and only C++ workers could be interrupted.

**Fix.** Seeding asks before each particle whether the job has stopped. A single call is bounded by the limit on operations, and job-file.md
now says that this, and not `step_seconds_max`, applies to Python.

**Cost.** None.

**Review.** An independent review tried a slow `seed` of a job that is not deleted, and found python-33.
