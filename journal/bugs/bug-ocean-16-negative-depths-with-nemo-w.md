# ocean-16: negative depths turn NEMO's w round

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_ocean_files.py::test_negative_depths_are_refused_beside_an_unnamed_w`
- Found by: the independent review of meshes in 0.4.0

**How it showed.** From -50, an upward current took a particle to -75.9.

**Cause.** Negative depths were refused only beside a w that says which way it points.

**Fix.** NEMO's unnamed w goes through the same check as an upward one.

**Cost.** None.
