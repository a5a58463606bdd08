# client-10: a ring grid's levels lie under its ground

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_doubtful_winds.py::test_levels_under_the_ground_of_a_ring_grid`
- Found by: an independent test (client)

**How it showed.** Heights above the ground were traced as altitudes.

**Cause.** The check read slabs, whose cells are in no common order on rings, and so skipped them.

**Fix.** The audit compares five runs of cells as the files have them. GRIB is not checked.

**Cost.** Such files are newly refused.
