# filer-01: an export replaces a file that an array among the parameters names

- Class: lost data
- State: fixed
- Test: `tests/system/test_inputs_kept.py`
- Found by: an independent test of 0.13.0's last fixes, and repeated by another (filer)

**How it showed.** A Python physics had a numpy array of file names as a parameter. An output to one of those names replaced the file, against P63. With a list it is refused.

**Cause.** `names_in()` (python/tidewright/inputs.py), the fix of [exports-02](bug-exports-02-an-export-replaces-a-file-in-a-list-of-parameters.md), looks into lists, tuples and dicts, but not into arrays.

**Fixed in 0.14.0.** An output [replaces nothing on a guess](../outputs-and-inputs.md).
