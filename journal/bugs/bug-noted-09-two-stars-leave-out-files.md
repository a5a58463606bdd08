# noted-09: `**.nc` leaves out files in silence

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_short_cuts.py::test_two_stars_never_leave_files_out`
- Found by: an independent test of 0.16.0

**How it showed.** The vertical wind lay in a folder below, and the particle stayed on its level.

**Cause.** Only `**/` was checked, before braces were expanded, to a depth of six, and only for winds.

**Fix.** Every `**` of every alternative is checked, as deep as the folders go, for winds, meshes and flux maps alike.
