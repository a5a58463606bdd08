# field-14: axes named unlike their dimensions

- Class: other promise
- State: fixed
- Test: `tests/system/test_signs_in_conflict.py`, `test_axes_in_degrees_are_found_beside_counts_and_under_other_names`
- Found by: an independent test (field)

**How it showed.** `lon(longitude)` was not found unless the wind named it.

**Cause.** Only attached arrays could be axes.

**Fix.** A dimension with no measure of its own takes the only array along it in degrees east or north.

**Cost.** None.
