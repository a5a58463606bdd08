# step-07: large integers lose digits where paths meet

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_what_cannot_be_held_fails_with_its_line`
- Found by: an independent test (step)

**How it showed.** `key` was 0.0 on one path and an integer beyond 2^53 on another. `key % 1000` was wrong, and the job was done.

**Cause.** Only a power such as `3 ** -n` was marked as an integer held in a float, and only until paths met.

**Fix.** The [marks](../python-types.md) go through branches, loops, selections, tables and keywords. What needs a digit that was lost fails the job. An integer that a float holds exactly still works.

**Cost.** That failure is new. Make the variable an integer on every path, or write `float(...)`. A product or quotient of a rounded integer, or its sum with a small one, may still differ from Python's in the last bits.
