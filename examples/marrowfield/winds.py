"""Writes a made-up global ensemble on hybrid levels, as CF NetCDF: winds.py FOLDER

Each hemisphere has meandering westerlies, and the tropics have trade winds and convection. Three mountain
ranges lift the levels. The boundary layer is deep by day and shallow by night, and it rains where air rises.
Members differ in their waves' phases.
"""

import sys
from pathlib import Path

import netCDF4
import numpy as np

MEMBERS, DAYS, RADIUS_M = 4, 7, 6_371_229
AXES = {
    "time": (np.arange(0.0, 24 * DAYS + 1, 6), "hours since 2020-01-01 00:00:00"),
    "lev": (np.array([0.1, 0.18, 0.27, 0.38, 0.5, 0.62, 0.73, 0.83, 0.9, 0.95, 0.98, 0.996]), "1"),
    "lat": (np.linspace(90, -90, 61), "degrees_north"),
    "lon": (np.arange(0.0, 360, 3), "degrees_east"),
}
ETA = AXES["lev"][0]
B = np.maximum((ETA - 0.18) / 0.82, 0) ** 1.3
AP = (ETA - B) * 1e5
MOUNTAINS = [(88, 33, 16, 6, 4500), (250, 42, 8, 12, 1900), (291, -22, 4, 14, 3000)]  # where, how wide, and metres high


def weather(member):
    """Each variable, with its units."""
    hours, eta, lat, lon = np.meshgrid(*(values for values, _ in AXES.values()), indexing="ij", sparse=True)
    x, y, days = np.radians(lon), np.radians(lat), hours / 24
    terrain = sum(top * np.exp(-(((lon - x0) / dx) ** 2) - ((lat - y0) / dy) ** 2) for x0, y0, dx, dy, top in MOUNTAINS)
    ps = 101_325 * np.exp(-terrain / 8000) + 0 * hours

    tropics = np.exp(-((y / 0.35) ** 2))
    u, v = -6 * tropics * eta, 3 * tropics * np.sin(3 * x + days + member) - 6 * y * tropics * (2 * eta - 1)
    for centre, waves, period_days in ((0.8, 5, 9), (-0.85, 4, 7)):
        angle = waves * x - 2 * np.pi * days / period_days + 0.5 * member
        speed = np.exp(-(((y - centre - 0.1 * np.sin(angle)) / 0.3) ** 2)) * (7 + 30 * np.exp(-(((eta - 0.25) / 0.35) ** 2)))
        u = u + speed * np.cos(y) / np.cos(centre)
        v = v + speed * 0.13 * waves * np.cos(angle) * np.cos(y) / np.cos(centre)
    # Air follows the ground where it blows over mountains, and rises where it blows poleward.
    eastward = (np.roll(ps, -1, 3) - np.roll(ps, 1, 3)) / (np.radians(6) * np.maximum(np.cos(y), 0.01))
    climbing = (u * eastward + v * np.gradient(ps, y.ravel(), axis=2)) / RADIUS_M
    w = B[:, None, None] * climbing - np.sin(np.pi * (eta - 0.1) / 0.9) * (0.012 * v * np.sin(y) + 0.03 * tropics**2)

    pressure = AP[:, None, None] + B[:, None, None] * ps
    sun = np.maximum(-np.cos(2 * np.pi * days + x), 0) * np.cos(y)
    return {
        "u": (u, "m s-1"),
        "v": (v, "m s-1"),
        "w": (w, "Pa s-1"),
        "t": (np.maximum((300 - 45 * np.sin(y) ** 2) * (pressure / 1e5) ** 0.19, 210), "K"),
        "ps": (ps[:, 0], "Pa"),
        "blh": ((400 + 1500 * sun)[:, 0], "m"),
        "cape": ((1500 * tropics * sun)[:, 0], "J kg-1"),
        "ustar": (0.1 + 0.04 * np.hypot(u, v)[:, -1], "m s-1"),
        "hfss": ((300 * sun - 20)[:, 0], "W m-2"),
        "tp": (0.05 * np.maximum(-w[:, 5], 0), "m"),
    }


def write(path, member):
    with netCDF4.Dataset(path, "w") as file:

        def add(name, dimensions, values, units):
            variable = file.createVariable(name, "f4" if len(dimensions) > 1 else "f8", dimensions)
            variable[:], variable.units = values, units

        for name, (values, units) in AXES.items():
            file.createDimension(name, len(values))
            add(name, [name], values, units)
        file["lev"].standard_name = "atmosphere_hybrid_sigma_pressure_coordinate"
        file["lev"].formula_terms = "ap: ap b: b ps: ps"
        add("ap", ["lev"], AP, "Pa")
        add("b", ["lev"], B, "1")
        for name, (values, units) in weather(member).items():
            add(name, [axis for axis in AXES if axis != "lev" or values.ndim == 4], values, units)
        file["hfss"].standard_name = "surface_upward_sensible_heat_flux"
        file["tp"].standard_name = "lwe_thickness_of_precipitation_amount"


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    folder.mkdir(parents=True, exist_ok=True)
    for each in range(MEMBERS):
        write(folder / f"m{each}.nc", each)
