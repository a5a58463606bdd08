# sixth-04: altitudes are taken for heights above the ground

- Class: other promise
- State: fixed
- Test: `tests/system/test_doubtful_winds.py::test_altitudes_over_hills_are_traced`
- Found by: an independent test (sixth)

**How it showed.** Altitudes whose comment mentioned the ground were refused over hills, and a `height a.s.l.` was exported as a height above the ground.

**Cause.** The check of slopes did not ask for the levels' datum, and `datum_of()` knew neither `a.s.l.` nor comments.

**Fix.** The check passes levels whose datum is the sea. A `height` has that datum if its comment says so, and does not speak of the ground or of adding to it.

**Cost.** None.
