"""Jobs whose results are awkward to ask about, and numpy's answers from a whole export of one."""

import io

import numpy as np
import pandas as pd
import xarray as xr
from harness import write_job

# Particles set out late and stop early, at any step. The columns differ in type and width.
PHYSICS = """
import numpy as np
import tidewright as tw

@tw.physics(mass=1.0, count=0)
def walk(p, field, dt):
    tw.rk4(p, field, dt)
    p.mass *= 1 + 0.1 * (p.uniform() - 0.5)
    p.count += 1
    if p.id % 1000 > 500 and p.uniform() < 0.004:
        p.stop()

@walk.seed
def _(p, field):
    if p.id % 97 == 5:
        p.stop()

@walk.record
def _(p, field):
    return {"kind": p.id % 3, "half mass": np.float32(p.mass / 2), "mass": (p.mass, "kg"), "count": p.count}
"""
TUNING = {"leg_steps": 30, "shard_size": 400}


def write(folder, name, **changes):
    (folder / "walk.py").write_text(PHYSICS)
    sections = {
        "field": {"members": 3, "cells": [16, 16, 16]},
        "physics": {"name": None, "source": "walk.py"},
        "tuning": TUNING,
    }
    return write_job(folder, "jet", name=name, **sections | changes)


def trace_all(cluster, folder):
    """Their ids, by name."""
    ids = {
        "timed": cluster.trace(write(folder, "timed", particles={"release": [0.0, 2.0]})),
        "backward": cluster.trace(write(folder, "backward", time={"start": 2.0, "end": 0.05})),
    }
    earlier = {"from": ids["timed"], "count": None, "region": None}
    ids["continued"] = cluster.trace(write(folder, "continued", particles=earlier, time={"start": 2.0, "end": 4.0}))
    return ids


def raw(path):
    return xr.load_dataset(path, decode_cf=False, engine="zarr" if path.suffix == ".zarr" else None)


def exported(cluster, job_id, out, *options):
    cluster("export", job_id, "-o", out, "--overwrite", *options)
    return raw(out)


def records(dataset):
    """A row for each record, in order."""
    recorded = ~np.isnan(dataset.time.values)
    rows = np.nonzero(recorded)[0]
    return pd.DataFrame({k: v.values[recorded if v.ndim == 2 else rows] for k, v in sorted(dataset.variables.items())})


def assert_csv_is(text, table):
    printed = pd.read_csv(io.StringIO(text)).rename(columns={"half mass": "half_mass"})
    assert_same(printed.astype(table.dtypes[printed.columns]), table.drop(columns=["status", "ensemble_member"]))


def assert_same(found, expected):
    pd.testing.assert_frame_equal(found, expected.reset_index(drop=True), check_exact=True, check_like=True)
