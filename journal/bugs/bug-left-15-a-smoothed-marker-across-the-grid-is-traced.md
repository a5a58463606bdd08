# left-15: a smoothed marker across the whole grid is traced

- Class: wrong answer
- State: open
- Test: `tests/bugs/left-15-a-smoothed-marker-across-the-grid-is-traced.py`
- Found by: a test of what the fix of [intake-01](bug-intake-01-an-interpolated-marker-passes-for-a-jet.md) leaves

**How it showed.** A strip of land, one cell wide, crossed the whole grid and held an undeclared -999. After smoothing it was traced as a current, and a particle ended 332 km off, against P93. Interpolated to a finer grid, it is refused.

**Cause.** The audit (src/dataset/audit/values.cpp) knows a spit from a jet by its abrupt end, and this strip has none.

**Why it stays open.** The smoothed strip has the very bytes of a straight jet of 500 m/s between flanks of 250, and jets of that speed are sound input (sixth-10). One sign was weighed and not built: smoothing keeps the sum across the strip near -999. But any jet of a certain width has that sum, and regridding changes it, so it would be one more guess from values.
