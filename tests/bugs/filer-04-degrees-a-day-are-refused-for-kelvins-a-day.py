"""An array in degC/day is refused for a keyword in K/day, and the reverse, though their numbers are the same. In the control the keyword
is in degK/day.

Promises: P70.
Cause: check_units_of_one (src/job/attributes.cpp) asks are_other_degrees(), which knows rates, only if both units have "deg" in them.
"""

from client_lib import *

GYRE = {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}
RUN = {"runtime": 1, "step": 0.25, "record_every": 0.5, "progress": False, "threads": 1}


def rate(given, declared):
    def case():
        warming = xr.DataArray([2.0], attrs={"units": given})
        try:
            result = tw.trace(tw.physics(tw.rk4, warming=(0.0, declared)), GYRE, x=0.3, y=0.3, warming=warming, **RUN)
        except tw.BadInput as error:
            raise Refused(str(error)) from None
        return None if result.warming[0, 0] == 2 else "another rate is recorded"

    return case


judge(
    {"degC/day for degK/day": rate("degC/day", "degK/day")},
    sound={"degC/day for K/day": rate("degC/day", "K/day"), "K/day for degC/day": rate("K/day", "degC/day")},
)
