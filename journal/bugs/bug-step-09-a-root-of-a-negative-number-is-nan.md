# step-09: a root of a negative number is NaN

- Class: wrong answer
- State: fixed
- Test: `tests/system/test_python_types.py`, `test_what_cannot_be_held_fails_with_its_line`
- Found by: an independent test (step)

**How it showed.** `abs(x ** 0.5)` of a negative x was NaN. Python makes a complex number, whose size is finite.

**Cause.** `**` was compiled as `np.power`.

**Fix.** The result is marked as complex, and the job fails where it is used. It may be worked with and thrown away. On numpy's numbers it is NaN, as in plain Python.

**Cost.** That failure is new. For NaN, write `np.sqrt` or `np.power`. A fractional power of Python's floats takes about five more instructions.
