"""In Python physics, `+` between two of numpy's truths gives 2, where plain Python and `debug` give True.

So `np.isnan(a) + np.isnan(b)`, or `LAND[i] + ICE[i]` on two masks, doubles what it multiplies where both hold. The job is
done. Broken: P73. The page says only that numpy's types are widened, and `~` on a truth is refused for just this
reason. The control writes `|`.

Cause: python/tidewright/language/arithmetic.py, Arithmetic._binary(): Kind.BOOL does not tell numpy's truths from
Python's, so `+` becomes int_add.
"""

from step_lib import *

MASKS = "LAND = np.array([True, True, False, False])\nICE = np.array([True, False, True, False])"
BODY = "cell = int(2 * p.x)\np.a = 0.25 * (LAND[cell] %s ICE[cell])"
judge_python(BODY % "|", BODY % "+", MASKS)
