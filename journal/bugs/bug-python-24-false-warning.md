# python-24: parameters that are used draw a warning that they are not

- Class: other promise
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_parameter_of_a_job_file_is_used_as_given_and_draws_no_warning`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** Every parameter of a `.py` physics in a job file drew "the physics did not ask for".

**Cause.** They are compiled into the program, so it never asks.

**Fix.** The check is left to the compiler, which refuses a parameter that no function takes.

**Cost.** None.
