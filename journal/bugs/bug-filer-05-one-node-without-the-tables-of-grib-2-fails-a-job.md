# filer-05: one node without the tables of GRIB 2 fails a job

- Class: other promise
- State: open
- Test: `tests/bugs/filer-05-one-node-without-the-tables-of-grib-2-fails-a-job.py`
- Found by: an independent test of 0.13.0's last fixes, and repeated by another (filer)

**How it showed.** One of four nodes had ecCodes's tables, but for their folder `grib2`. A job on a sound file of GRIB 2 failed for good, and the file was called damaged, against P13 and P157.

**Cause.** `require_tables()` (src/dataset/grib/eccodes_tasks.cpp), the fix of [audit-03](bug-audit-03-one-node-without-grib-tables-fails-every-grib-job.md), looks only for `boot.def`.

**Why it is open.** It was found after the last fixes of 0.13.0, and none was tried.
