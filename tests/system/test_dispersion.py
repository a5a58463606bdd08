"""Turbulence, settling and deposition against closed forms. journal/turbulence.md says what each test was seen to catch."""

import numpy as np
import pandas as pd
import pytest
from flat_air import (
    DENSITY,
    GROUND,
    KARMAN,
    KELVINS,
    SCALE_HEIGHT,
    STILL,
    G,
    R,
    air,
    column,
    layer,
    mixed_below,
    pressure,
    result,
    write_job,
)
from harness import shared_path

LAYERS = {
    "convective": layer(2000, 0.3, convective=2),
    "neutral": layer(800, 0.5),
    "stable": layer(200, 0.2, obukhov=50),
}


def last(job):
    return result(job).isel(obs=-1)


@pytest.mark.parametrize(("name", "sense"), [("convective", 1), ("neutral", 1), ("stable", 1), ("convective", -1)])
def test_a_mixed_layer_stays_mixed(tmp_path, name, sense):
    edges = np.linspace(0, LAYERS[name]["boundary_layer_height"], 21)
    release = mixed_below(edges[-1], 40_000)
    job = write_job(tmp_path, LAYERS[name], release, sense * 4 * 3600, 300, grid=column(edges, 3600))
    stays = result(job, "--grid", "g").g.squeeze().values[::sense][1:].sum(0)
    assert stays.sum() == pytest.approx(40_000 * 3 * 3600, rel=1e-4)
    assert stays / stays.sum() == pytest.approx(np.diff(pressure(edges)) / (pressure(edges[-1]) - GROUND), rel=0.03)


def test_diffusion_does_not_drain_the_air_above_into_the_layer(tmp_path):
    job = write_job(tmp_path, LAYERS["neutral"] | {"vertical_diffusivity": 2}, mixed_below(1600, 10_000), 4 * 3600, 300)
    heights = result(job).height
    assert (heights.isel(obs=-1) < 800).values.mean() == pytest.approx(
        (heights.isel(obs=0) < 800).values.mean(), abs=0.002
    )
    assert heights.diff("obs").where(heights.isel(obs=0) > 800).std() > 150


@pytest.mark.parametrize(("times", "steps"), [(1, 1), (1, 10), (10, 10), (200, 100)])
def test_a_puff_spreads_as_taylor_found(tmp_path, times, steps):
    sigma = 0.3 * (12 + KARMAN * (2 / 0.3) ** 3 / 2) ** (1 / 3) + 0.01
    scale = 0.15 * 2000 / sigma
    step = round(times * scale / steps)
    ends = last(write_job(tmp_path, LAYERS["convective"], {"height": 900, "count": 40_000}, step * steps, step))
    t = step * steps / scale
    assert (ends.x.var() + ends.y.var()) / 2 == pytest.approx(2 * (sigma * scale) ** 2 * (t - 1 + np.exp(-t)), rel=0.02)


def test_a_stable_puff_is_longest_along_the_wind(tmp_path):
    ds = air(u=3.0)
    ds["v"] = ds.v.copy(data=ds.v.values + 4)
    ends = last(write_job(tmp_path, LAYERS["stable"], {"height": 100, "count": 20_000}, 4, 4, ds))
    x, y = ends.x - 12, ends.y - 16
    assert ((0.6 * x + 0.8 * y).std(), (0.8 * x - 0.6 * y).std()) == pytest.approx((4 * 0.21, 4 * 0.14), rel=0.03)


def settling_speed(folder, diameter, density, kelvins, air_density):
    ds, level = air(), air_density * R * kelvins
    ds = ds.assign(t=ds.t.copy(data=0 * ds.t + kelvins), sp=ds.sp.copy(data=0 * ds.sp + 1.2 * level))
    ds["level"] = ds.level.copy(data=ds.level * 1.2 * level / GROUND)
    release = {"place": [0, 0, level], "count": 1, "diameter": diameter}
    heights = result(write_job(folder, STILL | {"density": density}, release, 10, 10, ds)).height.values.ravel()
    return (heights[0] - heights[1]) / 10


@pytest.mark.parametrize(("diameter", "speed"), [(1e-7, 8.58e-7), (1e-6, 3.49e-5), (1e-5, 3.04e-3), (1e-4, 0.248)])
def test_settling_speeds(tmp_path, diameter, speed):
    assert settling_speed(tmp_path, diameter, 1000, 293.15, 1.204) == pytest.approx(speed, rel=0.003)


def test_settling_speeds_are_flexparts(tmp_path):
    for row in pd.read_csv(shared_path("data/dispersion/settling/speeds.csv")).query("diameter_um >= 0.5").itertuples():
        speed = settling_speed(
            tmp_path, row.diameter_um * 1e-6, row.density_kg_m3, row.temperature_k, row.air_density_kg_m3
        )
        assert speed == pytest.approx(row.flexpart_m_s, rel=0.03), row


def test_diameters_are_lognormal(tmp_path):
    release = {"height": 5000, "count": 20_000, "diameter": {"median": 1e-5, "sigma": 2.5}}
    logs = np.log(last(write_job(tmp_path, {"density": 2500}, release, 1, 1)).diameter.values.ravel())
    assert np.quantile(logs, [0.0228, 0.1587, 0.5, 0.8413, 0.9772]) == pytest.approx(
        np.log(1e-5 * 2.5 ** np.arange(-2, 3)), abs=0.05
    )


@pytest.mark.parametrize("mixing", [{}, LAYERS["neutral"]], ids=["still", "turbulent"])
def test_coarse_ash_lands_when_it_should(tmp_path, mixing):
    """A step's fall is many times the surface layer."""
    release = {"height": 2000, "count": 2000, "diameter": 2e-4}
    job = write_job(
        tmp_path, STILL | mixing | {"density": 2500}, release, 3600, 120, grid=column(None, 120, weight="dry")
    )
    landed = result(job, "--grid", "g").g.values.ravel()
    assert landed.sum() == pytest.approx(1, rel=1e-12)
    speed = settling_speed(tmp_path, 2e-4, 2500, KELVINS, DENSITY * np.exp(-1000 / SCALE_HEIGHT))
    assert landed @ (60 + 120 * np.arange(30)) == pytest.approx(2000 / speed, rel=0.03)


def dry_velocity(folder, parameters, hours, **release):
    """As the loss from a mixed layer shows it."""
    job = write_job(
        folder, layer(1000, 0.3, convective=2) | parameters, mixed_below(1000, 4000) | release, hours * 3600, 300
    )
    depth = SCALE_HEIGHT * -np.expm1(-1000 / SCALE_HEIGHT)  # of that air at the ground's density
    return -np.log(last(job).mass.sum().item()) * depth / (hours * 3600)


def test_a_mixed_layer_loses_mass_at_the_dry_velocity(tmp_path):
    assert dry_velocity(tmp_path, {"dry_velocity": 1e-3}, 24) == pytest.approx(1e-3, rel=0.03)


def test_resistances_give_the_dry_velocity(tmp_path):
    viscosity = 1.458e-6 * KELVINS**1.5 / (KELVINS + 110.4) / DENSITY
    psi = [2 * np.log((1 + np.sqrt(1 + 16 * z * KARMAN * (2 / 0.3) ** 3 / 1000)) / 2) for z in (15, 0.001)]
    aerodynamic = (np.log(15 / 0.001) - psi[0] + psi[1]) / (KARMAN * 0.3)
    laminar = 2 * (viscosity / 1e-6 / 0.72) ** (2 / 3) / (KARMAN * 0.3)
    gas = {"surface_resistance": 150, "gas_diffusivity": 1e-6, "roughness": 0.001}
    assert dry_velocity(tmp_path, gas, 6) == pytest.approx(1 / (aerodynamic + laminar + 150), rel=0.03)
    for diameter in (1e-8, 9e-6):  # one diffuses to the ground, and the other strikes it
        speed = settling_speed(tmp_path, diameter, 1000, KELVINS, DENSITY)
        brownian = 1.380649e-23 * KELVINS * speed / (1000 * G * np.pi * diameter**3 / 6)  # Einstein's relation
        laminar = 1 / (0.3 * ((viscosity / brownian) ** (-2 / 3) + 10 ** (-3 * G * viscosity / (speed * 0.3**2))))
        expected = speed + 1 / (aerodynamic + laminar + aerodynamic * laminar * speed)
        found = dry_velocity(tmp_path, {"density": 1000, "roughness": 0.001}, 6, diameter=diameter)
        assert found == pytest.approx(expected, rel=0.04)


@pytest.mark.parametrize("sense", [1, -1])
@pytest.mark.parametrize(("kelvins", "rates"), [(280, [1e-4 * 3**0.8, 3e-4 * 3**0.5]), (260, [2e-5 * 3, 5e-5])])
def test_rain_takes_its_share_in_and_below_cloud_and_none_above(tmp_path, sense, kelvins, rates):
    ds = air(lsp=(1, "mm h-1"), cp=(2 / 3600, "kg m-2 s-1"), base=(1, "km"))
    ds["t"] = ds.t.copy(data=0 * ds.t + kelvins)
    parameters = {"rain": "lsp", "convective_rain": "cp", "cloud_base": "base", "rain_top": 4000}
    parameters |= {"washout": [1e-4, 0.8], "rainout": [3e-4, 0.5], "snow_washout": [2e-5, 1], "snow_rainout": [5e-5, 0]}
    ends = last(
        write_job(
            tmp_path, STILL | parameters, {"height": [0, 6000], "count": 300, "mass": 300.0}, sense * 7200, 600, ds
        )
    )
    expected = np.exp(-7200 * np.select([ends.height < 1000, ends.height < 4000], rates))
    assert ends.mass.values == pytest.approx(expected, rel=1e-6)  # the field holds floats


def test_the_budget_closes(tmp_path):
    parameters = LAYERS["convective"] | {
        "density": 2500,
        "half_life_days": 0.5,
        "rain": 0.4,
        "rain_top": 3000,
        "washout": [5e-5, 0.8],
    }
    release = {"height": [0, 6000], "count": 3000, "mass": 1e6, "diameter": {"median": 2e-5, "sigma": 3}}
    release["period"] = ["2020-01-01T00:00:00", "2020-01-01T05:00:00"]
    grids = [
        column(None, 3600, weight=name, name=name, x=[-1e5, 2e5, 6])[0] for name in ("dry", "wet", "deposit", "decay")
    ]
    job = write_job(tmp_path, parameters, release, 6 * 3600, 300, air(u=8.0, east=1e5), grid=grids)
    paths = result(job)
    masses = paths.mass.to_pandas().ffill(axis=1).iloc[:, -1].values
    departed = masses[paths.x.max("obs").values > 1e5].sum()
    dry, wet, both = (
        result(job, "--grid", name, "--as", "deposition").deposition for name in ("dry", "wet", "deposit")
    )
    parts = [masses.sum() - departed, departed, result(job, "--grid", "decay").decay.sum().item()]
    parts += [each.isel(time=-1).sum().item() * 5e4 * 2e6 for each in (dry, wet)]
    assert min(parts) > 3e4 and sum(parts) == pytest.approx(1e6, rel=1e-12)
    assert both.units == "kg m-2" and both.fillna(0).values == pytest.approx((dry + wet).fillna(0).values, rel=1e-12)
    assert (both.fillna(0).diff("time") >= 0).all() and both.time[-1] == np.datetime64("2020-01-01T06")


@pytest.mark.parametrize(
    ("parameters", "source", "receptor", "diameter"),
    [
        (LAYERS["neutral"] | {"dry_velocity": 0.02}, [0, 100], [400, 700], {}),
        (LAYERS["convective"] | {"density": 2500, "dry_velocity": 0.01}, [1500, 2500], [100, 600], {"diameter": 4e-5}),
        ({"density": 2500}, [3000, 7000], [500, 2500], {"diameter": 7e-5}),
    ],
    ids=["gas", "dust", "falling"],
)
def test_forward_and_backward_agree(tmp_path, parameters, source, receptor, diameter):
    """The receptor's mixing ratio over time, for each unit of it at the source."""

    def response(start, end, seconds):
        release = {
            "region": [[0, 0], [0, 0], [*pressure(start[::-1]).tolist()]],
            "uniform": "air mass",
            "count": 20_000,
        }
        job = write_job(
            tmp_path, STILL | parameters, release | diameter, seconds, 120, grid=column(end, 3 * 3600, weight="mass")
        )
        return result(job, "--grid", "g").g.sum().item() / -np.diff(pressure(end)).item()

    assert response(receptor, source, -3 * 3600) == pytest.approx(response(source, receptor, 3 * 3600), rel=0.03)
