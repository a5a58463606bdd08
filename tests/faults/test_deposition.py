"""What is in the air and what is on the ground add up to what was released, though nodes fail."""

import tomllib
from pathlib import Path

import jobs
import numpy as np
import pytest
import tomli_w
import xarray as xr
from rig import frozen, kill

RELEASED, RADIUS = 1e9, 6_371_229


def eruption(folder: Path, name: str, threads: int) -> jobs.Job:
    """It rains everywhere, so no step can be lost or doubled unseen."""
    job = jobs.on_files(folder, name, threads)
    winds = xr.load_dataset(job.file.with_suffix(".nc"))
    ground = winds.u.isel(level=0, drop=True)
    winds["sp"] = (0 * ground + 99_000 - 10 * ground.lon).assign_attrs(units="Pa")
    winds["heat"] = (
        (100 * np.cos(np.radians(ground.lon)) + 0 * ground)
        .transpose(*ground.dims)
        .assign_attrs(units="W m-2", positive="up")
    )
    winds.to_netcdf(job.file.with_suffix(".nc"))
    job.file.with_suffix(".cpp").write_text(jobs._code("ash"))

    text = tomllib.loads(job.file.read_text())
    text["field"] |= {"surface_pressure": "sp", "scalars": ["heat"], "top_and_bottom": "reflect"}
    text["particles"] = {"count": text["particles"]["count"]}
    text["release"] = [{"name": "ash", "region": [[-180, 180], [-80, 80]], "height": [0, 3000], "mass": RELEASED}]
    text["release"][0]["diameter"] = {"median": 3e-6, "sigma": 2}
    text["time"]["step"], text["tuning"] = "10min", {"leg_steps": 4, "sum_parts": 2}
    text["physics"]["parameters"]["step_us"] *= 5
    text["physics"]["parameters"] |= {
        "boundary_layer_height": 1500,
        "friction_velocity": 0.3,
        "heat_flux": "heat",
        "density": 2500,
    }
    text["physics"]["parameters"] |= {"rain": 0.2, "rain_top": 50_000, "washout": [5e-5, 0.8]}
    job.grid = "ash"
    text["grid"] = [{"name": job.grid, "x": [-180, 180, 36], "y": [-90, 90, 18], "weight": "deposit", "every": "4h"}]
    job.file.write_text(tomli_w.dumps(text))
    return job


def test_the_budget_closes(local, tmp_path: Path) -> None:
    with local(5) as trial:
        rig, job = trial.rig, trial.start(eruption)
        with trial.fault("kill a home, which starts again"):
            kill(rig.pids(rig.in_role("home")))
            trial.advance(job)
            rig.up()
        with trial.fault("pause a home"), frozen(rig.pids(rig.in_role("home"))):
            trial.advance(job)
        trial.finish(job)
        assert trial.clients.export_grid(job)["exit"] == 0  # the judge holds its digest against that of `reference`
        for name, options in (("maps", ["--grid", job.grid, "--as", "deposition"]), ("paths", [])):
            assert trial.clients._call("export", job.id, *options, "-o", tmp_path / f"{name}.nc")[2]["exit"] == 0
    maps, paths = (xr.load_dataset(tmp_path / f"{name}.nc") for name in ("maps", "paths"))
    areas = RADIUS**2 * np.radians(10) * np.sin(np.radians(maps.y_bounds)).diff("bounds").squeeze()
    deposited = (maps.deposition.isel(time=-1) * areas).sum(["z", "y", "x"]).values
    airborne = paths.mass.min("obs").values.reshape(2, -1).sum(1)
    assert deposited.min() > 0.1 * RELEASED and deposited + airborne == pytest.approx(RELEASED, rel=1e-12)
