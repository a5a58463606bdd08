# ocean-26: a last row that nearly repeats the first leaves a slit

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_seams.py::test_a_last_row_that_nearly_repeats_the_first_leaves_no_slit`
- Found by: a developer, trying to break the fix of ocean-09

**How it showed.** Where a ring's last row missed its first by 1.5% of a cell, places between them were in no cell.

**Cause.** The rows counted as the same within 2% of a cell, but were not made so.

**Fix.** They are made to meet exactly, as a fold's halves are. Since ocean-32, the repeat is dropped instead.

**Cost.** Other bits beside such a seam.
