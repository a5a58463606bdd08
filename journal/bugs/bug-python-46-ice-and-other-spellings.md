# python-46: the drift of ice is still taken for a current in `meters per second`

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_a_current_of_unknown_name_is_seen_however_its_units_are_spelt`
- Found by: a developer, attacking the fix of python-30

**How it showed.** With currents of unknown names in `meters per second`, `M/S`, `m s^{-1}` or `knots`, the sea ice's velocity was traced.

**Cause.** The fix of python-30 knew a speed only by `/s` or `s-1`.

**Fix.** It knows these spellings too.

**Cost.** None.
