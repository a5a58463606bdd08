"""A keyword is declared as 0.0, and each step sets it with `max(0, x)`. A particle is released just as the first job ends, so it still
holds the float. The job that goes on takes it for the int, and `atan2(-p.rain, -1.0)` gives pi where one run gives -pi.
In the control the particle is released one step sooner.

Promises: P73, P87; python-physics.md: going on fails "once the sign of a zero made from it changes a result".
Cause: KeywordMarks.as_brought() (python/tidewright/language/keyword_marks.py) supposes that a step has left every brought value.
"""

import math

from client_lib import *

GYRE = {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}
RUN = {"step": 0.25, "record_every": 0.25, "progress": False, "threads": 1}


@tw.physics(angle=0.0, rain=0.0)
def physics(p, field, dt):
    p.angle = math.atan2(-p.rain, -1.0)
    p.rain = max(0, p.x - 9)


def released_at(time):
    def angle(result):
        late = result.isel(trajectory=1)
        return late.angle.values[late.time.values == 0.75].item()

    def case():
        seeds = {"x": [0.3, 0.4], "y": [0.5, 0.5], "time": [0, time]}
        whole, earlier = (tw.trace(physics, GYRE, seeds, start=0, end=end, **RUN) for end in (1, 0.5))
        try:
            later = tw.trace(physics, GYRE, start=0.5, end=1, continue_from=earlier, **RUN)
        except tw.TidewrightError as error:
            if "cannot go on with" not in str(error):
                raise
            return None
        return None if angle(later) == angle(whole) else f"{angle(later)}, where one run gives {angle(whole)}"

    return case


judge({"released a step before the end": released_at(0.25)}, {"released at the end": released_at(0.5)})
