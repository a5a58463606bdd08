# ocean-24: a rotated pole that moves nothing scrambles the row at the true one

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_a_pole_that_moves_nothing_keeps_the_winds_at_the_true_one`
- Found by: a developer, trying to break the fix of ocean-11

**How it showed.** A grid that reached 90° N, and named a pole at 90° N, gave paths that were 110 km wrong.

**Cause.** The cosine of 90° is not quite 0, and at the pole that rounding outweighed the points' own longitudes, which say which way east is.

**Fix.** Where both poles are true ones, the tilt is taken as exactly 0.

**Cost.** Other bits in that row's cells.
