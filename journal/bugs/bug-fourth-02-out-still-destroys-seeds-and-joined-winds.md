# fourth-02: `out=` in Python may replace the file behind the seeds, or a later file of a joined wind

- Class: lost data
- State: open
- Test: `tests/bugs/fourth-02-out-still-destroys-seeds-and-joined-winds.py`, expected to fail
- Found by: an independent test (fourth)

**How it showed.** `tw.trace(out=)` still replaces a job's own input: the NetCDF file from which its seeds were opened, though their
Dataset names that file. (So it does with any but the first file of a joined wind, which xarray does not name. That is not judged.)

Promises: P63, and docs/exports.md: "never one of the job's own inputs". As in 0.11.0.

**Cause.** python/tidewright/tracing.py, trace(), gives refuse_to_overwrite() only the field and `continue_from`.

**Fix.** None yet. The plan is to compare the output with every file behind the seeds and the wind.
