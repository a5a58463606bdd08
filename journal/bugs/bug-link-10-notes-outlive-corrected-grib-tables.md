# link-10: notes outlive corrected GRIB tables

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_short_cuts.py::test_corrected_grib_tables_count_at_once`
- Found by: an independent test of 0.16.0

**How it showed.** After a table's units were corrected, the wind was still 100 times too slow.

**Cause.** A note on a GRIB file depends on ecCodes's tables, and was named only by their path.

**Fix.** GRIB files are no longer noted.

**Cost.** A repeated `submit` on GRIB takes as long as the first.
