# rest-07: an export may replace the file that a job's seed arrays came from, if they no longer name it, as after `.values`

- Class: lost data
- State: fixed
- Test: `tests/system/test_inputs_kept.py`, `test_nor_the_file_that_arrays_have_forgotten`; `tests/system/test_golden.py`, `test_an_old_jobs_export_spares_what_its_arrays_may_have_come_from`
- Found by: an independent test (rest)

**How it showed.** A job's seeds are arrays that came from a NetCDF file. An export of the job to that file's name replaces it, if the arrays had forgotten
their file, as after `.values` or arithmetic.

Promises: P63, and exports.md: "never one of the job's own inputs".

**Cause.** the job's `inputs` has only the files that xarray still names, and an export may replace any other file (fourth-02).

**Fix.** A job that Python gave arrays, seeds or releases says so, with `unnamed_inputs`. No export of it replaces NetCDF, GRIB or Parquet data that is no export, whichever command or process writes it.
The rule moved from `tw.trace` into src/export/unnamed_inputs.cpp, through which every export passes. Other jobs name all their inputs, and may replace any other file, as before.

Jobs that 0.12.0 or earlier stored lack the mark, so all of them count as marked. Their seeds are sought as in [left-01](bug-left-01-a-later-export-replaces-the-result-behind-a-few-seeds.md).

**Cost.** Such a job cannot replace an unrelated data file either.
