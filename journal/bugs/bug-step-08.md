# step-08: an integer zero is negated to minus zero

- Class: wrong answer
- State: open
- Test: `tests/bugs/step-08-an-integer-zero-is-negated-to-minus-zero.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** In Python physics, `-max(0, x)` is -0.0 where Python has the integer 0, so atan2 of it gives -pi for +pi.

The job is done. Broken: P73. The page lets a variable be a float if it is one on some path, but there are no paths
here: max() and min() return one of their arguments. The control has the float 0.0, for which both give -pi.

**Cause.** python/tidewright/language/arithmetic.py, Arithmetic.select(): the chosen integer becomes a float with no mark,
and negate() and `*` then give it a sign.

**Fix.** None yet. The plan is to carry each number's type through merges, and bind calls as Python does.
