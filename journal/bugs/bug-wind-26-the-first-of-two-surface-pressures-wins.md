# wind-26: the first of two surface pressures wins

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_field_audit.py`, `test_the_surface_pressure_is_that_of_the_winds_own_file`
- Found by: an independent test (wind)

**How it showed.** The answer depended on the files' names.

**Cause.** Repeated snapshots were dropped in the order of the files.

**Fix.** The one beside the wind is used, or else beside another variable of the job.

**Cost.** Two that lie beside none are refused, as any doubled snapshot is.
