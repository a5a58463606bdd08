# rest-07: an export may replace the file that a job's seed arrays came from, if they no longer name it, as after `.values`

- Class: lost data
- State: open
- Test: `tests/bugs/rest-07-a-later-export-replaces-the-file-behind-arrays.py`, expected to fail
- Found by: an independent test (rest)

**How it showed.** A job's seeds are arrays that came from a NetCDF file. An export of the job to that file's name replaces it, if the arrays had forgotten
their file, as after `.values` or arithmetic.

Promises: P63, and exports.md: "never one of the job's own inputs".

**Cause.** the job's `inputs` has only the files that xarray still names, and an export may replace any other file (fourth-02).

**Fix.** None yet. The plan is to have every export refuse a data file that is no export.
