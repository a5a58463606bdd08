"""In Python physics, `-max(0, x)` is -0.0 where Python has the integer 0, so atan2 of it gives -pi for +pi.

The job is done. Broken: P73. The page lets a variable be a float if it is one on some path, but there are no paths
here: max() and min() return one of their arguments. The control has the float 0.0, for which both give -pi.

Cause: python/tidewright/language/arithmetic.py, Arithmetic.select(): the chosen integer becomes a float with no mark,
and negate() and `*` then give it a sign.
"""

from step_lib import *

BODY = "p.a = math.atan2(-max(%s, p.x - 1), -1.0)"
judge_python(BODY % "0.0", BODY % "0")
