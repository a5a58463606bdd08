"""Particles that a flux map releases throughout the run, and samples that count each of their steps once."""

import tomllib
from pathlib import Path

import jobs
import numpy as np
import tomli_w
import xarray as xr
from rig import frozen, kill
from trial import Trial

SAMPLES = ("towers", "columns")


def study(folder: Path, name: str, threads: int) -> jobs.Job:
    """Every place is within some column at every step, so no step can be lost or doubled unseen."""
    job = jobs.on_files(folder, name, threads)
    winds = xr.load_dataset(job.file.with_suffix(".nc"))
    ground = winds.u.isel(level=0, drop=True)
    winds["sp"] = (0 * ground + 99_000 - 10 * ground.lon).assign_attrs(units="Pa")
    winds.to_netcdf(job.file.with_suffix(".nc"))
    flux = np.random.default_rng(1).normal(1e-9, 1e-9, ground.shape)
    ground.copy(data=flux).assign_attrs(units="kg m-2 s-1").rename("co2").to_netcdf(folder / "flux.nc")
    places = [f"{lon},{lat}" for lon in range(0, 360, 45) for lat in (-60, 0, 60)]
    (folder / "towers.csv").write_text("lon,lat,height\n" + "".join(f"{place},300\n" for place in places))
    (folder / "columns.csv").write_text("lon,lat\n" + "".join(f"{place}\n" for place in places))
    job.file.with_suffix(".cpp").write_text(jobs._code("mixing"))

    text = tomllib.loads(job.file.read_text())
    text["field"]["surface_pressure"] = "sp"
    text["particles"] = {"count": text["particles"]["count"], "same_randoms": True}
    text["release"] = [
        {"name": "earlier", "region": [[-180, 180], [-80, 80]], "height": [0, 3000], "mass": 1e12, "count": 800},
        {"flux": {"files": ["flux.nc"], "variable": "co2", "dated": "start"}, "height": [0, 500]},
    ]
    keys = {"radius": 5e6, "window": "2h"}
    text["sample"] = [
        keys | {"name": "towers", "file": "towers.csv", "depth": 600, "class": "source", "classes": 2},
        keys | {"name": "columns", "file": "columns.csv", "sigma": [0, 1], "kernel": [0.5, 1]},
    ]
    # Legs last as long with a fifth of the steps, which `reference` must take once for each sample.
    text["time"]["step"], text["tuning"] = "10min", {"leg_steps": 4, "sum_parts": 2}
    text["physics"]["parameters"]["step_us"] *= 5
    job.file.write_text(tomli_w.dumps(text))
    return job


def export_samples(trial: Trial, job: jobs.Job) -> None:
    """The judge holds each digest against that of `reference`."""
    for job.grid in SAMPLES:
        answer = trial.clients.export_grid(job)
        assert answer["exit"] == 0 and "warning" not in answer["error"], answer["error"]


def test_samples_of_a_flux_count_each_step_once(local) -> None:
    with local(5) as trial:
        rig, job = trial.rig, trial.start(study)
        with trial.fault("kill a home, which starts again"):
            kill(rig.pids(rig.in_role("home")))
            trial.advance(job)
            rig.up()
        with trial.fault("pause a home"), frozen(rig.pids(rig.in_role("home"))):
            trial.advance(job)
        trial.finish(job)
        export_samples(trial, job)
