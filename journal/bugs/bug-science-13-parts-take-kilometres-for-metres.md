# science-13: `tw.atmosphere` takes kilometres for metres

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_well_mixed_columns.py::test_a_users_physics_cannot_take_kilometres_for_metres`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** On levels in km, diffusion was a thousand times too wide. A `blh` in km turned the boundary layer off.

**Cause.** Units were checked only for the built-in physics' name.

**Fix.** The field checks an axis or a variable when a part first needs it in metres, in Python and C++ alike, and fails the job with the remedy. Which axes a physics diffuses along is known only then.

**Cost.** A comparison of names in each step that reads a ceiling; not measured.
