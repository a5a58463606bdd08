# spec-02: a map with a signed western longitude is misplaced

- Class: wrong answer
- State: open
- Test: `tests/bugs/spec-02-grib-map-with-a-western-longitude-is-misplaced.py`, expected to fail
- Found by: an independent test (spec)

**How it showed.** A GRIB 2 map gives a western longitude with the sign bit, as GRIB 1 does. The whole map is silently put elsewhere.

The WMO asks for 0 to 360, but some writers do this, and on a regular grid it is read rightly. In the templates of Lambert, polar
and rotated grids ecCodes reads the number as unsigned, so -8 comes as 2155.48, which is then wrapped to -4.52.

Promises: P93, P187.

**Cause.** src/dataset/grib/eccodes_tasks.cpp, read_map() and read_pole() never ask whether an angle is in range, and std::remainder hides it.

**Fix.** None yet. The plan is to allow only listed values of each code that bears on place, time or meaning.
