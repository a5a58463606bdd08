"""Five particles go on from an earlier result's ends, as bare 32-bit floats among a thousand new seeds. The output replaces that result.
In the control the five are exact.

Promises: P63.
Cause: Lot (src/export/starts_among_records.cpp) and inputs.py trust a single match only if it has every digit of a double.
"""

from client_lib import *

GYRE = {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}
RUN = {"runtime": 1, "step": 0.25, "record_every": 0.5, "progress": False, "threads": 1, "out": "a.nc"}


def with_ends_as(kind):
    def case():
        Path("a.nc").unlink(missing_ok=True)
        seeds = np.random.default_rng(0).uniform(0.1, 0.9, (1100, 2))
        last = tw.trace(tw.rk4, GYRE, seeds[1000:], **RUN).load().isel(obs=-1)
        seeds[501:506] = np.column_stack([last.x, last.y])[:5].astype(kind)
        try:
            tw.trace(tw.rk4, GYRE, seeds[:1000], **RUN)
        except tw.BadInput as error:
            if "own input" not in str(error):
                raise
            return None
        return "the result was replaced"

    return case


judge({"exact ends": with_ends_as(np.float64)}, {"32-bit floats": with_ends_as(np.float32)})
