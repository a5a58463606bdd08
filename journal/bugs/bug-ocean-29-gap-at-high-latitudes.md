# ocean-29: at high latitudes, a gap in a C-grid's longitudes is still one cell

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_a_gap_in_the_longitudes_is_no_cell_in_the_far_north`
- Found by: a developer, trying to break the fix of ocean-15

**How it showed.** With files that had 0-100 and 130-199 E, a particle at 67 N was traced to 119 E, with exit 0. A rectilinear A-grid with that gap is refused.

**Cause.** The 20° that make a gap were measured as an arc, which shrinks with the latitude.

**Fix.** A side that runs along a parallel is measured in degrees of longitude.

**Cost.** None.
