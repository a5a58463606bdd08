# science-09: an export labels a recorded wind with the wrong units

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_export_safety.py::test_a_variable_is_not_labelled_with_units_that_it_is_not_in`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** A `w` in hPa/s was labelled `Pa s-1`.

**Cause.** A variable with no units got those of the field's variable of that name, though `wind` and `surface_pressure` convert them.

**Fix.** Units are borrowed only from a variable that is never converted. A recorded `z` or `x` in units of its own no longer gets the axis's.

**Cost.** None.
