"""With its pressures and temperature, the air of WRF and ICON is weighed: for mixing, samples and footprints."""

import os
import signal
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import xarray as xr
from harness import Cluster, Reference, tidewright
from mountains import (
    KELVINS,
    RADIUS,
    SCALE_HEIGHT,
    SECONDS,
    SEEDS,
    TOP,
    half_levels,
    icon,
    job_of,
    lambert,
    middles,
    on_pressures,
    pressure_at,
    terrain,
    wrf,
)

GRAVITY = 9.80665


def wrf_with_air() -> xr.Dataset:
    """It is isothermal."""
    data, (lon, lat, _) = wrf(), lambert(61, 57)
    pascals = pressure_at(middles(half_levels(lon, lat, SECONDS)))
    for name, like, values, units in (
        ("PB", "T", 0.97 * pascals - 100, "Pa"),
        ("P", "T", 0.03 * pascals + 100, "Pa"),
        ("T", "T", KELVINS * (1e5 / pascals) ** (2 / 7) - 300, "K"),
        ("PSFC", "HGT", pressure_at(data.HGT), "Pa"),
    ):
        data[name] = data[like].copy(data=np.float32(values)).assign_attrs(units=units)
    data["T"].attrs["description"] = "perturbation potential temperature (theta-t0)"
    return data


def icon_with_air() -> xr.Dataset:
    data = icon()
    data["pres"] = (0 * data.u + pressure_at(data.z_mc) / 100).assign_attrs(units="hPa")
    data["temp"] = (0 * data.u + KELVINS).assign_attrs(units="K")
    ground = 0 * data.u.isel(height=0, drop=True) + pressure_at(data.topography_c)
    return data.assign(pres_sfc=ground.assign_attrs(units="Pa"))


OF_WRF = {"level_pressures": ["P", "PB"], "temperature": "T", "surface_pressure": "PSFC"}
OF_ICON = {"level_pressures": "pres", "temperature": "temp", "surface_pressure": "pres_sfc"}
MODELS = {"WRF": (wrf_with_air, OF_WRF), "ICON": (icon_with_air, OF_ICON)}
MIXING = {"boundary_layer_height": 2000, "vertical_diffusivity": 300, "horizontal_diffusivity": 0}


def trace(model: str, physics: Any = "atmosphere", *, is_calm: bool = False, **keys: Any) -> xr.Dataset:
    make, names = MODELS[model]
    data = make()
    for name in {"U", "V", "W", "u", "v", "w"} & set(data) if is_calm else ():
        data[name].values[:] = 0
    defaults = {"runtime": "2h", "step": 300, "radius": RADIUS, "longest_interval": "2h", "top_and_bottom": "reflect"}
    return tw.trace(physics, data, progress=False, threads=1, calm=is_calm or None, **names | defaults | keys)


@pytest.mark.parametrize("model", MODELS)
def test_a_physics_reads_the_air(model: str) -> None:
    @tw.physics(kelvins=0.0, density=0.0)
    def probe(p: Any, field: Any, dt: float) -> None:
        p.kelvins, p.density = field.air_temperature(p), field.air_density(p)

    end = trace(model, probe, seeds=np.array(SEEDS)).isel(obs=-1)
    np.testing.assert_allclose(end.kelvins, KELVINS, rtol=3e-3)
    np.testing.assert_allclose(end.density, pressure_at(end.z) / (287.05 * KELVINS), rtol=5e-3)


def well_mixed(count: int) -> pd.DataFrame:
    """One gram of tracer in each kilogram of air, up to the top."""
    random = np.random.default_rng(1)
    lon, lat = random.uniform(9.6, 10.4, count), random.uniform(44.7, 45.3, count)
    ground, top = pressure_at(terrain(lon, lat) + 3), pressure_at(TOP - 3)
    area = RADIUS**2 * np.radians(0.8) * np.radians(0.6) * np.cos(np.radians(lat)) / count
    z = -SCALE_HEIGHT * np.log(random.uniform(top, ground) / 1e5)
    return pd.DataFrame({"lon": lon, "lat": lat, "z": z, "mass": 1e-3 * area * (ground - top) / GRAVITY})


@pytest.mark.parametrize("model", MODELS)
@pytest.mark.parametrize("process", [{"vertical_diffusivity": 5000}, {"boundary_layer_height": 8000}])
def test_well_mixed_air_stays_so_at_stations_and_in_columns(model: str, process: dict[str, float]) -> None:
    rows = pd.DataFrame({"lon": 10, "lat": 45, "height": [1000, 4000, 7000, np.nan], "time": "2020-01-01T02:00"})
    sample = {"file": rows, "radius": 28e3, "depth": 2000, "window": "10min", "sigma": [0, 1], "kernel": [0, 1]}
    parameters = {"horizontal_diffusivity": 0, "vertical_diffusivity": 0} | process
    found = trace(model, is_calm=True, seeds=well_mixed(60_000), parameters=parameters, sample=sample).squeeze()
    top = pressure_at(TOP) / pressure_at(terrain(10, 45))
    expected = 1e-3 * np.array([1, 1, 1, (1 - top**2) / 2])
    assert (np.abs(found.mixing_ratio / expected - 1) < 0.005 + 3 / np.sqrt(found.particles)).all()
    assert found.particles.min() > 3000


@pytest.mark.parametrize("model", MODELS)
def test_a_station_above_the_top_is_refused(model: str) -> None:
    def run(height: float) -> None:
        sample = {"file": pd.DataFrame({"lon": [10], "lat": 45, "height": height}), "radius": 1e4, "window": "1h"}
        trace(model, seeds=np.array(SEEDS), sample=sample)

    run(TOP - terrain(10, 45) - 300)
    with pytest.raises(tw.BadInput, match="above the top level"):
        run(TOP - terrain(10, 45) + 300)


def plume(folder: Path, model: str) -> Path:
    make, keys = MODELS[model]
    (folder / "obs.csv").write_text("lon,lat,height\n10,45,200\n10.1,45,\n")
    data = make()
    ground = data[keys["surface_pressure"]]
    data["cape"] = ground.copy(data=np.full(ground.shape, 900.0)).assign_attrs(units="J/kg")
    more = {
        "particles": {"count": 1000, "region": [[9.2, 10.9], [44.4, 45.6]], "height": 30},
        "physics": {"name": "atmosphere", "parameters": MIXING | {"horizontal_diffusivity": 500, "cape": "cape"}},
        "grid": [{"name": "map", "x": [7, 13, 6], "y": [43, 47, 4], "vertical": "height", "z": [0, 400, 5000]}],
        "sample": [
            {"name": "obs", "file": "obs.csv", "radius": 5e4, "window": "1h", "sigma": [0, 1], "kernel": [0, 1]}
        ],
        "tuning": {"brick": [12, 7, 4]},
    }
    return job_of(folder, data, more=more, top_and_bottom="reflect", **keys)


def test_a_cluster_that_loses_a_node_gives_the_bits_of_reference(
    tmp_path: Path, start_cluster: Callable[[int], Cluster]
) -> None:
    cluster, jobs = start_cluster(3), []
    for model in MODELS:
        (tmp_path / model).mkdir()
        jobs.append(plume(tmp_path / model, model))
    ids = [cluster.submit(job) for job in jobs]
    os.kill(cluster.pid(2), signal.SIGKILL)
    for job, job_id in zip(jobs, ids, strict=True):
        assert cluster.wait(job_id)["digest"] == Reference(job).digest
        for name in ("map", "obs"):
            options = [f"--grid={name}", "--as=mixing-ratio", "-o", job.with_name("out.nc")]
            ours, theirs = cluster("export", job_id, *options), tidewright("reference", job, *options)
            assert ours.stderr.split("digest")[1] == theirs.stderr.split("digest")[1]
            assert xr.load_dataset(job.with_name("out.nc")).mixing_ratio.max() > 0


def changed(data: xr.Dataset, name: str, change: Callable[[xr.DataArray], Any]) -> xr.Dataset:
    return data.assign({name: data[name].copy(data=change(data[name]))})


@pytest.mark.parametrize(
    ("make", "keys", "words"),
    [
        (wrf_with_air, OF_WRF | {"level_pressures": "PB"}, 'level_pressures = ["P", "PB"]'),
        (wrf_with_air, OF_WRF | {"level_pressures": ["P", "PB"], "surface_pressure": "HGT"}, "no plain pressure"),
        (wrf_with_air, OF_WRF | {"surface_pressure": "P"}, "not at the ground alone"),
        (wrf_with_air, {"level_pressures": ["P", "PB"]}, "temperature too"),
        (wrf_with_air, {"temperature": "T"}, "name [field] level_pressures too"),
        (icon_with_air, {"temperature": "temp"}, "name [field] level_pressures too"),
        (lambda: changed(wrf_with_air(), "T", lambda t: 0 * t + KELVINS), OF_WRF, "as a perturbation"),
        (lambda: changed(icon_with_air(), "temp", lambda t: t - 273), OF_ICON, "the air weighs"),
        (lambda: changed(icon_with_air(), "pres", lambda p: p / 100), OF_ICON, "whole pressure"),
        (lambda: changed(icon_with_air(), "pres", lambda p: p[:, ::-1].values), OF_ICON, "whole pressure"),
        (lambda: changed(icon_with_air(), "pres_sfc", lambda p: p / 100), OF_ICON, "where the lowest level has"),
        (
            lambda: on_pressures(is_map=False, is_hybrid=False),
            {"wind": ["u", "v"], "level_pressures": "sp", "temperature": "t"},
            "leave out [field] level_pressures",
        ),
    ],
)
def test_what_is_not_the_air_is_refused(tmp_path: Path, make: Callable[[], xr.Dataset], keys: Any, words: str) -> None:
    assert words in tidewright("reference", job_of(tmp_path, make(), **keys), expect=2).stderr


def test_what_needs_the_air_names_its_keys() -> None:
    without = dict.fromkeys(OF_WRF) | {"seeds": np.array(SEEDS)}
    sample = {"file": pd.DataFrame({"lon": [10], "lat": 45}), "radius": 1e4, "window": "1h"}
    grid = {"x": [9, 11, 2], "y": [44, 46, 2], "vertical": "height", "z": [0, 100], "quantity": "mixing_ratio"}
    for wish in ({"sample": sample}, {"grid": grid}):
        with pytest.raises(tw.BadInput, match=r'for WRF, level_pressures=\["P", "PB"\]'):
            trace("WRF", **without | wish)
    with pytest.raises(tw.BadInput, match="has columns.*surface_pressure"):
        trace("WRF", seeds=np.array(SEEDS), sample=sample, surface_pressure=None)


@pytest.mark.parametrize("model", MODELS)
def test_turbulence_keeps_the_air_over_a_mountain_mixed(model: str) -> None:
    parameters = {"boundary_layer_height": 3000, "friction_velocity": 0.3, "heat_flux": 100}
    seeds = well_mixed(60_000)
    seeds = seeds[seeds.z - terrain(seeds.lon, seeds.lat) < 2990]
    heights = trace(model, is_calm=True, seeds=seeds, parameters=parameters).height.values
    before, after = (np.histogram(heights[:, end], 3, (0, 3000))[0] for end in (0, -1))
    assert np.nanstd(heights[:, -1] - heights[:, 0]) > 1000
    np.testing.assert_allclose(after, before, rtol=0.04)
