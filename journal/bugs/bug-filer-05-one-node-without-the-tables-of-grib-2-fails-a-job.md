# filer-05: one node without the tables of GRIB 2 fails a job

- Class: other promise
- State: fixed
- Test: `tests/system/test_doubtful_winds.py`, `test_a_machine_without_grib_tables_does_not_blame_the_file`
- Found by: an independent test of 0.13.0's last fixes, and repeated by another (filer)

**How it showed.** One of four nodes had ecCodes's tables, but for their folder `grib2`. A job on a sound file of GRIB 2 failed for good, and the file was called damaged, against P13 and P157.

**Cause.** `require_tables()` (src/dataset/grib/eccodes_tasks.cpp), the fix of [audit-03](bug-audit-03-one-node-without-grib-tables-fails-every-grib-job.md), looks only for `boot.def`.

**Fix.** It looks for the `boot.def` of each edition too, in any folder of the path. The script, on four nodes, then passed.
