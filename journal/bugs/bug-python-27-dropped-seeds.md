# python-27: the list of dropped seeds is lost

- Class: other promise
- State: fixed
- Test: `tests/system/test_trace_arguments.py::test_dropped_seeds_are_listed_beside_the_job_file`
- Found by: the independent review of the Python package in 0.4.0

**How it showed.** From Python, with `changes` or a dict, `particles.dropped` went to a temporary folder.

**Cause.** It was missing from the keys that are paths.

**Fix.** It is among them, and `tw.trace` gives its own in full.

**Cost.** None.
