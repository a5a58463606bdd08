# durable-44: a job's long name is cut within a character

- Class: other promise
- State: fixed
- Test: `tests/system/test_job_life.py::test_a_long_name_is_cut_between_characters`
- Found by: an independent tester of the core

**How it showed.** `status` printed invalid UTF-8.

**Cause.** The name was cut at 200 bytes.

**Fix.** It is cut before the character that would not fit.

**Cost.** None.
