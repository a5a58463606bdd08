"""A map's zero is clean air, and a release emits at its mean time."""

import warnings

import numpy as np
import ocean_files
import pandas as pd
import pytest
import tidewright as tw
import tomli_w
import xarray as xr
from harness import tidewright

DAY, STEP = 86400, 600
START = np.datetime64("2020-01-02T00:00")
GRID = {"name": "g", "x": [0, 20, 2], "y": [-10, 10, 1]}
SOURCE = {"name": "a", "place": [5, 0], "height": 10, "mass": 1.0, "count": 20}
STILL = {"horizontal_diffusivity": 0, "vertical_diffusivity": 0}


def air(u=0.0):
    axes = {
        "time": xr.date_range("2020-01-01", periods=6),
        "lev": ("lev", np.array([1e5, 85000, 50000, 20000]), {"units": "Pa"}),
        "lat": ("lat", np.arange(-10.0, 11), {"units": "degrees_north"}),
        "lon": ("lon", np.arange(0.0, 21), {"units": "degrees_east"}),
    }
    data = xr.Dataset(coords=axes)
    for name, speed in (("u", u), ("v", 0.0)):
        data[name] = (list(axes), np.full([data.sizes[each] for each in axes], speed), {"units": "m/s"})
    return data.assign(sp=(0 * data.u.isel(lev=0, drop=True) + 1e5).assign_attrs(units="Pa"))


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    air().to_netcdf("air.nc")
    air().drop_vars("sp").to_netcdf("flat.nc")


def trace(physics="atmosphere", field=None, **keys):
    field = {"files": ["air.nc"]} | (field or {})
    if field["files"] != ["flat.nc"]:
        field["surface_pressure"] = "sp"
    return tw.trace(
        physics, field, **{"start": START, "runtime": "1d", "step": "10min", "progress": False, "threads": 1} | keys
    )


def job_file(folder, **sections):
    field = {"files": [str(folder / "air.nc")], "surface_pressure": "sp"} | sections.pop("field", {})
    job = {
        "field": field,
        "time": {"start": str(START), "runtime": "3d", "step": "10min"},
        "physics": {"name": "atmosphere"},
    }
    (folder / "job.toml").write_text(tomli_w.dumps(job | sections))
    return folder / "job.toml"


def steps_of(result):
    return np.abs(result.time.values[:, 0] - START) / np.timedelta64(STEP, "s")


@pytest.mark.parametrize("sign", [1, -1])
def test_each_release_has_its_mean_time_in_the_middle(sign):
    cases = [
        (count, first, last)
        for count in (1, 2, 3, 12, 24, 100)
        for first, last in ((0, 144), (5, 17), (30, 6), (8, 10))
    ]
    moment = lambda step: str(START + np.timedelta64(sign * step * STEP, "s"))  # noqa: E731
    releases = [
        SOURCE | {"name": str(case), "count": case[0], "period": [moment(each) for each in case[1:]]} for case in cases
    ]
    result = trace(releases=releases, runtime=f"{sign}d")
    means = pd.Series(steps_of(result)).groupby(result.source.values[:, 0]).mean()
    assert means.tolist() == pytest.approx([(first + last) / 2 for _, first, last in cases])
    spread = trace(count=2, height=10, release=[moment(0), moment(144)], runtime=f"{sign}d")
    assert steps_of(spread).tolist() == [36, 108]


@pytest.mark.parametrize("each", [1, 2, 3])
def test_each_row_of_an_inventory_has_its_own_mean_time(each):
    cells = pd.DataFrame({"lon": np.linspace(1, 19, 200), "lat": 0, "mass": [100] + [1] * 199, "count": each})
    cells.assign(**{"from": START, "until": START + np.timedelta64(1, "D")}).to_csv("cells.csv", index=False)
    result = trace(releases=[{"file": "cells.csv", "height": 10}])
    assert steps_of(result).reshape(-1, each).mean(axis=1) == pytest.approx(72)


@pytest.mark.parametrize("each", [2, 3, 4, 5])
@pytest.mark.parametrize("sign", [1, -1])
def test_an_inventory_has_the_right_burden_at_every_hour(each, sign):
    random = np.random.default_rng(1)
    cells = pd.DataFrame(
        {"lon": random.uniform(1, 19, 600), "lat": 0, "mass": random.uniform(0.1, 5, 600), "count": each}
    )
    cells.assign(**{"from": START, "until": START + np.timedelta64(sign, "D")}).to_csv("cells.csv", index=False)
    keys = {"releases": [{"file": "cells.csv", "height": 10}], "runtime": f"{sign}d", "parameters": STILL}
    burden = (
        trace(**keys, grid=GRID | {"weight": "mass", "every": "1h"}).g.sum(["member", "z", "y", "x"]).values[::sign]
    )
    assert burden / 3600 / cells.mass.sum() == pytest.approx((np.arange(24) + 0.5) / 24, abs=0.003)
    assert steps_of(trace(**keys)).reshape(-1, each).mean(axis=1) == pytest.approx(72)


def test_every_way_to_a_map_tells_of_lost_particles(tmp_path, cluster):
    data = air()
    data["u"] = data.u.where((data.time < np.datetime64("2020-01-04")) | (data.lon > 8))
    data.to_netcdf("gap.nc")
    grid = GRID | {"weight": "mass", "every": "1d"}
    job = job_file(
        tmp_path,
        field={"files": [[str(tmp_path / name)] for name in ("air.nc", "gap.nc")]},
        time={"start": str(START), "runtime": "3d", "step": "10min", "record_every": "6h"},
        release=[SOURCE, SOURCE | {"name": "b", "place": [15, 0], "count": 5}],
        grid=[grid],
    )
    done = cluster.trace(job)
    ways = [("reference", job), ("export", done), ("export", done, "--from-records", job)]
    for number, way in enumerate(ways):
        run, out = tidewright if way[0] == "reference" else cluster, tmp_path / f"{number}.nc"
        assert 'warning: the grid "g" lacks 20 particles' in run(*way, "--grid", "g", "-o", out).stderr
        result = tw.open_dataset(out)
        assert result.tidewright_missing_data == 20
        assert result.g_missing_data.values.tolist() == [[0, 0, 0], [0, 20, 20]]
        np.testing.assert_allclose(result.g.squeeze() / DAY, [[[1, 1]] * 3, [[1, 1], [np.nan, 1], [np.nan, 1]]])
    assert "lacks" not in cluster("export", done, "--grid", "g", "--member", 0, "-o", tmp_path / "sound.nc").stderr
    assert "tidewright_missing_data" not in tw.open_dataset("sound.nc").attrs
    cluster("export", done, "--grid", "g", "--summary", "-o", tmp_path / "mean.zarr")
    assert tw.open_dataset("mean.zarr").g_missing_data.values.tolist() == [0, 20, 20]
    cluster("export", done, "--grid", "g", "-o", tmp_path / "g.parquet")
    assert pd.read_parquet("g.parquet").query("g != g").member.tolist() == [1, 1]
    title = tw.plot(tw.open_dataset("0.nc").isel(member=[1]), time=2).get_suptitle()
    assert "20 particles ended on missing data" in title and "unknown" in title


def test_a_footprints_losses_grow_into_the_past():
    data = air()
    data["u"] = data.u.where((data.time > np.datetime64("2020-01-03")) | (data.lon > 8))
    data.to_netcdf("gap.nc")
    grid = GRID | {"every": "1d", "vertical": "height", "z": [0, 1000], "quantity": "footprint"}
    with pytest.warns(UserWarning, match="lacks 20 particles"):
        result = trace(field={"files": ["gap.nc"]}, releases=[SOURCE], start="2020-01-05", runtime="-2d", grid=grid)
    assert result.footprint_missing_data.values.tolist() == [[20, 0]]
    assert result.footprint_mean.isnull().squeeze().values.tolist() == [[True, True], [False, False]]


def test_a_job_that_goes_on_knows_what_was_lost():
    data = air()
    data["u"] = data.u.where(data.time != np.datetime64("2020-01-02"))
    data["u"].loc[{"lon": slice(10, None)}] = 0
    data.to_netcdf("gap.nc")
    with pytest.warns(UserWarning, match="20 of 20"):
        first = trace(field={"files": ["gap.nc"]}, releases=[SOURCE])
    with pytest.warns(UserWarning, match="lacks 20 particles"):
        assert trace(continue_from=first, start="2020-01-03", grid=GRID).g.isnull().all()


def test_a_particle_without_a_height_does_not_drop_out_of_a_map():
    data = air()
    data["t"] = (280 + data.u).where((data.time < np.datetime64("2020-01-03")) | (data.lon > 8)).assign_attrs(units="K")
    data.to_netcdf("gap.nc")
    keys = {"field": {"files": ["gap.nc"], "temperature": "t"}, "lon": [5, 15], "lat": 0, "z": 9e4}
    layer = GRID | {"vertical": "height", "z": [0, 3000]}
    assert trace("rk4", **keys, grid=layer | {"x": [10, 20, 1]}).g.sum() == DAY
    with pytest.raises(tw.TidewrightError, match="fill values in temperature"):
        trace("rk4", **keys, grid=layer)


def test_cells_beyond_the_field_are_unknown_once_a_particle_has_left():
    air(u=15.0).to_netcdf("windy.nc")
    keys = {"field": {"files": ["windy.nc"]}, "releases": [SOURCE], "runtime": "2d"}
    with warnings.catch_warnings(action="error", category=UserWarning):
        within = trace(**keys, grid=GRID | {"every": "1d"})
    assert within.g_left_domain.values.tolist() == [[0, 20]] and within.g.notnull().all()
    with pytest.warns(UserWarning, match="left the field"):
        wider = trace(**keys, grid=GRID | {"every": "1d", "x": [0, 40, 4]})
    assert wider.g.isnull().squeeze().values.tolist() == [[False] * 4, [False, False, False, True]]
    with pytest.warns(UserWarning, match="left the field"):
        astride = trace(**keys | {"runtime": "3d"}, grid=GRID | {"every": "1d", "x": [0, 36, 2]})
    np.testing.assert_equal(astride.g.squeeze().values[-1], [0, np.nan])


@pytest.mark.parametrize(
    ("seed", "unknown"),
    [({"lon": 25}, [[0, 0, 1]] * 2), ({"z": 1e4}, [[1, 1, 1], [0, 0, 1]]), ({"z": 1.05e5}, [[0, 0, 1]] * 2)],
)
def test_a_dropped_seed_is_no_clean_air(seed, unknown):
    inside = {"lon": 5, "lat": 0, "z": 6e4, "time": START}
    seeds = pd.DataFrame([inside, inside | seed | {"time": START + np.timedelta64(30, "h")}])
    grid = GRID | {"every": "1d", "x": [0, 30, 3], "z": [0, 20000, 100000]}
    with (
        pytest.warns(UserWarning, match="were dropped"),
        pytest.warns(UserWarning, match="lacks 1 particles that began"),
    ):
        result = trace("rk4", seeds=seeds, outside="drop", runtime="2d", grid=grid)
    assert result.tidewright_began_outside == 1
    assert result.g.squeeze().isnull().values.tolist() == [[[False] * 3] * 2, np.array(unknown, bool).tolist()]


@pytest.mark.parametrize(("u", "later"), [(0.0, "west.nc"), (25.0, "air.nc")])
def test_a_job_that_goes_on_knows_what_is_outside(u, later):
    air(u).to_netcdf("first.nc")
    air().sel(lon=slice(0, 10)).to_netcdf("west.nc")
    first = trace("rk4", {"files": ["first.nc"]}, lon=[15], lat=0, z=6e4)
    keys = {"continue_from": first, "start": "2020-01-03", "outside": "drop", "grid": GRID | {"x": [0, 30, 3]}}
    with warnings.catch_warnings(action="ignore"):
        result = trace("rk4", {"files": [later]}, **keys)
    assert result.tidewright_began_outside == 1
    assert result.g.squeeze().isnull().values.tolist() == [False, later == "west.nc", True]


@tw.physics
def drift(p, field, dt, speed=0.0):
    p.z += speed * dt


@pytest.mark.parametrize(
    ("file", "speed", "layers", "unknown"),
    [
        ("air.nc", -1, {"z": [0, 20000, 50000, 110000]}, [1, 0, 0]),
        ("air.nc", -1, {"z": [0, 100, 2000, 15000], "vertical": "height"}, [0, 0, 1]),
        # The top level is 4.4 km over this mountain, so the particle has risen through the upper layer.
        ("tibet.nc", -1, {"z": [0, 2000, 4600, 5500], "vertical": "height"}, [0, 1, 1]),
        ("flat.nc", 1, {"z": [20000, 100000, 105000]}, [0, 1]),
    ],
)
def test_layers_beyond_the_levels_are_unknown_once_a_particle_has_left(file, speed, layers, unknown):
    air().assign(sp=air().sp.where(False, 4e4)).to_netcdf("tibet.nc")
    keys = {"lon": [5], "lat": 0, "z": 3.9e4, "runtime": "2d", "grid": GRID | {"every": "1d"} | layers}
    field = {"files": [file], "top_and_bottom": "leave"}
    with pytest.warns(UserWarning, match="left the field"):
        last = trace(drift, field, parameters={"speed": speed}, **keys).g.isel(time=1, x=0).squeeze()
    np.testing.assert_equal(last.values, np.where(unknown, np.nan, 0))
    assert trace(drift, field, **keys).g.notnull().all()


@pytest.mark.parametrize("plain", [False, True])
@pytest.mark.parametrize("file", ["air.nc", "flat.nc"])
def test_a_physics_own_height_must_be_a_number(file, plain):
    @tw.physics(height=(10.0, "m"))
    def lose(p, field, dt):
        p.height = np.nan if p.x < 10 else 10.0

    keys = {"field": {"files": [file]}, "lon": [5, 15], "lat": 0, "z": 9e4, "plain": plain}
    layer = GRID | {"vertical": "height", "z": [0, 3000]}
    assert trace(lose, **keys, grid=layer | {"x": [10, 20, 1]}).g.sum() == DAY
    with pytest.raises(tw.TidewrightError, match="`height` must be finite"):
        trace(lose, **keys, grid=layer)


def test_a_map_on_a_mesh_is_exported_after_particles_have_left(tmp_path, cluster):
    sea = ocean_files.a_grid(ocean_files.patch, 30, 20, along_grid=False)
    seeds = np.stack([sea[name].values[1:-1:3, 1:-1:3].ravel() for name in ("lon", "lat")], axis=1)
    grid = {"name": "g", "x": [149, 177, 8], "y": [-12, 21, 8]}  # within the box round the mesh
    job = ocean_files.write_job(tmp_path, ocean_files.saved(tmp_path, sea), seeds, grid=[grid])
    tidewright("reference", job, "--grid", "g", "-o", tmp_path / "wanted.nc")
    wanted, done = tw.open_dataset("wanted.nc"), cluster.trace(job)
    assert wanted.tidewright_left_domain > 0 and wanted.g[..., -1, 0].isnull() and not (wanted.g == 0).any()
    cluster("export", done, "--grid", "g", "-o", tmp_path / "own.nc")
    xr.testing.assert_equal(tw.open_dataset("own.nc"), wanted)
    cluster("export", done, "--grid", "g", "--from-records", job, "-o", tmp_path / "later.nc")
    assert tw.open_dataset("later.nc").g.sum().item() == pytest.approx(wanted.g.sum().item(), rel=0.2)


def test_a_grid_of_records_drops_no_particle_without_a_height(tmp_path, cluster):
    data = air()
    data["t"] = (280 + data.u).where((data.time < np.datetime64("2020-01-03")) | (data.lon > 8)).assign_attrs(units="K")
    data.to_netcdf("air.nc")
    (tmp_path / "seeds.csv").write_text("lon,lat,z\n5,0,9e4\n15,0,9e4\n")
    time = {"start": str(START), "runtime": "1d", "step": "10min", "record_every": "6h"}
    spec = job_file(tmp_path, field={"temperature": "t"}, time=time, particles={"file": "seeds.csv"})
    job = tw.Cluster(cluster.file).submit(spec, {"physics.parameters": STILL}).wait(progress=False)
    layer = {"x": [10, 20, 1], "y": GRID["y"], "vertical": "height", "z": [0, 3000]}
    assert job.grid("g", from_records=layer).g.sum() == DAY
    with pytest.raises(tw.BadInput, match="trajectory 0 gives the grid no height"):
        job.grid("g", from_records=layer | {"x": GRID["x"]})


@pytest.mark.parametrize(
    ("keys", "words"),
    [
        ({"z": [0, 100]}, 'grid.z.*vertical = "height"'),
        ({"z": [900, 1000]}, "grid.z.*Pa"),
        ({"z": [0, 20000]}, "grid.z"),
        ({"z": [85000, 100000], "vertical": "height"}, "grid.z.*above the top"),
        ({"z": [-100, 0], "vertical": "height"}, "grid.z.*under the ground"),
        ({"x": [-20, 0, 4]}, "grid.x"),
        ({"x": [100, 360, 4]}, "grid.x"),
        ({"y": [40, 50, 4]}, "grid.y"),
    ],
)
def test_a_grid_that_no_particle_can_reach_is_refused(keys, words):
    with pytest.raises(tw.BadInput, match=words):
        trace(releases=[SOURCE], grid=GRID | keys)


def test_a_grid_is_taken_in_any_turn_of_the_globe_and_says_if_it_stays_empty():
    for x in ([-360, -340, 1], [300, 370, 1], [-180, 180, 1]):
        assert trace(releases=[SOURCE], grid=GRID | {"x": x}).g.sum() == 20 * DAY
    with pytest.warns(UserWarning, match="nothing was ever counted"):
        trace(releases=[SOURCE], grid=GRID | {"z": [20000, 30000]})


@tw.physics(mass=(1.0, "kg"), deposit=(0.0, "kg/s"))
def settle(p, field, dt, speed=0.13):
    p.z += speed * dt
    if not 20000 < p.z < 1e5:
        p.deposit, p.mass = p.mass / dt, 0.0
        p.stop()


@pytest.mark.parametrize("walls", ["leave", "hold"])
@pytest.mark.parametrize(
    ("file", "z", "speed", "layers"),
    [
        ("air.nc", 98000, 0.13, {"vertical": "height", "z": [0, 100, 200]}),
        ("air.nc", 98000, 0.13, {"z": [90000, 99000, 100000]}),
        ("air.nc", 22000, -0.13, {"z": [20000, 21000]}),
        ("flat.nc", 98000, 0.13, {"z": [99000, 100000]}),
        ("flat.nc", 22000, -0.13, {"z": [20000, 21000]}),
    ],
)
def test_what_meets_a_wall_is_in_the_layer_beside_it(walls, file, z, speed, layers):
    field, grid = {"files": [file], "top_and_bottom": walls}, GRID | {"weight": "deposit"} | layers
    result = trace(settle, field, lon=[5, 6], lat=0, z=z, parameters={"speed": speed}, grid=grid)
    assert result.g.max().item() == pytest.approx(2)


def test_a_grid_of_records_misses_no_landing(tmp_path, cluster):
    spec = {
        "field": {"files": [tmp_path / "air.nc"], "surface_pressure": "sp", "top_and_bottom": "leave"},
        "time": {"start": str(START), "runtime": "1d", "step": "10min", "record_every": "10min"},
        "particles": {"count": 2, "region": [[5, 6], [0, 1], [98000, 98000]]},
        "tuning": {"leg_steps": 5},  # it lands in the first step of a leg
    }
    job = tw.Cluster(cluster.file).submit(spec | {"physics": settle}).wait(progress=False)
    grid = {"x": GRID["x"], "y": GRID["y"], "weight": "deposit"}
    with pytest.raises(tw.BadInput, match="move the outer edge"):
        job.grid("g", from_records=grid | {"z": [99000, 100000]})
    assert job.grid("g", from_records=grid | {"z": [99000, 110000]}).g.sum().item() == pytest.approx(2)
    assert job.grid("g", from_records=grid | {"z": [50000, 99000]}).g.sum() == 0


@pytest.mark.parametrize("masses", [[2, np.nan], [2, None], [2, pd.NA], ["2", ""], [None, None], [2, np.inf]], ids=str)
def test_a_missing_mass_is_refused(masses):
    with pytest.raises(tw.BadInput, match="seed .: its mass is missing"):
        trace(seeds=pd.DataFrame({"lon": 5.0, "lat": 0.0, "z": 9e4, "mass": pd.Series(masses, dtype=object)}))


def test_a_seed_file_gives_the_atmosphere_its_masses(tmp_path):
    job = job_file(tmp_path, particles={"file": "seeds.csv"})
    (tmp_path / "seeds.csv").write_text("lon,lat,z,mass\n5,0,9e4,0.25\n6,0,9e4,0\n")
    tidewright("reference", job, "-o", tmp_path / "out.nc")
    assert tw.open_dataset("out.nc").mass[:, -1].values.tolist() == [0.25, 0]
    for table in ("mass\n5,0,9e4,", "mass\n5,0,9e4,nan", "Mass\n5,0,9e4,2"):
        (tmp_path / "seeds.csv").write_text(f"lon,lat,z,{table}\n")
        assert "mass" in tidewright("reference", job, expect=2).stderr


def test_a_footprint_does_not_pass_over_a_half_life():
    grid = GRID | {"vertical": "height", "z": [0, 1000], "quantity": "footprint"}
    keys = {"releases": [SOURCE], "runtime": "-1d", "parameters": STILL | {"half_life_days": 1}}
    with pytest.raises(tw.BadInput, match='weight = "mass"'), warnings.catch_warnings(action="ignore"):
        trace(**keys, grid=grid)
    decayed = trace(**keys, grid=grid | {"weight": "mass"}).footprint.sum()
    inert = trace(**keys, grid=grid | {"weight_is": "factor"}).footprint.sum()
    assert (decayed / inert).item() == pytest.approx(0.5 / np.log(2), rel=0.01)


def test_submit_tells_of_a_grid_that_does_not_see_a_half_life(tmp_path, cluster):
    grid = GRID | {"vertical": "height", "z": [0, 1000]}
    job = job_file(
        tmp_path,
        time={"start": str(START), "runtime": "-1h", "step": "10min"},
        physics={"name": "atmosphere", "parameters": {"half_life_days": 1}},
        release=[SOURCE],
        grid=[grid, grid | {"name": "b", "weight": "mass"}, grid | {"name": "c", "weight_is": "factor"}],
    )
    said = cluster("submit", job)
    cluster.wait(said.stdout.strip())
    assert said.stderr.count("half_life_days") == 1 and 'the grid "g"' in said.stderr


@pytest.mark.parametrize(
    "date", ["Thu Jan  2 00:00:00 2020", "02JAN2020", "2020_01_02", "06Z02JAN2020", "January 2nd, 2020", "20200102_06"]
)
def test_a_column_of_dates_is_noticed_under_any_heading(date):
    with pytest.raises(tw.BadInput, match="`obs` holds the time"):
        trace("rk4", seeds=pd.DataFrame({"lon": [5.0], "lat": 0.0, "z": 9e4, "obs": date}))


def test_a_table_of_releases_may_have_remarks(tmp_path):
    def traced(heading, cell):
        (tmp_path / "rows.csv").write_text(f"name,lon,lat,count,{heading}\nmast,5,0,1,{cell}\n")
        return trace(releases=[{"file": "rows.csv", "height": 10}])

    for heading, cell in (("Remarks", "inlet 2"), ("country", "Ghana")):
        assert traced(heading, cell).sizes["trajectory"] == 1
    for heading, cell in (("hieght", "10"), ("when", "2020-01-02"), ("EW", "W"), ("units", "tonnes")):
        with pytest.raises(tw.BadInput, match=f"`{heading}`"):
            traced(heading, cell)


def test_a_row_of_releases_without_its_name(tmp_path):
    (tmp_path / "rows.csv").write_text("name,lon,lat,count\nmast,5,0,1\n,6,0,1\n")
    with pytest.raises(tw.BadInput, match="line 3: its name is empty"):
        trace(releases=[{"file": "rows.csv", "height": 10}])


@tw.physics(mass=(1.0, "kg"))
def decay(p, field, dt, half_life_days=1.0):
    p.mass *= 0.5 ** (abs(dt) / DAY / half_life_days)


def test_a_footprint_does_not_pass_over_a_half_life_in_python():
    grid = GRID | {"vertical": "height", "z": [0, 1000], "quantity": "footprint"}
    keys = {"releases": [SOURCE], "runtime": "-1d", "parameters": {"half_life_days": 1}}
    with pytest.raises(tw.BadInput, match='weight = "mass"'), warnings.catch_warnings(action="ignore"):
        trace(decay, **keys, grid=grid)
    decayed = trace(decay, **keys, grid=grid | {"weight": "mass", "weight_is": "amount"}).footprint.sum()
    inert = trace(decay, **keys, grid=grid | {"weight_is": "factor"}).footprint.sum()
    assert (decayed / inert).item() == pytest.approx(0.5 / np.log(2), rel=0.01)
