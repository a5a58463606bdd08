# link-07: a repeat with its key was refused

- Class: other promise
- State: fixed
- Test: `tests/system/test_submit_keys.py::test_a_repeat_may_have_functions_and_objects_as_parameters`
- Found by: an independent test of 0.16.0

**How it showed.** A Python script with a function or an object as a parameter was run again, and was told that its job differed.

**Cause.** The job's text had the value's address.

**Fix.** `described()` leaves addresses out, and sorts sets. Values that differ still show in the compiled physics.

**Cost.** None.
