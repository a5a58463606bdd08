"""Two regressions in what a Python physics' keywords hold.

A keyword that holds one of numpy's truths is Python's again in a job that goes on, so two legs differ from one run.
And a root of a negative number fails the job as it is put in a keyword, though the next line replaces it, unused.
Plain Python and 0.11.0 run that.

Promises: P73, and that going on gives the results of one run.
Cause: python/tidewright/language/program.py. _seed() gives a carried value its declared type, since the hidden keyword
"(types)" is not recorded. set() calls real() at once, and not when the step ends.
"""

from user_lib import *

GYRE = {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}
LAND, ICE = np.array([True, False]), np.array([True, True])


@tw.physics(stuck=0.0, land=False, ice=False)
def stranding(p, field, dt):
    p.stuck += p.land + p.ice
    p.land, p.ice = LAND[int(p.x)], ICE[int(p.x)]


@tw.physics(growth=0.0)
def growing(p, field, dt):
    p.growth = (p.x - 1) ** 0.5
    if p.x < 1:
        p.growth = 0.0


def last(physics, name, legs=1, **more):
    result = trace(physics, GYRE, x=0.5, y=0.5, runtime=0.04 / legs, step=0.01, **more)
    if legs == 2:
        result = trace(physics, GYRE, continue_from=result, start=0.02, runtime=0.02, step=0.01)
    return float(result[name][0, -1])


def root():
    try:
        return differs("growth", last(growing, "growth"), 0.0)
    except tw.TidewrightError as error:
        return "the job fails: " + str(error).splitlines()[0]


judge(
    {
        "one run": lambda: differs("stuck", last(stranding, "stuck"), last(stranding, "stuck", threads=2)),
        "the root in plain Python": lambda: differs("growth", last(growing, "growth", plain=True), 0.0),
    },
    {"two legs": lambda: differs("stuck", last(stranding, "stuck", 2), last(stranding, "stuck")), "the root": root},
)
