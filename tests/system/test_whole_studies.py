"""A CO2 study and an ash study, written from the manual alone, against closed forms and through a kill.

The air is isothermal over flat ground, and turns with the globe as a solid body: each member at its own pace.
Both studies cross the date line, and their winds and maps disagree on where longitudes begin.
"""

import os
import signal
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import xarray as xr
from harness import Cluster, tidewright

G, R, RADIUS, KELVINS, GROUND, MOLAR_AIR = 9.80665, 287.05, 6371229, 270, 1e5, 0.028965
SCALE_HEIGHT = R * KELVINS / G
DEGREES_A_DAY = np.array([20, 30])
DEPTH, MICROMOLES = 1000, 5  # of the mixed layer; and each second, from a square metre of the strip
SHOWER = {5: 2.0, 6: 0.5}  # mm in the hour that ends then


def winds(member: int, layout: str) -> xr.Dataset:
    """As ERA5's pressure levels are laid out, or as a climate model's hybrid levels are."""
    is_era5, hours = layout == "pressure", np.arange(49)
    lon, lat = np.arange(0.0, 360, 10) - 180 * (not is_era5), np.arange(-90.0, 91, 2)[:: -1 if is_era5 else 1]
    sigma = np.array([0.2, 0.4, 0.6, 0.8, 0.9, 1 if is_era5 else 0.99])
    hybrid = {"standard_name": "atmosphere_hybrid_sigma_pressure_coordinate", "formula_terms": "ap: ap b: b ps: sp"}
    ds = xr.Dataset(
        coords={
            "time": pd.Timestamp("2020-02-28") + pd.to_timedelta(hours, "h"),
            "lev": ("lev", 1000 * sigma, {"units": "hPa"}) if is_era5 else ("lev", sigma, hybrid),
            "lat": ("lat", lat, {"units": "degrees_north"}),
            "lon": ("lon", lon, {"units": "degrees_east"}),
        }
    )

    def add(name: str, values: Any, units: str, *, has_levels: bool = False) -> None:
        axes = [axis for axis in ("time", "lev", "lat", "lon") if has_levels or axis != "lev"]
        ds[name] = (axes, np.broadcast_to(values, [ds.sizes[axis] for axis in axes]).astype("f4"), {"units": units})

    east = np.radians(DEGREES_A_DAY[member]) / 86400 * RADIUS * np.cos(np.radians(lat))[:, None]
    for name, values, units in (("u", east, "m s**-1"), ("v", 0, "m s**-1"), ("w", 0, "Pa s**-1"), ("t", KELVINS, "K")):
        add(name, values, units, has_levels=True)
    for name, value, units in (("sp", GROUND, "Pa"), ("blh", DEPTH, "m"), ("iews", 0.1, "N m**-2"), ("inss", 0, "Pa")):
        add(name, value, units)
    rain = np.array([SHOWER.get(hour, 0) for hour in hours])[:, None, None]
    if is_era5:
        add("heat", -200, "W m**-2")
        add("tp", rain / 1000, "m")
        ds.tp.encoding = {"dtype": "i2", "scale_factor": 1e-7, "add_offset": 1e-3, "_FillValue": -32767}
    else:
        add("heat", 200, "W/m2")
        add("tp", 70 + rain.cumsum(axis=0), "kg m-2")
        ds["ap"], ds["b"] = ("lev", 2e4 * (1 - sigma), {"units": "Pa"}), ("lev", sigma - 0.2 * (1 - sigma))
    return ds


KEYS = {
    "pressure": {"sign": "down", "period": "1h", "layer": [500, 1000]},
    "hybrid": {"sign": "up", "period": "running", "layer": [50000, 100000]},
}
FIELD = """
[field]
files = ["0.nc", "1.nc"]
wind = ["u", "v", "w"]
temperature = "t"
surface_pressure = "sp"
top_and_bottom = "reflect"
"""
CO2 = """positive = { heat = "%(sign)s" }

[time]
start = 2020-02-28T00:00:00Z
runtime = "24h"
step = "20min"

[particles]
count = 6000

[[release]]
flux = { files = ["strip.nc"], variable = "co2", molar_mass = 44.01 }
height = [0, 100]

[physics]
name = "atmosphere"
parameters = { boundary_layer = "blh", stress_x = "iews", stress_y = "inss", heat_flux = "heat", vertical_diffusivity = 0 }

[[sample]]
name = "seen"
file = "sites.csv"
radius = 200e3
depth = 600
window = "12h"
sigma = [1, 0.8]
kernel = [1, 0]

[[grid]]
name = "zonal"
x = [0, 360, 1]
y = [20, 60, 1]
z = %(layer)s
every = "12h"
weight = "mass"
"""
ASH = """periods = { tp = "%(period)s" }

[time]
start = 2020-02-28T00:00:00Z
runtime = "12h"
step = "20min"

[[release]]
name = "coarse"
place = [179, 60]
height = 4000
mass = 3e9
diameter = 50e-6
count = 100

[[release]]
name = "fine"
place = [179, 50]
height = 2000
mass = 1e9
diameter = 1e-7
count = 100

[physics]
name = "atmosphere"

[physics.parameters]
horizontal_diffusivity = 0
vertical_diffusivity = 0
density = 2500
rain = "tp"
rain_top = 5000
washout = [5e-5, 0.8]
dry_velocity = 0.001

[[grid]]
name = "ash"
x = [175, 200, 100]
y = [45, 65, 2]
weight = "deposit"
every = "6h"
class = "source"
"""


def area(west: float, east: float, south: Any, north: Any) -> Any:
    return RADIUS**2 * np.radians(east - west) * (np.sin(np.radians(north)) - np.sin(np.radians(south)))


def write_strip(layout: str) -> None:
    """It emits from 170° to 190° east and from 30° to 50° north. All else is missing."""
    lon, lat = np.arange(1.0, 360, 2) - 180 * (layout == "pressure"), np.arange(-89.0, 90, 2)
    is_inside = (np.abs(lon % 360 - 180) < 10) & (np.abs(lat - 40) < 10)[:, None]
    axes = {"lat": ("lat", lat, {"units": "degrees_north"}), "lon": ("lon", lon, {"units": "degrees_east"})}
    strip = xr.DataArray(np.where(is_inside, MICROMOLES, np.nan), axes, name="co2", attrs={"units": "umol m-2 s-1"})
    strip.encoding = {"dtype": "i2", "scale_factor": 0.25, "add_offset": 1.0, "_FillValue": -1}
    strip.to_netcdf("strip.nc")


@pytest.fixture(params=KEYS)
def layout(request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> str:
    monkeypatch.chdir(tmp_path)
    for member in range(len(DEGREES_A_DAY)):
        winds(member, request.param).to_netcdf(f"{member}.nc")
    return request.param


def through_a_kill(cluster: Cluster, job: Path, outputs: dict[str, list[str]]) -> tw.Job:
    """Writes each output from the cluster, as NAME.nc, once it is known to have the bits of `reference`."""
    job_id = cluster.submit(job)
    os.kill(cluster.pid(2), signal.SIGKILL)
    cluster.wait(job_id)
    for name, options in outputs.items():
        cluster("export", job_id, *options, "-o", f"{name}.nc")
        tidewright("reference", job, "--fast", *options, "-o", "alone.nc")
        xr.testing.assert_equal(xr.load_dataset(f"{name}.nc"), xr.load_dataset("alone.nc"))
    return tw.Cluster(cluster.file).job(job_id)


def last_records(job: tw.Job) -> xr.Dataset:
    ds = job.dataset().load()
    return ds.isel(obs=ds.time.count("obs") - 1)


def test_co2_from_an_inventory_to_towers_columns_and_a_zonal_mean(
    layout: str, start_cluster: Callable[[int], Cluster]
) -> None:
    write_strip(layout)
    sites = pd.DataFrame({"lon": -167, "lat": [34, 38, 42, 46] * 2, "height": [500] * 4 + [None] * 4})
    sites.to_csv("sites.csv", index=False)
    Path("co2.toml").write_text(text := FIELD + CO2 % KEYS[layout])
    first = through_a_kill(start_cluster(3), Path("co2.toml"), {"seen": ["--sample", "seen", "--molar-mass", "44.01"]})

    later = {"time.start": "2020-02-29T00:00:00Z", "particles.from": first.id}
    second = first.cluster.submit(tomllib.loads(text), later).wait(progress=False)
    kg_a_day = MICROMOLES * 44.01e-9 * area(170, 190, 30, 50) * 86400
    ends = last_records(second)
    assert ends.mass.groupby(ends.ensemble_member).sum().values == pytest.approx(2 * kg_a_day, rel=1e-9)

    zonal = xr.concat([job.grid("zonal", "mixing-ratio").mixing_ratio for job in (first, second)], "time").squeeze()
    wanted = kg_a_day * np.array([0.25, 0.75, 1.25, 1.75]) / (area(0, 360, 20, 60) * 50000 / G)
    np.testing.assert_allclose(zonal, [wanted] * 2, rtol=2e-3)

    # By the last window, all air at the sites has crossed the whole strip.
    seen = second.sample("seen", molar_mass=44.01).mixing_ratio.values.reshape(2, 2, 4, 2)[..., -1].mean(axis=-1)
    column = MICROMOLES * 86400 * 20 / DEGREES_A_DAY / (GROUND / G / MOLAR_AIR)
    share = 1 - np.exp(-DEPTH / SCALE_HEIGHT)
    np.testing.assert_allclose(seen, column[:, None] * [1 / share, 1 - share / 2 / 0.2], rtol=0.04)


def seconds_to_fall(height: float, diameter: float) -> float:
    """By Stokes's law with Cunningham's slip and Schiller and Naumann's drag."""
    density = GROUND / (R * KELVINS) * np.exp(-np.linspace(0, height, 200) / SCALE_HEIGHT)
    viscosity = 1.458e-6 * KELVINS**1.5 / (KELVINS + 110.4)
    free_path = viscosity / density * np.sqrt(np.pi / (2 * R * KELVINS))
    speed = stokes = 2500 * G * diameter**2 / (18 * viscosity) * (1 + 2.5 * free_path / diameter)
    for _ in range(30):
        speed = stokes / (1 + 0.15 * (density * speed * diameter / viscosity) ** 0.687)
    return height * np.mean(1 / speed)


def test_ash_from_a_plume_to_deposits_and_their_exceedance(
    layout: str, start_cluster: Callable[[int], Cluster]
) -> None:
    Path("ash.toml").write_text(text := FIELD + ASH % KEYS[layout])
    options = ["--grid", "ash", "--as", "deposition", "--exceeds", "1e-4"]
    job = through_a_kill(start_cluster(3), Path("ash.toml"), {"ash": options})
    ash = xr.load_dataset("ash.nc")
    in_python = tw.reference_grid(tomllib.loads(text), "ash", "deposition")
    np.testing.assert_array_equal(in_python.deposition, ash.deposition)

    kg = (ash.deposition.isel(time=-1) * area(0, 0.25, ash.y - 5, ash.y + 5)).squeeze().sum("y")
    coarse, fine = kg.isel({"class": 0}), kg.isel({"class": 1})
    washed_out = 1 - np.exp(-sum(5e-5 * mm**0.8 * 3600 for mm in SHOWER.values()))
    assert fine.sum("x").values == pytest.approx(1e9 * washed_out, rel=1e-5)
    assert coarse.sum("x").values == pytest.approx(3e9, rel=1e-9)
    ends = last_records(job)
    assert ends.mass.groupby(ends.ensemble_member).sum().values + kg.sum(["class", "x"]).values == pytest.approx(4e9)

    # Deposits are counted at the end of their step.
    landing = 179 + DEGREES_A_DAY * (seconds_to_fall(4000, 50e-6) + 600) / 86400
    assert coarse.idxmax("x").values == pytest.approx(landing, abs=0.35)
    np.testing.assert_array_equal(ash.deposition_exceedance, (ash.deposition > 1e-4).mean("member"))
    assert set(np.unique(ash.deposition_exceedance)) == {0, 0.5, 1}
    with pytest.raises(tw.BadInput, match="classes cannot be added up"):
        tw.plot(ash)
    assert tw.plot(ash.sel({"class": 0})).axes[0].collections[0].get_array().max() == 1
