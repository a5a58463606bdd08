"""A job that 0.11.0 stored starts from an earlier result's ends, as 32-bit floats or rounded to two decimals. Its export replaces that
result. The controls are refused: the older job with exact ends, and this version's jobs with the very same seeds.
Those cases run if TIDEWRIGHT_0_11_0 names the program of 0.11.0. Without it, a new job has five such floats among a thousand new seeds.

Promises: P63; exports.md: an export replaces "no export whose trajectories lead to its seeds. A job that 0.12.0 or before stored counts
as such a job."
Cause: only Search (src/export/unnamed_inputs.cpp) knows such seeds, and it needs Job::sampled_seeds, which older jobs lack.
"""

from client_lib import *

OLDER = os.environ.get("TIDEWRIGHT_0_11_0")
JOB = {
    "field": {"source": "double-gyre", "cells": [16, 8], "interval": 0.25},
    "time": {"start": 0.0, "end": 1.0, "step": 0.25, "record_every": 0.5},
    "physics": {"name": "rk4"},
}
WITH_ITS_OWN_PACKAGE = """import json, sys, numpy, tidewright as tw
print(tw.Cluster("cluster/cluster.toml").submit(json.loads(sys.argv[1]), seeds=numpy.load("seeds.npy")).wait(progress=False).id)"""


def run(program, *words):
    return subprocess.run([program, *words], check=True, capture_output=True, text=True)


def traced(program, seeds):
    np.save("seeds.npy", seeds)
    own = os.environ | {"TIDEWRIGHT_BIN": program, "PYTHONPATH": str(Path(program).parents[2] / "python")}
    line = [sys.executable, "-c", WITH_ITS_OWN_PACKAGE, str(JOB).replace("'", '"')]
    return subprocess.check_output(line, env=own, text=True).strip()


def exported(job):
    def case():
        shutil.copy("first.nc", "earlier.nc")
        try:
            run(PROGRAM, "export", job, "--cluster", "cluster/cluster.toml", "-o", "earlier.nc")
        except subprocess.CalledProcessError as error:
            if "own input" not in error.stderr:
                raise
        return None if Path("earlier.nc").read_bytes() == Path("first.nc").read_bytes() else "the result was replaced"

    return case


FIRST = OLDER or PROGRAM
run(FIRST, "up", "--dir", "cluster", "--nodes", "2", "--threads", "1", "--field-memory", "64MiB")
try:
    first = traced(FIRST, np.random.default_rng(0).uniform(0.1, 0.9, (100, 2)))
    run(FIRST, "export", first, "--cluster", "cluster/cluster.toml", "-o", "first.nc")
    last = xr.load_dataset("first.nc").isel(obs=-1)
    ends = np.column_stack([last.x, last.y])
    inexact = {"32-bit floats": ends.astype(np.float32), "two decimals": ends.round(2)}
    controls, cases = {}, {}
    if OLDER:
        controls["exact ends, by 0.11.0"] = exported(traced(OLDER, ends))
        cases = {f"{name}, by 0.11.0": exported(traced(OLDER, seeds)) for name, seeds in inexact.items()}
        run(OLDER, "down", "--dir", "cluster")
        run(PROGRAM, "up", "--dir", "cluster")
    controls |= {f"{name}, by this version": exported(traced(PROGRAM, seeds)) for name, seeds in inexact.items()}
    others = np.random.default_rng(1).uniform(0.1, 0.9, (1000, 2))
    controls["five exact ends among others"] = exported(traced(PROGRAM, np.insert(others, 333, ends[:5], 0)))
    cases["five floats among others"] = exported(traced(PROGRAM, np.insert(others, 333, ends[:5].astype("f4"), 0)))
    judge(controls, cases)
finally:
    run(PROGRAM, "down", "--dir", "cluster")
