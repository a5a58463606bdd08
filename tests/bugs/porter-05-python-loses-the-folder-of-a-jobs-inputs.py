"""A job lists `inputs = ["emissions.nc"]`, so that no export may replace that file. Submitted from Python as a dict, or as its job file
with any `changes`, it loses that guard: `job.export("emissions.nc")` destroys the file. So does `tw.trace(out=)`.

Promises: job-file.md: `inputs` are "further files that no export of the job may replace", and paths are relative to the job file;
python.md: "In a dict, paths are relative to the current folder".
Cause: python/tidewright/job_file.py writes the job into a temporary folder, and _anchor_paths() does not anchor `inputs`.
"""

from client_lib import *

GYRE = {"source": "double-gyre", "cells": [32, 16], "interval": 0.25}
JOB = {
    "inputs": ["emissions.nc"],
    "field": GYRE,
    "time": {"start": 0.0, "end": 1.0, "step": 0.1},
    "particles": {"count": 10},
    "physics": {"name": "rk4"},
}
Path("job.toml").write_text(tomli_w.dumps(JOB))


def case(write):
    def run():
        Path("emissions.nc").unlink(missing_ok=True)
        xr.Dataset({"flux": ("cell", np.arange(5.0))}).to_netcdf("emissions.nc")
        try:
            write()
        except tw.BadInput as error:
            if "own input" not in str(error):
                raise
        return None if "flux" in xr.load_dataset("emissions.nc") else "emissions.nc was replaced"

    return run


def exported(*job):
    return case(lambda: cluster.submit(*job).wait(progress=False).export("emissions.nc"))


def traced(name):
    keys = {"count": 10, "runtime": 1, "step": 0.1, "progress": False}
    return case(lambda: tw.trace(tw.rk4, GYRE, changes={"inputs": [name]}, out="emissions.nc", **keys))


with tw.Cluster.start("cluster", nodes=2, threads=1, field_memory="64MiB") as cluster:
    judge(
        {"the job file as it is": exported("job.toml"), "an absolute path": traced(str(HOME / "emissions.nc"))},
        {
            "the job file with a change": exported("job.toml", {"particles.count": 20}),
            "a dict": exported(JOB),
            "tw.trace": traced("emissions.nc"),
        },
    )
