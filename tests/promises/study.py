"""A job that emits from a flux map and is sampled at stations and in columns, and the map's integral by hand.
On the same winds, one that deposits, and one whose footprint is multiplied by that map."""

import netCDF4
import numpy as np
import observe

RADIUS, SECONDS = 6371000.0, 2 * 86400
ASH_KG = 3e8
TIMES_FLUX = ["--grid", "g", "--as", "footprint", "--molar-mass", "44.01", "--times-flux"]


def write(path, axes, name, units, values):
    """`axes` gives the units and the points of each."""
    with netCDF4.Dataset(path, "w") as file:
        for axis, (unit, points) in axes.items():
            file.createDimension(axis, len(points))
            file.createVariable(axis, "f8", (axis,))[:] = points
            file[axis].units = unit
        file.createVariable(name, "f8", tuple(axes))[:] = values
        file[name].units = units


def write_inputs(folder, seed):
    """The ground, a map with a few strong sources and some uptake, and observations of which half are near those."""
    random = np.random.default_rng(seed)
    hours, lat, lon = np.arange(0.0, 49, 4), np.arange(-90.0, 91, 2), np.arange(0.0, 360, 2)
    axes = {"time": ("hours since 2021-03-01", hours), "lat": ("degrees_north", lat), "lon": ("degrees_east", lon)}
    hills = 96000 + 3000 * np.cos(np.radians(lat))[:, None] * np.sin(np.radians(3 * lon))
    write(folder / "ground.nc", axes, "sp", "Pa", hills + 10 * hours[:, None, None])

    lat, lon = np.arange(-57.5, 60, 5), np.arange(-177.5, 180, 5)
    flux = random.normal(1e-10, 2e-10, (len(lat), len(lon)))
    rows, columns = random.integers(len(lat), size=5), random.integers(len(lon), size=5)
    flux[rows, columns] = 1e-7
    axes = {"lat": ("degrees_north", lat), "lon": ("degrees_east", lon)}
    write(folder / "flux.nc", axes, "co2", "kg m-2 s-1", flux)

    places = [*zip(lon[columns], lat[rows], strict=True), *random.uniform(-55, 55, (5, 2)) * [3, 1]]
    lines = [f"{x:.3f},{y:.3f},{height}\n" for x, y in places for height in ("300", "")]
    (folder / "sites.csv").write_text("lon,lat,height\n" + "".join(lines))
    places = [(x, y) + random.normal(0, 3, 2) for x, y in places for _ in range(9)]
    lines = [f"{x:.3f},{y:.3f},{random.choice(['', '20', '700', '2500'])}\n" for x, y in places]
    (folder / "network.csv").write_text("lon,lat,height\n" + "".join(lines))
    (folder / "priors.toml").write_text('[flux.co2]\nfiles = ["flux.nc"]\nvariable = "co2"\n')


def keys():
    """What makes a job on the usual winds into the study."""
    sample = {"name": "s", "file": "sites.csv", "radius": 6e5, "depth": 600, "window": "2h", "molar_mass": 44.01}
    return {
        "release": [{"flux": {"files": ["flux.nc"], "variable": "co2"}, "height": [0, 500]}],
        "sample": [sample | {"sigma": [0, 0.5, 1], "kernel": [0.6, 1.0, 1.1]}],
        "grid": [{"name": "g", "weight": "mass", "x": [-180, 180, 72], "y": [-90, 90, 36], "every": "12h"}],
    }


def ash(study: dict) -> dict:
    """It rains everywhere, so that a step that is lost or doubled shows in the budget."""
    weather = {"boundary_layer_height": 1200, "friction_velocity": 0.3, "heat_flux": 80, "density": 2500}
    weather |= {"rain": 0.2, "rain_top": 50000, "washout": [5e-5, 0.8]}
    release = {"name": "ash", "region": [[-180, 180], [-70, 70]], "height": [0, 4000], "mass": ASH_KG}
    return {
        "field": study["field"],
        "time": study["time"],
        "particles": study["particles"] | {"count": study["particles"]["count"] // 4},
        "physics": {"name": "atmosphere", "parameters": weather},
        "release": [release | {"diameter": {"median": 5e-6, "sigma": 2.5}}],
        "grid": [{"name": "g", "weight": "deposit", "x": [-180, 180, 36], "y": [-90, 90, 18], "every": "3h"}],
    }


def towers(study: dict) -> dict:
    """Backward, from two receptors."""
    cells = {"x": [-180, 180, 72], "y": [-90, 90, 36], "vertical": "height", "z": [0, 800]}
    return {
        "field": study["field"],
        "time": study["time"] | {"start": study["time"]["end"], "end": study["time"]["start"]},
        "particles": study["particles"] | {"count": study["particles"]["count"] // 2},
        "physics": study["physics"],
        "release": [{"name": f"at {x}", "place": [x, 40.0], "height": [0, 600], "mass": 1.0} for x in (-100.0, 120.0)],
        "grid": [{"name": "g", "class": "source", "every": "4h"} | cells],
    }


def network(study: dict) -> dict:
    """Many records and sites, with turbulence, beside a low map by height."""
    weather = {"boundary_layer_height": 1200, "friction_velocity": 0.3, "heat_flux": 80}
    return study | {
        "time": study["time"] | {"record_every": 1800},
        "particles": study["particles"] | {"count": study["particles"]["count"] // 4},
        "physics": {"name": "atmosphere", "parameters": weather},
        "sample": [study["sample"][0] | {"file": "network.csv"}],
        "grid": [study["grid"][0] | {"vertical": "height", "z": [0, 500, 2000]}],
    }


def emitted(folder):
    with observe.one_at_a_time, netCDF4.Dataset(folder / "flux.nc") as file:
        lat, flux = file["lat"][:], file["co2"][:]
    areas = RADIUS**2 * np.radians(5) * (np.sin(np.radians(lat + 2.5)) - np.sin(np.radians(lat - 2.5)))
    return float((flux * areas[:, None]).sum() * SECONDS)
