# audit-03: one node without ecCodes's tables fails jobs on GRIB

- Class: other promise
- State: fixed
- Test: `tests/system/test_doubtful_winds.py`, `test_a_machine_without_grib_tables_does_not_blame_the_file` and `test_a_node_without_grib_tables_leaves_the_job_to_the_others`
- Found by: an independent test (audit)

**How it showed.** One of four nodes had the library, but not its folder of definitions. A sound job failed for good as soon as that node was to read its wind, against P13 and P157.
The reason blamed the file: "is damaged: it crashes the library that reads it; fetch it again". Real ERA5 files in both editions of GRIB did the same.

**Cause.** ecCodes ends its process if it cannot read its definitions. `helper::run` (src/dataset/helper.cpp) excuses only a helper that is loading a library, and takes any two other crashes for the file's.

**Fix.** A helper checks that it can read `boot.def` on ecCodes's own path before its first message, and again before it calls a message damaged. If not, it reports a missing library, and the node leaves the job to the others. If the tables go while a helper runs and it crashes, its replacement makes the check.

**Cost.** One small read for each helper. Tables that lack only some other file are not noticed.
