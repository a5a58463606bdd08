"""An array in degC/decade is taken, unconverted, for a keyword in degC/year, and so is one in "degK per day" for degC/s.
The controls, whose factors the program knows, are refused.

Promises: P70; python.md: "An array whose `units` or `positive` differ from the field's, or from its keyword's, is refused."
Cause: check_units_of_one (src/job/attributes.cpp) passes any two units with "deg" in them, unless are_other_degrees
(src/job/unit_spellings.cpp) knows a factor. For rates that returns before the scales are compared.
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
            if "is needed" not in str(error):
                raise
            return None
        return f"2 {given} is recorded as {float(result.warming[0, 0]):g} {result.warming.units}"

    return case


def cases(*pairs):
    return {f"{given} for {declared}": rate(given, declared) for given, declared in pairs}


judge(
    cases(("degK/day", "degC/s"), ("m/decade", "m/year")),
    cases(
        ("degC/decade", "degC/year"), ("degK/month", "degC/day"), ("degK per day", "degC/s"), ("degK/km", "degC/day")
    ),
)
