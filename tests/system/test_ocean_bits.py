"""On a mesh, batches and clusters have the bits of the definition; and each node reads the mesh for itself."""

import fcntl
import os
import signal

import numpy as np
import pytest
import xarray as xr
from harness import Reference, until
from ocean_files import (
    DAYS,
    RADIUS,
    SPIN,
    a_grid,
    at,
    current,
    degrees,
    displaced,
    lon_lat,
    mitgcm,
    patch,
    saved,
    seeds_through,
    tripolar,
    turned,
    vectors,
    write_job,
    write_nemo,
)
from test_ocean import C_GRID_KM, IN_PATCH, OVER_POLE, OVER_SEAM, axis
from wind_files import traced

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


def test_where_cells_overlap_the_past_does_not_matter(tmp_path):
    """The grid winds round on itself, and its two layers of cells have different currents."""

    def spiral(i, j):
        return vectors((10 + j) * np.cos(i / 10) * (1 + i / 400), -(10 + j) * np.sin(i / 10) * (1 + i / 400))

    sea = a_grid(spiral, 100, 14, False)
    sea.u.values *= 1 + np.arange(100) / 50
    job = write_job(tmp_path, saved(tmp_path, sea), np.stack(degrees(at(spiral, 98, 12, 0.5, 0.5).reshape(-1, 3)), -1))
    assert Reference(job, "--fast").digest == Reference(job).digest


def on_polar_map(x, y):
    return vectors(np.degrees(np.arctan2(y, x)) + 45, 90 - 2 * np.degrees(np.arctan(np.hypot(x, y) / 2 / RADIUS)))


@pytest.mark.parametrize("case", ["an edge that clips 85 N", "a leap over the pole"])
def test_the_same_bits_where_a_polar_position_is_in_a_plain_cell(tmp_path, start_cluster, case):
    (tmp_path / "leap.py").write_text("import tidewright as tw\n@tw.physics\ndef leap(p, field, dt):\n    p.lat += 7.0\n")
    sea = a_grid(lambda i, j: on_polar_map((i - 20) * 111e3, (j - 19.5) * 111e3), 41, 41, False)
    for name in "uv":
        sea[name].values *= 0.02
    field = saved(tmp_path, sea)
    if "edge" in case:
        seeds = np.stack(degrees(on_polar_map(*np.random.default_rng(1).uniform([5.5e5, -5e4], [5.6e5, 5e4], (300, 2)).T)), -1)
        job = write_job(tmp_path, field, seeds)
    else:
        job = write_job(tmp_path, field, np.c_[np.linspace(-170, 170, 50), np.linspace(81.1, 82.9, 50)], "1d", physics={"source": "leap.py"})
    digest, cluster = Reference(job).digest, start_cluster(2)
    assert Reference(job, "--fast").digest == digest
    assert cluster.wait(cluster.submit(job))["digest"] == digest


@pytest.mark.parametrize("first_seed", range(0, 90, 30))
def test_the_same_bits_on_meshes_of_vast_cells(tmp_path, first_seed):
    """They go over the poles, and round the globe onto each other. Some are twisted."""
    for seed in range(first_seed, first_seed + 30):
        random = np.random.default_rng(seed)
        (width, height), by = random.uniform([2, 2], [100, 50]), random.normal(size=3)
        columns, rows = random.integers([3, 2], [4 + 500 // width, 3 + 160 // height])
        i, j = np.meshgrid(np.arange(columns), np.arange(rows) - (rows - 1) / 2)
        points = turned(vectors(i * width, j * height), by)
        points += seed % 2 * random.normal(size=points.shape) * np.radians(min(width, height)) / 8
        winds = {name: current(("y", "x"), random.normal(10, 10, (rows, columns))) for name in "uv"}
        field = saved(tmp_path, xr.Dataset(winds | lon_lat("lon lat", ("y", "x"), points))) | {"coordinates": ["lon", "lat"]}
        field |= {"staggering": "nemo"} if seed % 4 > 1 else {"staggering": "none", "wind_along": "east and north"}
        seeds = np.stack(degrees(turned(vectors(*random.uniform([0, -height], [columns * width, height], (200, 2)).T), by)), -1)
        job = write_job(tmp_path, field, seeds, "4h", particles={"file": "seeds.csv", "outside": "drop"}, tuning={"brick": [3, 2]})
        assert Reference(job, "--fast").digest == Reference(job).digest, seed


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
    field = saved(tmp_path, sea) | {"wind": ["u", "v", "w"][:components], "scalars": ["heat", "h"], "longest_interval": "7d"}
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


def stopped_under_a_job(folder, start_cluster, field):
    """A cluster that is down, with a job that it has yet to finish; and the digest which that must have."""
    gate = folder / "gate"
    waits = f'if (p.time > 86400) while (access("{gate}", F_OK) != 0) usleep(1000);\n    const tw::Vec wind'
    (folder / "waits.cpp").write_text("#include <unistd.h>\n" + BY_HAND.replace("const tw::Vec wind", waits))
    cluster = start_cluster(2)
    job_id = cluster.submit(job := write_job(folder, field, IN_PATCH, physics={"source": "waits.cpp", "step_seconds_max": 1000}))
    cluster.down()
    gate.touch()
    return cluster, job_id, Reference(job).digest


@pytest.mark.parametrize("away", ["mesh.zarr/glamf/1.1", "mesh.zarr"])
def test_a_zarr_mesh_that_is_away_pauses_the_job(tmp_path, start_cluster, away):
    write_nemo(tmp_path, patch, 80, 70)
    for file in tmp_path.glob("*.nc"):
        sea = xr.load_dataset(file).drop_encoding()
        sea.to_zarr(file.with_suffix(".zarr"), zarr_format=2, encoding={name: {"chunks": (20, 20)} for name in sea})
    cluster, job_id, digest = stopped_under_a_job(tmp_path, start_cluster, {"source": "zarr", "files": ["grid_*.zarr"], "mesh": "mesh.zarr"})
    (tmp_path / away).rename(tmp_path / "away")
    cluster.up()
    until(lambda: "glamf" in cluster.status(job_id)["reason"], "it says why")
    assert cluster.status(job_id)["state"] == "paused"
    (tmp_path / "away").rename(tmp_path / away)
    assert cluster.wait(job_id)["digest"] == digest


def test_a_filesystem_that_hangs_under_the_mesh_pauses_the_job(tmp_path, start_cluster):
    cluster, job_id, digest = stopped_under_a_job(tmp_path, start_cluster, write_nemo(tmp_path, patch, 80, 70))
    ignored = signal.signal(signal.SIGIO, signal.SIG_IGN)
    with (tmp_path / "mesh.nc").open("r+b") as file:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)  # others' open() now waits, for up to 45 s
        cluster.up()
        until(lambda: "mesh.nc) cannot be read: its filesystem or store does not answer" in cluster.status(job_id)["reason"], "it says why")
        assert cluster.status(job_id)["state"] == "paused"
    signal.signal(signal.SIGIO, ignored)
    assert cluster.wait(job_id)["digest"] == digest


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
