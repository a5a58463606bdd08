# step-09: a root of a negative number is NaN

- Class: wrong answer
- State: open
- Test: `tests/bugs/step-09-a-root-of-a-negative-number-is-nan.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** In Python physics, `abs(x ** 0.5)` of a negative x is NaN, and the job is done. Plain Python gives the root of -x.

Python's `**` makes a complex number there, and `debug` shows the finite result, so the user's trial passes. Broken: P73:
the difference is not listed, and is neither refused nor a failure. The control takes abs() first.

**Cause.** python/tidewright/language/arithmetic.py, Arithmetic._power(): `**` is compiled as np.power, with no demand on the base.

**Fix.** None yet. The plan is to carry each number's type through merges, and bind calls as Python does.
