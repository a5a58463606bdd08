# python-30: the drift of ice or waves is taken for a current of unknown name

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_the_drift_of_ice_is_not_taken_for_a_current_of_unknown_name`
- Found by: an independent review, by reading

**How it showed.** An independent review suspected it, and the test shows it.

**Cause.** The patterns for standard names also match sea ice, Stokes drift and tendencies.

**Fix.** If they match one of those, and the field has speeds with no standard name, `wind` must be given.

**Cost.** None.
