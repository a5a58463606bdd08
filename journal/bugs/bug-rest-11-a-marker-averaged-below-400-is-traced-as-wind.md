# rest-11: a lone undeclared marker that averaging has brought under 400 m/s is traced as wind

- Class: wrong answer
- State: open
- Test: `tests/bugs/rest-11-a-marker-averaged-below-400-is-traced-as-wind.py`, expected to fail
- Found by: an independent test (rest)

**How it showed.** An islet of one point holds an undeclared marker of -999 m/s, and the file is refused. After `coarsen` over three points by three it is
-102 m/s, and is traced as a wind. on-trust.md admits it.

Promise: P93.

**Cause.** src/dataset/audit/values.cpp takes a lone peak for a marker only above 400 m/s (third-04).

**Fix.** None yet. The plan is to leave it, unless a sign is found that no sound wind has.
