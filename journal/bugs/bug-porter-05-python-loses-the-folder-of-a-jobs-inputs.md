# porter-05: Python loses the folder of a job's `inputs`

- Class: lost data
- State: fixed
- Test: `tests/system/test_inputs_kept.py`, `test_python_keeps_the_folder_of_further_inputs`
- Found by: an independent test (porter)

**How it showed.** A job had `inputs = ["emissions.nc"]`, which no export may replace. Python submitted it as a dict, or as its job file with one entry in `changes`. `job.export("emissions.nc")` then replaced that file, and so did `tw.trace(out=)`. The job file with no changes, and an absolute path, are refused as they should be.

**Cause.** The package writes the job into a temporary folder. `_anchor_paths()` (python/tidewright/job_file.py) anchors every other path, but not `inputs`, and `inputs_in()` (src/job/inputs.cpp) takes a file that does not exist. Files that `physics.parameters` name are sought in that folder too.

**Fix.** `inputs` is anchored too, as a list or as one text. A file that a parameter names is added to it, even if the physics is compiled and the job then has no parameters. `tw.trace` notes its arrays' files after `changes`, whose `inputs` used to replace them.
Every other key that the program joins to the job's folder was already anchored: `field.files`, `mesh` and `half_levels`, `physics.source`, `particles.file`, `from` and `dropped`, and a release's `file`.

**Cost.** From Python too, an export cannot replace a file that a parameter names.
