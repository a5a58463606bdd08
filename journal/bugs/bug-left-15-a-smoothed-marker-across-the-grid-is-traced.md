# left-15: a smoothed marker across the whole grid is traced

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_judged_values.py::test_a_smoothed_strip_of_marks_across_the_grid_is_refused`
- Found by: a test of what the fix of [intake-01](bug-intake-01-an-interpolated-marker-passes-for-a-jet.md) leaves

**How it showed.** A strip of land, one cell wide, crossed the whole grid and held an undeclared -999. After smoothing it was traced as a current, and a particle ended 332 km off, against P93. Interpolated to a finer grid, it is refused.

**Cause.** The audit (src/dataset/audit/values.cpp) knows a spit from a jet by its abrupt end, and this strip has none.

**Fix.** The strip has the bytes of a jet of 500 m/s, so such a jet now needs [a declaration, `fastest`](../judging-values.md).
