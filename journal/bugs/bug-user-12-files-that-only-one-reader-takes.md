# user-12: files that only one reader takes

- Class: other promise
- State: fixed
- Test: `tests/system/test_odd_arguments.py`, `test_python_reads_a_job_file_as_the_commands_do`
- Found by: an independent test (user)

**How it showed.** Python refused a job file with a byte order mark. Tables of receptors refused dates that seed files take.

**Cause.** Each had a reader of its own.

**Fix.** Python skips the mark. Both tables use `time_in()`, which `test_seed_meanings.py` tests.

**Cost.** None.
