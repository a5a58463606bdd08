# audit-03: one node without ecCodes's tables fails jobs on GRIB

- Class: other promise
- State: open
- Test: `tests/bugs/audit-03-one-node-without-grib-tables-fails-every-grib-job.py`
- Found by: an independent test (audit)

**How it showed.** One of four nodes had the library, but not its folder of definitions. A sound job failed for good as soon as that node was to read its wind, against P13 and P157.
The reason blamed the file: "is damaged: it crashes the library that reads it; fetch it again". Real ERA5 files in both editions of GRIB did the same.

**Cause.** ecCodes ends its process if it cannot read its definitions. `helper::run` (src/dataset/helper.cpp) excuses only a helper that is loading a library, and takes any two other crashes for the file's.
