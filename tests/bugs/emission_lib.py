"""Surface fields, releases and samples in still air on pressure levels, and a verdict."""

import atexit
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path


def unfit(why):
    print(f"NO VERDICT: {why}")
    sys.exit(2)


if len(sys.argv) < 2 or not Path(sys.argv[1]).is_file():
    unfit(f"usage: {sys.argv[0]} build/bin/tidewright")
PROGRAM = str(Path(sys.argv[1]).absolute())
FOLDER = tempfile.mkdtemp(prefix="emission-")
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
sys.dont_write_bytecode = True
os.environ.update(
    TIDEWRIGHT_BIN=PROGRAM,
    TIDEWRIGHT_PYTHON=sys.executable,
    PYTHONDONTWRITEBYTECODE="1",
    OPENBLAS_NUM_THREADS="1",
    TMPDIR=FOLDER,
    XDG_CACHE_HOME=f"{FOLDER}/cache",
)
os.chdir(FOLDER)


def _crashed(kind, error, trace):
    traceback.print_exception(kind, error, trace, file=sys.stdout)
    print(f"NO VERDICT: {kind.__name__}", flush=True)
    shutil.rmtree(FOLDER, ignore_errors=True)
    os._exit(2)


sys.excepthook = _crashed

import numpy as np
import pandas as pd
import tomli_w
import xarray as xr

FIELD = {"files": ["air.nc"], "surface_pressure": "sp", "top_and_bottom": "reflect"}


def air(u=0.0):
    """From 1 to 6 January 2020, 0 to 20 east, 10 south to 10 north, and 100,000 to 20,000 Pa."""
    axes = {
        "time": xr.date_range("2020-01-01", periods=6),
        "lev": ("lev", np.array([1e5, 92500, 85000, 70000, 50000, 20000]), {"units": "Pa"}),
        "lat": ("lat", np.arange(-10.0, 11), {"units": "degrees_north"}),
        "lon": ("lon", np.arange(0.0, 21), {"units": "degrees_east"}),
    }
    data = xr.Dataset(coords=axes)
    for name, speed in (("u", u), ("v", 0.0)):
        data[name] = (list(axes), np.full([data.sizes[each] for each in axes], speed), {"units": "m/s"})
    data["sp"] = (0 * data.u.isel(lev=0, drop=True) + 1e5).assign_attrs(units="Pa")
    return data


def job_file(**sections):
    job = {"field": FIELD, "time": {"runtime": "1d", "step": "10min"}, "physics": {"name": "atmosphere"}} | sections
    Path("job.toml").write_text(tomli_w.dumps(job))
    return "job.toml"


def command(*words):
    return subprocess.run([PROGRAM, *words], capture_output=True, text=True, errors="replace", timeout=150)


def control(holds, what):
    if not holds:
        unfit(f"the control failed: {what}")
    print(f"control: {what}")


def verdict(wrongs):
    for each in wrongs:
        print(f"BUG: {each}")
    if not wrongs:
        print("OK")
    sys.exit(1 if wrongs else 0)


air().to_netcdf("air.nc")

G = 9.80665
LON, LAT = np.arange(4.5, 8), np.arange(0.5, 4)  # the centres of a map's 16 cells


class Refused(Exception):
    pass


def weather(start="2020-01-01", periods=6, every="1D", **surface):
    """The same air at other times. A surface field is (its values by time, latitude and longitude; its attributes)."""
    data = (
        air()
        .isel(time=0, drop=True)
        .expand_dims(time=pd.date_range(start, periods=periods, freq=every))
        .copy(deep=True)
    )
    for name, (values, attributes) in surface.items():
        values = np.asarray(values, "f4")
        values = values[:, None, None] if values.ndim == 1 else values
        data[name] = (data.sp.dims, np.broadcast_to(values, data.sp.shape).copy(), attributes)
    return data


def saved(data, name="map.nc", **how):
    data.to_netcdf(name, **how)
    return name


def reference(*words, **sections):
    """The export of `tidewright reference`, and its warnings."""
    Path("out.nc").unlink(missing_ok=True)
    done = command("reference", job_file(**sections), "-o", "out.nc", *words)
    said = " ".join(done.stderr.replace(f"{FOLDER}/", "").split())
    if done.returncode == 2:
        raise Refused(said)
    if done.returncode != 0:
        raise RuntimeError(f"exit {done.returncode}: {said}")
    return xr.load_dataset("out.nc"), said if "warning" in said else ""


def near(value, right, share=1e-4):
    return abs(value - right) <= share * abs(right)


STILL = {"horizontal_diffusivity": 0.0, "vertical_diffusivity": 0.0}
WASHOUT = [1e-5, 1.0]


def rain_felt(data, field={}, **parameters):
    """The mm that fell on a still particle at 5.3 E, 0.3 N and 500 m in a day, judged by its loss; its status; the warnings."""
    result, said = reference(
        field=FIELD | {"files": [saved(data, "weather.nc")]} | field,
        release=[{"name": "a", "place": [5.3, 0.3], "height": 500, "mass": 1.0, "count": 1}],
        physics={"name": "atmosphere", "parameters": STILL | {"rain_top": 5000, "washout": WASHOUT} | parameters},
    )
    return -np.log(float(result.mass.dropna("obs")[0, -1])) / WASHOUT[0] / 3600, int(result.status[0]), said


def sampled(table, place=[5, 0], **keys):
    """The samples of a million tonnes that rest 100 m over that place for six hours, and the warnings."""
    Path("rows.csv").write_text(table)
    return reference(
        "--sample",
        "s",
        time={"runtime": "6h", "step": "10min"},
        release=[{"name": "a", "place": place, "height": 100, "mass": 1e9, "count": 4}],
        physics={"name": "atmosphere", "parameters": STILL},
        sample=[{"name": "s", "file": "rows.csv", "radius": 5e4, "window": "1h"} | keys],
    )
