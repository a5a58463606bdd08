"""A history may have 900 records. A condition with two of 600 is refused, as "the compiled physics ... has too many keywords", though it has none.

Promises: P278, P52.
Cause: python/tidewright/language/conditions.py keeps each past value as a keyword, and checks only each history's length against the program's limit.
"""

from client_lib import *

with tw.Cluster.start("cluster", nodes=2, threads=1) as cluster:
    job = cluster.submit(
        {
            "field": {"source": "double-gyre", "cells": [16, 8], "interval": 0.25},
            "time": {"start": 0.0, "end": 1.0, "step": 0.25},
            "particles": {"count": 5},
            "physics": {"name": "rk4"},
        }
    ).wait(60, progress=False)

    def case(condition):
        def run():
            try:
                return None if job.scan(condition).sizes["trajectory"] == 5 else "matches others"
            except tw.BadInput as error:
                raise Refused(str(error)) from None

        return run

    one = case(lambda p: max(p.history("x", 900)) >= 0)
    two = case(lambda p: max(p.history("x", 600)) + max(p.history("y", 600)) >= 0)
    judge({"one of 900": one}, sound={"two of 600": two})
