"""A helper of a Python physics is compiled with another function's defaults, and the job is done.

A decorator that sets `__signature__` on its wrapper, as many do for the sake of help(), makes the compiler bind the call
by that signature. Python binds it by the code's own. Broken: P73. The control's decorator does not set it.

Cause: python/tidewright/language/expressions.py, Expressions._inline(): inspect.signature() honours `__signature__`
even with follow_wrapped=False.
"""

from step_lib import *

HELPERS = """import inspect
def speed(size, viscosity=1.0):
    return size * size / viscosity
def in_oil(function, documented):
    def wrapper(size, viscosity=50.0):
        return function(size, viscosity)
    if documented:
        wrapper.__signature__ = inspect.signature(function)
    return wrapper
plain, documented = in_oil(speed, False), in_oil(speed, True)"""
judge_python("p.a = plain(p.x)", "p.a = documented(p.x)", HELPERS)
