# reader-09: means of CAM and POP are traced half a period late

- Class: wrong answer
- State: open
- Test: `tests/bugs/reader-09-cams-means-are-traced-half-a-period-late.py`, expected to fail
- Found by: an independent test (reader)

**How it showed.** CAM and POP label a mean with the end of its period, and say so in `time_bnds` and `cell_methods`. The same daily means, with the same bounds,
give paths 104 km apart after a day, by whether `time` is their middle or their end. Monthly means are 15 days late.

Promises: P93, P92 (docs/wind-files.md: "A snapshot is dated by when it is valid"). That page dates a mean by its end only for GRIB.

**Cause.** src/dataset/cf/times.cpp, add_means(), reads the bounds only to judge gaps.

**Fix.** None yet. The plan is to gather every sign for each decision, and refuse the file if they conflict.
