"""Small winds in producers' forms, in which one particle's day has a closed form."""

import re
import subprocess
import tomllib

import numpy as np
import pandas as pd
import pyproj
import pytest
import tomli_w
import xarray as xr
from harness import tidewright

RADIUS, DAY = 6_371_229, 86_400
DEGREE = RADIUS * np.pi / 180
EAST, NORTH, SPEED = {"units": "degrees_east"}, {"units": "degrees_north"}, {"units": "m s-1"}
HOURS = {"units": "hours since 2020-01-01"}
LAMBERT = pyproj.Proj(f"+proj=lcc +lat_1=30 +lat_2=60 +lat_0=45 +lon_0=-98 +R={RADIUS}")
ON_MAP = (-124, 45)


class Bench:
    """Traces one seed for a day through Datasets or files."""

    def __init__(self, folder):
        self.folder = folder

    def new_path(self):
        return self.folder / f"{len(list(self.folder.iterdir())):03}.nc"

    def save(self, data, **how):
        if isinstance(data, xr.Dataset):
            data.to_netcdf(data := self.new_path(), **how)
        return str(data)

    def tool(self, command, data):
        old = self.save(data)
        subprocess.run([*command.split(), old, new := self.new_path()], check=True, capture_output=True)
        return str(new)

    def run(self, files, seed, expect, start=None, **field):
        paths = [self.save(each) for each in (files if isinstance(files, list) else [files])]
        np.savetxt(self.folder / "seeds.csv", [seed], delimiter=",", header="x,y,z"[: 2 * len(seed) - 1], comments="")
        job = {"field": {"files": [paths]} | field, "particles": {"file": "seeds.csv"}, "physics": {"name": "rk4"}}
        job["time"] = {"runtime": "1d", "step": "10min"} | ({"start": start + "T00:00:00Z"} if start else {})
        (self.folder / "job.toml").write_text(tomli_w.dumps(job))
        return tidewright("reference", self.folder / "job.toml", expect=expect)

    def end(self, files, seed=(10, 20), **keys):
        last = self.run(files, seed, 0, **keys).stdout.split()[-1]
        return [float(word) for word in last.split(",")[2 : 2 + len(seed)]]

    def refusal(self, cause, files, seed=(10, 20), **keys):
        """Returns the keys that the message offers, each as a table."""
        message = self.run(files, seed, 2, **keys).stderr
        assert re.search(cause, message), message
        return [tomllib.loads(line) for line in re.findall(r'\[field\] (\w+ = (?:"[^"]*"|true|\[[^]]*\]))', message)]


@pytest.fixture
def bench(tmp_path):
    return Bench(tmp_path)


def blown_east(speed, seed=(10, 20)):
    return pytest.approx([seed[0] + speed * DAY / DEGREE / np.cos(np.radians(seed[1])), *seed[1:]], abs=0.01)


def box(hours=(0, 24, 48), levels=None, lon=range(61), lat=range(41), **winds):
    """`levels` is a name, values and attributes. A wind is a number, an array, or a function of the Dataset."""
    axes = {"time": ("time", np.array(hours, float), HOURS)} | ({levels[0]: levels} if levels else {})
    axes |= {"lat": ("lat", np.array(lat, float), NORTH), "lon": ("lon", np.array(lon, float), EAST)}
    data = xr.Dataset(coords=axes)
    zero = xr.DataArray(np.zeros([data.sizes[name] for name in axes]), dims=list(axes))
    for name, wind in (winds or {"u": 10, "v": 0}).items():
        data[name] = list(axes), (zero + (wind(data) if callable(wind) else wind)).values.astype("f4"), dict(SPEED)
    return data


def lambert(di=0.0, dj=0.0):
    """Longitudes, latitudes, and the angle from east to x, which is about 17 degrees."""
    x0, y0 = LAMBERT(-122, 45)
    x, y = np.meshgrid(x0 + 30e3 * np.arange(di - 20, 20), y0 + 30e3 * np.arange(dj - 15, 15))
    (lon, lat), (lon1, lat1) = LAMBERT(x, y, inverse=True), LAMBERT(x + 1, y, inverse=True)
    return lon, lat, np.arctan2(lat1 - lat, (lon1 - lon) * np.cos(np.radians(lat)))


def on_map(along_grid):
    """3 m/s due east."""
    lon, lat, angle = lambert()
    x, y = LAMBERT(lon, lat)
    data = xr.Dataset(coords={"time": ("time", [0.0, 24], HOURS)})
    shares = (np.cos(angle), -np.sin(angle)) if along_grid else (1, 0)
    for name, axis, points, share, way in zip(
        "uv", "xy", (x[0], y[:, 0]), shares, ("eastward", "northward"), strict=True
    ):
        data.coords[axis] = axis, points, {"units": "m", "standard_name": f"projection_{axis}_coordinate"}
        said = SPEED | {"standard_name": f"{axis if along_grid else way}_wind", "grid_mapping": "crs"}
        data[name] = ("time", "y", "x"), 3 * share * np.ones((2, *x.shape)), said
    return data.assign(crs=((), 0, {"grid_mapping_name": "lambert_conformal_conic", "proj4": LAMBERT.srs}))


def wrf(minutes=(0, 720, 1440), begun="2020-01-01"):
    """Ten layers of 500 m over flat ground, and 3 m/s due east."""
    data = xr.Dataset(attrs={"TITLE": " OUTPUT FROM WRF V4.4 MODEL"})
    flat, faces = ("south_north", "west_east"), 500.0 * np.arange(11)

    def add(name, dimensions, values, units, ending=""):
        data[name] = ("Time", *dimensions), np.float32([values] * len(minutes)), {"units": units}
        if len(dimensions) > 1 and not name.startswith("XL"):
            data[name].attrs["coordinates"] = f"XLONG{ending} XLAT{ending} XTIME"

    for ending, on, shift in (
        ("_U", (flat[0], "west_east_stag"), (-0.5, 0)),
        ("_V", ("south_north_stag", flat[1]), (0, -0.5)),
        ("", flat, (0, 0)),
    ):
        lon, lat, angle = lambert(*shift)
        add("XLONG" + ending, on, lon, "degree_east")
        add("XLAT" + ending, on, lat, "degree_north")
        winds = {"_U": 3 * np.cos(angle), "_V": -3 * np.sin(angle)}
        if ending:
            add(ending[1], ("bottom_top", *on), [winds[ending]] * 10, "m s-1", ending)
    for ending, values in winds.items():
        add(ending[1] + "10", flat, values, "m s-1")
    for name, factor, units in (("W", 0, "m s-1"), ("PH", 0, "m2 s-2"), ("PHB", 9.81, "m2 s-2")):
        add(name, ("bottom_top_stag", *flat), factor * faces[:, None, None] + 0 * angle, units)
    add("HGT", flat, 0 * angle, "m")
    add("COSALPHA", flat, np.cos(angle), "")
    add("ZNW", ("bottom_top_stag",), 1 - faces / 5000, "")
    data["XTIME"] = "Time", np.float32(minutes), {"units": f"minutes since {begun}"}
    dates = pd.Timestamp(begun) + pd.to_timedelta(minutes, "min")
    data["Times"] = "Time", np.array(dates.strftime("%Y-%m-%d_%H:%M:%S"), "S19")
    return data


def sheet(di=0.0, dj=0.0, columns=40, rows=30):
    return np.meshgrid(10 + 0.1 * (np.arange(columns) + di), 0.1 * (np.arange(rows) + dj))


def nemo(depths):
    """The files of U and of V, and the mesh. 0.5 m/s due east."""
    files = []
    for point, shift, speed in (("u", (0.5, 0), 0.5), ("v", (0, 0.5), 0)):
        on, (lon, lat) = ("time_counter", "depth" + point, "y", "x"), sheet(*shift)
        axes = {on[0]: (on[0], [0.0, 24], HOURS), on[1]: (on[1], depths, {"units": "m", "positive": "down"})}
        axes |= {"nav_lon": (on[2:], lon, EAST), "nav_lat": (on[2:], lat, NORTH)}
        files.append(xr.Dataset({point + "o": (on, np.full((2, len(depths), 30, 40), speed, "f4"), SPEED)}, axes))
    lon, lat = sheet(0.5, 0.5)
    return *files, xr.Dataset({"glamf": (on[2:], lon), "gphif": (on[2:], lat)})


def roms():
    """0.5 m/s due east."""
    data = xr.Dataset(coords={"ocean_time": ("ocean_time", [0.0, 24], HOURS)}, attrs={"type": "ROMS/TOMS history file"})
    for point, di, dj in (("rho", 0, 0), ("u", 0.5, 0), ("v", 0, 0.5), ("psi", 0.5, 0.5)):
        on, (lon, lat) = ("eta_" + point, "xi_" + point), sheet(di, dj, 40 - (di > 0), 30 - (dj > 0))
        data.coords["lon_" + point], data.coords["lat_" + point] = (on, lon, EAST), (on, lat, NORTH)
        data["mask_" + point] = on, np.ones(lon.shape)
        for name in {"rho": ["u_eastward", "v_northward"], "psi": []}.get(point, [point]):
            data[name] = ("ocean_time", *on), np.full((2, *lon.shape), 0.5 * (name[0] == "u"), "f4"), SPEED
    return data.assign(angle=(data.lon_rho.dims, np.zeros((30, 40)), {"units": "radians"}))


def half_levels(count):
    """The a and b of a model with that many levels, from the top."""
    eta = np.linspace(0, 1, count + 1) ** 2
    return 1e5 * (eta - eta**2), eta**2


def on_hybrid_levels(count, labels, **said):
    """Over a ground at 800 hPa. The wind is 15 m/s at 500 hPa. `labels` is a function of a and b."""
    a, b = ((each[1:] + each[:-1]) / 2 for each in half_levels(count))
    speeds = xr.DataArray(30 * (1 - (a + 8e4 * b) / 1e5), dims="lev")
    data = box(levels=("lev", labels(a, b), said), lon=range(0, 61, 5), lat=range(0, 41, 5), ua=speeds, va=0)
    ground = {"units": "Pa", "standard_name": "surface_air_pressure"}
    return data.assign(ps=(("time", "lat", "lon"), np.full((3, 9, 13), 8e4, "f4"), ground))


def cmip():
    meaning = {"standard_name": "atmosphere_hybrid_sigma_pressure_coordinate"}
    said = meaning | {"units": "1", "axis": "Z", "positive": "down", "bounds": "lev_bnds"}
    data = on_hybrid_levels(30, lambda a, b: a / 1e5 + b, formula_terms="ap: ap b: b ps: ps", **said)
    pair, (ap, b) = ("lev", "bnds"), (np.stack([each[:-1], each[1:]], 1) for each in half_levels(30))
    data["lev_bnds"] = pair, ap / 1e5 + b, meaning | {"formula_terms": "ap: ap_bnds b: b_bnds ps: ps"}
    data = data.assign(ap=("lev", ap.mean(1), {"units": "Pa"}), b=("lev", b.mean(1)))
    data = data.assign(ap_bnds=(pair, ap, {"units": "Pa"}), b_bnds=(pair, b))
    for each in data.variables.values():
        each.encoding["_FillValue"] = None
    return data
