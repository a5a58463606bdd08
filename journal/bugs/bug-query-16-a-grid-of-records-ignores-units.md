# query-16: a grid of records ignores units

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_recorded_names.py`, `test_a_grid_of_records_does_not_take_a_z_in_other_units_for_the_position`
- Found by: an independent test (query)

**How it showed.** A `z` recorded in Pa was binned into layers labelled hPa.

**Cause.** The position was found by its name alone.

**Fix.** Grids and exports both ask `has_units_of_axis()`.

**Cost.** Such a grid needs `vertical = "z"`.
