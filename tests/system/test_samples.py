"""A sample is the mixing ratio round a station or in a column, summed as grids are."""

from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import tomli_w
import xarray as xr
from harness import Cluster, tidewright
from test_flux_maps import HOUR, RADIUS, START, STILL, air, inventory

GRAVITY, PPM = 9.80665, 1e6 * 28.9644 / 44.01
KEYS = {"radius": 300e3, "window": "2h", "molar_mass": 44.01}
FIELD = {"files": ["air.nc"], "surface_pressure": "sp"}


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    air().to_netcdf("air.nc")


def trace(rows: Any = None, sample: dict[str, Any] | None = None, **keys: Any) -> xr.Dataset:
    if rows is not None:
        keys["sample"] = KEYS | {"file": pd.DataFrame(rows)} | (sample or {})
    defaults = {"start": START, "runtime": "12h", "step": "30min", "progress": False, "threads": 1}
    return tw.trace(keys.pop("physics", "atmosphere"), keys.pop("field", FIELD), **defaults | keys)


def cloud(count: int = 1500) -> pd.DataFrame:
    """Round the date line, the prime meridian and a pole, with masses of both signs."""
    random = np.random.default_rng(5)
    lon, lat = np.array([[180, 40], [0, -20], [0, 88]])[np.arange(count) % 3].T
    return pd.DataFrame(
        {
            "lon": lon + random.uniform(-5, 5, count) * np.where(lat > 80, 36, 1),
            "lat": lat + random.uniform(-2, 1.9, count),
            "height": random.uniform(0, 2000, count),
            "mass": random.normal(1e9, 1e9, count),
            "source": np.arange(count) % 2,
        }
    )


def observations(count: int = 120) -> pd.DataFrame:
    random = np.random.default_rng(6)
    rows = cloud(count)[["lon", "lat"]]
    rows["height"] = np.where(np.arange(count) % 2, random.integers(0, 1500, count), np.nan)
    rows["time"] = START + random.integers(0, 721, count) * np.timedelta64(60, "s")
    kernels = {f"kernel_{k}": random.uniform(0.2, 1.2, count).round(4) for k in range(4)}
    return rows.round({"lon": 6, "lat": 6}).assign(
        name=[f"Ny-Ålesund {n % 6}" for n in range(count)], co2=411.2, **kernels
    )


def test_samples_are_what_the_trajectories_give() -> None:
    rows, seeds, sigma = observations(), cloud(), [1, 0.95, 0.85, 0.8]
    found = trace(rows, {"sigma": sigma, "depth": 400, "class": "source", "classes": 2}, seeds=seeds).squeeze("member")
    paths = trace(seeds=seeds, record_every="30min", scalars=["sp"]).isel(obs=slice(1, None))
    assert found.name.values.tolist() == rows.name.tolist() and (found.time.values == rows.time.values).all()
    assert found.mixing_ratio.units == "ppm"

    lon, lat, z, height = (
        np.radians(paths.lon.values),
        np.radians(paths.lat.values),
        paths.z.values,
        paths.height.values,
    )
    ground = np.interp(paths.lon.values, np.arange(0, 360, 10), 99_000 - 20 * np.arange(0, 360, 10), period=360)
    density = z / (287.053 * 288.15 * (z / 101_325) ** 0.190263)  # the standard atmosphere's
    area = 2 * np.pi * RADIUS**2 * (1 - np.cos(300e3 / RADIUS))
    assert (found.particles.sum("class") > 0).mean() > 0.9
    for nth, row in enumerate(rows.itertuples()):
        x, y = np.radians(row.lon), np.radians(row.lat)
        near = np.sin(lat) * np.sin(y) + np.cos(lat) * np.cos(y) * np.cos(lon - x) > np.cos(300e3 / RADIUS)
        since = (paths.time.values[0] - np.datetime64(row.time)) / HOUR
        during = (since > -1) & (since <= 1)
        if np.isnan(row.height):
            kernel = np.interp(z / ground, sigma[::-1], [row.kernel_3, row.kernel_2, row.kernel_1, row.kernel_0])
            per_air = kernel * GRAVITY / ground
        else:
            low, high = max(row.height - 200, 0), row.height + 200
            near &= (height >= low) & (height < high)
            per_air = 1 / (density * (high - low))
        for source in (0, 1):
            own = near & during & (paths.source.values == source)
            terms = (paths.mass.values * per_air)[own] / area / during.sum() * PPM
            assert found.particles.values[source, nth] == own.sum() / during.sum()
            assert found.mixing_ratio.values[source, nth] == pytest.approx(terms.sum(), abs=1e-4 * np.abs(terms).sum())


@pytest.mark.parametrize("has_levels", [False, True])
def test_a_low_map_has_the_bits_of_the_definition_and_changes_no_sample(has_levels: bool) -> None:
    """Batches pass over particles far above a map by height, though a station or another map may want them."""
    cloud(600).to_csv("seeds.csv", index=False)
    observations().filter(["lon", "lat", "height", "time"]).to_csv("rows.csv", index=False)
    cells = {"x": [-180, 180, 4], "y": [-90, 90, 3], "weight": "mass", "every": "2h"}
    low = cells | {"name": "low", "vertical": "height", "z": [0, 100, 600]}
    grids = [low, cells | {"name": "levels", "z": [5e4, 9e4, 1e5]}][: 1 + has_levels]

    def values_of(name: str, grids: list[dict[str, Any]], *flags: str) -> Any:
        job = {
            "field": FIELD,
            "time": {"start": pd.Timestamp(START, tz="UTC").to_pydatetime(), "runtime": "12h", "step": "30min"},
            "particles": {"file": "seeds.csv"},
            "physics": {"name": "atmosphere"},
            "sample": [KEYS | {"name": "seen", "file": "rows.csv", "depth": 400}],
        }
        Path("job.toml").write_text(tomli_w.dumps(job | ({"grid": grids} if grids else {})))
        tidewright("reference", "job.toml", "--grid", name, "-o", "out.nc", "--overwrite", *flags)
        return xr.load_dataset("out.nc")["mixing_ratio" if name == "seen" else name].values

    for name in ["seen", *(grid["name"] for grid in grids)]:
        wanted = values_of(name, [] if name == "seen" else grids)
        assert np.nansum(np.abs(wanted)) > 0
        np.testing.assert_array_equal(values_of(name, grids, "--fast"), wanted)


def test_air_that_is_well_mixed_gives_its_ratio_over_any_ground() -> None:
    data = air(np.arange(0.0, 21), np.arange(-10.0, 11)).assign(u=lambda each: (0 * each.u).assign_attrs(units="m/s"))
    data = data.assign_coords(lev=data.lev.copy(data=[1e5, 85000, 50000, 1]))
    data["sp"] = (0 * data.sp + np.interp(data.lon, [9, 11], [1e5, 6e4])).assign_attrs(units="Pa")
    data.to_netcdf("air.nc")
    kg = RADIUS**2 * np.radians(20) * 2 * np.sin(np.radians(5)) * 8e4 / GRAVITY * 400 / PPM
    release = {
        "name": "all",
        "region": [[0, 20], [-5, 5], [1, 1e5]],
        "uniform": "air mass",
        "mass": kg,
        "count": 200_000,
    }
    rows = {"lon": [4, 16, 4, 16], "lat": 0, "height": [np.nan, np.nan, 300, 300]}
    keys: dict[str, Any] = {"releases": [release], "parameters": STILL, "runtime": "1h", "step": "1h"}
    found = trace(rows, {"radius": 400e3, "window": "1h", "depth": 1500}, **keys).squeeze("member")
    assert (abs(found.mixing_ratio / 400 - 1) < 3 / np.sqrt(found.particles)).all() and found.particles.min() > 2000
    halved = trace(rows, {"radius": 400e3, "window": "1h", "pressure": [1200, 0], "kernel": [2, 0]}, **keys)
    assert halved.mixing_ratio.values[0, :2] == pytest.approx([400 * 1000 / 1200, 400 * 600 / 1200], rel=0.03)


def test_a_station_agrees_with_its_footprint_times_the_flux() -> None:
    flux = inventory(np.random.default_rng(1).uniform(0, 2e-8, (12, 50, 75)))
    mixing = {"parameters": STILL | {"boundary_layer_height": 1000, "mixing_time_s": 0}, "runtime": "24h"}
    release = {
        "flux": flux,
        "height": [0, 1000],
        "uniform": "air mass",
        "region": [[0, 14.4], [-3.6, 3.6]],
        "count": 80_000,
    }
    tower = {"lon": [10], "lat": 0.5, "height": 400, "time": START + 24 * HOUR}
    forward = trace(tower, {"radius": 150e3, "window": "30min", "depth": 800}, releases=[release], **mixing).squeeze()

    random = np.random.default_rng(2)
    spot = 150e3 / RADIUS * np.sqrt(random.random(4000)) * np.exp(2j * np.pi * random.random(4000))
    seeds = {
        "lon": 10 + np.degrees(spot.real),
        "lat": 0.5 + np.degrees(spot.imag),
        "height": random.uniform(0, 800, 4000),
    }
    grid = {
        "x": [0, 14.4, 6],
        "y": [-3.6, 3.6, 2],
        "vertical": "height",
        "z": [0, 1000],
        "every": "6h",
        "quantity": "footprint",
    }
    footprint = trace(
        seeds=seeds, start=START + 24 * HOUR, grid=grid, **mixing | {"runtime": "-24h"}
    ).footprint.squeeze()
    micromoles = flux.co2.isel(time=slice(4)).sel(lon=footprint.x, lat=footprint.y, method="nearest").values / 44.01e-9
    assert forward.particles > 1500
    assert forward.mixing_ratio == pytest.approx((footprint.values * micromoles).sum(), rel=3 / np.sqrt(1500))


def job_file(folder: Path, **sections: Any) -> Path:
    cloud().to_csv(folder / "seeds.csv", index=False)
    observations().to_csv(folder / "obs.csv", index=False)
    (folder / "towers.csv").write_text("name,lon,lat,height\nMLO,181,40,100\nBRW,0,-20,30\n")
    job = {
        "field": FIELD | {"files": ["air.nc", "air.nc"]},
        "time": {"start": str(START), "runtime": "12h", "step": "30min"},
        "particles": {"file": "seeds.csv"},
        "physics": {"name": "atmosphere", "parameters": {"horizontal_diffusivity": 1e5}},
        "grid": [{"name": "g", "x": [0, 360, 36], "y": [-90, 90, 18]}],
        "sample": [
            KEYS | {"name": "obs", "file": "obs.csv", "pressure": [700, 800, 900, 1000], "depth": 500},
            {"name": "towers", "file": "towers.csv", "radius": 2e5, "window": "3h", "class": "source", "classes": 2},
        ],
        "tuning": {"leg_steps": 5, "shard_size": 200, "sum_parts": 3},
    }
    (folder / "job.toml").write_text(tomli_w.dumps(job | sections))
    return folder / "job.toml"


MIXING_IN_CPP = """#include <tidewright/atmosphere.hpp>
TIDEWRIGHT_PHYSICS(tidewright::Atmosphere)
"""
DRIFT_IN_PYTHON = """import tidewright as tw

@tw.physics(mass=(1.0, "kg"), source=0)
def drift(p, field, dt):
    tw.rk4(p, field, dt)
    p.lat -= 0.1 * p.uniform()
"""


@pytest.mark.parametrize("physics", [{}, {"mixing.cpp": MIXING_IN_CPP}, {"drift.py": DRIFT_IN_PYTHON}])
def test_a_cluster_gives_the_bits_of_reference(tmp_path: Path, cluster: Cluster, physics: dict[str, str]) -> None:
    sections: dict[str, Any] = {"particles": {"file": "seeds.csv", "values": ["mass", "source"]}}
    for name, code in physics.items():
        (tmp_path / name).write_text(code)
        sections["physics"] = {"source": name}
    job = job_file(tmp_path, **sections)
    done = cluster.trace(job)
    for name in ("obs", "towers", "g"):
        digest = tidewright("reference", job, "--sample", name, "-o", f"{name}.nc").stderr
        assert cluster("export", done, "--sample", name, "-o", tmp_path / f"{name}.zarr").stderr == digest
        assert tw.open_dataset(f"{name}.nc").equals(tw.open_dataset(f"{name}.zarr"))
    towers = tw.Cluster(cluster.file).job(done).sample("towers", molar_mass=44.01)
    series = towers.set_index(sample=["name", "time"]).unstack()
    assert series.mixing_ratio.dims == ("member", "class", "name", "time") and series.mixing_ratio.any()
    assert ((series.time - START) / HOUR).values.tolist() == [1.5, 4.5, 7.5, 10.5]
    np.testing.assert_allclose(towers.mixing_ratio, tw.open_dataset("towers.nc").mixing_ratio * PPM, rtol=1e-12)
    np.testing.assert_allclose(towers.mixing_ratio_spread, towers.mixing_ratio.std("member"), atol=1e-12)
    cluster("export", done, "--sample", "towers", "--member", 1, "--class", 1, "-o", tmp_path / "one.nc")
    assert (tw.open_dataset("one.nc").particles.values == towers.particles.values[1, 1]).all()
    assert (
        "only a mixing ratio"
        in cluster("export", done, "--sample", "obs", "--as", "footprint", "-o", "x.nc", expect=2).stderr
    )


def test_members_may_share_their_random_numbers(tmp_path: Path, cluster: Cluster) -> None:
    apart = tw.reference_grid(job_file(tmp_path), "obs")
    job = job_file(tmp_path, particles={"file": "seeds.csv", "same_randoms": True})
    alike = tw.Cluster(cluster.file).job(cluster.trace(job)).sample("obs")
    assert apart.mixing_ratio_spread.any() and not alike.mixing_ratio_spread.any()
    assert (alike.mixing_ratio.values == apart.mixing_ratio.values[0]).all()
    assert alike.equals(tw.reference_grid(job, "obs"))


def test_what_cannot_be_known_is_not_clean_air() -> None:
    data = air(np.arange(0.0, 21), np.arange(-10.0, 11))
    data["u"] = data.u.where((data.time <= START) | (data.lon > 8))
    data.to_netcdf("air.nc")
    hours = np.array([1, 12, 12, 1, 30])
    rows = {"lon": [5, 5, 15, 19.5, 15], "lat": 0, "time": START + (hours - 6) * HOUR}
    with pytest.warns(UserWarning, match="lacks 1 particles"):
        found = trace(
            rows | {"lat": [-5, 0, 0, 0, 0]},
            {"outside": "drop"},
            start=START - 6 * HOUR,
            runtime="18h",
            lon=[3, 13],
            lat=0,
            height=10,
        )
    np.testing.assert_equal(np.sign(found.mixing_ratio.values[0]), [0, np.nan, 1, np.nan, np.nan])


def test_a_dataframe_keeps_its_rows_and_times() -> None:
    times = pd.DatetimeIndex([START + HOUR, START + 5 * HOUR])
    rows = pd.DataFrame({"name": ["#1", "b"], "lon": 5, "lat": 0, "height": [np.nan, 30]})
    for table in (
        rows.assign(time=times),
        rows.set_axis(times.to_period("h")),
        rows.set_axis(pd.MultiIndex.from_arrays([["x", "y"], times])),
    ):
        found = trace(table, lon=5, lat=0, height=10)
        assert found.name.values.tolist() == ["#1", "b"] and (found.time.values == times).all()
    rows.to_csv("rows.csv", index=False)
    with pytest.raises(tw.BadInput, match="line 2: it begins with #"):
        trace(rows, {"file": "rows.csv"}, lon=5, lat=0, height=10)
    with pytest.raises(tw.BadInput, match="the table: the column `hour`"):
        trace(rows.assign(hour=1), lon=5, lat=0, height=10)


def test_bad_samples_are_refused() -> None:
    air(np.arange(0.0, 21), np.arange(-10.0, 11)).to_netcdf("air.nc")
    good = {"lon": [5.0], "lat": 0, "time": START + HOUR}
    cases: list[tuple[dict[str, Any], dict[str, Any], str]] = [
        (good | {"lon": [25]}, {}, "row 0: .*reaches outside the grid"),
        (good | {"lat": 9}, {}, "circle round it"),
        (good | {"time": START - HOUR}, {}, "outside the run"),
        (good | {"height": -3}, {}, "height is '-3'"),
        (good | {"height": 3e4}, {}, "above the top level"),
        (good | {"name": "MLO", "lon": [5, 5], "height": [30, np.nan]}, {}, "none in others"),
        (good | {"altitude": 30}, {}, "`altitude` may give a sample's height"),
        (good | {"h": 30}, {}, "`h` may give a sample's height"),
        (good | {"hour": 3}, {}, "`hour` may give a sample's time"),
        (good | {"kernel_0": 1, "kernel_1": 1}, {}, "has 0 levels"),
        (good | {"kernel_0": 1, "kernel_1": np.nan}, {"sigma": [0, 1]}, "kernel_1 is ''"),
        (good | {"height": 30}, {"sigma": [0, 1], "kernel": [1, 1]}, "takes no kernel"),
        (good, {"kernel": [1, 1]}, "sigma: is missing"),
        (good, {"pressure": [1e5, 5e4], "kernel": [1, 1]}, "in hPa"),
        (good, {"window": "45min"}, "whole multiple"),
        (good, {"radius": 0.5}, "in metres"),
        (good, {"weight": "height"}, 'record it in "kg"'),
    ]
    for rows, sample, message in cases:
        with pytest.raises(tw.BadInput, match=message):
            trace(rows, sample, lon=5, lat=0, height=10)
    for keys, message in (
        ({"physics": "rk4"}, 'records no "mass"'),
        ({"runtime": "-6h"}, "traced forward"),
        ({"field": "air.nc"}, "surface_pressure"),
    ):
        with pytest.raises(tw.BadInput, match=message):
            trace(good, lon=5, lat=0, z=9e4, **keys)


def test_the_ground_and_the_temperature_decide_whether_a_station_is_above_the_top() -> None:
    """200 hPa is 11.6 km above the plain in standard air, and 9.4 km in this cold. The plateau is 4 km high."""
    data = air(np.arange(340.0, 361), np.arange(-10.0, 11))
    data["sp"] = (0 * data.sp + np.where(data.lat > 3, 6e4, 99e3)[:, None]).assign_attrs(units="Pa")
    data.assign(t=(0 * data.u + 200).assign_attrs(units="K")).to_netcdf("air.nc")

    def run(lat: list[float], height: list[float], **field: str) -> xr.Dataset:
        rows = {"lon": -10, "lat": lat, "height": height}
        return trace(rows, {"radius": 1e5}, field=FIELD | field, lon=345, lat=0, height=10)

    run([0, 7], [11_500, 7000])
    run([0, 7], [9000, 6000], temperature="t")
    with pytest.raises(tw.BadInput, match="above the top level, which is 115.. m"):
        run([0], [12_000])
    with pytest.raises(tw.BadInput, match=r"8000 m above \(-10, 7\) is above the top level"):
        run([0, 7], [11_500, 8000])
    with pytest.raises(tw.BadInput, match="above the top level, which is 93.. m"):
        run([0], [10_000], temperature="t")


def test_a_station_above_the_top_is_refused_behind_many_higher_ones() -> None:
    data = air(np.arange(340.0, 361), np.arange(-10.0, 11))
    data["sp"] = (0 * data.sp + np.where(data.lat > 3, 6e4, 99e3)[:, None]).assign_attrs(units="Pa")
    data.to_netcdf("air.nc")
    rows = {"lon": -10, "lat": [*np.linspace(-5, 0, 200), 7], "height": [11_500] * 200 + [8000]}
    with pytest.raises(tw.BadInput, match="above the top level"):
        trace(rows, {"radius": 1e5}, field=FIELD, lon=345, lat=0, height=10)


def test_pictures_and_the_list_of_jobs(tmp_path: Path, cluster: Cluster) -> None:
    zonal = {"name": "zonal", "x": [-180, 180, 1], "y": [-90, 90, 18], "z": [2e4, 8e4, 9e4, 1e5]}
    whole = {"name": "g", "weight": "mass", "x": [-180, 180, 36], "y": [-90, 90, 18]}
    connected = tw.Cluster(cluster.file)
    job = connected.submit(job_file(tmp_path, grid=[zonal, whole])).wait(progress=False)
    assert connected.jobs()[-1] == job

    section = tw.plot(job.grid("zonal"), zoom=[30, 50, 1e5, 8e4]).axes[0]
    assert section.get_xlim() == (30, 50) and section.get_ylim() == (1e5, 8e4) and "Pa" in section.get_ylabel()
    drawn = section.collections[0].get_array()
    np.testing.assert_allclose(drawn, job.grid("zonal").zonal_mean.squeeze().sel(y=[35, 45], z=[85e3, 95e3]))
    astride = tw.plot(job.grid("g"), zoom=[170, 190, 30, 50]).axes[0]
    assert astride.get_xlim() == (170, 190)
    np.testing.assert_allclose(
        astride.collections[0].get_array(), job.grid("g").g_mean.squeeze().sel(x=[175, -175], y=[35, 45])
    )
    assert tw.plot(job.dataset(), 30, zoom=[170, 190, 30, 50]).axes[0].get_xlim() == (170, 190)
    with pytest.raises(tw.BadInput, match="runs from 20000"):
        tw.plot(job.grid("zonal"), zoom=[30, 50, 1000, 100])

    towers = job.sample("towers")
    lines = tw.plot(towers).axes[0].lines
    assert [line.get_label() for line in lines] == ["MLO", "BRW"]
    np.testing.assert_allclose(lines[1].get_ydata(), towers.mixing_ratio_mean.sum("class")[4:])
    tidewright("plot", job.export_grid(tmp_path / "obs.nc", "obs"), "--zoom", "-20,20,-30,-10", "-o", "obs.png")
    assert Path("obs.png").stat().st_size > 10_000
