# science-44: a surface pressure in the wrong form is taken at its word

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_levels.py::test_an_absurd_surface_pressure_is_refused`
- Found by: an independent tester, as a lead

**How it showed.** A logarithm of hPa gave a ground at 1000 Pa, and a logarithm that was still called `sp` gave one at 11 Pa. Particles ended as `missing_data`. Values in Pa that were labelled hPa put the ground at 100 atmospheres. None was refused as a field.

**Cause.** Nothing asked whether the values could be a surface pressure.

**Fix.** `submit` samples the first member's surface pressure at the start of the run. If it has positive values, and none is between 100 and 2000 hPa, the job is refused. Later snapshots are not sampled.

**Cost.** One more small read. A job for another planet must give its `radius`, even on a flat grid, and is then not checked.
