# ocean-33: blank points at an open fold leave the rest of it open

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_seams.py::test_blank_points_leave_the_rest_of_an_open_fold_joined`
- Found by: an independent tester of the fixes to meshes

**How it showed.** Where the rows stop short of a tripolar fold, and much of one side of the last row had no points, particles ended early even where both sides had them.

**Cause.** Probes that faced blank points found nothing near, and counted against a fold.

**Fix.** If the last row has blanks, the probes that find a near point say how the halves match, and that is checked on every pair of points. The blank points themselves have no copy at an open fold, so their cells are still no cells.

**Cost.** A C-grid with such a fold is refused, as one without the blanks is.
