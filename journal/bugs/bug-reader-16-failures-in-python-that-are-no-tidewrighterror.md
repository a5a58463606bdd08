# reader-16: failures in Python that are no TidewrightError

- Class: other promise
- State: fixed
- Test: `tests/system/test_odd_arguments.py`, `test_python_reads_a_job_file_as_the_commands_do`
- Found by: an independent test (reader)

**How it showed.** A list as `reference`'s ids, a wind file in `open_dataset`, a job file in Latin-1 and a scalar date with a zone raised other exceptions.

**Cause.** They were not checked.

**Fix.** The first three raise `BadInput`. The date is written in UTC.

**Cost.** None.
