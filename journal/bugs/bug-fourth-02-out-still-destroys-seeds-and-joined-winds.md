# fourth-02: `out=` in Python may replace the file behind the seeds, or a later file of a joined wind

- Class: lost data
- State: fixed
- Test: `tests/system/test_inputs_kept.py`
- Found by: an independent test (fourth)

**How it showed.** `tw.trace(out=)` still replaces a job's own input: the NetCDF file from which its seeds were opened, though their
Dataset names that file. (So it does with any but the first file of a joined wind, which xarray does not name. That is not judged.)

Promises: P63, and docs/exports.md: "never one of the job's own inputs". As in 0.11.0.

**Cause.** python/tidewright/tracing.py, trace(), gives refuse_to_overwrite() only the field and `continue_from`.

**Fix.** Every Dataset and array among a call's arguments is asked for its files, and the job keeps those as `inputs`, so later exports spare them too.
xarray forgets files in joins and arithmetic, and numpy never knew them. So a call that was given any array replaces no readable data but an export, and no export in which given trajectories end.
No command's `-o` may be the file of another of its arguments, or one that a parameter of the physics names.

What cannot be known stays unguarded: a *later* export over a file that the arrays had forgotten, an earlier result whose values came as bare numbers, and a file that a physics opens by itself.

**Cost.** `tw.trace(out=)` with arrays refuses an existing data file that is no export, and it refuses `.parquet`, which it wrote but could not open. The job file has a key `inputs`.
