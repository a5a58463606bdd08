# heights-03: heights above the ground, and depths, pass for altitudes

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_heights_in_doubt.py::test_the_ground_shows_that_heights_are_above_it`
- Found by: an independent review

**Closed** before any release. More words are heeded, in every file. Five rows of the lowest model level are also compared with the ground, except on ring grids.

**How it showed.** A "height above surface" in `level_heights` ended 18 km out after two hours.

**Cause.** Four phrases were known, and only the first file was asked.
