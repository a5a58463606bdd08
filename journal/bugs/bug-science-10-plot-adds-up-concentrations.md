# science-10: `plot` adds up the times and layers of a grid named "concentration"

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_plot.py::test_what_is_drawn_of_a_grid_does_not_depend_on_its_name`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** The map showed ten times the concentration, or three times the footprint.

**Cause.** Plain sums were told by the variable having the grid's name.

**Fix.** The variable's `cell_methods` and `long_name` decide, which exports of 0.4.0 have too.

**Cost.** None.

**Review.** An independent review tried four names with each quantity, whole and as a summary; no picture depended on the name.
