"""Air of one temperature over flat ground, with a scale height of 9 km, and jobs in it."""

from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import tomli_w
import xarray as xr
from harness import tidewright

G, R, CP, KARMAN = 9.80665, 287.05287, 1005, 0.4
SCALE_HEIGHT, GROUND = 9000, 1e5
KELVINS = SCALE_HEIGHT * G / R
DENSITY = GROUND / (R * KELVINS)
HEIGHTS = np.array([12_000, 6000, 3000, 1000, 0.0])
START = pd.Timestamp("2020-01-01")
STILL = {"horizontal_diffusivity": 0, "vertical_diffusivity": 0}


def air(hours: Any = (0, 24), heights: Any = HEIGHTS, u: Any = 0.0, east: float = 1e6, **surface: Any) -> xr.Dataset:
    """Each of `surface` is a value or one for each time, its units, and perhaps more attributes."""
    coordinates = {
        "time": ("time", np.array(hours, "f8"), {"units": "hours since 2020-01-01"}),
        "level": ("level", GROUND * np.exp(-heights / SCALE_HEIGHT), {"units": "Pa"}),
        "y": ("y", np.linspace(-1e6, 1e6, 3), {"units": "m", "axis": "Y"}),
        "x": ("x", np.linspace(-1e6, east, 3), {"units": "m", "axis": "X"}),
    }
    ds, zeros = xr.Dataset(coords=coordinates), np.zeros((len(hours), len(heights), 3, 3), "f4")
    for name, value, units in (("u", u, "m s-1"), ("v", 0, "m s-1"), ("w", 0, "Pa s-1"), ("t", KELVINS, "K")):
        ds[name] = (tuple(coordinates), zeros + np.reshape(value, (-1, 1, 1)).astype("f4"), {"units": units})
    for name, (value, units, *more) in ({"sp": (GROUND, "Pa")} | surface).items():
        values = zeros[:, 0] + np.reshape(value, (-1, 1, 1)).astype("f4")
        ds[name] = (("time", "y", "x"), values, {"units": units} | (more[0] if more else {}))
    return ds


def heat_flux(friction: float, obukhov: float) -> float:
    return -(friction**3) / (KARMAN * obukhov) * DENSITY * CP * KELVINS / G


def layer(depth: float, friction: float, *, convective: float = 0, obukhov: float = np.inf) -> dict[str, float]:
    heat = convective**3 / depth * DENSITY * CP * KELVINS / G + heat_flux(friction, obukhov)
    return {"boundary_layer_height": depth, "friction_velocity": friction, "heat_flux": heat}


def write_job(folder: Path, parameters: dict[str, Any], release: dict[str, Any], seconds: float, step: float,
              ds: xr.Dataset | None = None, **sections: Any) -> Path:  # fmt: skip
    """A negative time is traced backward, to the start. The keys of `sections` are merged in."""
    (air() if ds is None else ds).to_netcdf(folder / "air.nc")
    start = START + pd.Timedelta(seconds=max(-seconds, 0))
    job: dict[str, Any] = {
        "field": {"files": ["air.nc"], "wind": ["u", "v", "w"], "temperature": "t", "surface_pressure": "sp",
                  "top_and_bottom": "reflect"},
        "time": {"start": start.isoformat(), "runtime": f"{seconds}s", "step": f"{step}s"},
        "release": [{"name": "a", "mass": 1.0} | ({} if "region" in release else {"place": [0, 0]}) | release],
        "physics": {"name": "atmosphere", "parameters": parameters},
    }  # fmt: skip
    for name, keys in sections.items():
        job[name] = keys if isinstance(keys, list) else job.get(name, {}) | keys
    (folder / "job.toml").write_text(tomli_w.dumps(job))
    return folder / "job.toml"


def result(job: Path, *options: Any) -> xr.Dataset:
    tidewright("reference", job, "--fast", *options, "-o", job.with_name("out.nc"), "--overwrite")
    return xr.load_dataset(job.with_name("out.nc"))


def column(edges: Any, every: float, **keys: Any) -> list[dict[str, Any]]:
    """A grid "g" over the whole area, with these layers of height, if any."""
    layers = {} if edges is None else {"vertical": "height", "z": [float(each) for each in edges]}
    return [{"name": "g", "x": [-1e6, 1e6, 1], "y": [-1e6, 1e6, 1], "every": f"{every}s"} | layers | keys]


def pressure(height: Any) -> Any:
    return GROUND * np.exp(-np.asarray(height) / SCALE_HEIGHT)


def mixed_below(top: float, count: int) -> dict[str, Any]:
    return {"region": [[0, 0], [0, 0], [float(pressure(top)), GROUND]], "uniform": "air mass", "count": count}
