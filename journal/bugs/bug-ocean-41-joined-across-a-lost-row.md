# ocean-41: a region that lacks the row on its fold is joined across the gap

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_seams.py::test_a_region_that_lacks_the_row_on_its_fold_is_not_joined`
- Found by: an independent tester

**How it showed.** In an A-grid cut from ORCA2 without its last row, particles crossed the gap on currents that were interpolated over it. Without the cut in columns, they ended there as `left_domain`.

**Cause.** Caused by the fix of ocean-38. Four pairs of points that were a cell apart made an open fold. A gap of two cells narrows to that near ORCA2's pole.

**Fix.** It is no open fold if most of the pairs that face each other are over one and a half cells apart, which is a whole grid's limit too. Cuts of the real ORCA2 and eORCA1, with and without their last rows, now lose as many particles as the whole grids.

**Cost.** Particles end at such a gap. A C-grid with one is traced up to it, as a whole one is, where it may have been refused.
