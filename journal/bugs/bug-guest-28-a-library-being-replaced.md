# guest-28: a sound file is called damaged while a library is being replaced

- Class: other promise
- State: fixed
- Test: `tests/system/test_installation.py::test_a_job_waits_while_a_library_is_being_replaced`
- Found by: a developer, following a lead about upgrades

**How it showed.** While a shared library was empty or half written, a job failed for good, mostly because its wind file "crashes the
library that reads it".

**Cause.** Any death of the process that reads files was laid to the file, and a library that could not be loaded was a final error.

**Fix.** That process says when it is loading code. Its death meanwhile, or a missing library, is an error that passes.

**Cost.** A job whose node lacks a library for good is paused, with that reason, where it used to fail.
