# spec-04: a staggered regular grid is half a cell off

- Class: wrong answer
- State: open
- Test: `tests/bugs/spec-04-staggered-regular-grib-is-half-a-cell-off.py`, expected to fail
- Found by: an independent test (spec)

**How it showed.** A GRIB 2 grid of longitudes and latitudes whose points are offset by half a cell (WMO flag table 3.4, bits 5 to 7) is traced without the offset.

The same flags on a Lambert, polar or rotated grid are refused as "staggered".

Promises: P93, P322.

**Cause.** src/dataset/grib/eccodes_tasks.cpp, read_grid() looks at those bits only `if (is_map || is_rotated)`.

**Fix.** None yet. The plan is to allow only listed values of each code that bears on place, time or meaning.
