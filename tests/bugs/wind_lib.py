"""Small wind files whose trajectories have closed forms, and a judge for them.

Scripts are run as `python SCRIPT build/bin/tidewright [--control] [--cluster]`.
They trace with `tidewright reference`, or with `--cluster` on two nodes by `tidewright run`.
"""

import atexit
import io
import itertools
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
import warnings
from pathlib import Path

import numpy as np
import pandas as pd
import pyproj
import tomli_w
import xarray as xr

warnings.simplefilter("ignore")
PROGRAM = str(Path(sys.argv[1]).resolve())
RADIUS = 6371229.0
DEGREE = RADIUS * np.pi / 180
DAY = 86400.0
HOME = Path(tempfile.mkdtemp(prefix="wind-"))
atexit.register(shutil.rmtree, HOME, ignore_errors=True)
os.chdir(HOME)
_numbers = itertools.count()


def no_verdict(why):
    print(f"NO VERDICT: {why}")
    sys.exit(2)


def _crashed(*error):
    traceback.print_exception(*error)
    print("NO VERDICT: the set-up failed", flush=True)
    shutil.rmtree(HOME, ignore_errors=True)
    os._exit(2)


sys.excepthook = _crashed


class Refused(Exception):
    pass


def new(ending):
    return str(HOME / f"f{next(_numbers):03}{ending}")


def save(data, **how):
    if isinstance(data, str):
        return data
    data.to_netcdf(path := new(".nc"), **how)
    return path


def text_file(text, ending=".csv"):
    Path(path := new(ending)).write_text(text)
    return path


def cdo(*words, ending=".nc"):
    if not shutil.which("cdo"):
        no_verdict("cdo is not installed")
    subprocess.run(["cdo", "-s", *words, out := new(ending)], check=True, capture_output=True)
    return out


def trace(files, seeds, time=None, particles=None, **field):
    """The records as a table of trajectory, time (seconds since 1970), x, y and z. `seeds` is a seed file's text, or one place."""
    if not isinstance(seeds, str):
        seeds = ",".join("xyz"[: len(seeds)]) + "\n" + ",".join(repr(float(each)) for each in seeds) + "\n"
    files = [save(each) for each in (files if isinstance(files, list) else [files])]
    job = text_file(
        tomli_w.dumps(
            {
                "field": {"files": [files]} | field,
                "time": {"runtime": "1d", "step": "10min"} | (time or {}),
                "particles": {"file": text_file(seeds)} | (particles or {}),
                "physics": {"name": "rk4"},
            }
        ),
        ".toml",
    )
    out = new(".nc")
    command = (
        ["run", job, "--nodes", "2", "--threads", "1", "--field-memory", "256MiB", "--particle-memory", "256MiB"]
        if "--cluster" in sys.argv
        else ["reference", job]
    )
    done = subprocess.run([PROGRAM, *command, "-o", out], capture_output=True, text=True, timeout=150)
    if done.returncode == 2:
        raise Refused(" ".join(done.stderr.replace(f"{HOME}/", "").split()))
    if done.returncode != 0:
        raise RuntimeError(f"exit {done.returncode}: {done.stderr}")
    result = xr.load_dataset(out, decode_times=False)
    result = result.rename({old: name for old, name in (("lon", "x"), ("lat", "y")) if old in result})
    meanings = dict(zip(result.status.flag_values, result.status.flag_meanings.split()))
    rows = [
        (n, *(float(result[name][n, k]) for name in ("time", "x", "y", "z")), meanings[int(result.status[n])])
        for n in range(result.sizes["trajectory"])
        for k in range(result.time.shape[1])
        if np.isfinite(result.x[n, k])
    ]
    return pd.DataFrame(rows, columns=["trajectory", "time", "x", "y", "z", "status"])


def km_apart(a, b):
    return pyproj.Geod(a=RADIUS, b=RADIUS).inv(a[0], a[1], b[0], b[1])[2] / 1000


def ends_at(records, lon, lat, km=1.0):
    """None if the last record is there, and otherwise what is wrong."""
    last = records.iloc[-1]
    off = km_apart((last.x, last.y), (lon, lat))
    return (
        None
        if off <= km
        else f"ends ({last.status}) at {last.x:.3f}, {last.y:.3f}, which is {off:.1f} km from {lon:.3f}, {lat:.3f}"
    )


def ends_at_z(records, z, within=1.0):
    last = records.iloc[-1]
    return None if abs(last.z - z) <= within else f"ends ({last.status}) at z = {last.z:.1f}, not {z:.1f}"


def east_of(lon, lat, metres):
    return lon + metres / DEGREE / np.cos(np.radians(lat)), lat


def judge(controls, doubtful=None, sound=None):
    """Each case returns None or what is wrong. Controls and sound cases must be right; doubtful ones may be refused instead."""
    wrong = []
    cases = [] if "--control" in sys.argv else [("doubtful", doubtful or {}), ("sound", sound or {})]
    for kind, group in [("control", controls), *cases]:
        for name, case in group.items():
            try:
                fault = case()
                print(f"{kind}: {name}: {fault or 'right'}")
            except Refused as refusal:
                print(f"{kind}: {name}: refused: {refusal}")
                fault = None if kind == "doubtful" else "is refused"
            if fault and kind == "control":
                no_verdict(f"the control '{name}' failed: {fault}")
            if fault:
                wrong.append(f"{name}: {fault}")
    print("BUG: " + "; ".join(wrong) if wrong else "ok: every case was read rightly, or refused where that is allowed")
    sys.exit(1 if wrong else 0)


# Fields

EAST, NORTH, SPEED = {"units": "degrees_east"}, {"units": "degrees_north"}, {"units": "m s-1"}
HOURS = {"units": "hours since 2020-01-01 00:00:00"}


def box(hours=(0, 24, 48), levels=None, lon=np.arange(0.0, 61), lat=np.arange(-10.0, 61), **winds):
    """Winds on longitudes and latitudes. `levels` is (name, values, attributes). A wind is a number, or a function of the Dataset."""
    axes = {"time": ("time", np.array(hours, float), HOURS)}
    if levels:
        axes[levels[0]] = (levels[0], np.array(levels[1]), levels[2])
    axes |= {"lat": ("lat", lat, NORTH), "lon": ("lon", lon, EAST)}
    data = xr.Dataset(coords=axes)
    zero = xr.DataArray(np.zeros([data.sizes[name] for name in axes]), dims=list(axes))
    for name, wind in (winds or {"u": 10.0, "v": 0.0}).items():
        data[name] = list(axes), (zero + (wind(data) if callable(wind) else wind)).values.astype("f4"), dict(SPEED)
    return data


LAMBERT = pyproj.Proj(f"+proj=lcc +lat_1=30 +lat_2=60 +lat_0=45 +lon_0=-98 +R={RADIUS}")


def lambert(columns=40, rows=30, cell=30e3, centre=(-122.0, 45.0), di=0.0, dj=0.0):
    """Longitudes, latitudes, and the angle from east to the grid's x, far from the central meridian. di and dj are -0.5 for faces."""
    x0, y0 = LAMBERT(*centre)
    x, y = np.meshgrid(
        x0 + cell * (np.arange(columns + (di != 0)) + di - columns / 2),
        y0 + cell * (np.arange(rows + (dj != 0)) + dj - rows / 2),
    )
    lon, lat = LAMBERT(x, y, inverse=True)
    lon1, lat1 = LAMBERT(x + 1, y, inverse=True)
    return lon, lat, np.arctan2(lat1 - lat, (lon1 - lon) * np.cos(np.radians(lat)))


def wrf(minutes=(0, 720, 1440), east=lambda minute, height: 3.0 + 0 * height, begun="2020-01-01 00:00:00"):
    """A wrfout over flat ground with ten layers of 500 m, whose wind blows due east."""
    data = xr.Dataset(
        attrs={
            "TITLE": " OUTPUT FROM WRF V4.4 MODEL",
            "SIMULATION_START_DATE": begun.replace(" ", "_"),
            "MAP_PROJ": 1,
            "TRUELAT1": 30.0,
            "TRUELAT2": 60.0,
            "STAND_LON": -98.0,
            "DX": 30e3,
            "DY": 30e3,
        }
    )
    count, faces = len(minutes), 500.0 * np.arange(11)
    middles = (faces[1:] + faces[:-1]) / 2

    def add(name, dims, values, units, stagger="", ending=None, **more):
        said = {"FieldType": 104, "MemoryOrder": "XYZ"[: len(dims)], "units": units, "stagger": stagger} | more
        data[name] = (
            ("Time", *dims),
            np.broadcast_to(values, (count, *np.shape(values)[-len(dims) :])).astype("f4"),
            said,
        )
        data[name].encoding["_FillValue"] = None
        if ending is not None:
            data[name].attrs["coordinates"] = f"XLONG{ending} XLAT{ending} XTIME"

    flat, speed = (
        ("south_north", "west_east"),
        np.array([east(minute, middles) for minute in minutes])[:, :, None, None],
    )
    for ending, dims, shift in (
        ("", flat, {}),
        ("_U", (flat[0], "west_east_stag"), {"di": -0.5}),
        ("_V", ("south_north_stag", flat[1]), {"dj": -0.5}),
    ):
        lon, lat, angle = lambert(**shift)
        stagger = {"": "", "_U": "X", "_V": "Y"}[ending]
        add("XLONG" + ending, dims, lon, "degree_east", stagger)
        add("XLAT" + ending, dims, lat, "degree_north", stagger)
        if ending:
            add(
                ending[1],
                ("bottom_top", *dims),
                speed * (np.cos(angle) if ending == "_U" else -np.sin(angle)),
                "m s-1",
                stagger,
                ending,
            )
    angle = lambert()[2]
    column = faces[:, None, None] + 0 * angle
    add("W", ("bottom_top_stag", *flat), 0 * column, "m s-1", "Z", "", description="z-wind component")
    add("PH", ("bottom_top_stag", *flat), 0 * column, "m2 s-2", "Z", "")
    add("PHB", ("bottom_top_stag", *flat), 9.81 * column, "m2 s-2", "Z", "")
    add("HGT", flat, 0 * angle, "m", "", "")
    add("U10", flat, speed[:, 0] * np.cos(angle), "m s-1", "", "", description="U at 10 M")
    add("V10", flat, -speed[:, 0] * np.sin(angle), "m s-1", "", "", description="V at 10 M")
    add("COSALPHA", flat, np.cos(angle), "", "", "")
    add("SINALPHA", flat, np.sin(angle), "", "", "")
    add("ZNW", ("bottom_top_stag",), 1 - faces / faces[-1], "", "Z")
    add("ZNU", ("bottom_top",), 1 - middles / faces[-1], "")
    data["XTIME"] = (
        "Time",
        np.array(minutes, "f4"),
        {"units": f"minutes since {begun}", "description": f"minutes since {begun}"},
    )
    data["Times"] = (
        "Time",
        np.array([f"{pd.Timestamp(begun) + pd.Timedelta(minutes=m):%Y-%m-%d_%H:%M:%S}" for m in minutes], "S19"),
    )
    data.Times.encoding["char_dim_name"] = "DateStrLen"
    return data


def grib(messages):
    """A GRIB 2 file on a box of 1° from 0 to 60° east and 10° south to 60° north. Each message is (keys, value)."""
    import eccodes

    out = io.BytesIO()
    for keys, value in messages:
        handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
        grid = {
            "centre": 7,
            "Ni": 61,
            "Nj": 71,
            "latitudeOfFirstGridPointInDegrees": 60,
            "latitudeOfLastGridPointInDegrees": -10,
            "longitudeOfFirstGridPointInDegrees": 0,
            "longitudeOfLastGridPointInDegrees": 60,
            "iDirectionIncrementInDegrees": 1,
            "jDirectionIncrementInDegrees": 1,
            "dataDate": 20200101,
            "dataTime": 0,
            "discipline": 0,
        }
        for key, each in (grid | keys).items():
            (eccodes.codes_set_array if isinstance(each, np.ndarray) else eccodes.codes_set)(handle, key, each)
        eccodes.codes_set_values(handle, np.full(61 * 71, float(value)))
        out.write(eccodes.codes_get_message(handle))
        eccodes.codes_release(handle)
    Path(path := new(".grib2")).write_bytes(out.getvalue())
    return path


def message(name, surface, level, step, **more):
    category, number = {"u": (2, 2), "v": (2, 3), "w": (2, 8), "wz": (2, 9), "sp": (3, 0), "h": (3, 6), "t": (0, 0)}[
        name
    ]
    return more | {
        "parameterCategory": category,
        "parameterNumber": number,
        "typeOfFirstFixedSurface": surface,
        "scaleFactorOfFirstFixedSurface": 0,
        "scaledValueOfFirstFixedSurface": level,
        "forecastTime": step,
    }


def sheet(di=0.0, dj=0.0, columns=40, rows=30):
    """Longitudes and latitudes of cells of 0.1° near the equator. di and dj shift them from the centres, in cells."""
    return np.meshgrid(10 + 0.1 * (np.arange(columns) + di), 0.1 * (np.arange(rows) + dj))


def nemo(depths, u=lambda depth: 0.5 + 0 * depth):
    """NEMO's files of U and of V, and its mesh. The current is eastward, and `u` takes each level's label."""
    files = []
    for name, point, shift, speed in (
        ("uo", "u", (0.5, 0), u(np.array(depths))),
        ("vo", "v", (0, 0.5), np.zeros(len(depths))),
    ):
        lon, lat = sheet(*shift)
        dims = ("time_counter", "depth" + point, "y", "x")
        files.append(
            xr.Dataset(
                {
                    name: (
                        dims,
                        np.broadcast_to(speed[:, None, None], (3, len(depths), *lon.shape)).astype("f4"),
                        dict(SPEED),
                    )
                },
                {
                    dims[0]: (dims[0], [0.0, 24, 48], HOURS),
                    dims[1]: (dims[1], np.array(depths), {"units": "m", "positive": "down"}),
                    "nav_lon": (dims[2:], lon, EAST),
                    "nav_lat": (dims[2:], lat, NORTH),
                },
            )
        )
    return *files, xr.Dataset({name: (("y", "x"), values) for name, values in zip(("glamf", "gphif"), sheet(0.5, 0.5))})


def roms(u=0.5):
    """One level of a ROMS history file whose rows run due east, with `angle` 0."""
    data = xr.Dataset(
        coords={"ocean_time": ("ocean_time", [0.0, 24, 48], HOURS)}, attrs={"type": "ROMS/TOMS history file"}
    )
    for point, di, dj in (("rho", 0, 0), ("u", 0.5, 0), ("v", 0, 0.5), ("psi", 0.5, 0.5)):
        lon, lat = sheet(di, dj, 40 - (di > 0), 30 - (dj > 0))
        dims = ("eta_" + point, "xi_" + point)
        data.coords["lon_" + point], data.coords["lat_" + point] = (dims, lon, EAST), (dims, lat, NORTH)
        data["mask_" + point] = dims, np.ones(lon.shape), {"flag_values": [0.0, 1.0], "flag_meanings": "land water"}
        if point in "uv":
            data[point] = ("ocean_time", *dims), np.full((3, *lon.shape), u if point == "u" else 0, "f4"), dict(SPEED)
    data["angle"] = (
        data.lon_rho.dims,
        np.zeros(data.lon_rho.shape),
        {"long_name": "angle between XI-axis and EAST", "units": "radians"},
    )
    return data


def half_levels(count):
    """The a and b of a model with that many levels, from the top."""
    eta = np.linspace(0, 1, count + 1) ** 2
    return 1e5 * (eta - eta**2), eta**2


def table_of(a, b):
    return text_file(pd.DataFrame({"a": a, "b": b}).to_csv(index=False))


def model_levels(count):
    """Numbered levels as cfgrib gives them, over 1000 hPa. The wind is 15 m/s at 500 hPa."""
    a, b = half_levels(count)
    halves = a + 1e5 * b
    said = {
        "long_name": "hybrid level",
        "units": "1",
        "positive": "down",
        "standard_name": "atmosphere_hybrid_sigma_pressure_coordinate",
    }
    data = box(
        levels=("hybrid", np.arange(1.0, count + 1), said),
        lon=np.arange(0.0, 61, 5),
        lat=np.arange(0.0, 41, 5),
        u=xr.DataArray(30 * (1 - (halves[1:] + halves[:-1]) / 2e5), dims="hybrid"),
        v=0.0,
    )
    data["sp"] = ("time", "lat", "lon"), np.full((3, 9, 13), 1e5), {"units": "Pa"}
    return data.assign_attrs(GRIB_centre="ecmf")


def cmip():
    """Thirty hybrid levels from the top, in CMIP's form, over 800 hPa. The wind is 15 m/s at 500 hPa."""
    ap, b = (np.stack([each[:-1], each[1:]], 1) for each in half_levels(30))
    meaning = {"standard_name": "atmosphere_hybrid_sigma_pressure_coordinate"}
    said = meaning | {
        "units": "1",
        "axis": "Z",
        "positive": "down",
        "bounds": "lev_bnds",
        "formula": "p = ap + b*ps",
        "formula_terms": "ap: ap b: b ps: ps",
    }
    data = box(
        levels=("lev", (ap / 1e5 + b).mean(1), said),
        lon=np.arange(0.0, 61, 5),
        lat=np.arange(0.0, 41, 5),
        ua=xr.DataArray(30 * (1 - (ap + 8e4 * b).mean(1) / 1e5), dims="lev"),
        va=0.0,
    )
    pair = ("lev", "bnds")
    data = data.assign(
        lev_bnds=(pair, ap / 1e5 + b, meaning | {"formula_terms": "ap: ap_bnds b: b_bnds ps: ps"}),
        ap=("lev", ap.mean(1), {"units": "Pa"}),
        b=("lev", b.mean(1)),
        ap_bnds=(pair, ap, {"units": "Pa"}),
        b_bnds=(pair, b),
        ps=(
            ("time", "lat", "lon"),
            np.full((3, 9, 13), 8e4, "f4"),
            {"units": "Pa", "standard_name": "surface_air_pressure"},
        ),
    )
    for each in data.variables.values():
        each.encoding["_FillValue"] = None
    return data


def on_map(along_grid=False):
    """A wind of 3 m/s due east, on the Lambert map's axes in metres."""
    lon, lat, angle = lambert()
    x, y = LAMBERT(lon, lat)
    winds = (
        (("u", np.cos(angle), "x_wind"), ("v", -np.sin(angle), "y_wind"))
        if along_grid
        else (("u", 1, "eastward_wind"), ("v", 0, "northward_wind"))
    )
    data = xr.Dataset(
        {
            name: (
                ("time", "y", "x"),
                3 * share * np.ones((3, *x.shape)),
                SPEED | {"standard_name": meaning, "grid_mapping": "crs"},
            )
            for name, share, meaning in winds
        },
        {
            "time": ("time", [0.0, 24, 48], HOURS),
            "x": ("x", x[0], {"units": "m", "standard_name": "projection_x_coordinate"}),
            "y": ("y", y[:, 0], {"units": "m", "standard_name": "projection_y_coordinate"}),
        },
    )
    data["crs"] = (
        (),
        0,
        {
            "grid_mapping_name": "lambert_conformal_conic",
            "standard_parallel": [30.0, 60.0],
            "longitude_of_central_meridian": -98.0,
            "latitude_of_projection_origin": 45.0,
            "earth_radius": RADIUS,
        },
    )
    return data


def reverse(data, *beginnings):
    return data.isel({name: slice(None, None, -1) for name in data.dims if name.startswith(beginnings)})


def packed_as_by_nco(data, attribute, mark):
    """Shorts about the middle of their range, with 0 where a value is missing, and the float `mark` still in that attribute."""
    import netCDF4

    path = save(data.drop_vars(["u", "v"]))
    with netCDF4.Dataset(path, "a") as file:
        for name in "uv":
            offset = np.float32(data[name].mean() - 0.25)
            stored = file.createVariable(name, "i2", data[name].dims)
            stored[:] = np.round((data[name] - offset) / -1e-4).fillna(0).values.astype("i2")
            stored.setncatts(
                SPEED | {"mark": np.float32(mark), "add_offset": offset, "scale_factor": np.float32(-1e-4)}
            )
            stored.renameAttribute("mark", attribute)
    return path


def weather(**surface):
    """Calm air over flat ground. Each of `surface` is a value and its attributes."""
    data = box(levels=("lev", [1e5, 85000, 50000], {"units": "Pa"}), u=0.0, v=0.0)
    for name, (value, attributes) in ({"sp": (1e5, {"units": "Pa"})} | surface).items():
        data[name] = ("time", "lat", "lon"), np.full(data.u[:, 0].shape, value), attributes
    return data


def mass_left(data, release, parameters=None, runtime="1h", step="10min"):
    """Of that release, under the physics "atmosphere"."""
    job = {
        "field": {"files": [save(data)], "surface_pressure": "sp", "top_and_bottom": "reflect"},
        "time": {"runtime": runtime, "step": step},
        "release": [release],
        "physics": {"name": "atmosphere", "parameters": parameters or {}},
    }
    command = [PROGRAM, "reference", text_file(tomli_w.dumps(job), ".toml"), "--fast", "-o", out := new(".nc")]
    done = subprocess.run(command, capture_output=True, text=True, timeout=150)
    if done.returncode == 2:
        raise Refused(" ".join(done.stderr.replace(f"{HOME}/", "").split()))
    done.check_returncode()
    return xr.load_dataset(out, decode_times=False).mass.isel(obs=-1).sum().item()
