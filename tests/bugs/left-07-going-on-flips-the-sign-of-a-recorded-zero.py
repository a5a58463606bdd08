"""A step leaves a keyword as the integer 0 on one path and as a float on another. In a job that goes on it is a float, so its negation
is recorded as -0.0 where one run records 0.0.

Promises: P73, P87.
Cause: the record does not tell the type, and going on fails only if the sign can reach `atan2`, `copysign` or a divisor (rest-04).
"""

from user_lib import *

GYRE = {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}


@tw.physics(excess=0.0, lack=0.0)
def mixed(p, field, dt):
    p.lack = -p.excess
    p.excess = max(0, p.x - 1)


@tw.physics(excess=0.0, lack=0.0)
def floats(p, field, dt):
    p.lack = -p.excess
    p.excess = max(0.0, p.x - 1)


def two_legs(physics):
    whole, first = (trace(physics, GYRE, x=0.5, y=0.5, runtime=runtime, step=0.25) for runtime in (0.5, 0.25))
    second = trace(physics, GYRE, continue_from=first, start=0.25, runtime=0.25, step=0.25)
    return differs("the record", repr(float(second.lack[0, -1])), repr(float(whole.lack[0, -1])))


judge({"always a float": lambda: two_legs(floats)}, {"an int or a float": lambda: two_legs(mixed)})
