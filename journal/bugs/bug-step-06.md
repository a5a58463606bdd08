# step-06: numpy's truths are added as integers

- Class: wrong answer
- State: open
- Test: `tests/bugs/step-06-numpys-truths-are-added-as-integers.py`, expected to fail
- Found by: an independent test (step)

**How it showed.** In Python physics, `+` between two of numpy's truths gives 2, where plain Python and `debug` give True.

So `np.isnan(a) + np.isnan(b)`, or `LAND[i] + ICE[i]` on two masks, doubles what it multiplies where both hold. The job is
done. Broken: P73. The page says only that numpy's types are widened, and `~` on a truth is refused for just this
reason. The control writes `|`.

**Cause.** python/tidewright/language/arithmetic.py, Arithmetic._binary(): Kind.BOOL does not tell numpy's truths from
Python's, so `+` becomes int_add.

**Fix.** None yet. The plan is to carry each number's type through merges, and bind calls as Python does.
