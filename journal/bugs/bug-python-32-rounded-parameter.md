# python-32: a job file's whole parameter above 2^53 is rounded

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_parameter_of_a_job_file_is_used_as_given_and_draws_no_warning`
- Found by: the work on 0.5.0; it was not recorded whether by a developer or a review

**How it showed.** A parameter of 2^60 + 1 reached the physics as 2^60.

**Cause.** A job's numbers are doubles.

**Fix.** A whole number that a double cannot hold is refused.

**Cost.** None.
