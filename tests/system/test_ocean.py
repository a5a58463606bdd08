"""Curvilinear grids, C-grids, land and steady fields, held to closed forms and to other tracers' answers."""

import os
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
BY_HAND = """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct ByHand {
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    const tw::Vec wind = field.wind(p.position, p.time);
    p.position = field.moved(p.position, {wind[0] * dt, wind[1] * dt, 0});
  }
};
TIDEWRIGHT_PHYSICS(ByHand)
"""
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
    field = saved(tmp_path, sea) | {"wind": ["u", "v", "w"], "scalars": ["layer"]}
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


def test_where_cells_overlap_the_past_does_not_matter(tmp_path):
    """The grid winds round on itself, and its two layers of cells have different currents."""

    def spiral(i, j):
        return vectors((10 + j) * np.cos(i / 10) * (1 + i / 400), -(10 + j) * np.sin(i / 10) * (1 + i / 400))

    sea = a_grid(spiral, 100, 14, False)
    sea.u.values *= 1 + np.arange(100) / 50
    job = write_job(tmp_path, saved(tmp_path, sea), np.stack(degrees(at(spiral, 98, 12, 0.5, 0.5).reshape(-1, 3)), -1))
    assert Reference(job, "--fast").digest == Reference(job).digest


EVERY_READ = """import tidewright as tw
@tw.physics(east=0.0, north=0.0, heat=0.0, depth=0.0, u=0.0)
def reads(p, field, dt):
    tw.midpoint(p, field, dt)
    p.east, p.north, up = field.wind(p)
    p.heat, p.depth, p.u = field.scalar("heat", p), field.scalar("h", p), field.scalar("u", p)
    p.move(2e4 * p.normal(), 2e4 * p.normal(), p.normal())
"""


@pytest.mark.parametrize("components", [2, 3])
@pytest.mark.parametrize("kind", ["a", "c"])
def test_batches_have_the_bits_of_the_definition(tmp_path, start_cluster, kind, components):
    """Random currents that change, on uneven levels, over a seam and a pole, read in every way from Python."""
    random, tops = np.random.default_rng(2), np.array([0, 2, 5, 10, 20.0])
    flat = a_grid(displaced, 240, 100, True) if kind == "a" else mitgcm(displaced, 240, 100)
    centres, is_layered = (flat.u.dims[0], flat.v.dims[1]), kind == "c" and components == 3
    noise = lambda dims, level="z": (("time", level, *dims), random.normal(size=(3, 5 - (is_layered and level == "z"), 100, 240)))
    sea = flat.assign({name: (*noise(flat[name].dims), flat[name].attrs) for name in "uv"})
    dims, values = noise(centres, "zw" if is_layered else "z")
    sea = sea.assign(w=current(dims, values * 1e-4, positive="up"), heat=noise(centres), h=(centres, random.normal(size=(100, 240))))
    levels = [axis("z", tops[1:] - 1 if is_layered else tops, positive="down"), axis("zw", tops, positive="down")]
    sea = sea.assign_coords({a[0]: a for a in [*levels, axis("time", [0, 3.3, DAYS], "days since 1970-01-01")]})
    (tmp_path / "reads.py").write_text(EVERY_READ)
    seeds = np.concatenate([OVER_SEAM, OVER_POLE, seeds_through(displaced, (0, 240), (10, 90), 100)])
    field = saved(tmp_path, sea) | {"wind": ["u", "v", "w"][:components], "scalars": ["heat", "h"]}
    seeds = np.c_[seeds, np.linspace(0, 20, len(seeds))]
    job = write_job(tmp_path, field, seeds, physics={"source": "reads.py"}, tuning={"brick": [30, 20, 2]})
    definition = Reference(job)
    assert definition.csv.count("\n") > DAYS * len(seeds)
    assert Reference(job, "--fast").digest == definition.digest
    cluster = start_cluster(2)
    assert cluster.wait(cluster.submit(job))["digest"] == definition.digest


def test_a_mesh_too_large_to_ride_in_a_job(tmp_path, start_cluster):
    """Its 1.8 million points have noise in them, so they would not compress."""
    field = write_nemo(tmp_path, fine := lambda i, j: tripolar(i / 6, j / 12 - 63), 1442, 1237)
    mesh = xr.load_dataset(tmp_path / "mesh.nc")
    mesh.gphif.values[:-1] += np.random.default_rng(1).uniform(0, 1e-3, (1236, 1442)) * (mesh.gphif.values[:-1] < 60)
    mesh.to_netcdf(tmp_path / "mesh.nc")
    (tmp_path / "by_hand.cpp").write_text(BY_HAND)
    job = write_job(tmp_path, field, seeds_through(fine, (0, 1440), (900, 1236)), physics={"source": "by_hand.cpp"})
    cluster = start_cluster(2)
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest


def test_a_mesh_that_changes_fails_the_job(tmp_path, start_cluster):
    """Even if its size and time are as before. The node that has not yet read it sees that."""
    field, mesh = write_nemo(tmp_path, patch, 80, 70), tmp_path / "mesh.nc"
    gate = tmp_path / "gate"
    waits = f'if (p.time > 86400) while (access("{gate}", F_OK) != 0) usleep(1000);\n    const tw::Vec wind'
    (tmp_path / "waits.cpp").write_text("#include <unistd.h>\n" + BY_HAND.replace("const tw::Vec wind", waits))
    cluster = start_cluster(2)
    job_id = cluster.submit(write_job(tmp_path, field, IN_PATCH, physics={"source": "waits.cpp", "step_seconds_max": 1000}))
    cluster.down()
    before, first = mesh.stat(), xr.load_dataset(mesh).gphif.values[40, 40]
    mesh.write_bytes(mesh.read_bytes().replace(first.tobytes(), (first + 1e-3).tobytes()))
    os.utime(mesh, ns=(before.st_atime_ns, before.st_mtime_ns))
    gate.touch()
    cluster.up()
    assert "has changed since the job was submitted" in cluster("wait", job_id, expect=1).stderr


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
    field = {"files": ["*.nc"], "scalars": ["h"], "land": "still"}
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
    refused(tmp_path, saved(tmp_path, plain), "particles.region", particles={"count": 10})
    refused(tmp_path, saved(tmp_path, a_grid(lambda i, j: tripolar(i, j - 0.5), 240, 41, True)), "fold", seeds=OVER_FOLD)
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


def test_a_cluster_has_the_same_bits_over_the_seam_and_the_fold(tmp_path, start_cluster):
    (tmp_path / "kicks.py").write_text(
        "import tidewright as tw\n@tw.physics\ndef kicks(p, field, dt):\n"
        "    tw.rk4(p, field, dt)\n    p.move(3e4 * p.normal(), 3e4 * p.normal())\n"
    )
    seeds, field = seeds_through(tripolar, (0, 240), (10, 42), 1500), write_nemo(tmp_path, tripolar, 242, 41, 1.5)
    job = write_job(tmp_path, field, seeds, physics={"source": "kicks.py"}, tuning={"brick": [13, 7], "leg_steps": 72})
    cluster = start_cluster(3, field_memory="256KiB")
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest


def test_releases_sums_and_a_compiled_physics_on_a_mesh(tmp_path, start_cluster):
    (tmp_path / "by_hand.cpp").write_text(BY_HAND)
    sums = {"name": "stay", "x": [-180, 180, 36], "y": [-90, 90, 18], "every": f"{DAYS}d"}
    release = {"name": "cap", "region": [[-180, 180], [70, 90]], "count": 300}
    sections = {"particles": {}, "release": [release], "grid": [sums], "tuning": {"brick": [13, 7]}}
    job = write_job(tmp_path, write_nemo(tmp_path, tripolar, 242, 41), [[0, 0]], physics={"source": "by_hand.cpp"}, **sections)
    rows = traced(job)
    starts, ends = (vectors(*rows[day :: DAYS + 1, 2:4].T) for day in (0, DAYS))
    assert np.linalg.norm(ends - turned(starts, SPIN * DAYS * 86400), axis=-1).max() * RADIUS < 5e3 * C_GRID_KM

    cluster = start_cluster(3)
    assert cluster.status(job_id := cluster.trace(job))["digest"] == Reference(job).digest
    cluster("export", job_id, "--grid", "stay", "-o", tmp_path / "stay.nc")
    stay = xr.load_dataset(tmp_path / "stay.nc", decode_timedelta=False).stay
    assert stay.sum() == stay[..., 14:, :].sum() == 300 * DAYS * 86400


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
