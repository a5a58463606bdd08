# third-04: an undeclared marker that was interpolated is traced as wind

- Class: wrong answer
- State: open
- Test: `tests/bugs/third-04-an-interpolated-marker-is-traced-as-wind.py`, expected to fail
- Found by: an independent test (third)

**How it showed.** An undeclared marker of -9999 m/s is refused. But after `interp` or `coarsen` the coast has values in between, and then it is traced as a wind.

Promise: P93.

**Cause.** src/dataset/audit/values.cpp, stands_out(): one value of over half its size acquits the marker, however many values are exactly -9999.

**Fix.** None yet. The plan is to refuse impossible speeds, whether or not they stand out.
