"""Curvilinear grids, C-grids, land and steady fields, held to closed forms and to other tracers' answers."""

import shutil
import subprocess
import sys

import numpy as np
import pytest
import xarray as xr
from harness import ROOT, Reference, shared_path, tidewright
from ocean_files import (
    DAYS,
    RADIUS,
    SPIN,
    a_grid,
    at,
    current,
    degrees,
    displaced,
    error_km,
    faces,
    mitgcm,
    patch,
    roms,
    saved,
    seeds_through,
    tripolar,
    turned,
    vectors,
    write_job,
    write_nemo,
)
from wind_files import traced

# Cells are about 100 km, and paths up to 1,600 km. A C-grid's current is even across a cell, so it errs more.
C_GRID_KM, A_GRID_KM = 4, 1
IN_PATCH = seeds_through(patch, (15, 65), (15, 55))
OVER_SEAM = seeds_through(displaced, (-4, 4), (20, 80))
OVER_POLE = np.stack(degrees(turned(vectors(np.arange(0, 360, 20.0), np.linspace(86, 90, 18)), -SPIN * DAYS * 43200)), -1)
OVER_FOLD = np.concatenate([seeds_through(tripolar, (25, 95), (38, 42)), seeds_through(tripolar, (-3, 3), (15, 25))])
CASES = ["peninsula-c", "arctic-stereographic", "nemo-date-line", "roms-nordic", "pop-global", "nemo-3d"]


def refused(folder, field, *words, seeds=IN_PATCH, **sections):
    message = tidewright("reference", write_job(folder, field, seeds, **sections), expect=2).stderr
    assert all(word in message for word in words), message


def axis(name, points, units="m", **attributes):
    return name, np.asarray(points, float), {"units": units, **attributes}


@pytest.mark.parametrize("along_grid", [False, True])
def test_a_curvilinear_a_grid(tmp_path, along_grid):
    assert error_km(tmp_path, saved(tmp_path, a_grid(patch, 80, 70, along_grid)), IN_PATCH) < A_GRID_KM


def test_a_map_whose_rows_descend_and_come_last(tmp_path):
    sea = a_grid(patch, 80, 70, True).assign_coords(x=axis("x", range(80), "km"), y=axis("y", range(70), "km"))
    assert error_km(tmp_path, saved(tmp_path, sea.isel(y=slice(None, None, -1)).transpose()), IN_PATCH) < A_GRID_KM


def test_a_rotated_pole(tmp_path):
    def rotated(i, j):  # the pole is at 162 W, 39.25 N, so the grid's origin is at 18 E, 50.75 N
        return turned(turned(vectors(i - 40, j - 35), [0, -np.radians(50.75), 0]), [0, 0, np.radians(18)])

    sea = a_grid(rotated, 80, 70, True).drop_vars(["lon", "lat"])
    sea["x"] = axis("x", range(-40, 40), "degrees", standard_name="grid_longitude")
    sea["y"] = axis("y", range(-35, 35), "degrees", standard_name="grid_latitude")
    sea["pole"] = (), 0, {"grid_north_pole_longitude": -162.0, "grid_north_pole_latitude": 39.25}
    assert error_km(tmp_path, saved(tmp_path, sea), seeds_through(rotated, (15, 65), (15, 55))) < A_GRID_KM


@pytest.mark.parametrize("layout", ["nemo", "roms", "roms without psi", "mitgcm"])
def test_a_curvilinear_c_grid(tmp_path, layout):
    if layout == "nemo":
        field = write_nemo(tmp_path, patch, 80, 70)
    else:
        sea = (mitgcm if layout == "mitgcm" else roms)(patch, 80, 70)
        field = saved(tmp_path, sea.drop_vars(["lon_psi", "lat_psi"] if "psi" in layout else []))
    assert error_km(tmp_path, field, IN_PATCH) < C_GRID_KM


def test_faces_that_are_off_by_one_would_be_noticed(tmp_path):
    field = saved(tmp_path, mitgcm(patch, 80, 70)) | {"staggering": "nemo", "coordinates": ["XG", "YG"]}
    assert error_km(tmp_path, field, IN_PATCH) > 3 * C_GRID_KM


def test_a_c_grid_converges_over_the_seam_and_the_pole(tmp_path):
    seeds = np.concatenate([OVER_SEAM, OVER_POLE])
    coarse = error_km(tmp_path, write_nemo(tmp_path, displaced, 242, 100), seeds)
    assert error_km(tmp_path, write_nemo(tmp_path, lambda i, j: displaced(i / 4, j / 4), 962, 400), seeds) < coarse / 4


def test_a_c_grid_in_longitude_and_latitude(tmp_path):
    u, v = faces(lambda i, j: vectors(i, j - 60), 360, 121)
    east, north = np.arange(360.0), np.arange(-60, 61.0)
    axes = [axis("Xp1", east, "degrees_east"), axis("X", east + 0.5, "degrees_east")]
    axes += [axis("Yp1", north, "degrees_north"), axis("Y", north[:-1] + 0.5, "degrees_north")]
    sea = xr.Dataset({"u": current(("Y", "Xp1"), u[:-1]), "v": current(("Yp1", "X"), v)}, {a[0]: a for a in axes})
    assert error_km(tmp_path, saved(tmp_path, sea), seeds_through(vectors, (-3, 3), (-45, 45))) < 2 * C_GRID_KM


@pytest.mark.parametrize("repeated_columns", [0, 1, 2])
def test_a_seam_and_a_displaced_pole(tmp_path, repeated_columns):
    columns, seeds = 240 + repeated_columns, np.concatenate([OVER_SEAM, OVER_POLE])
    assert error_km(tmp_path, saved(tmp_path, a_grid(displaced, columns, 100, False)), seeds) < 3 * A_GRID_KM
    assert error_km(tmp_path, write_nemo(tmp_path, displaced, columns, 100), seeds) < 3 * C_GRID_KM  # of wider cells


@pytest.mark.parametrize("beyond_fold", [0, 0.5, 1, 1.5])  # about F points or T points, with no halo or with one
def test_a_tripolar_fold(tmp_path, beyond_fold):
    field = write_nemo(tmp_path, tripolar, 242, 41, beyond_fold)
    for name in "uv":  # what only repeats other cells must not be needed
        sea = xr.load_dataset(tmp_path / f"grid_{name}.nc")
        sea[name][:, [0, -1]] = np.nan
        if beyond_fold >= 1:
            sea[name][-1] = np.nan
        sea.to_netcdf(tmp_path / f"grid_{name}.nc")
    assert error_km(tmp_path, field, OVER_FOLD) < 2 * C_GRID_KM


@pytest.mark.parametrize("along_grid", [False, True])
@pytest.mark.parametrize("last_row", [-0.5, 0, 0.5])  # short of the fold, on it, and across it
def test_an_a_grid_over_the_fold(tmp_path, start_cluster, last_row, along_grid):
    sea = a_grid(lambda i, j: tripolar(i - 1, j + last_row), 242, 41, along_grid)
    assert error_km(tmp_path, saved(tmp_path, sea), OVER_FOLD) < 5 * A_GRID_KM  # the grid turns sharply at its poles
    if last_row < 0 and along_grid:
        cluster, job = start_cluster(3), tmp_path / "job.toml"
        assert cluster.wait(cluster.submit(job, "--set", "tuning.brick=[13, 8]"))["digest"] == Reference(job).digest


def test_a_particle_leaves_by_the_edge_of_the_mesh(tmp_path):
    seeds = np.stack(degrees(at(patch, 80, 70)[[1, -2], 5:-5:5].reshape(-1, 3)), -1)
    tidewright("reference", write_job(tmp_path, write_nemo(tmp_path, patch, 80, 70), seeds), "-o", tmp_path / "out.nc")
    status = xr.load_dataset(tmp_path / "out.nc").status
    names = dict(zip(status.flag_values, status.flag_meanings.split(), strict=True))
    assert {names[value] for value in status.values} == {"reached_end", "left_domain"}


def overturning():
    """A flat C-grid whose layers are numbered down while z is up. The flow is u = kx, w = -k(z + 100), onto a floor."""
    k, x, z = 1e-6, np.arange(0, 50e3, 5e3), -np.array([0, 5, 15, 40, 70, 100.0])
    axes = [axis("Xp1", x, axis="X"), axis("X", x[:-1] + 2500, axis="X"), axis("Yp1", x[:4], axis="Y")]
    axes += [axis("Y", x[:3] + 2500, axis="Y"), axis("Zp1", z, positive="up"), axis("Z", z[1:] + 2, positive="up")]
    variables = {
        "u": current(("Z", "Y", "Xp1"), np.broadcast_to(k * x, (5, 3, 10))),
        "v": current(("Z", "Yp1", "X"), np.full((5, 4, 9), np.nan)),
        "w": current(("Zp1", "Y", "X"), np.broadcast_to(-k * (z + 100)[:, None, None], (6, 3, 9))),
        "layer": (("Z", "Y", "X"), np.broadcast_to(np.arange(5.0)[:, None, None], (5, 3, 9))),
    }
    return xr.Dataset(variables, {a[0]: a for a in axes}), np.exp(k * DAYS * 86400), z


def reading(folder, name):
    """A physics that records a scalar."""
    (folder / "reads.py").write_text(
        "import tidewright as tw\n@tw.physics(value=0.0)\ndef reads(p, field, dt):\n"
        f"    tw.rk4(p, field, dt)\n    p.value = field.scalar({name!r}, p)\n"
    )
    return {"source": "reads.py"}


def test_layers_and_the_sea_floor(tmp_path):
    sea, stretch, z = overturning()
    seeds = np.array([[1000 + 900 * n, 7000, -1 - 5 * n] for n in range(20)], float)
    field = saved(tmp_path, sea) | {"wind": ["u", "v", "w"], "scalars": ["layer"], "calm": True}
    job = write_job(tmp_path, field, seeds, physics=reading(tmp_path, "layer"))
    ends = traced(job)[DAYS :: DAYS + 1]
    assert Reference(job, "--fast").digest == Reference(job).digest
    truth = np.stack([seeds[:, 0] * stretch, seeds[:, 1], (seeds[:, 2] + 100) / stretch - 100], -1)
    np.testing.assert_allclose(ends[:, 2:5], truth, rtol=1e-6)
    np.testing.assert_array_equal(ends[:, 5], np.searchsorted(-z, -truth[:, 2]) - 1)


def test_a_mask_closes_faces_and_scalars_are_by_cell(tmp_path):
    sea = roms(patch, 80, 70)
    sea["mask_rho"] = (sea.number // 1000 < 30).astype(float).where(sea.number % 1000 < 900, 1.0)
    sea["u"], sea["v"] = sea.u * 0 + 0.4, sea.v * 0 + 0.5  # on land too
    sea.u.attrs = sea.v.attrs = {"units": "m/s"}
    seeds = np.stack(degrees(patch(np.arange(10.5, 50), 28.5)), -1)
    field = saved(tmp_path, sea) | {"scalars": ["number"]}
    ends = traced(write_job(tmp_path, field, seeds, physics=reading(tmp_path, "number")))[DAYS :: DAYS + 1]
    assert set(ends[:, 5] // 1000) == {29}  # the last wet row, along which they slid
    assert set(ends[:, 5] % 1000 - np.arange(10, 50)) <= {3, 4}


def test_no_particle_is_stranded_on_a_coast_that_bends(tmp_path):
    """They are pressed against it for ten days, until they are as near as a double can be."""
    sea = roms(patch, 80, 70)
    sea["mask_rho"] = (sea.number < 29_900).astype(float)
    sea["u"], sea["v"] = (current(sea[name].dims, np.full(sea[name].shape, speed)) for name, speed in (("u", 1.0), ("v", 9.0)))
    seeds = np.stack(degrees(patch(np.linspace(10, 50, 200), 28.5)), -1)
    rows = traced(write_job(tmp_path, saved(tmp_path, sea) | {"scalars": ["number"]}, seeds, physics=reading(tmp_path, "number")))
    assert set(rows[DAYS :: DAYS + 1, 5] // 1000) == {29}
    assert (rows[DAYS :: DAYS + 1, 2] != rows[DAYS - 1 :: DAYS + 1, 2]).all()


def shore():
    """An A-grid with 0.01 m/s onto land at x = 10 km, and a depth that has no time."""
    x, times = np.arange(0, 15e3, 1e3), axis("time", [0, 4, DAYS], "days since 1970-01-01")
    wet = np.broadcast_to(np.where(x < 10e3, 1, np.nan), (3, 4, 15))
    variables = {name: current(("time", "y", "x"), speed * wet) for name, speed in (("u", 0.01), ("v", 0))}
    return xr.Dataset(variables | {"h": (("y", "x"), wet[0] * (100 - x / 100))}, {"x": axis("x", x), "y": axis("y", x[:4]), "time": times})


@pytest.mark.parametrize("files", ["one", "a copy in each", "its own"])
def test_still_land_and_a_depth_with_no_time(tmp_path, files):
    sea = shore()
    parts = {"one": [sea], "a copy in each": [sea.isel(time=[0]), sea.isel(time=[1, 2])], "its own": [sea[["h"]], sea[["u", "v"]]]}
    for n, part in enumerate(parts[files]):
        part.to_netcdf(tmp_path / f"{n}.nc")
    field = {"files": ["*.nc"], "scalars": ["h"], "land": "still", "longest_interval": "6d"}
    job = write_job(tmp_path, field, [[4000, 1500]], "10min", physics=reading(tmp_path, "h"))
    time, x, _, _, depth = traced(job)[1:, 1:].T
    np.testing.assert_allclose(x, np.where(time < 5e5, 4000 + time / 100, 10e3 - 1e3 * np.exp(5 - time / 1e5)), atol=0.01)
    np.testing.assert_allclose(depth, np.maximum(100 - x / 100, 10), atol=1e-4)
    assert traced(job, "--set", "field.land=end")[-1, 2] < 9000


def test_one_snapshot_is_steady_only_if_the_job_says_so(tmp_path):
    field = saved(tmp_path, shore().isel(time=[1]))
    refused(tmp_path, field, "steady = true", seeds=[[100, 1500]])
    rows = traced(write_job(tmp_path, field | {"steady": True}, [[8900, 1500]]), "--set", 'time.runtime="-10d"')
    np.testing.assert_allclose(rows[:, 2], 8900 - 864 * np.arange(DAYS + 1), atol=0.01)


def test_what_is_in_doubt_is_refused_with_the_key_to_set(tmp_path):
    plain = a_grid(patch, 80, 70, True)
    nameless = plain.assign(u=current(plain.u.dims, plain.u.values))
    refused(tmp_path, saved(tmp_path, nameless), "wind_along")
    refused(tmp_path, saved(tmp_path, plain.rename(lon="nav_lon", lat="nav_lat")), "staggering")
    refused(tmp_path, saved(tmp_path, plain.isel(y=slice(None, None, -1))), "mirrored")
    refused(tmp_path, saved(tmp_path, plain), "outside the grid", seeds=[[0, 0]])
    refused(tmp_path, saved(tmp_path, plain), "particles.region", particles={"count": 10, "region": [[-180, 180], [-89, 89]]})
    refused(tmp_path, saved(tmp_path, mitgcm(lambda i, j: tripolar(i, j - 0.5), 240, 41)), "fold", seeds=OVER_FOLD)
    refused(tmp_path, saved(tmp_path, roms(patch, 80, 70).expand_dims(s_rho=3)), "sigma levels", "depths")
    refused(tmp_path, saved(tmp_path, plain.rename(x="node")), "unstructured")
    for name in "ab":
        plain.to_netcdf(tmp_path / f"{name}.nc")
    refused(tmp_path, {"files": ["[ab].nc"]}, "it has no time", "a.nc", "b.nc")


def test_a_mesh_that_is_missing_or_another_is_refused(tmp_path):
    field = write_nemo(tmp_path, patch, 80, 70)
    refused(tmp_path, {"files": field["files"]}, "glamf", "[field] mesh")
    refused(tmp_path, field | {"land": "end"}, "closed face")
    (other := tmp_path / "other").mkdir()
    write_nemo(other, patch, 81, 70)
    refused(tmp_path, field | {"mesh": "other/mesh.nc"}, "80 by 70", "81 by 70")
    write_nemo(other, lambda i, j: patch(i + 2, j), 80, 70)
    mesh = xr.load_dataset(other / "mesh.nc")
    mesh.assign_coords(xr.load_dataset(other / "grid_u.nc").coords).to_netcdf(other / "mesh.nc")  # it has a nav_lon too
    refused(tmp_path, field | {"mesh": "other/mesh.nc"}, "not on the faces")


def test_files_whose_grids_differ_are_refused(tmp_path):
    for day in (0, DAYS):
        sea = a_grid(lambda i, j, day=day: patch(i + day / 100, j), 80, 70, True)
        sea.expand_dims("time").assign_coords(time=axis("time", [day], "days since 1970-01-01")).to_netcdf(tmp_path / f"{day}.nc")
    refused(tmp_path, {"files": ["*.nc"]}, "the grids disagree")


def test_describe_needs_only_the_field(tmp_path):
    write_nemo(tmp_path, tripolar, 242, 41)
    (job := tmp_path / "job.toml").write_text('field = {source="netcdf", files="grid_*", wind=["u", "v"], mesh="mesh.nc"}')
    lines = dict(line.split(maxsplit=1) for line in tidewright("describe", job).stdout.splitlines())
    assert lines["grid"] == f"C-grid, on a sphere of radius {RADIUS} m"
    assert lines["mesh"].startswith('NEMO\'s layout, corners "glamf" and "gphif"')
    assert lines["x"] == "240 points from -180 to 180 degrees_east, periodic"
    assert (lines["time"], lines["members"], lines["land"]) == ("steady", "1", "a fill value is a closed face")


@pytest.mark.parametrize("case", CASES)
def test_real_files_against_other_tracers(tmp_path, start_cluster, case):
    data = shared_path("data/ocean")
    for file in (data / case).iterdir():
        (tmp_path / file.name).symlink_to(file)
    own = ROOT / f"tests/cases/{case}.toml"
    job = shutil.copy(own if own.exists() else data / case / "job.toml", tmp_path / "ours.toml")
    csv = Reference(job).csv
    subprocess.run([sys.executable, data / "compare.py", data / case], input=csv, text=True, check=True)
    cluster = start_cluster(3, field_memory="1MiB")
    assert cluster.read(cluster.trace(job)) == csv
