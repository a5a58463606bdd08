# air-06: a column was clean once its particles had left by the top

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_unknown_air.py`, `test_a_column_is_unknown_once_a_particle_has_left_by_the_top`
- Found by: an independent test of 0.16.0

**How it showed.** Under `top_and_bottom = "leave"`, a plume rose through the top level, and the sounding over it read 0. So did a grid without layers.

**Cause.** Samples counted only `missing_data`, and an axis without edges was taken never to overhang.

**Fix.** Samples ask `Losses`. The last record tells whether a particle may have left by the top; then the member's columns, and the empty cells of a grid without layers, are NaN.

**Cost.** Under `"leave"`, those exports read the records' values too.
