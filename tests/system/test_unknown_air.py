"""Lost, dropped and departed particles, and air above the top level, are NaN or refused in every kind of result."""

import os
import warnings

import mountains
import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import xarray as xr
from harness import tidewright
from test_air_on_heights import MODELS
from test_honest_maps import GRID, SOURCE, START, STILL, air, in_a_folder, job_file, trace  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
LAYER = {"vertical": "height", "z": [0, 1000], "quantity": "footprint"}
WIDE = GRID | {"x": [0, 30, 3]}


def day(number):
    return str(START + np.timedelta64(number, "D"))


def source_between(west, east):
    lon, lat = np.arange(-179.5, 180), np.arange(-89.5, 90)
    values = np.where((lon > west) & (lon < east), 1e-9, 0) + 0 * lat[:, None]
    return xr.DataArray(values, {"lat": lat, "lon": lon}, name="co2", attrs={"units": "kg m-2 s-1"})


@pytest.mark.parametrize("by_seeds", [False, True])
def test_a_product_is_unknown_where_a_receptors_particles_may_have_met_the_flux(by_seeds):
    air(u=10.0).to_netcdf("air.nc")
    maps = {"beyond": source_between(-8, -4), "within": source_between(2, 16)}
    grid = GRID | LAYER | {"x": [-10, 20, 15], "class": "source", "classes": 2, "times": maps}
    receptors = {"releases": [SOURCE, SOURCE | {"name": "b", "place": [18, 0]}]}
    if by_seeds:
        receptors = {"seeds": pd.DataFrame({"lon": [5.0, 18], "lat": 0, "height": 10, "source": [0, 1]})}
    with pytest.warns(UserWarning, match="left the field"):
        found = trace(**receptors, runtime="-1d", grid=grid, parameters=STILL).squeeze("member")
    np.testing.assert_equal(np.sign(found.mixing_ratio_by_flux.values), [[np.nan, 0], [1, 1]])
    np.testing.assert_equal(np.sign(found.mixing_ratio_mean.values), [np.nan, 1])


def test_a_product_is_not_low_after_a_gap_or_a_dropped_seed():
    data = air(u=10.0)
    data.assign(u=data.u.where(data.lon != 10)).to_netcdf("gap.nc")
    grid = GRID | LAYER | {"x": [-10, 20, 15], "times": source_between(-10, 20)}
    keys = {"runtime": "-1d", "grid": grid, "lat": 0, "height": 10, "parameters": STILL}
    assert trace(lon=[15, 18], **keys).mixing_ratio > 0
    assert trace(field={"files": ["gap.nc"]}, lon=[15, 18], **keys).mixing_ratio.isnull()
    assert trace(lon=[15, -5], outside="drop", **keys).mixing_ratio.isnull()


def test_a_product_within_a_mesh_is_known_after_particles_have_left(monkeypatch):
    monkeypatch.setattr(mountains, "FLOW", np.array([[0, 0, 0, 6e-4], *[[0] * 4] * 3]))
    make, keys = MODELS["WRF"]
    keys = keys | {"step": 120, "radius": mountains.RADIUS, "longest_interval": "2h", "top_and_bottom": "reflect"}
    keys |= {"start": "2020-01-01T02:00", "runtime": "-2h", "lon": [9.9], "lat": 45, "height": 50, "progress": False}

    def product(x):
        grid = LAYER | {"x": x, "y": [44.8, 45.2, 2], "z": [0, 9000], "times": source_between(0, 20)}
        return tw.trace("atmosphere", make(), grid=grid, parameters=STILL, **keys)

    within = product([9.5, 10.3, 4])
    assert within.tidewright_left_domain == 1 and within.mixing_ratio > 0
    assert product([0, 10.3, 4]).mixing_ratio.isnull()


@pytest.mark.parametrize("lon", [19.9, 25], ids=["left", "dropped"])
@pytest.mark.parametrize("by_id", [False, True])
def test_every_job_of_a_chain_knows_what_is_outside(tmp_path, cluster, lon, by_id):
    air(u=1.0).to_netcdf("air.nc")
    (tmp_path / "seeds.csv").write_text(f"lon,lat,z\n5,0,60000\n{lon},0,60000\n")
    particles = {"file": "seeds.csv", "outside": "drop"}
    for number in range(4):
        time = {"start": day(number), "runtime": "1d", "step": "1h"}
        done = cluster.trace(job_file(tmp_path, time=time, particles=particles, grid=[WIDE], physics={"name": "rk4"}))
        found = tw.Cluster(cluster.file).job(done).grid("g")
        if number > 0:
            np.testing.assert_equal(np.sign(found.g.squeeze().values), [1, 0, np.nan])
            assert found.tidewright_began_outside == 1
        out = tmp_path / f"{number}.{'zarr' if number % 2 else 'nc'}"
        cluster("export", done, "-o", out)
        particles = {"from": done if by_id else out.name}


def test_what_left_a_narrower_wind_may_be_anywhere_in_the_next():
    air(u=1.0).sel(lon=slice(0, 10)).to_netcdf("west.nc")
    first = trace("rk4", {"files": ["west.nc"]}, lon=[5, 9.9], lat=0, z=6e4)
    second = trace("rk4", continue_from=first, start=day(1))
    for earlier, number in ((first, 1), (second, 2)):
        found = trace("rk4", continue_from=earlier, start=day(number), grid=GRID)
        np.testing.assert_equal(np.sign(found.g.squeeze().values), [1, np.nan])
    sound = trace("rk4", {"files": ["west.nc"]}, lon=[5], lat=0, z=6e4)
    assert trace("rk4", continue_from=sound, start=day(1), grid=GRID).g.notnull().all()


@tw.physics(mass=(1.0, "kg"))
def first_one_drifts(p, field, dt, speed=0.0, east=0.0):
    if p.id == 0:
        p.z += speed * dt
        p.lon += east * dt


@pytest.mark.parametrize(
    ("parameters", "is_unknown"), [({"speed": -0.5}, True), ({"speed": 0.3}, False), ({"east": 1.5e-4}, False)]
)
def test_a_column_is_unknown_once_a_particle_has_left_by_the_top(tmp_path, cluster, parameters, is_unknown):
    (tmp_path / "rows.csv").write_text("lon,lat,height\n5,0,\n15,5,\n15,5,100\n")
    spec = {
        "field": {"files": [tmp_path / "air.nc"], "surface_pressure": "sp", "top_and_bottom": "leave"},
        "time": {"start": day(0), "runtime": "2d", "step": "1h"},
        "particles": {"count": 2, "region": [[5, 5], [0, 0], [7e4, 7e4]]},
        "physics": first_one_drifts,
        "grid": [GRID | {"every": "1d", "y": [-10, 10, 4]}],
        "sample": [{"name": "s", "file": str(tmp_path / "rows.csv"), "radius": 1e5, "window": "1d"}],
    }
    changes = {"physics.parameters": parameters}
    job = tw.Cluster(cluster.file).submit(spec, changes).wait(progress=False)
    sample, grid = job.sample("s"), job.grid("g")
    assert sample.tidewright_left_domain == 1
    later = [np.nan, np.nan, 0] if is_unknown else [1, 0, 0]
    np.testing.assert_equal(np.sign(sample.mixing_ratio.values.reshape(3, 2).T), [[1, 0, 0], later])
    assert grid.g.isnull().any(["member", "z", "y", "x"]).values.tolist() == [False, is_unknown]
    assert sample.equals(tw.reference_grid(spec, "s", changes=changes))
    assert grid.equals(tw.reference_grid(spec, "g", changes=changes))


def stations(rows, files=("air.nc",), depth=100, outside="refuse", **field):
    sample = {"file": pd.DataFrame(rows), "radius": 1e5, "window": "1d", "depth": depth, "outside": outside}
    keys = {"lon": [5], "lat": 0, "height": 10, "runtime": "3d", "step": "6h", "sample": sample}
    return trace(field={"files": list(files)} | field, **keys)


def test_a_stations_whole_layer_must_be_under_the_top():
    air().sel(lev=[1e5, 85000]).to_netcdf("air.nc")  # about 1,350 m
    rows = {"lon": 10, "lat": 0, "height": [600, 1300]}
    assert stations(rows, depth=50).mixing_ratio.notnull().all()
    with pytest.raises(tw.BadInput, match="1300 m above .* up to 1800 m.* the top level"):
        stations(rows, depth=1000)
    dropped = stations(rows, depth=1000, outside="drop").mixing_ratio
    assert dropped.isnull().values.tolist() == [[False] * 3 + [True] * 3]


def test_the_top_is_looked_at_in_every_member_time_and_part_of_a_circle():
    """200 hPa is 13.2 km up at 280 K, and 9.4 km at 200 K."""
    warm = air().assign(t=(air().u + 280).assign_attrs(units="K"))
    warm.to_netcdf("air.nc")
    warm.assign(t=warm.t.where(warm.time != np.datetime64(day(3)), 200)).to_netcdf("cold.nc")
    warm.assign(sp=warm.sp.where(warm.lon != 11, 4e4)).to_netcdf("ridge.nc")
    rows = {"lon": [10], "lat": 0, "height": 12_000}
    assert stations(rows, temperature="t").mixing_ratio.notnull().all()
    with pytest.raises(tw.BadInput, match="2020-01-05.* in member 1"):
        stations(rows, [["air.nc"], ["cold.nc"]], temperature="t")
    with pytest.raises(tw.BadInput, match="within its circle"):
        stations(rows, ["ridge.nc"], temperature="t")
    dropped = stations(rows, ["cold.nc"], outside="drop", temperature="t").mixing_ratio
    assert dropped.isnull().values.tolist() == [[False, False, True]]


def footprint(physics="atmosphere", grid=None, **parameters):
    grid = GRID | LAYER | (grid or {})
    parameters = STILL | parameters if physics == "atmosphere" else parameters
    return trace(physics, releases=[SOURCE], runtime="-1d", grid=grid, parameters=parameters).footprint.sum().item()


def test_an_inert_footprint_is_not_cut_short_by_deposition():
    inert, rain = {"weight_is": "factor"}, {"rain_top": 5000, "washout": [5e-5, 1]}
    assert footprint(grid=inert, rain=1, **rain) == footprint()
    with pytest.raises(tw.BadInput, match="deposition stopped trajectory 0.*trace it without"):
        footprint(grid=inert, rain=20, **rain)
    with pytest.raises(tw.BadInput, match="(?s)settle.*trace it without"):
        footprint(grid=inert, density=2500, diameter=2e-5)
    assert 0 < footprint(grid={"weight": "mass"}, rain=20, **rain) < footprint() / 20


@tw.physics(mass=(1.0, "kg"))
def own_rate(p, field, dt, rate=1 / 86400):
    p.mass *= np.exp(-rate * abs(dt))


@tw.physics(left=1.0)
def own_factor(p, field, dt):
    p.left *= np.exp(-abs(dt) / 86400)


@tw.physics(mass=(1.0, "kg"), age=0.0, clock=5.0)
def only_ages(p, field, dt):
    p.age += abs(dt)
    p.clock -= 0.01


@pytest.mark.parametrize(("physics", "name", "kind"), [(own_rate, "mass", "amount"), (own_factor, "left", "factor")])
def test_a_footprint_does_not_pass_over_a_decay_in_the_physics_own_code(physics, name, kind):
    with pytest.raises(tw.BadInput, match=f'weight = "{name}"\n  weight_is = "{kind}"'):
        footprint(physics)
    inert = footprint(physics, {"weight_is": "factor"})
    assert footprint(physics, {"weight": name, "weight_is": kind}) / inert == pytest.approx(1 - np.exp(-1), rel=0.01)
    with warnings.catch_warnings(action="error", category=UserWarning):
        assert footprint(only_ages) == inert


@pytest.mark.parametrize(("w", "is_known"), [(0.0, True), (3.0, False)], ids=["side", "top"])
def test_a_product_under_a_low_open_top_is_unknown_only_if_a_particle_left_by_it(tmp_path, cluster, w, is_known):
    data = air(u=10.0).interp(lev=[1e5, 7e4, 5e4])
    data.assign(w=(0 * data.u + w).assign_attrs(units="Pa s-1")).to_netcdf("air.nc")
    field = {"files": [tmp_path / "air.nc"], "wind": ["u", "v", "w"], "surface_pressure": "sp"}
    spec = {
        "field": field | {"top_and_bottom": "leave"},
        "time": {"start": day(1), "runtime": "-1d", "step": "10min"},
        "release": [{"name": "a", "place": [5, 0], "height": 50, "count": 2}],
        "physics": {"name": "atmosphere", "parameters": STILL},
        "grid": [GRID | {"x": [2, 8, 3], "vertical": "height", "z": [0, 1000]}],
    }
    flux = source_between(0, 20)
    found = tw.Cluster(cluster.file).submit(spec).wait(progress=False).grid("g", "footprint", times=flux)
    assert found.tidewright_left_domain == 2 and (found.mixing_ratio > 0).item() == is_known
    assert found.equals(tw.reference_grid(spec, "g", "footprint", times=flux))


@pytest.mark.parametrize(("parameters", "is_unknown"), [({"speed": -0.5}, True), ({"east": 3e-4}, False)])
def test_a_taller_wind_knows_what_left_the_earlier_one_by_its_top(parameters, is_unknown):
    air().interp(lev=[1e5, 7e4, 5e4]).to_netcdf("low.nc")
    low = {"files": ["low.nc"], "top_and_bottom": "leave"}
    first = trace(first_one_drifts, low, lon=[5, 5], lat=0, z=7e4, parameters=parameters)
    sample = {"file": pd.DataFrame({"lon": [5], "lat": 0}), "radius": 1e5, "window": "1d"}
    with pytest.warns(UserWarning, match="began outside the field"):
        found = trace(first_one_drifts, continue_from=first, start=day(1), sample=sample)
    assert found.mixing_ratio.isnull().item() == is_unknown


def test_low_stations_under_a_low_top_cost_little_more(tmp_path):
    """It counts processor time. Under 200 hPa no station at 100 m needs a look."""
    places = np.random.default_rng(0).uniform([2, -5], [18, 5], (2000, 2))
    pd.DataFrame(places, columns=["lon", "lat"]).assign(height=100).to_csv("rows.csv", index=False)

    def seconds(top):
        air().interp(lev=[1e5, 7e4, top]).to_netcdf("air.nc")
        job = job_file(
            tmp_path,
            field={"files": [["air.nc"]] * 40, "surface_pressure": "sp"},
            time={"start": day(0), "runtime": "1d", "step": "1h"},
            release=[SOURCE],
            sample=[{"name": "s", "file": "rows.csv", "radius": 2e4, "window": "1h"}],
        )
        before = os.times().children_user
        tidewright("reference", job)
        return os.times().children_user - before

    assert seconds(3e4) < 3 * seconds(2e4) + 1
