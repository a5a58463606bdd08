"""Seeds' humidities are in "g/kg" or "%", and the physics records their very numbers as "1", CF's units for them. The job
runs, and the result is 100 or 1,000 times too large. So it is with mole fractions in "1e-6" or "ppm", and the other way round. In the
controls "kg/kg" stands for "1", and the job is refused; or the physics converts the value, and it is taken.

Promises: P70, and docs/python.md: an array is refused "whose very numbers the physics records in other units".
Cause: check_seeds (src/physics/seeds/carry_over.cpp) asks ratio_of_units (src/job/unit_spellings.cpp), which knows no factor between
"1" and "g/kg", "%" or "ppm". It also passed "1e-6" for "1", for the sake of salinities, which is fixed.
"""

from client_lib import *

GYRE = {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}
RUN = {"runtime": 1, "step": 0.25, "record_every": 0.5, "progress": False, "threads": 1}


def humidity(value, given, recorded, right, factor=1.0, must_run=False):
    def case():
        physics = tw.physics(tw.rk4, q=0.0)

        @physics.record
        def record(p, field):
            return {"q": (p.q * factor, recorded)}

        try:
            result = tw.trace(physics, GYRE, x=0.3, y=0.3, q=xr.DataArray([value], attrs={"units": given}), **RUN)
        except tw.BadInput as error:
            return str(error) if must_run else None
        got = float(result.q[0, 0])
        return None if abs(got / right - 1) < 1e-6 else f'{value} "{given}" is recorded as {got} "{result.q.units}"'

    return case


judge(
    {
        "g/kg as kg/kg": humidity(8.0, "g/kg", "kg/kg", 0.008),
        "g/kg, converted to 1": humidity(8.0, "g/kg", "1", 0.008, factor=0.001, must_run=True),
    },
    {
        "1e-6 as 1": humidity(420.0, "1e-6", "1", 420e-6),
        "ppm as 1": humidity(420.0, "ppm", "1", 420e-6),
        "g/kg as 1": humidity(8.0, "g/kg", "1", 0.008),
        "% as 1": humidity(80.0, "%", "1", 0.8),
        "1 as g/kg": humidity(0.008, "1", "g/kg", 8.0),
    },
)
