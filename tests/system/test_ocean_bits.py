"""On a mesh, batches and clusters have the bits of the definition; and each node reads the mesh for itself."""

import os

import numpy as np
import pytest
import xarray as xr
from harness import Reference
from ocean_files import (
    DAYS,
    RADIUS,
    SPIN,
    a_grid,
    at,
    current,
    degrees,
    displaced,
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
