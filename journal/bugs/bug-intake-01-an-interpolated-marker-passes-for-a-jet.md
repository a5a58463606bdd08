# intake-01: an interpolated marker passes for a jet

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_a_spits_mark_that_was_interpolated`
- Found by: an independent test (intake)

**How it showed.** A spit of land, one cell wide and three or more long, held an undeclared -999. After interpolation to a grid twice as fine, or smoothing, it was traced as a current of 500 to 750 m/s, and a particle ended 250 to 330 km off. An islet is refused.

Promises: P93.

**Cause.** `is_jet()` in src/dataset/audit/values.cpp, from the fix of sixth-10, acquits any peak under 1,500 m/s that has flanks and goes on for three rows.

**Fix.** The fast region round the peak is followed. A jet crosses the plane or dies away. A region that reaches at most one edge, and has four fifths of its peak two rows from its end, is refused.

**Cost.** A strip that crosses the whole of a slab's plane has the values of a jet, and passes.
