# porter-05: Python loses the folder of a job's `inputs`

- Class: lost data
- State: open
- Test: `tests/bugs/porter-05-python-loses-the-folder-of-a-jobs-inputs.py`
- Found by: an independent test (porter)

**How it showed.** A job had `inputs = ["emissions.nc"]`, which no export may replace. Python submitted it as a dict, or as its job file with one entry in `changes`. `job.export("emissions.nc")` then replaced that file, and so did `tw.trace(out=)`. The job file with no changes, and an absolute path, are refused as they should be.

**Cause.** The package writes the job into a temporary folder. `_anchor_paths()` (python/tidewright/job_file.py) anchors every other path, but not `inputs`, and `inputs_in()` (src/job/inputs.cpp) takes a file that does not exist. Files that `physics.parameters` name are sought in that folder too.
