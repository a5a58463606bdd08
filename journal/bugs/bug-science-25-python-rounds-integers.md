# science-25: Python rounds large whole numbers (also python-17)

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_results.py::test_whole_numbers_are_never_rounded`
- Found by: the independent review of the atmosphere, grids and exports in 0.4.0

**How it showed.** A recorded `2**60 + p.id` was the same for all particles in Python, though the file was right.

**Cause.** xarray makes doubles of integers, so that their padding can be NaN.

**Fix.** A variable with any value beyond 2^53 stays `int64`, with its `_FillValue`. A result in memory is searched whole. A lazy one is
searched in part, and raises an error if such a value turns up later.

**Cost.** A lazy result with 64-bit integers reads up to 64 MiB from a cluster, or 128 MiB of each such variable from a file, when it is
opened.

**Review.** An independent review tried chunking, saving again, selecting by time, and going on from such a result.
