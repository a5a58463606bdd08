"""A step leaves a keyword as the integer 0 on one path and as a float on another. In a job that goes on it is a float, so negating it
gives minus zero, and `atan2` gives -π where one run gives π.
That is refused now. What is left is a division by such a zero, which gives the other infinity.

Promises: P73, P87.
Cause: python/tidewright/language/program.py, _seed(). Which type a step left is not recorded, so the declared one is used (fourth-04).
"""

import math

from user_lib import *

GYRE = {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}


@tw.physics(excess=0.0, angle=0.0)
def mixed(p, field, dt):
    p.angle = math.atan2(-p.excess, -1.0)
    p.excess = max(0, p.x - 1)


@tw.physics(excess=0.0, angle=0.0)
def floats(p, field, dt):
    p.angle = math.atan2(-p.excess, -1.0)
    p.excess = max(0.0, p.x - 1)


@tw.physics(excess=0.0, angle=0.0)
def divides(p, field, dt):
    p.angle = math.atan(1.0 / -p.excess)
    p.excess = max(0, p.x - 1)


def two_legs(physics):
    whole, first = (trace(physics, GYRE, x=0.5, y=0.5, runtime=runtime, step=0.25) for runtime in (0.5, 0.25))
    second = trace(physics, GYRE, continue_from=first, start=0.25, runtime=0.25, step=0.25)
    return differs("the angle", float(second.angle[0, -1]), float(whole.angle[0, -1]))


judge(
    {"always a float": lambda: two_legs(floats)},
    {"an int or a float": lambda: two_legs(mixed), "a division by it": lambda: two_legs(divides)},
)
