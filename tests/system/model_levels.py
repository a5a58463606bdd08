"""A small atmosphere on hybrid levels, over a mountain, and a plain tracer for it."""

import io

import netCDF4
import numpy as np
import pandas as pd
import tomli_w
from harness import tidewright

RADIUS = 6_371_229
START = 1_577_836_800
HALF_AP = np.array([0, 4000, 12000, 18000, 15000, 9000, 3000, 500, 0.0])
HALF_B = np.array([0, 0, 0.03, 0.15, 0.4, 0.65, 0.85, 0.96, 1.0])
AP, B = (HALF_AP[1:] + HALF_AP[:-1]) / 2, (HALF_B[1:] + HALF_B[:-1]) / 2
NOMINAL_HPA = (AP + B * 1e5) / 100
HOURS, LAT, LON = np.array([0.0, 3, 6]), np.arange(55.0, 39, -1), np.arange(0.0, 21)


def _values():
    t, k, y, x = np.meshgrid(HOURS, np.arange(len(B)), LAT, LON, indexing="ij")
    ps = 101_000 - 30_000 * np.exp(-((x - 10) ** 2 + (y - 47) ** 2) / 12) + 100 * t
    values = {"u": 25 - 3 * k + np.sin(y), "v": 8 * np.sin(x / 3 + k + t / 4), "w": 0.2 * np.cos(x + y), "ps": ps[:, 0]}
    return {name: value.astype("f4") for name, value in (values | {"t": 215 + 9 * k + y / 10}).items()}


VALUES = _values()
SEEDS = [(x, y, z) for x in (4.3, 7.1) for y in (45.2, 47.5) for z in (20e3, 45e3, 62e3)]


def write(path, level, names=("u", "v", "w", "ps"), levels=slice(None), arrays=(), values=None, **attributes):
    """`level` has the labels, and `attributes` are its own. `arrays` are (name, dimensions, values, units)."""
    with netCDF4.Dataset(path, "w") as file:

        def add(name, dimensions, data, units):
            for dimension, size in zip(dimensions, np.shape(data), strict=True):
                if dimension not in file.dimensions:
                    file.createDimension(dimension, size)
            variable = file.createVariable(name, np.asarray(data).dtype, dimensions)
            variable[...] = data
            if units:
                variable.units = units
            return variable

        add("time", ["time"], HOURS, "hours since 2020-01-01")
        add("lev", ["lev"], np.asarray(level)[levels], None).setncatts(attributes)
        add("lat", ["lat"], LAT, "degrees_north")
        add("lon", ["lon"], LON, "degrees_east")
        units = {"cape": "J kg-1", "u": "m/s", "v": "m/s", "w": "Pa/s", "t": "K", "ps": "Pa"}
        for name in names:
            data = (VALUES | (values or {}))[name]
            if data.ndim == 4:
                add(name, ["time", "lev", "lat", "lon"], data[:, levels], units.get(name, "1"))
            else:
                add(name, ["time", "lat", "lon"], data, units.get(name, "m"))
        for array in arrays:
            add(*array)


def write_cf(path, **options):
    arrays = [("ap", ["lev"], AP, "Pa"), ("b", ["lev"], B, "1")]
    write(path, NOMINAL_HPA / 1000, arrays=arrays, formula_terms="ap: ap b: b ps: ps", **options)


def write_job(folder, seeds=SEEDS, **sections):
    """Each keyword is a section whose keys are merged in, or a list of tables. None removes a key."""
    (folder / "seeds.csv").write_text("x,y,z\n" + "".join(f"{x},{y},{z}\n" for x, y, z in seeds))
    job = {
        "field": {"source": "netcdf", "files": ["*.nc"], "wind": ["u", "v", "w"]},
        "time": {"start": "2020-01-01T00:00:00Z", "end": "2020-01-01T06:00:00Z", "step": "10min"},
        "particles": {"file": "seeds.csv"},
        "physics": {"name": "rk4"},
    }
    for name, keys in sections.items():
        merged = keys if isinstance(keys, list) else job.get(name, {}) | keys
        job[name] = merged if isinstance(keys, list) else {k: v for k, v in merged.items() if v is not None}
    (folder / "job.toml").write_text(tomli_w.dumps(job))
    return folder / "job.toml"


def records(job, *arguments):
    return pd.read_csv(io.StringIO(tidewright("reference", job, *arguments).stdout))


def _weights(points, at):
    place = np.interp(at, *((points, np.arange(len(points))) if points[0] < points[-1] else (points[::-1], np.arange(len(points))[::-1])))
    return np.maximum(1 - np.abs(np.arange(len(points)) - place), 0)


def column(name, lon, lat, seconds):
    return np.einsum("t...yx,t,y,x", VALUES[name], _weights(HOURS, seconds / 3600), _weights(LAT, lat), _weights(LON, lon))


def sample(name, position, seconds):
    lon, lat, z = position
    return np.interp(z, AP + B * column("ps", lon, lat, seconds), column(name, lon, lat, seconds))


def height(position, seconds):
    """Above the ground, by the hypsometric equation."""
    lon, lat, z = position
    ps = column("ps", lon, lat, seconds)
    logs = np.linspace(np.log(z), np.log(ps), 2000)
    return 287.05287 / 9.80665 * np.trapezoid(np.interp(logs, np.log(AP + B * ps), column("t", lon, lat, seconds)), logs)


def trace(position, dt=600):
    """Where RK4 takes it in six hours."""

    def rate(at, seconds):
        u, v, w = (sample(name, at, seconds) for name in "uvw")
        return np.array([np.degrees(u / RADIUS) / np.cos(np.radians(at[1])), np.degrees(v / RADIUS), w])

    for t in range(0, 6 * 3600, dt):
        a = rate(position, t)
        b = rate(position + a * dt / 2, t + dt / 2)
        c = rate(position + b * dt / 2, t + dt / 2)
        position = position + (a + 2 * b + 2 * c + rate(position + c * dt, t + dt)) * dt / 6
    return position
