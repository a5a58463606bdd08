"""The examples of the reference pages run as written on a made-up wind, and give what their pages say."""

import os
import runpy
import subprocess

import numpy as np
import pytest
import tidewright as tw
import xarray as xr
from harness import BINARY, PATIENCE_S
from python_fields import QUIET, globe
from test_docs import blocks_in

JOB = """[field]
files = ["air.nc"]
wind = ["u", "v"]
surface_pressure = "sp"
[time]
runtime = "2d"
step = "1h"
record_every = "1h"
"""


def examples(page, language):
    return [block.text for block in blocks_in(f"docs/{page}.md") if block.language == language]


def air(**winds):
    data = globe(**winds).assign_coords(level=("level", [100.0, 500, 1000], {"units": "hPa"}))
    flat = 0 * data.u.isel(level=0, drop=True)
    for name, value, units in (("sp", 1e5, "Pa"), ("blh", 800, "m"), ("cape", 0, "J/kg")):
        data[name] = (flat + value).assign_attrs(units=units)
    return data


def in_a_shell(script, job, folder):
    settings = {
        "ID": job.id,
        "TIDEWRIGHT_CLUSTER": str(job.cluster.file),
        "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
    }
    subprocess.run(["bash", "-ec", script], cwd=folder, env=os.environ | settings, timeout=PATIENCE_S, check=True)


def test_the_ruhrs_release_is_in_its_grid(cluster, tmp_path):
    air(u=(1.0, "m/s")).to_netcdf(tmp_path / "air.nc")
    (tmp_path / "job.toml").write_text(JOB + examples("atmosphere", "toml")[0] + examples("grids", "toml")[0])
    job = tw.Cluster(cluster.file).submit(tmp_path / "job.toml", {"particles.count": 480}).wait(progress=False)
    in_a_shell(examples("grids", "sh")[0], job, tmp_path)
    assert (tmp_path / "co2.png").exists()
    decay = np.log(2) / (40 * 86400)
    left = 3000 * -np.expm1(-decay * 2 * 86400) / decay
    assert float(job.dataset(time="2020-01-03").mass.sum()) == pytest.approx(left, rel=1e-3)


def test_smoke_and_radon_halve_in_their_half_lives(tmp_path):
    def traced(code, **parameters):
        (source := tmp_path / "page.cpp").write_text(code)
        run = {"runtime": "2d", "step": "1h", "record_every": "1h", "surface_pressure": "sp", "scalars": ["blh"]}
        return tw.trace(source, air(), lon=[5, 6], lat=0, z=990, parameters=parameters, **run, **QUIET)

    smoke, batch_step = examples("physics", "cpp")
    mass = traced(smoke, half_life=86400).mass.values
    assert mass[:, 24] == pytest.approx(mass[:, 0] / 2)
    in_batches = smoke[: smoke.index("  void step")] + batch_step + smoke[smoke.index("  void record") :]
    assert traced(in_batches, half_life=86400).lon[0, 24] == pytest.approx(5 + np.degrees(864e3 / 6371e3), rel=1e-3)
    radon = traced(examples("atmosphere", "cpp")[0], boundary_layer="blh", half_life_days=0.25)
    assert int(radon.time[0].count()) - 1 == np.ceil(6 * np.log2(100))


def test_the_scans_find_who_crosses_and_who_stays_in_the_arctic(cluster, tmp_path):
    air(v=(2.0, "m/s")).to_netcdf(tmp_path / "air.nc")
    (tmp_path / "job.toml").write_text(JOB + '[physics]\nname = "rk4"\n')
    seeds = {"lon": 5, "lat": [-1, 64, 66], "z": 500}
    job = tw.Cluster(cluster.file).submit(tmp_path / "job.toml", seeds=seeds).wait(progress=False)
    (code,) = examples("queries", "python")
    (tmp_path / "page.py").write_text(code)
    page = runpy.run_path(str(tmp_path / "page.py"), {"tw": tw, "job": job})
    assert [page[name].trajectory.values.tolist() for name in ("crossed", "rose", "paths")] == [[0], [], [2]]
    (tmp_path / "arctic.py").write_text("import tidewright as tw\n" + code[code.index("@tw") : code.index("found =")])
    in_a_shell("".join(examples("queries", "sh")[:2]), job, tmp_path)
    assert xr.load_dataset(tmp_path / "noon.nc").sizes == {"trajectory": 3, "obs": 1}
    assert (tmp_path / "crossed.csv").read_text().splitlines()[1].startswith("0,")
    assert xr.load_dataset(tmp_path / "paths.nc").trajectory.values.tolist() == [2]
