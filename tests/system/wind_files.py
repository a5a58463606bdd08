"""Wind files for tests, and a tracer in numpy that shares nothing with the real one."""

import itertools
import math
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from pathlib import Path

import cftime
import netCDF4
import numpy as np
import tomli_w
from harness import tidewright

STEP_S = 600
RECORD_EVERY_S = 3600
STORM = Path("/usr/share/ncarg/data/cdf")  # real winds, from libncarg-data


@dataclass
class Winds:
    """The truth: ascending axes, wind in axis units a second or m/s on a sphere, and NaN where missing."""

    axes: dict  # seconds since the epoch, z, y, x, by the names that the files use
    units: dict
    values: dict  # (time, z, y, x)
    radius: float = 0
    calendar: str = "standard"
    epoch: str = "2020-02-28"
    seeds: np.ndarray = field(default=None)

    def with_values(self, **values):
        return replace(self, values=self.values | values)

    def epoch_s(self):
        day = cftime.num2date(0, f"seconds since {self.epoch}", self.calendar)
        return float(cftime.date2num(day, "seconds since 1970-01-01", self.calendar))


def _winds(axes, units, speeds, region, seed, **more):
    """Random winds: a value in the wrong place cannot pass for the right one."""
    random = np.random.default_rng(seed)
    axes = {name: np.array(points, float) for name, points in axes.items()}
    shape = [len(points) for points in axes.values()]
    values = {name: (speed * random.uniform(-0.6, 1, shape)).astype("f4") for name, speed in speeds.items()}
    seeds = random.uniform(*np.transpose(region), (40, 3))
    return Winds(axes, units | {"u": "m s-1", "v": "m s-1"}, values, seeds=seeds, **more)


def flat_winds(seed=1, hours=(0, 2, 3, 7, 8), **more):
    """Every axis is unevenly spaced."""
    axes = {
        "time": 3600 * np.array(hours),
        "height": [0, 100, 300, 700, 1500],
        "y": 1e3 * np.array([0, 40, 70, 120, 150, 200, 260, 300]),
        "x": 1e3 * np.array([0, 30, 80, 110, 150, 210, 240, 290, 350, 400]),
    }
    units = {"height": "m", "y": "m", "x": "m", "w": "m s-1"}
    region = [(50e3, 250e3), (50e3, 180e3), (50, 1400)]
    return _winds(axes, units, {"u": 4, "v": 3, "w": 0.03}, region, seed, **more)


def globe_winds(seed=1, west=0, columns=36, region=((-180, 180), (-50, 45), (300, 900))):
    axes = {
        "time": 3600 * np.array([0, 3, 6, 8]),
        "level": [200, 300, 500, 850, 1000],
        "lat": np.arange(-90, 91, 10),
        "lon": west + 10 * np.arange(columns),
    }
    units = {"level": "hPa", "lat": "degrees_north", "lon": "degrees_east", "w": "hPa s-1"}
    return _winds(axes, units, {"u": 60, "v": 20, "w": 0.004}, region, seed, radius=6_371_229)


def write(
    path, winds, *, variables=None, records=slice(None), flip=(), order=None, format="NETCDF4", **storage
):
    """Writes some of the variables at some of the times. `storage` is for createVariable."""
    names = list(winds.axes)
    with netCDF4.Dataset(path, "w", format=format) as file:
        chosen = {name: slice(None, None, -1 if name in flip else 1) for name in names} | {names[0]: records}
        for name, points in winds.axes.items():
            unlimited = name == names[0] and not order
            file.createDimension(name, None if unlimited else len(points[chosen[name]]))
            coordinate = file.createVariable(name, "f8", (name,))
            coordinate.units = winds.units.get(name, f"seconds since {winds.epoch}")
            coordinate[:] = points[chosen[name]]
        file[names[0]].calendar = winds.calendar
        for name in variables or winds.values:
            values = winds.values[name][tuple(chosen.values())]
            variable = file.createVariable(name, values.dtype, order or names, **storage)
            variable.units = winds.units[name]
            variable[:] = values.transpose([names.index(each) for each in order or names])
    return path


def edit(path):
    """Opens a file to change it. Values are read and written as they are stored."""
    file = netCDF4.Dataset(path, "a")
    file.set_auto_maskandscale(False)
    return file


def write_job(folder, winds, start_h=0, end_h=8, physics=None, **field_keys):
    """A job that traces `winds.seeds` through the folder's files."""

    def date(hours):
        text = cftime.num2date(hours, f"hours since {winds.epoch}", winds.calendar).isoformat()
        try:
            return datetime.fromisoformat(text).replace(tzinfo=UTC)
        except ValueError:  # TOML has no 30th of February
            return text

    np.savetxt(folder / "seeds.csv", winds.seeds, "%.17g", ",", header="x,y,z", comments="")
    wind = [name for name in "uvw" if name in winds.values]
    if len(intervals := set(np.diff(next(iter(winds.axes.values()))))) > 1:
        field_keys = {"longest_interval": f"{max(intervals)}s"} | field_keys
    job = {
        "name": "files",
        "field": {"source": "netcdf", "files": ["*.nc"], "wind": wind} | field_keys,
        "time": {"start": date(start_h), "end": date(end_h), "step": f"{STEP_S}s", "record_every": "1h"},
        "particles": {"file": "seeds.csv"},
        "physics": {"name": "rk4"},
    }
    if physics:
        (folder / "physics.cpp").write_text(physics)
        job["physics"] = {"source": "physics.cpp"}
    (folder / "job.toml").write_text(tomli_w.dumps(job))
    return folder / "job.toml"


def traced(job, *arguments):
    """The rows that `reference` prints."""
    return np.loadtxt(
        tidewright("reference", job, *arguments).stdout.splitlines()[1:], delimiter=",", ndmin=2
    )


def sample(winds, name, position, time):
    """Linear in each coordinate, and constant beyond a wall. A value with no weight is not sampled."""
    axes, values = list(winds.axes.values()), winds.values[name]
    at = [time, *position[::-1]]
    if winds.radius:
        at[3] = axes[3][0] + (at[3] - axes[3][0]) % 360
        axes[3], values = np.append(axes[3], axes[3][0] + 360), np.concatenate([values, values[..., :1]], 3)
    corners = []
    for points, coordinate in zip(axes, at, strict=True):
        index = np.interp(coordinate, points, np.arange(len(points)))
        low = max(min(int(index), len(points) - 2), 0)
        corners.append([(low, 1 - (index - low)), (min(low + 1, len(points) - 1), index - low)])
    weighted = [zip(*corner, strict=True) for corner in itertools.product(*corners)]
    return sum(float(values[index]) * math.prod(weights) for index, weights in weighted if all(weights))


def _step(winds, position, time, dt):
    def rate(at, when):
        if np.isnan(at).any():
            return at
        wind = np.array([sample(winds, name, at, when) if name in winds.values else 0 for name in "uvw"])
        if winds.radius:
            wind[:2] = np.degrees(wind[:2] / winds.radius / [np.cos(np.radians(at[1])), 1])
        return wind

    k1 = rate(position, time)
    k2 = rate(position + dt / 2 * k1, time + dt / 2)
    k3 = rate(position + dt / 2 * k2, time + dt / 2)
    k4 = rate(position + dt * k3, time + dt)
    return position + dt / 6 * (k1 + 2 * k2 + 2 * k3 + k4)


def expected(winds, start_h=0, end_h=8):
    """The rows that RK4 gives for `winds.seeds`, which must stay away from the poles."""
    _, z, y, x = winds.axes.values()
    dt = STEP_S if end_h > start_h else -STEP_S
    rows, epoch_s = [], winds.epoch_s()
    for trajectory, position in enumerate(winds.seeds):
        for time in range(3600 * start_h, 3600 * end_h + dt, dt):
            left = not winds.radius and not (x[0] <= position[0] <= x[-1] and y[0] <= position[1] <= y[-1])
            following = None if left or time == 3600 * end_h else _step(winds, position, time, dt)
            ends = following is None or np.isnan(following).any()
            if ends or time % RECORD_EVERY_S == 0:
                east = (position[0] + 180) % 360 - 180 if winds.radius else position[0]
                rows.append([trajectory, epoch_s + time, east, *position[1:]])
            if ends:
                break
            position = np.array([*following[:2], np.clip(following[2], z[0], z[-1])])
    return np.array(rows)


def assert_agree(rows, truth, winds):
    """Within a ten-thousandth of a cell. Particles cross several, and the real tracer samples in floats."""
    np.testing.assert_array_equal(rows[:, :2], truth[:, :2])
    for column, points in zip((4, 3, 2), list(winds.axes.values())[1:], strict=True):
        cell = np.diff(points).mean() if len(points) > 1 else 1
        np.testing.assert_allclose(rows[:, column], truth[:, column], rtol=0, atol=1e-4 * cell)


def check(folder, winds, start_h=0, end_h=8, **field_keys):
    """Traces through the folder's files, which should amount to `winds`."""
    rows = traced(write_job(folder, winds, start_h, end_h, **field_keys))
    assert_agree(rows, expected(winds, start_h, end_h), winds)
    return rows
