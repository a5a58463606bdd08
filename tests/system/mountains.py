"""A flow with a closed form, over mountains, as WRF and ICON write it, and on levels of pressure."""

import numpy as np
import tomli_w
import xarray as xr
from harness import tidewright

RADIUS, RUN = 6_370_000, 7200
CENTRE = np.array([10.0, 45.0, 0.0])
# The rates of longitude, latitude and height are this times their distance from the centre, and 1.
FLOW = np.array([[-3e-5, 4e-5, 2e-8, -4e-5], [-3e-5, 2e-5, -6e-9, 4e-5], [0.02, -0.03, 2.5e-5, 0.01], [0, 0, 0, 0]])
SEEDS = [(x, y, z) for x in (9.6, 10, 10.33) for y in (44.7, 45.21) for z in (2900, 4100, 6300)]
SECONDS = np.array([0.0, 3000, RUN])
TOP = 12_000


def exact_ends(seeds, seconds=RUN, flow=FLOW):
    start = np.column_stack([np.array(seeds) - CENTRE, np.ones(len(seeds))])
    term = whole = np.eye(4)
    for n in range(1, 40):
        term = term @ flow * seconds / n
        whole = whole + term
    return (start @ whole.T)[:, :3] + CENTRE


def winds(lon, lat, z):
    """East, north and up, in m/s."""
    rates = [a * (lon - CENTRE[0]) + b * (lat - CENTRE[1]) + c * z + d for a, b, c, d in FLOW[:3]]
    return np.radians(rates[0]) * RADIUS * np.cos(np.radians(lat)), np.radians(rates[1]) * RADIUS, rates[2]


def terrain(lon, lat):
    return 900 + 1000 * np.sin(1.3 * (lon - 9.7)) * np.cos(1.1 * (lat - 45.2))


def half_levels(lon, lat, seconds=0):
    """From the ground up, on axes of time, level, y and x. Their stretching changes with time."""
    share = np.linspace(0, 1, 13)[:, None, None] ** (1.6 + 0.3 * np.reshape(seconds, (-1, 1, 1, 1)) / RUN)
    return terrain(lon, lat) * (1 - share) + TOP * share


def middles(faces):
    return (faces[:, 1:] + faces[:, :-1]) / 2


def lambert(columns, rows, spacing=5000):
    """Longitudes, latitudes, and the angle by which north is turned from y, which is about 28 degrees."""
    cone, meridian = np.sin(np.radians(45)), -30
    middle = cone * np.radians(CENTRE[0] - meridian)
    x, y = np.meshgrid(*(spacing * (np.arange(n) - (n - 1) / 2) for n in (columns, rows)))
    x, y = x + RADIUS * np.sin(middle), y - RADIUS * np.cos(middle)
    angle = np.arctan2(x, -y)
    lat = 2 * np.arctan(np.tan(np.radians(67.5)) * (RADIUS / np.hypot(x, y)) ** (1 / cone)) - np.pi / 2
    return meridian + np.degrees(angle) / cone, np.degrees(lat), angle


def along_map(east, north, angle):
    return east * np.cos(angle) - north * np.sin(angle), east * np.sin(angle) + north * np.cos(angle)


def wrf(columns=61, rows=57):
    data = xr.Dataset(attrs={"TITLE": " OUTPUT FROM WRF V4.5 MODEL"})

    def add(name, values, units, stagger=""):
        on = {"Z": "bottom_top", "Y": "south_north", "X": "west_east"}
        names = [each + "_stag" * (letter == stagger) for letter, each in on.items()][values.ndim == 2 :]
        ending = {"X": "_U", "Y": "_V"}.get(stagger, "")
        values = np.broadcast_to(values, (len(SECONDS), *values.shape[-len(names) :])).astype("f4")
        data[name] = (("Time", *names), values, {"units": units, "stagger": stagger, "MemoryOrder": "XYZ"})
        data[name].encoding["coordinates"] = f"XLONG{ending} XLAT{ending} XTIME"

    data["XTIME"] = ("Time", SECONDS / 60, {"units": "minutes since 2020-01-01 00:00:00"})
    for a, (name, stagger, ending) in enumerate([("U", "X", "_U"), ("V", "Y", "_V"), ("W", "", "")]):
        lon, lat, angle = lambert(columns + (a == 0), rows + (a == 1))
        add("XLONG" + ending, lon, "degree_east", stagger)
        add("XLAT" + ending, lat, "degree_north", stagger)
        faces = half_levels(lon, lat, SECONDS)
        if a < 2:
            add(name, along_map(*winds(lon, lat, middles(faces))[:2], angle)[a], "m s-1", stagger)
    add("W", winds(lon, lat, faces)[2], "m s-1", "Z")
    add("PHB", 9.81 * half_levels(lon, lat, -RUN), "m2 s-2", "Z")
    add("PH", 9.81 * (faces - half_levels(lon, lat, -RUN)), "m2 s-2", "Z")
    add("HGT", terrain(lon, lat), "m")
    add("PBLH", 0 * lon + 800, "m")
    add("T", middles(faces) / 100, "K")
    return data


def regular():
    lon, lat = np.arange(8, 12.01, 0.0625), np.arange(46.5, 43.49, -0.0625)
    axes = {"lon": ("lon", lon, {"units": "degrees_east"}), "lat": ("lat", lat, {"units": "degrees_north"})}
    time = ("time", SECONDS, {"units": "seconds since 2020-01-01"})
    return xr.Dataset(coords=axes | {"time": time}), *np.meshgrid(lon, lat)


def icon():
    """Its levels are numbered from the top, and w is on the half levels."""
    data, lon, lat = regular()
    data.attrs["title"] = "ICON simulation"
    faces = half_levels(lon, lat)[:, ::-1]
    for name, count in (("height", 12), ("height_2", 13)):
        marks = {"standard_name": "height", "long_name": "generalized_height", "axis": "Z"}
        data.coords[name] = (name, np.arange(1.0, count + 1), marks)
    for a, name in enumerate("uvw"):
        values = winds(lon, lat, faces if a == 2 else middles(faces))[a].repeat(len(SECONDS), 0).astype("f4")
        data[name] = (("time", "height_2" if a == 2 else "height", "lat", "lon"), values, {"units": "m s-1"})
    data["z_ifc"] = (("height_2", "lat", "lon"), faces[0], {"units": "m"})
    data["z_mc"] = (("height", "lat", "lon"), middles(faces)[0], {"units": "m"})
    data["topography_c"] = (("lat", "lon"), terrain(lon, lat), {"units": "m"})
    return data


KELVINS = 260
SCALE_HEIGHT = 287.05 * KELVINS / 9.80665


def pressure_at(height):
    return 1e5 * np.exp(-np.asarray(height) / SCALE_HEIGHT)


def on_pressures(*, is_map, is_hybrid):
    """The air is isothermal, so a pressure is a height. It has both w and omega."""
    data, lon, lat = regular()
    across, angle = ("lat", "lon"), 0
    if is_map:
        (lon, lat, angle), across = lambert(61, 57), ("y", "x")
        points = {"lon": (across, lon, {"units": "degrees_east"}), "lat": (across, lat, {"units": "degrees_north"})}
        data = xr.Dataset(coords=points | {"time": data.time})
    ground, levels = pressure_at(terrain(lon, lat)), pressure_at(np.linspace(-200, TOP, 80))
    if is_hybrid:
        marks = {"standard_name": "atmosphere_sigma_coordinate", "formula_terms": "sigma: lev ps: sp ptop: ptop"}
        data.coords["lev"], data["ptop"] = ("lev", levels / levels[0], marks), ((), 0.0, {"units": "Pa"})
    else:
        data.coords["lev"] = ("lev", levels, {"units": "Pa", "standard_name": "air_pressure"})
    z = -SCALE_HEIGHT * np.log(data.lev.values[:, None, None] * (ground if is_hybrid else 1 + 0 * lon) / 1e5)

    def add(name, values, units, **marks):
        on = ("time", *["lev"] * (values.ndim == 3), *across)
        data[name] = (on, np.float32([values] * len(SECONDS)), marks | {"units": units})

    east, north, up = winds(lon, lat, z)
    add("u", along_map(east, north, angle)[0], "m/s", standard_name="x_wind")
    add("v", along_map(east, north, angle)[1], "m/s", standard_name="y_wind")
    add("w", 100 * up, "cm/s", standard_name="upward_air_velocity")
    add("omega", -up * pressure_at(z) / SCALE_HEIGHT, "Pa/s")
    add("t", 0 * z + KELVINS, "K")
    add("geopotential", 9.80665 * z, "m**2 s**-2")
    add("sp", ground, "Pa")
    add("orog", terrain(lon, lat), "m")
    return data


def job_of(folder, parts, seeds=SEEDS, more=None, **field):
    """`parts` are a Dataset, or one for each file."""
    names = []
    for part in parts if isinstance(parts, list) else [parts]:
        part.to_netcdf(folder / f"{len(names)}.nc")
        names.append(f"{len(names)}.nc")
    np.savetxt(folder / "seeds.csv", seeds, delimiter=",", header="x,y,z", comments="")
    job = {
        "field": {"files": [names], "radius": RADIUS, "longest_interval": "2h"} | field,
        "time": {"runtime": "2h", "step": 120},
        "particles": {"file": "seeds.csv"},
        "physics": {"name": "rk4"},
    }
    (folder / "job.toml").write_text(tomli_w.dumps(job | (more or {})))
    return folder / "job.toml"


def records(job, *settings):
    return np.genfromtxt(tidewright("reference", job, *settings).stdout.splitlines(), delimiter=",", names=True)


def ends(job, *settings):
    rows = records(job, *settings)
    rows = rows[np.append(np.diff(rows["trajectory"]) != 0, True)]
    return np.column_stack([rows["lon"], rows["lat"], rows["z"]])


def assert_near(found, expected, across, up):
    """In metres."""
    off = np.abs(np.array(found) - expected).max(axis=0) * [79e3, 111e3, 1]
    assert (off < [across, across, up]).all(), off
