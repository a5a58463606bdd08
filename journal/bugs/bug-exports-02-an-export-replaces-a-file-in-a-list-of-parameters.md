# exports-02: an export replaces a file that a list among the parameters names

- Class: lost data
- State: fixed
- Test: `tests/system/test_inputs_kept.py`, `test_nor_a_file_that_a_list_among_the_parameters_names`
- Found by: an independent test (seventeenth)

**How it showed.** A Python physics had a list of paths as a parameter. An output to one of those paths replaced the file, against P63.

**Cause.** `_anchor_paths()` (python/tidewright/job_file.py) noted only the parameters that are themselves a text or a path.

**Fix.** It looks into lists, tuples and dicts too.
