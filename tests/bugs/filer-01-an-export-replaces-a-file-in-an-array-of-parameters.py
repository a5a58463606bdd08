"""A Python physics is given the names of its tables as a numpy array, and the job's output replaces one of them. In the control they are
a list, and the output is refused.

Promises: P63; exports.md: an export replaces "never one of the job's own inputs".
Cause: names_in() (python/tidewright/inputs.py) looks into lists, tuples and dicts, but not into arrays.
"""

from client_lib import *

GYRE = {"source": "double-gyre", "cells": [16, 8], "interval": 0.25}
RUN = {"count": 1, "runtime": 1, "step": 0.25, "progress": False, "threads": 1}


@tw.physics(a=0.0)
def physics(p, field, dt, tables=()):
    p.a = len(tables)


def named_in(kind):
    def case():
        Path("table.nc").write_text("1.5")
        try:
            tw.trace(physics, GYRE, parameters={"tables": kind(["table.nc"])}, out="table.nc", **RUN)
        except tw.BadInput as error:
            if "own input" not in str(error):
                raise
        return None if Path("table.nc").read_bytes() == b"1.5" else "the table was replaced"

    return case


judge({"a list": named_in(list)}, {"an array": named_in(np.array)})
