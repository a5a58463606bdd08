# ocean-30: two gaps in an axis hide each other

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_files_refused.py::test_a_globe_that_is_not_what_it_seems`
- Found by: a developer, trying to break the fix of ocean-15

**How it showed.** A rectilinear file with the longitudes 0-11, 100-111 and 348-359 was traced with exit 0, with the wind interpolated across the gaps. With one gap it is refused.

**Cause.** The widest cell was compared only with the second widest.

**Fix.** A cell of 20° or more is also a gap if it is ten times as wide as both its neighbours.

**Cost.** Such a file is refused even if no particle reaches a gap, as one with a single gap is.
