"""Files as ocean models write them, for a sea that turns as a solid body. Its paths are known in closed form.

A shape gives the unit vector at any fractional column and row. Cell (i, j) lies between corners i and i + 1,
and j and j + 1.
"""

from datetime import UTC, datetime

import numpy as np
import tomli_w
import xarray as xr
from wind_files import traced

RADIUS = 6_371_229
DAYS = 10
SPIN = np.array([0.6, -0.48, 0.64]) * 0.25 / (DAYS * 86400)  # a quarter of a radian in the run


def vectors(lon, lat):
    lon, lat = np.radians(lon), np.radians(lat)
    return np.stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)], -1)


def degrees(v):
    return np.degrees(np.arctan2(v[..., 1], v[..., 0])), np.degrees(np.arctan2(v[..., 2], np.hypot(v[..., 0], v[..., 1])))


def turned(v, by):
    angle = np.linalg.norm(by)
    axis = np.asarray(by) / angle
    return v * np.cos(angle) + np.cross(axis, v) * np.sin(angle) + (v @ axis)[..., None] * axis * (1 - np.cos(angle))


def patch(i, j):
    """80 by 70 bent cells across the date line, askew to north."""
    return turned(vectors(140 + i + 3 * np.sin(j / 20), j - 35 + 2 * np.sin(i / 25)), [-0.5, 0.7, 0])


def displaced(i, j):
    """240 by 100 cells that go round a pole of their own, and over the Earth's."""
    return turned(vectors(1.5 * i, j - 25), [0.7, 0, 0])


def tripolar(i, j):
    """240 columns of ellipses round the North Pole, which close up along row 40. Later rows lie across that fold."""
    plane = 0.35 * np.cosh((40 - j + 1j * (i + 0.5)) * 2 * np.pi / 240)
    return vectors(np.degrees(np.angle(plane)), 90 - 2 * np.degrees(np.arctan(abs(plane))))


def at(shape, columns, rows, di=0.0, dj=0.0):
    return shape(*np.meshgrid(np.arange(columns) + di, np.arange(rows) + dj))


def _through(start, end):
    """The current to the right of the way from one corner to the next, from the stream function."""
    return RADIUS * ((start - end) @ SPIN) / np.linalg.norm(end - start, axis=-1)


def faces(shape, columns, rows, first=(0, 0)):
    """u on the west faces of cells, and v on the south ones."""
    corner, (i, j) = at(shape, columns, rows, *first), first
    return -_through(corner, at(shape, columns, rows, i, j + 1)), _through(corner, at(shape, columns, rows, i + 1, j))


def lon_lat(names, dimensions, points):
    return {
        name: (dimensions, values, {"units": units})
        for name, values, units in zip(names.split(), degrees(points), ("degrees_east", "degrees_north"), strict=True)
    }


def current(dimensions, values, **attributes):
    return dimensions, values, {"units": "m/s", **attributes}


def write_nemo(folder, shape, columns, rows, last_row=0.0):
    """Point (i, j) has the north-east corner of its cell. The outer columns and the last row are as NEMO's copies."""
    yx, first = ("y", "x"), last_row
    u, v = faces(shape, columns, rows, (0, first - 1))[0], faces(shape, columns, rows, (-1, first))[1]
    for name, values, di, dj in (("u", u, 0, -0.5), ("v", v, -0.5, 0)):
        where = lon_lat("nav_lon nav_lat", yx, at(shape, columns, rows, di, first + dj))
        xr.Dataset({name: current(yx, values)}, where).to_netcdf(folder / f"grid_{name}.nc")
    xr.Dataset(lon_lat("glamf gphif", yx, at(shape, columns, rows, 0, first))).to_netcdf(folder / "mesh.nc")
    return {"files": ["grid_*.nc"], "mesh": "mesh.nc"}


def roms(shape, columns, rows):
    rho = ("eta_rho", "xi_rho")
    return xr.Dataset(
        {
            "u": current(("eta_u", "xi_u"), faces(shape, columns, rows + 1, (0, -1))[0]),
            "v": current(("eta_v", "xi_v"), faces(shape, columns + 1, rows, (-1, 0))[1]),
            "number": (rho, np.add.outer(1000.0 * np.arange(-1, rows), np.arange(-1, columns))),
        },
        lon_lat("lon_psi lat_psi", ("eta_psi", "xi_psi"), at(shape, columns, rows))
        | lon_lat("lon_rho lat_rho", rho, at(shape, columns + 1, rows + 1, -0.5, -0.5)),
    )


def mitgcm(shape, columns, rows):
    u, v = faces(shape, columns, rows)
    return xr.Dataset(
        {"u": current(("j", "i_g"), u), "v": current(("j_g", "i"), v)},
        lon_lat("XG YG", ("j_g", "i_g"), at(shape, columns, rows)),
    )


def a_grid(shape, columns, rows, along_grid):
    points, yx = at(shape, columns, rows), ("y", "x")
    if along_grid:
        ways = [at(shape, columns, rows, *step) - points for step in ((1e-5, 0), (0, 1e-5))]
    else:
        ways = [east := np.cross([0, 0, 1], points), np.cross(points, east)]
    basis = np.stack([way / np.linalg.norm(way, axis=-1, keepdims=True) for way in ways] + [points], -1)
    parts = np.linalg.solve(basis, RADIUS * np.cross(SPIN, points)[..., None])[..., 0]
    names = ("x", "y") if along_grid else ("eastward", "northward")
    return xr.Dataset(
        {n: current(yx, parts[..., a], standard_name=f"{names[a]}_sea_water_velocity") for a, n in enumerate("uv")},
        lon_lat("lon lat", yx, points),
    )


def saved(folder, dataset):
    dataset.to_netcdf(folder / "sea.nc")
    return {"files": ["sea.nc"]}


def write_job(folder, field, seeds, step="1h", **sections):
    np.savetxt(folder / "seeds.csv", seeds, "%.17g", ",", header="x,y,z"[: 2 * len(seeds[0]) - 1], comments="")
    job = {
        "field": {"source": "netcdf", "wind": ["u", "v"]} | field,
        "time": {"start": datetime(1970, 1, 1, tzinfo=UTC), "runtime": f"{DAYS}d", "step": step, "record_every": "1d"},
        "particles": {"file": "seeds.csv"},
        "physics": {"name": "rk4"},
    }
    (folder / "job.toml").write_text(tomli_w.dumps(job | sections))
    return folder / "job.toml"


def seeds_through(shape, columns, rows, count=60):
    """Particles that are within these ranges of the grid halfway through the run."""
    random = np.random.default_rng(1)
    halfway = shape(random.uniform(*columns, count), random.uniform(*rows, count))
    return np.stack(degrees(turned(halfway, -SPIN * DAYS * 43200)), -1)


def error_km(folder, field, seeds):
    """The furthest that any record is from the closed form. No particle may end early."""
    rows = traced(job := write_job(folder, field, seeds))
    np.testing.assert_array_equal(traced(job, "--fast"), rows)
    rows = rows.reshape(len(seeds), DAYS + 1, -1)
    truth = np.stack([turned(vectors(*seeds.T), SPIN * (86400 * day + 1e-9)) for day in range(DAYS + 1)], 1)
    return np.linalg.norm(vectors(rows[..., 2], rows[..., 3]) - truth, axis=-1).max() * RADIUS / 1000
