# wind-27: a C-grid's u and v at different depths

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_a_c_grids_currents_at_two_depths`
- Found by: an independent test (wind)

**How it showed.** u of 5 m was traced with v of 500 m.

**Cause.** Scalar levels were compared only on A-grids.

**Fix.** The audit compares them on every grid.

**Cost.** Such files are refused.
