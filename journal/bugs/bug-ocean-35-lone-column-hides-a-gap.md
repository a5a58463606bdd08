# ocean-35: a lone column hides a gap in an axis

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_refused.py::test_a_lone_column_hides_no_gap`
- Found by: an independent tester of the fixes to meshes

**How it showed.** The longitudes 0-100, 150, 200-239, and 50, 90-100, 150, were interpolated across, with exit 0.

**Cause.** ocean-30 asked that a gap be ten times as wide as both its neighbours, and passed over the end cells.

**Fix.** One neighbour is enough, if on the other side the axis ends, or is fine again within two cells. Three wide cells in a row, or two at an end, are a coarse part of the grid, as they were.

**Cost.** Such a file is refused even if no particle reaches a gap, as one with a single gap is.

**Review.** An independent tester found that the fix refused the latitudes -90, -70 to 70, 90, which 0.5.0 traced. Poles that were added to a grid are sound. A cell at a pole is again a gap only if it is ten times as wide as every other. Test: `test_poles_may_be_added_to_a_grid`.
