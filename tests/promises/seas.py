"""Winds on meshes, and on a map that can be read in two ways."""

import numpy as np
import xarray as xr

RADIUS = 6371000.0
HOURS = np.arange(0.0, 49, 6)
TIME = {"time": ("time", HOURS, {"units": "hours since 2021-03-01"})}


def wind(values, **attributes):
    return ("time", "y", "x"), np.float32(values), {"units": "m/s"} | attributes


def write_sea(folder, dice):
    """A bent C-grid in NEMO's layout, with islands. Its mesh is a file of its own; or all is in one Zarr store."""
    t, j, i = np.meshgrid(HOURS, np.arange(150.0), np.arange(180.0), indexing="ij")
    phase = dice.random() * 6 + t / 20
    u, v = 2 * np.sin(j / 9 + phase) + np.cos(i / 14), 2 * np.cos(i / 11 - phase)
    land = np.sin(i / 5 + dice.random()) * np.sin(j / 4) > 0.85
    u[land | np.roll(land, -1, 2)] = v[land | np.roll(land, -1, 1)] = np.nan
    i, j = i[0], j[0]
    mesh = xr.Dataset({"glamf": (("y", "x"), 150 + i / 10 + 0.4 * np.sin(j / 20)), "gphif": (("y", "x"), 20 + j / 10 + 0.3 * np.sin(i / 25))})
    currents = xr.Dataset({"uo": wind(u), "vo": wind(v)}, TIME)
    mesh.to_netcdf(folder / "mesh.nc")
    currents.to_netcdf(folder / "sea.nc")
    chunks = {name: {"chunks": (75, 60)} for name in mesh} | {name: {"chunks": (3, 75, 90)} for name in currents}
    currents.merge(mesh).to_zarr(folder / "sea.zarr", zarr_format=2, encoding=chunks)


def write_arctic(folder, dice):
    """A polar stereographic A-grid, some of whose edges clip the circle of 85 N. The wind blows across the pole."""
    x, y = np.meshgrid(np.arange(-20, 21) * 111e3, (np.arange(-20, 21) + 0.5) * 111e3)
    lon, lat = np.arctan2(y, x), np.pi / 2 - 2 * np.arctan(np.hypot(x, y) / 2 / RADIUS)
    bearing = lon - dice.random() * 6 - HOURS[:, None, None] / 10
    places = {"lon": (("y", "x"), np.degrees(lon), {"units": "degrees_east"}), "lat": (("y", "x"), np.degrees(lat), {"units": "degrees_north"})}
    xr.Dataset({"u": wind(-3 * np.sin(bearing) + 20 * np.cos(lat), standard_name="eastward_wind"),
                "v": wind(-3 * np.cos(bearing), standard_name="northward_wind")}, TIME | places).to_netcdf(folder / "arctic.nc")


def write_map(folder, dice):
    """Lambert's projection, with y descending. A job may take it as a map, or as flat."""
    axes = {"y": np.arange(60, -61, -1) * 20e3, "x": np.arange(-60, 61) * 20e3}
    t, y, x = np.meshgrid(HOURS, *axes.values(), indexing="ij")
    phase = dice.random() * 6 + t / 12
    crs = {"grid_mapping_name": "lambert_conformal_conic", "standard_parallel": [30.0, 60.0], "earth_radius": RADIUS,
           "longitude_of_central_meridian": 10.0, "latitude_of_projection_origin": 45.0}
    axes = {name: (name, points, {"units": "m", "standard_name": f"projection_{name}_coordinate"}) for name, points in axes.items()}
    xr.Dataset({"u": wind(y / 2e5 + np.sin(x / 2e5 + phase), standard_name="x_wind", grid_mapping="crs"), "crs": ((), 0, crs),
                "v": wind(2 * np.cos(x / 3e5 - phase), standard_name="y_wind", grid_mapping="crs")}, TIME | axes).to_netcdf(folder / "map.nc")
