# fourteenth-08: a jet beside missing values is taken for a spit

- Class: other promise
- State: fixed
- Test: `tests/system/test_faint_signs.py`, `test_a_jet_that_runs_into_missing_values`
- Found by: an independent test (fourteenth)

**How it showed.** A narrow jet of 460 m/s from west to east was refused as an undeclared marker, once it ran into a corner of the grid that was declared missing. Before the fix of eleventh-02 it was traced.

Promises: P93.

**Cause.** `is_spit()` in src/dataset/audit/values.cpp takes the edge of what is missing for a steep end, and not for an edge of the plane.

**Fix.** What is missing counts as one more edge of the plane.

**Cost.** A marker's strip from an edge to declared missing values passes, as one across the grid does (left-15).
