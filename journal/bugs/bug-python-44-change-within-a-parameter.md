# python-44: a change within a parameter stays for later runs

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_change_within_a_parameter_leaves_the_callers_own_alone`
- Found by: a developer, attacking the fix of python-02

**How it showed.** After a run with `changes={"physics.parameters.rates.decay": 5}`, a run with the same `parameters` and no changes used 5
too.

**Cause.** A parameter may be any object, so it is not copied, and the change was made in the caller's own dict.

**Fix.** Each dict on the way to a changed key is copied.

**Cost.** None.
