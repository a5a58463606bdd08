"""Evenly mixed air stays so where the ground and the boundary layer vary, and no result rests on the step's length."""

import numpy as np
import pytest
import tidewright as tw
import xarray as xr
from flat_air import GROUND, SCALE_HEIGHT, STILL, air, mixed_below, pressure, result, write_job
from harness import tidewright

TOP = 3000  # of the field, above the sea
CONVECTIVE = {"ustar": [0.3], "heat": [150]}
STABLE = {"ustar": [0.2], "heat": [-20]}
COAST = {"blh": [1500, 1500, 500, 500]}
LAND_AND_SEA = {"blh": [1500, 1500, 300, 300], "ustar": [0.5, 0.5, 0.15, 0.15], "heat": [200, 200, -10, -10]}
RIDGES = {"ground": [600, 600, 0, 0], "blh": [500]}
PEAKS = {"ground": [1200, 300, 0, 600], "blh": [200, 900, 1400, 600], "ustar": [0.6, 0.2, 0.3, 0.5]}
PEAKS |= {"heat": [-30, 0, 250, 60], "u": [1e-6, 0, -1e-6, 0], "v": [0, 1e-6, 1e-6, -1e-6]}
PARAMETERS = {"boundary_layer": "blh", "friction_velocity": "ustar", "heat_flux": "heat"}


def striped_air(spacing, stripes):
    """Nearly calm air, in which each of `stripes` repeats along x, every four cells."""
    levels = np.array([TOP, 2000, 1000, 0.0])
    x = spacing * np.arange(-60, 61.0)
    stripes = {"ground": [0], "u": [0], "v": [0]} | stripes
    ds = air(heights=levels).isel(x=[0] * len(x)).assign_coords(x=("x", x, {"units": "m", "axis": "X"}))
    along = {name: xr.DataArray(np.resize(values, len(x)).astype("f4"), dims="x") for name, values in stripes.items()}
    for name, units in (("blh", "m"), ("ustar", "m s-1"), ("heat", "W m-2")):
        ds[name] = (0 * ds.sp + along[name]).assign_attrs(units=units)
    ds.heat.attrs["positive"] = "up"
    for name in "uv":
        ds[name] = (ds[name] + along[name]).assign_attrs(units="m s-1")
    ds["sp"] = (ds.sp * np.exp(-along["ground"] / SCALE_HEIGHT)).assign_attrs(units="Pa")
    return ds


def unevenness(folder, spacing, stripes, parameters, step, hours, count=100_000):
    """The greatest error of the mixing ratio in the run's second half, by stripe and by height above the ground."""
    ds = striped_air(spacing, stripes)
    release = {"region": [[-40 * spacing, 40 * spacing], [0, 0], [float(pressure(TOP)), GROUND]]}
    release |= {"uniform": "air mass", "count": count}
    edges = np.array([0, 300, 700, 1200, 1700])
    grid = {"name": "g", "x": [-28 * spacing, 28 * spacing, 56], "y": [-1e6, 1e6, 1], "every": f"{abs(hours) / 2}h"}
    grid |= {"vertical": "height", "z": edges.tolist()}
    job = write_job(folder, PARAMETERS | parameters, release, hours * 3600, step, ds, grid=[grid])
    stays = result(job, "--grid", "g").g.squeeze().values[-1 if hours > 0 else 0].reshape(4, -1, 4).sum(1)
    corners = ds.sp.values[0, 0, 32:37]
    grounds = (corners[1:] + corners[:-1]) / 2
    shares = -np.diff(np.exp(-edges / SCALE_HEIGHT))[:, None] * grounds / (grounds - pressure(TOP)).sum()
    return abs(stays / (0.7 * count * abs(hours) * 1800 * shares) - 1).max()


@pytest.mark.parametrize(
    ("spacing", "stripes", "parameters", "step", "hours"),
    [
        (1000, COAST | CONVECTIVE, {}, 600, 4),
        (1000, LAND_AND_SEA, {}, 120, 2),
        (1000, PEAKS, {}, 1800, -6),
        (2000, RIDGES | {"ustar": [0.3], "heat": [0]}, {}, 600, 12),
        (3000, PEAKS, {"horizontal_diffusivity": 500, "vertical_diffusivity": 30}, 600, 6),
        (9000, LAND_AND_SEA, {"horizontal_diffusivity": 2000}, 3600, 12),
        (27_800, COAST | STABLE, {"horizontal_diffusivity": 1e4}, 1800, 12),
        (27_800, PEAKS, {"horizontal_diffusivity": 1e4, "vertical_diffusivity": 1}, 1800, 12),
    ],
)
def test_mixed_air_stays_mixed_on_slopes(tmp_path, spacing, stripes, parameters, step, hours):
    assert unevenness(tmp_path, spacing, stripes, parameters, step, hours) < 0.05  # chance alone gives 0.03


@pytest.mark.parametrize("step", [60, 1800])
@pytest.mark.parametrize("eddies", [CONVECTIVE, STABLE, {"ustar": [0.5], "heat": [0]}])
def test_gentle_slopes_do_not_hold_a_puff_back(tmp_path, eddies, step):
    def spread(depths):
        ds = striped_air(9000, eddies | {"blh": depths})
        release = {"region": [[-18_000, 18_000], [0, 0]], "height": [0, 700], "count": 10_000}
        return result(write_job(tmp_path, PARAMETERS | STILL, release, 3600, step, ds)).y.isel(obs=-1).std().item()

    assert spread([880, 800, 720, 800]) == pytest.approx(spread([800]), rel=0.04)


@pytest.mark.parametrize("sense", [1, -1])
@pytest.mark.parametrize("hot_hour", [0, 1, 4])
def test_a_long_step_feels_each_hour_of_heat_in_its_turn(tmp_path, sense, hot_hour):
    """The rain of the run's third hour takes only what the heat has not yet lifted above it."""
    heat, rain = np.full(6, -40.0), np.zeros(6)
    heat[hot_hour], rain[2] = 300, 5
    ds = air(range(7), heat=([0, *heat[::sense]], "W m-2", {"positive": "up"}), tp=([0, *rain[::sense]], "mm"))
    parameters = {"boundary_layer_height": 2000, "heat_flux": "heat", "friction_velocity": 0.1}
    parameters |= {"rain": "tp", "rain_top": 500, "washout": [1e-4, 1]}

    def ends(step):
        field = {"periods": {"heat": "1h", "tp": "1h"}}
        job = write_job(tmp_path, parameters, {"height": 10, "count": 4000}, sense * 6 * 3600, step, ds, field=field)
        last = result(job).isel(obs=-1)
        return last.height.mean().item(), last.mass.sum().item()

    wanted = ends(600)
    for step in (5400, 7200, 21_600):
        assert ends(step) == pytest.approx(wanted, rel=0.06)


def test_no_step_passes_over_an_hour_of_convection(tmp_path):
    def job(step):
        ds = air(range(7), cape=([0, 3000, 0, 0, 0, 0, 0], "J kg-1"))
        return write_job(tmp_path, {"cape": "cape"}, {"height": 10, "count": 200}, 6 * 3600, step, ds)

    assert result(job(3600)).height.isel(obs=-1).mean() > 2000
    assert "time.step 3600 s at most" in tidewright("reference", job(7200), expect=2).stderr


@pytest.mark.parametrize(
    ("mixing", "top"),
    [
        ({"boundary_layer_height": 1000}, 1000),
        ({"boundary_layer_height": 1000, "mixing_time_s": 0} | STILL, 1000),
        ({"boundary_layer_height": 600, "mixing_time_s": 3000, "dry_velocity": 0.03}, 600),
        ({"boundary_layer_height": 600, "vertical_diffusivity": 2, "dry_velocity": 0.05}, 600),
        ({"boundary_layer_height": 600, "density": 2500, "diameter": 16e-6}, 600),
        ({"vertical_diffusivity": 10}, 1000),
        ({"vertical_diffusivity": 10, "boundary_layer_height": 25}, 1000),
        ({"vertical_diffusivity": 10, "boundary_layer_height": 35}, 1000),
        ({"vertical_diffusivity": 1, "boundary_layer_height": 60}, 300),
        pytest.param(
            {"vertical_diffusivity": 10, "boundary_layer_height": 100, "mixing_time_s": 3000, "dry_velocity": 0.03},
            1000,
            marks=pytest.mark.xfail(raises=AssertionError, reason="slow-layer"),
        ),
    ],
)
def test_dry_deposition_does_not_depend_on_the_step(tmp_path, mixing, top):
    def deposit(step):
        job = write_job(tmp_path, {"dry_velocity": 0.01} | mixing, mixed_below(top, 5000), 12 * 3600, step)
        return 1 - result(job).mass.isel(obs=-1).sum().item()

    wanted = deposit(30)
    assert [deposit(step) for step in (600, 3600)] == pytest.approx([wanted] * 2, rel=0.06)
    if mixing.get("mixing_time_s") == 0:
        depth = SCALE_HEIGHT * -np.expm1(-1000 / SCALE_HEIGHT)  # of that air at the ground's density
        assert wanted == pytest.approx(-np.expm1(-0.01 * 12 * 3600 / depth), rel=0.01)


def test_deposition_stops_only_the_particles_that_it_has_spent(tmp_path):
    def feed(p, field, dt):
        if p.x > 1:
            p.mass += 1e-3 * dt
        elif p.x < -1:  # emptied in every other step
            p.mass = 0.0 if p.mass > 0 else 1.0

    air(hours=(0, 72)).to_netcdf(tmp_path / "air.nc")
    field = {"files": [str(tmp_path / "air.nc")], "wind": ["u", "v", "w"], "surface_pressure": "sp"}
    paths = tw.trace(
        tw.physics(feed, tw.atmosphere.dispersion),
        field,
        x=[-10.0, 0.0, 10.0],
        y=[0.0] * 3,
        z=[9e4] * 3,
        runtime="72h",
        step="10min",
        record_every="10min",
        parameters=STILL | {"rain": 2, "rain_top": 9000, "washout": [1e-4, 1]},
    ).squeeze()
    assert paths.mass.count("obs").values.tolist() == [433, 1 + np.ceil(np.log(1e9) / 0.12), 433]
    assert paths.mass[2, -1] == pytest.approx(0.6 / np.expm1(0.12))
    assert 600 * paths.wet[1].sum() == pytest.approx(1, rel=1e-12)
