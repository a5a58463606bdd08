"""Seeds' salinities have CF's units, "1", and the physics records them as "psu", or the other way round. The job is refused, with the
advice to convert them. In the controls the keyword declares those units, or both say "psu".

Promises: P70. CF's sea_water_practical_salinity has the units "1", and the same numbers as in "psu".
Cause: check_seeds (src/physics/seeds/carry_over.cpp) asks ratio_of_units, to which "psu" is 1e-3 and "1" is 1. check_units_of_one
(src/job/attributes.cpp) takes "1" for no statement.
"""

from client_lib import *

GYRE = {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}
RUN = {"runtime": 1, "step": 0.25, "record_every": 0.5, "progress": False, "threads": 1}


def salinity(given, recorded, declares=False):
    def case():
        physics = tw.physics(tw.rk4, salt=(0.0, recorded) if declares else 0.0)

        @physics.record
        def record(p, field):
            return {"salt": (p.salt, recorded)}

        try:
            result = tw.trace(physics, GYRE, x=0.3, y=0.3, salt=xr.DataArray([35.0], attrs={"units": given}), **RUN)
        except tw.BadInput as error:
            raise Refused(str(error)) from None
        return None if result.salt[0, 0] == 35 else "another salinity is recorded"

    return case


PAIRS = [("1", "psu"), ("psu", "1"), ("1e-3", "1")]
judge(
    {"psu as psu": salinity("psu", "psu")} | {f"{a} as {b}, declared": salinity(a, b, True) for a, b in PAIRS},
    sound={f"{a} as {b}": salinity(a, b) for a, b in PAIRS},
)
