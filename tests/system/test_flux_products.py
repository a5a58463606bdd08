"""A footprint times a flux map is the mixing ratio that each receptor gets from it, as a forward sample is."""

import os
import signal
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import mountains
import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import tomli_w
import xarray as xr
from harness import Cluster, tidewright
from test_air_on_heights import MODELS
from test_flux_maps import EDGES, HOUR, LAT, LON, START, air, even, inventory

NAMES = ["Ny-Ålesund", "Fiji", "Midway"]
GRID = {"name": "fp", "x": [161, 203, 12], "y": [-9, 8, 7], "vertical": "height", "z": [0, 500, 3000], "every": "5h"}
JOB: dict[str, Any] = {
    "field": {"files": ["air.nc", "air.nc"], "surface_pressure": "sp"},
    "time": {"start": str(START + 40 * HOUR), "runtime": "-38h", "step": "30min"},
    "release": [
        {"name": name, "place": [lon, 1], "height": 50, "period": str(START + hours * HOUR), "count": count}
        for name, lon, hours, count in zip(NAMES, (185, 181, -170), (40, 31, 20), (100, 200, 50), strict=True)
    ],
    "physics": {"name": "atmosphere", "parameters": {"boundary_layer_height": 900, "horizontal_diffusivity": 3e5}},
    "grid": [GRID | {"class": "source"}],
    "tuning": {"leg_steps": 16, "shard_size": 64, "sum_parts": 2},
}


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    air().to_netcdf("air.nc")


def product(times: Any, changes: dict[str, Any] | None = None, **keys: Any) -> xr.Dataset:
    return tw.reference_grid(JOB, "fp", "footprint", times=times, changes=changes, **keys)


def shares(bounds: Any, edges: Any) -> Any:
    """Of each interval of the `bounds`, in each of those between the `edges`."""
    low, high = np.asarray(bounds, float).T[:, :, None]
    return np.clip(np.minimum(high, edges[1:]) - np.maximum(low, edges[:-1]), 0, None) / (high - low)


def test_it_is_the_sum_over_cells_and_times_of_another_grid() -> None:
    fossil, footprint = inventory(), tw.reference_grid(JOB, "fp", "footprint")
    assert footprint["name"].values.tolist() == NAMES
    twice = np.concatenate([LON, LON + 360])
    micromoles = np.einsum(
        "tyx,Tt,Yy,Xx->TYX",
        np.tile(fossil.co2.values.astype(float), 2) / 44.01e-9,
        shares((footprint.time_bounds.values - START) / HOUR, (EDGES - START) / HOUR),
        shares(np.sin(np.radians(footprint.y_bounds)), np.sin(np.radians(np.append(LAT - 1.8, 90)))),
        shares(footprint.x_bounds, np.append(twice - 2.4, 540)),
    )
    lowest = footprint.footprint.isel(z=0)
    expected = np.einsum("mtcyx,tyx->mc", lowest.values, micromoles)
    assert expected.all() and expected.max() > 0.05

    sink = {"files": even("umol m-2 s-1", 2.0), "molar_mass": 44.01, "positive": "down"}
    found = product({"sink": sink, "fossil": fossil.isel(lat=slice(None, None, -1))})
    assert found["name"].values.tolist() == NAMES and found.mixing_ratio.units == "ppm"
    by_flux = found.mixing_ratio_by_flux
    np.testing.assert_allclose(by_flux.sel(flux="fossil"), expected, rtol=1e-9)
    np.testing.assert_allclose(by_flux.sel(flux="sink"), -2 * lowest.sum(["time", "y", "x"]), rtol=1e-9)
    np.testing.assert_allclose(found.mixing_ratio, by_flux.sum("flux"), rtol=1e-12)
    np.testing.assert_allclose(found.mixing_ratio_mean, found.mixing_ratio.mean("member"), rtol=1e-12)
    np.testing.assert_allclose(found.mixing_ratio_spread, found.mixing_ratio.std("member"), rtol=1e-9)

    by_mass = product(fossil, member=1).mixing_ratio
    assert by_mass.units == "kg kg-1" and by_mass.dims == ("class",)
    np.testing.assert_allclose(1e6 * by_mass * 28.9644 / 44.01, expected[1], rtol=1e-9)


def on_pressures() -> xr.Dataset:
    return mountains.on_pressures(is_map=False, is_hybrid=True)


@pytest.mark.parametrize("model", [*MODELS, "hybrid levels"])
def test_it_agrees_with_forward_samples_within_their_noise(model: str, monkeypatch: pytest.MonkeyPatch) -> None:
    # A sheared wind along a ridge conserves the air's mass, without which no two directions agree.
    monkeypatch.setattr(mountains, "FLOW", np.array([[0, 2e-5, 1e-8, 3e-5], *[[0] * 4] * 3]))
    monkeypatch.setattr(mountains, "terrain", lambda lon, lat: 0 * lon + 1200 + 900 * np.sin(3 * (lat - 45)))
    make, keys = MODELS.get(model, (on_pressures, {"wind": ["u", "v"], "temperature": "t"}))
    data, start, minute = make(), np.datetime64("2020-01-01T00:00", "s"), np.timedelta64(60, "s")
    lon, lat, minutes = np.arange(9.225, 10.4, 0.05), np.arange(44.725, 45.3, 0.05), np.arange(0, 120, 20)
    values = (1 + minutes[:, None, None] / 60) * np.exp(-(((lon - 9.8) / 0.25) ** 2) + 2 * (lat[:, None] - 45))
    axes = {"time": start + minutes * minute, "lat": lat, "lon": lon}
    emitted = xr.DataArray(values, axes, list(axes), "co2", {"units": "umol m-2 s-1"})
    flux = {"files": emitted, "molar_mass": 44.01, "dated": "start"}
    common = keys | {"step": 120, "radius": mountains.RADIUS, "longest_interval": "2h", "top_and_bottom": "reflect"}
    mixing = {"boundary_layer_height": 2500, "mixing_time_s": 900, "vertical_diffusivity": 20}
    common |= {"parameters": mixing, "progress": False, "threads": 1}
    towers = pd.DataFrame({"name": ["low", "high"], "lon": [9.9, 10.05], "lat": [44.95, 45.05], "height": [500, 2000]})

    rows = towers.assign(time=start + 120 * minute)
    sample = {"file": rows, "radius": 12e3, "depth": 1000, "window": 120, "molar_mass": 44.01}
    release = {"flux": flux, "height": [0, 200], "region": [[9.2, 10.4], [44.7, 45.3]], "count": 80_000}
    forward = tw.trace("atmosphere", data, runtime="2h", releases=[release], sample=sample, **common).squeeze()

    half = np.degrees(12e3 * np.sqrt(3) / 2 / mountains.RADIUS) * np.array([-1, 1])  # a square like that circle
    receptors = [
        {"name": name, "region": [x + half * np.sqrt(2), y + half], "height": [z - 500, z + 500], "count": 6000}
        for name, x, y, z in towers.itertuples(index=False)
    ]
    grid = {"x": [9.2, 10.4, 24], "y": [44.7, 45.3, 12], "vertical": "height", "z": [0, 200], "every": "20min"}
    grid |= {"class": "source", "quantity": "footprint", "times": flux}
    common |= {"start": start + 120 * minute, "runtime": "-2h"}
    backward = tw.trace("atmosphere", data, releases=receptors, grid=grid, **common).squeeze("member")

    assert backward["name"].values.tolist() == forward["name"].values.tolist()
    noise = np.sqrt(1 / forward.particles.values + 2 / 6000)
    assert (noise < 0.03).all() and backward.mixing_ratio[0] > 1.1 * backward.mixing_ratio[1]
    off = backward.mixing_ratio.values / forward.mixing_ratio.values - 1
    assert (np.abs(off) < 3 * noise).all()


def test_a_cluster_that_loses_a_node_gives_the_bits_of_reference(start_cluster: Callable[[int], Cluster]) -> None:
    cluster = start_cluster(3)
    inventory().to_netcdf("flux.nc")
    Path("job.toml").write_text(tomli_w.dumps(JOB))
    Path("priors").mkdir()
    Path("priors/all.toml").write_text('[flux.fossil]\nfiles = ["../flux.nc"]\nvariable = "co2"\n')
    job = tw.Cluster(cluster.file).submit("job.toml")
    os.kill(cluster.pid(2), signal.SIGKILL)
    job.wait(progress=False)
    options = ["--grid=fp", "--as=footprint", "--times-flux=priors/all.toml", "--molar-mass=44.01"]
    tidewright("reference", "job.toml", *options, "-o", "theirs.nc")
    cluster("export", job.id, *options, "-o", "ours.zarr")
    expected = tw.open_dataset("theirs.nc").load()
    assert tw.open_dataset("ours.zarr").equals(expected)
    flux = {"fossil": {"files": ["flux.nc"], "variable": "co2"}}
    assert job.grid("fp", "footprint", times=flux, molar_mass=44.01).equals(expected)
    one = job.grid("fp", "footprint", times="priors/all.toml", molar_mass=44.01, class_=2)
    assert one.equals(expected.isel({"class": [2]})) and one["name"] == "Midway"

    cells = pd.read_parquet(job.export_grid("cells.parquet", "fp", "footprint"))
    assert dict(zip(cells["class"], cells["name"], strict=True)) == dict(enumerate(NAMES))
    Path("job.toml").write_text(tomli_w.dumps(JOB | {"tuning": {}}))
    tidewright("reference", "job.toml", "--grid=fp", "--as=footprint", "-o", "theirs.parquet")
    assert set(pd.read_parquet("theirs.parquet").itertuples(index=False)) == set(cells.itertuples(index=False))


def test_only_classes_that_are_the_releases_get_their_names() -> None:
    @tw.physics(source=0)
    def kept(p: Any, field: Any, dt: float) -> None:
        tw.rk4(p, field, dt)

    @tw.physics(source=0)
    def renumbered(p: Any, field: Any, dt: float) -> None:
        p.source = 1

    assert product(inventory(), {"physics": kept})["name"].values.tolist() == NAMES
    assert "name" not in product(inventory(), {"physics": renumbered}).coords


def test_what_may_mislead_is_warned_of() -> None:
    with warnings.catch_warnings(action="error"):
        product(inventory())
    with pytest.warns(UserWarning, match="covers only a part"):
        product(inventory().sel(lat=slice(0, 90)))
    with pytest.warns(UserWarning, match="only its mean over each"):
        product(inventory(), {"grid.every": "12h"})
    wind = air()
    wind.u.loc[{"lon": 200}] = np.nan
    wind.to_netcdf("air.nc")
    with pytest.warns(UserWarning, match="missing_data"):
        found = product(inventory(), {"release.Midway.place": [195, 1]}).mixing_ratio
    assert found.isnull().values.tolist() == [[False, False, True]] * 2


def with_a_mark() -> xr.Dataset:
    data = inventory()
    data.co2[1, 25, 0] = -9999
    return data


@pytest.mark.parametrize(
    ("times", "changes", "words"),
    [
        (lambda: even("furlongs"), {}, r"^times\.co2\.units: the flux map"),
        (lambda: even("umol m-2 s-1"), {}, "molar_mass"),
        (lambda: inventory().isel(time=slice(3, None)), {}, "no record holds the time"),
        (lambda: inventory().sel(lat=slice(30, 60)), {}, "no cell"),
        (with_a_mark, {}, "looks like a mark"),
        (lambda: {"files": ["absent.nc"], "variable": "co2"}, {}, "absent.nc"),
        (lambda: {"a": 1}, {}, "give a Dataset"),
        (dict, {}, "give a Dataset"),
        (lambda: "air.nc", {}, "give a Dataset"),
        (
            lambda: {n: {"files": even("mol m-2 s-1"), "molar_mass": m} for n, m in (("a", 16), ("b", 44))},
            {},
            "one molar",
        ),
        (inventory, {"grid.z": [100, 500]}, "must begin at the ground"),
        (inventory, {"grid": [GRID | {"vertical": None, "z": [9e4, 1e5]}]}, "must begin at the ground"),
        (inventory, {"grid.classes": 2}, "the job has 3 sources"),
    ],
)
def test_mistakes_are_refused(times: Callable[[], Any], changes: dict[str, Any], words: str) -> None:
    with pytest.raises(tw.BadInput, match=words):
        product(times(), changes)


def test_only_a_footprint_is_multiplied() -> None:
    with pytest.raises(tw.BadInput, match='ask for "footprint"'):
        tw.reference_grid(JOB, "fp", times=inventory())


def test_no_product_replaces_its_own_map(cluster: Cluster) -> None:
    inventory().to_netcdf("fossil.nc")
    Path("link.nc").symlink_to("fossil.nc")
    Path("job.toml").write_text(tomli_w.dumps(JOB))
    before, job = Path("fossil.nc").read_bytes(), tw.Cluster(cluster.file).submit("job.toml").wait(progress=False)
    for name in ("fossil.nc", "link.nc"):
        with pytest.raises(tw.BadInput, match="own input"):
            job.export_grid("fossil.nc", "fp", "footprint", times={"files": [name], "variable": "co2"}, overwrite=True)
    with pytest.raises(tw.BadInput, match="overwrite=True"):
        job.export_grid("fossil.nc", "fp", "footprint", times=xr.load_dataset("fossil.nc"))
    assert Path("fossil.nc").read_bytes() == before
    for _ in range(2):
        job.export_grid("seen.nc", "fp", "footprint", times={"files": ["fossil.nc"], "variable": "co2"})
