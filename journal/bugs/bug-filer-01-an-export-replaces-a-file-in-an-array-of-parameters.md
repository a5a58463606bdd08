# filer-01: an export replaces a file that an array among the parameters names

- Class: lost data
- State: open
- Test: `tests/bugs/filer-01-an-export-replaces-a-file-in-an-array-of-parameters.py`
- Found by: an independent test of 0.13.0's last fixes, and repeated by another (filer)

**How it showed.** A Python physics had a numpy array of file names as a parameter. An output to one of those names replaced the file, against P63. With a list it is refused.

**Cause.** `names_in()` (python/tidewright/inputs.py), the fix of [exports-02](bug-exports-02-an-export-replaces-a-file-in-a-list-of-parameters.md), looks into lists, tuples and dicts, but not into arrays.

**Why it is open.** It was found after the last fixes of 0.13.0, and none was tried.
