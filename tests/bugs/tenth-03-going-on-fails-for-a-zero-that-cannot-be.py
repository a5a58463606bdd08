"""A step keeps a radius at 1 or more, by `max(1, ...)`, and divides by `r * r`. A job that goes on from it fails, for the sign of a zero,
though the radius is 1 and no zero arises. Before the fix of rest-04 it gave the bits of one run.

Promises: P73, P87.
Cause: python/tidewright/language/keyword_marks.py, as_brought() forbids every whole number if shows_a_sign() finds a product of the keyword
in a divisor. A square has no minus zero.
"""

from user_lib import *

GYRE = {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}


def two_legs(least):
    @tw.physics(radius=2.0, dose=0.0)
    def shrinking(p, field, dt):
        p.dose += dt / (p.radius * p.radius)
        p.radius = max(least, 0.25 * p.radius)

    whole, first = (trace(shrinking, GYRE, x=0.5, y=0.5, runtime=runtime, step=0.25) for runtime in (1, 0.5))
    try:
        second = trace(shrinking, GYRE, continue_from=first, start=0.5, runtime=0.5, step=0.25)
    except tw.TidewrightError as error:
        return f"it failed: {error}"
    return differs("the dose", float(second.dose[0, -1]), float(whole.dose[0, -1]))


judge({"max(1.0, ...)": lambda: two_legs(1.0)}, {"max(1, ...)": lambda: two_legs(1)})
