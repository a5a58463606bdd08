# rest-11: a lone undeclared marker that averaging has brought under 400 m/s is traced as wind

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_faint_signs.py::test_an_islets_mark_that_was_smoothed`
- Found by: an independent test (rest)

**How it showed.** An islet of one point holds an undeclared marker of -999 m/s, and the file is refused. After `coarsen` over three points by three it is
-102 m/s, and is traced as a wind. on-trust.md admits it.

Promise: P93.

**Cause.** src/dataset/audit/values.cpp takes a lone peak for a marker only above 400 m/s (third-04).

**Fix.** A value over 90 m/s is refused if it lies 90 m/s beyond all its neighbours, four times their spread, and ten times the slab's usual difference. No resolved flow does that.
Under 90 m/s the value is one that weather has, and so no rule by size can be complete.

**Cost.** One more pass over each slab of wind. A made-up wind on the Earth with such a spike is refused.

**The rest.** The same leap is now sought round a spot of three points by three, and [`fastest`](../judging-values.md) refuses all over 250 m/s. A marker that was smoothed into a gentle hill under that bound has the bytes of a storm. It is on trust, and a lower `fastest` closes it.
