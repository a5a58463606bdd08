# reader-04: ICON's heights of another vertical grid

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_icons_heights_of_another_run`
- Found by: an independent test (reader)

**How it showed.** Particles were over 1 km off in z.

**Cause.** Nothing tied the file of constants to the winds.

**Fix.** `uuidOfVGrid` must agree, and the wind's own `z_mc` must lie midway between the half levels.

**Cost.** Such pairs of files are refused.
