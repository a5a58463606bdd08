# science-35: a grid by a recorded `z` has the units of the field's levels

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_export_safety.py::test_a_grid_by_a_recorded_z_has_that_variables_units`
- Found by: a developer, trying to break the fix of science-09

**How it showed.** A physics recorded its height in metres as `z`. The layers of a grid with `vertical = "z"` were labelled hPa, and concentrations were worked out as if they were.

**Cause.** The name `z` was taken to mean the position, whatever units it was recorded in.

**Fix.** The grid takes the recorded variable's units, and the axis's only if it has none.

**Cost.** None.
