"""In Python physics, `%` on an integer that has lost digits gives a wrong remainder, and the job is done.

docs/python-physics.md says that an integer fails the job if it "has lost digits that an operator such as % needs". That
holds only in straight code. The mark is lost where paths meet, as after this `if`, and is never set on an integer that
became a float there. Broken: P73, P299. The control has numbers below 2^53.

Cause: python/tidewright/language/builder.py, Builder._merge() and _carry(), and arithmetic.py, select() and element():
the new Value has is_int = False, so _demand_digits() is never emitted.
"""

from step_lib import *

BODY = """key = 0.0
if p.x > 0.5:
    key = p.id * %d + 1
p.a = key %% 1000"""
judge_python(BODY % 1_000_000_007, BODY % 10_000_000_000_000_061)
