# ocean-20: rough points open a fold

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_seams.py::test_rough_points_at_a_fold`
- Found by: a developer, following a lead of the review of meshes

**How it showed.** With the last rows' points off by a twentieth of a cell, particles on an A-grid ended as `left_domain` at the fold. A C-grid was refused.

**Cause.** A fold counted as closed only if its halves met within 2% of a cell. Otherwise it was taken for one that lacks a row.

**Fix.** The halves may miss by a quarter of a cell, and are then made to meet. Rows that stop short of a fold are a whole cell apart, so the two cannot be confused.

**Cost.** Other bits on meshes whose halves miss by over 2% of a cell.
