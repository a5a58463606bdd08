"""In Python physics, `abs(x ** 0.5)` of a negative x is NaN, and the job is done. Plain Python gives the root of -x.

Python's `**` makes a complex number there, and `debug` shows the finite result, so the user's trial passes. Broken: P73:
the difference is not listed, and is neither refused nor a failure. The control takes abs() first.

Cause: python/tidewright/language/arithmetic.py, Arithmetic._power(): `**` is compiled as np.power, with no demand on the base.
"""

from step_lib import *

judge_python("p.a = abs(p.x - 1) ** 0.5", "p.a = abs((p.x - 1) ** 0.5)")
