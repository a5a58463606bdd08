# intake-01: an interpolated marker passes for a jet

- Class: wrong answer
- State: open
- Test: `tests/bugs/intake-01-an-interpolated-marker-passes-for-a-jet.py`, expected to fail
- Found by: an independent test (intake)

**How it showed.** A spit of land, one cell wide and three or more long, held an undeclared -999. After interpolation to a grid twice as fine, or smoothing, it was traced as a current of 500 to 750 m/s, and a particle ended 250 to 330 km off. An islet is refused.

Promises: P93.

**Cause.** `is_jet()` in src/dataset/audit/values.cpp, from the fix of sixth-10, acquits any peak under 1,500 m/s that has flanks and goes on for three rows.
