"""A release from a flux map emits the map's integral, where and when the map says, however its files are laid out."""

import warnings
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import tomli_w
import xarray as xr
from harness import Cluster, Reference, tidewright

RADIUS, DAY = 6_371_229, 86_400
START = np.datetime64("2020-02-28T00:00", "s")
HOUR = np.timedelta64(3600, "s")
EDGES = START + 6 * HOUR * np.arange(13)
STILL = {"horizontal_diffusivity": 0, "vertical_diffusivity": 0}
LON, LAT = np.arange(-177.6, 180, 4.8), np.arange(-88.2, 90, 3.6)  # no float holds them
AREAS = RADIUS**2 * np.radians(4.8) * np.diff(np.sin(np.radians(np.linspace(-90, 90, 51))))[:, None]


def air(lon: Any = range(0, 360, 10), lat: Any = range(-90, 91, 10)) -> xr.Dataset:
    axes = {
        "time": xr.date_range("2020-02-27", periods=6),
        "lev": ("lev", np.array([1e5, 85000, 50000, 20000]), {"units": "Pa"}),
        "lat": ("lat", np.array(lat, float), {"units": "degrees_north"}),
        "lon": ("lon", np.array(lon, float), {"units": "degrees_east"}),
    }
    data = xr.Dataset(coords=axes)
    for name, speed in (("u", 5.0), ("v", 0.0)):
        data[name] = (list(axes), np.full([data.sizes[each] for each in axes], speed), {"units": "m/s"})
    return data.assign(sp=(0 * data.u.isel(lev=0, drop=True) + 99_000 - 20 * data.lon).assign_attrs(units="Pa"))


def inventory(values: Any = None, edges: Any = EDGES) -> xr.Dataset:
    """With a few strong sources, a sea that has none, and a biosphere that takes up."""
    if values is None:
        random = np.random.default_rng(3)
        values = 1e-9 * (random.lognormal(0, 2, (len(edges) - 1, 50, 75)) - 2) * (random.random((50, 75)) < 0.4)
    data = xr.Dataset(
        {"co2": (("time", "lat", "lon"), np.float32(values), {"units": "kg m-2 s-1"})},
        {
            "time": edges[:-1],
            "lat": ("lat", LAT, {"units": "degrees_north"}),
            "lon": ("lon", LON, {"units": "degrees_east"}),
        },
    )
    data["time_bnds"] = (("time", "nv"), np.stack([edges[:-1], edges[1:]], axis=1))
    data.time.attrs["bounds"] = "time_bnds"
    data.time.encoding["units"] = "hours since 2020-01-01"
    return data


def even(units: str, value: float = 1.0, **attributes: str) -> xr.Dataset:
    data = inventory(np.full((2, 50, 75), value), np.array(["2020-02-01", "2020-03-01", "2020-04-01"], "M8[s]"))
    data.co2.attrs = {"units": units, **attributes}
    return data


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    air().to_netcdf("air.nc")


def trace(flux: Any = None, release: dict[str, Any] | None = None, **keys: Any) -> xr.Dataset:
    if isinstance(flux, dict):
        flux = {"files": ["flux.nc"], "variable": "co2"} | flux
    if flux is not None:
        keys["releases"] = [{"flux": flux, "height": [0, 100], "count": 2000} | (release or {})]
    field = {"files": [keys.pop("wind", "air.nc")], "surface_pressure": "sp"}
    defaults = {"start": START, "runtime": "3d", "step": "1h", "progress": False, "threads": 1, "parameters": STILL}
    return tw.trace(keys.pop("physics", "atmosphere"), field, **defaults | keys)


def starts(result: xr.Dataset) -> pd.DataFrame:
    first = result.isel(obs=0)[["lon", "lat", "height", "mass", "time", "source"]].to_pandas()
    return first.assign(hour=(first.time - START) / HOUR)


def test_particles_leave_where_and_when_the_map_emits() -> None:
    data = inventory()
    data.to_netcdf("flux.nc")
    kg = data.co2.values.astype(float) * AREAS * 6 * 3600
    left = starts(trace({}, {"count": 20_000}, step="10min", runtime="3d"))
    assert left.height.between(0, 100).all() and left.height.mean() == pytest.approx(50, abs=1)
    for sign in (1, -1):
        own, truth = left[sign * left.mass > 0], np.maximum(sign * kg, 0)
        each = abs(own.mass.iloc[0])
        assert sign * own.mass.sum() == pytest.approx(truth.sum(), rel=1e-12)
        cells = np.histogram2d(own.lat, own.lon, [np.linspace(-90, 90, 51), np.linspace(-180, 180, 76)])[0]
        assert not cells[truth.sum(axis=0) == 0].any()
        assert np.abs(cells - truth.sum(axis=0) / each).max() < 8
        by_period = truth.sum(axis=(1, 2))
        # Five minutes past a step, rounding to steps has moved no particle across.
        hours = np.arange(72) + 1 / 12
        so_far = np.interp(hours, np.arange(0, 73, 6), np.append(0, by_period.cumsum()))
        assert np.abs((own.hour.values[:, None] < hours).sum(axis=0) - so_far / each).max() <= 1
        # Within a period, the time says nothing of the place.
        assert abs(np.corrcoef(own.hour % 6, own.lat)[0, 1]) < 0.03


@pytest.mark.parametrize("count", [1, 2, 3, 50])
def test_few_particles_keep_the_mass_and_the_mean_time(count: int) -> None:
    weights = np.array([5, 0, 0, 1, 1, 0, 0, 0, 0, 3, 0, 1])
    inventory(weights[:, None, None] * np.ones((50, 75))).to_netcdf("flux.nc")
    left = starts(trace({}, {"count": count}, step="1min"))
    assert left.mass.sum() == pytest.approx(4 * np.pi * RADIUS**2 * 6 * 3600 * weights.sum(), rel=1e-12)
    assert left.hour.mean() == pytest.approx(np.average(np.arange(3, 72, 6), weights=weights), abs=1 / 120)


def test_every_layout_gives_the_same_particles() -> None:
    clean = inventory()
    clean.to_netcdf("flux.nc")
    expected = starts(trace({}))
    bare = clean.drop_vars("time_bnds").assign_coords(time=clean.time.values)
    turned = clean.assign_coords(lon=clean.lon.copy(data=LON % 360))
    bounded = clean.assign(
        lat_bnds=(("lat", "nv"), LAT[:, None] + [1.8, -1.8]), lon_bnds=(("lon", "nv"), LON[:, None] + [-2.4, 2.4])
    )
    layouts: dict[str, tuple[xr.Dataset, dict[str, Any], dict[str, Any]]] = {
        "descending": (clean.isel(lat=slice(None, None, -1), time=slice(None, None, -1)), {}, {}),
        "from 0": (turned.sortby("lon"), {}, {}),
        "unsorted": (turned, {}, {}),
        "closed": (
            xr.concat([clean, clean.isel(lon=[0]).assign_coords(lon=[LON[0] + 360])], "lon", data_vars="minimal"),
            {},
            {},
        ),
        "transposed": (clean.transpose("lon", "lat", "time", "nv"), {}, {}),
        "floats": (clean.assign_coords(lon=clean.lon.astype("f4"), lat=clean.lat.astype("f4")), {}, {}),
        "doubles": (clean.assign(co2=clean.co2.astype("f8")), {}, {}),
        "bounds": (bounded, {}, {}),
        "a level": (clean.assign(co2=clean.co2.expand_dims(lev=[1], axis=1)), {}, {}),
        "fills": (clean.assign(co2=clean.co2.where(clean.co2 != 0)), {"_FillValue": -9999.0}, {}),
        "chunks": (clean, {"zlib": True, "chunksizes": (5, 7, 20)}, {}),
        "downward": (clean.assign(co2=(-clean.co2).assign_attrs(units="kg/m2/s", positive="down")), {}, {}),
        "starts": (bare, {}, {"dated": "start"}),
        "middles": (bare.assign_coords(time=bare.time + 3 * HOUR), {}, {"dated": "middle"}),
        "ends": (bare.assign_coords(time=bare.time + 6 * HOUR), {}, {"dated": "end"}),
        "undated": (bare.drop_vars("time").rename(time="n"), {}, {"start": START, "every": "6h"}),
    }
    for name, (data, encoding, keys) in layouts.items():
        data.to_netcdf(f"{name}.nc", encoding={"co2": encoding})
        pd.testing.assert_frame_equal(
            starts(trace({"files": f"{name}.nc"} | keys)), expected, obj=name, check_exact=True
        )
    clean.to_netcdf("classic.nc", format="NETCDF3_64BIT")
    with warnings.catch_warnings(action="ignore"):
        clean.to_zarr("flux.zarr")
    for nth in range(12):
        clean.isel(time=[nth]).to_netcdf(f"part{nth}.nc")
    for flux in (
        {"files": "classic.nc"},
        {"files": "flux.zarr"},
        {"files": "part*.nc"},
        clean,
        {"files": bare.co2, "dated": "start"},
    ):
        pd.testing.assert_frame_equal(starts(trace(flux)), expected, check_exact=True)


GLOBE, CELLS = 4 * np.pi * RADIUS**2, 50 * 75
MONTHS = 2 / 29 + 1 / 31  # that the run lasts


@pytest.mark.parametrize(
    ("units", "keys", "attributes", "kg"),
    [
        ("kg m**-2 s**-1", {}, {}, GLOBE * 3 * DAY),
        ("kgCO2/m2/h", {}, {}, GLOBE * 72),
        ("umol m-2 s-1", {"molar_mass": 44.01}, {}, GLOBE * 3 * DAY * 44.01e-9),
        ("molecules cm-2 s-1", {"molar_mass": 16}, {}, GLOBE * 1e4 * 3 * DAY * 0.016 / 6.02214076e23),
        ("gC/m2/d", {"molar_mass": 44.01}, {}, GLOBE * 3e-3 * 44.01 / 12.011),
        ("g C m-2 month-1", {"molar_mass": 12.011}, {}, GLOBE * 1e-3 * MONTHS),
        ("tonne carbon/cell", {"molar_mass": 12.011}, {}, CELLS * 1e3 * MONTHS),
        ("Tg", {}, {"standard_name": "emission_expressed_as_carbon_dioxide"}, CELLS * 1e9 * MONTHS),
        ("Tonnes", {"units": "t/month"}, {}, CELLS * 1e3 * MONTHS),
        ("", {"units": "t/yr"}, {}, CELLS * 1e3 * 3 / 366),
        ("kg m-2 3h-1", {}, {}, GLOBE * 24),
        ("g/m2/8 days", {}, {}, GLOBE * 3e-3 / 8),
        (
            "",
            {"units": "kg s-1", "molar_mass": 24.022},
            {"standard_name": "x_expressed_as_carbon"},
            2 * CELLS * 3 * DAY,
        ),
        ("kg CO2 s-1", {"units": "kg CO2 s-1"}, {"standard_name": "x_expressed_as_carbon"}, CELLS * 3 * DAY),
        ("kg s-1", {"positive": "down"}, {}, -CELLS * 3 * DAY),
        (
            "kg m-2 s-1",
            {"molar_mass": 24.022},
            {"standard_name": "surface_downward_mass_flux_of_carbon_dioxide_expressed_as_carbon"},
            -2 * GLOBE * 3 * DAY,
        ),
    ],
)
def test_units_and_signs(units: str, keys: dict[str, Any], attributes: dict[str, str], kg: float) -> None:
    even(units, **attributes).to_netcdf("flux.nc")
    assert starts(trace(keys, {"count": 7})).mass.sum() == pytest.approx(kg, rel=1e-10)


def test_months_without_bounds_and_maps_without_times() -> None:
    months = even("kg month-1").drop_vars("time_bnds")
    months["co2"] *= np.float32([1, 10])[:, None, None]
    months.co2.attrs["units"] = "kg month-1"
    for dated, days in (("start", ["02-01", "03-01"]), ("middle", ["02-15", "03-15"]), ("end", ["02-29", "03-31"])):
        months.assign_coords(time=pd.to_datetime([f"2020-{day}" for day in days])).to_netcdf("flux.nc")
        assert starts(trace({"dated": dated})).mass.sum() == pytest.approx(CELLS * (2 / 29 + 10 / 31), rel=1e-12)
    months.isel(time=0, drop=True).to_netcdf("flux.nc")
    assert starts(trace({})).mass.sum() == pytest.approx(CELLS * MONTHS, rel=1e-12)


def test_a_day_that_the_maps_calendar_lacks_is_a_gap() -> None:
    def without_leap_days(every: str, since: str) -> dict[str, Any]:
        times = xr.date_range(since, periods=12, freq=every, calendar="noleap", use_cftime=True)
        return {"files": even("kg s-1").co2.isel(time=0, drop=True).expand_dims(time=times), "dated": "start"}

    for every in ("6h", "1D"):
        flux = without_leap_days(every, "2020-02-28")
        with pytest.raises(tw.BadInput, match="2020-02-29.*noleap"):
            trace(flux)
        for start in (START, START + 48 * HOUR):
            assert starts(trace(flux, start=start, runtime="1d")).mass.sum() == pytest.approx(CELLS * DAY, rel=1e-12)
    assert starts(trace(without_leap_days("MS", "2020-01-01"))).mass.sum() == pytest.approx(CELLS * 3 * DAY, rel=1e-12)


def test_a_dataset_emits_what_its_file_does_or_what_it_holds() -> None:
    """xarray neither applies a valid_range nor drops it."""
    codes = np.where(LAT[:, None] > 0, 32761, 1000) * np.ones((2, 1, 75))
    packed = even("kg s-1")
    packed["co2"] = packed.co2.copy(data=codes.astype("i2"))
    packed.co2.attrs |= {"scale_factor": 0.5, "valid_range": np.int16([0, 30000])}
    packed.to_netcdf("flux.nc")
    with xr.open_dataset("flux.nc") as opened:
        for flux in ({}, opened):
            assert starts(trace(flux)).mass.sum() == pytest.approx(CELLS / 2 * 500 * 3 * DAY, rel=1e-12)
    scaled = even("kg s-1").assign(co2=lambda data: data.co2.copy(data=codes).assign_attrs(valid_max=2000.0))
    with pytest.raises(tw.BadInput, match="release.flux: `co2` .* beyond its valid_max"):
        trace(scaled)


def test_a_region_and_a_period_take_their_part() -> None:
    even("kg m-2 s-1").to_netcdf("flux.nc")
    box = RADIUS**2 * np.radians(20.5) * (np.sin(np.radians(31)) - np.sin(np.radians(10)))
    left = starts(trace({}, {"region": [[170, 190.5], [10, 31]], "period": [START + HOUR, START + 9 * HOUR]}))
    assert left.mass.sum() == pytest.approx(box * 8 * 3600, rel=1e-12)
    assert (
        (left.lon % 360).between(170, 190.5).all() and left.lat.between(10, 31).all() and left.hour.between(1, 9).all()
    )
    air(np.linspace(-10, 10.5, 5), np.linspace(10, 31, 5)).to_netcdf("small.nc")
    with pytest.warns(UserWarning, match="reaches beyond the wind's grid"):
        assert starts(trace({}, wind="small.nc")).mass.sum() == pytest.approx(box * 3 * DAY, rel=1e-12)
    # A part of a map from 0 to 360 has a gap in its longitudes, which is no cell.
    part = even("kg s-1").sel(lon=slice(-10, 10))
    part.assign_coords(lon=part.lon.copy(data=part.lon % 360)).sortby("lon").to_netcdf("flux.nc")
    assert (abs(starts(trace({})).lon) <= 12).all()


def test_it_goes_on_beside_other_releases_on_a_cluster(tmp_path: Path, cluster: Cluster) -> None:
    inventory().to_netcdf("flux.nc")
    flux = {"flux": {"files": ["flux.nc"], "variable": "co2"}, "height": [0, 100]}
    job: dict[str, Any] = {
        "field": {"files": ["air.nc", "air.nc"], "surface_pressure": "sp"},
        "particles": {"count": 3000},
        "release": [{"name": "stack", "place": [5, 5], "height": 10, "mass": 1e12}, flux],
        "physics": {"name": "atmosphere"},
        "grid": [{"name": "g", "weight": "mass", "x": [0, 360, 36], "y": [-90, 90, 18]}],
    }
    for day in (0, 1):
        job["time"] = {"start": str(START + 24 * day * HOUR), "runtime": "1d", "step": "1h"}
        (path := tmp_path / f"day{day}.toml").write_text(tomli_w.dumps(job))
        done = cluster.trace(path)
        assert cluster("read", done).stdout == Reference(path).csv
        cluster("export", done, "-o", tmp_path / f"day{day}.nc")
        job["particles"]["from"] = f"day{day}.nc"
    first = tw.open_dataset("day1.nc").isel(obs=0).to_pandas().query("ensemble_member == 1")
    kg = (inventory().co2.values[:8].astype(float) * AREAS).sum() * 6 * 3600
    assert first.groupby("source").mass.sum().tolist() == pytest.approx([2e12, kg], rel=1e-11)
    for refused in (
        cluster("export", done, "--overwrite", "-o", tmp_path / "flux.nc", expect=2),
        tidewright("reference", path, "-o", "flux.nc", expect=2),
    ):
        assert "own input" in refused.stderr


def test_bad_maps_are_refused() -> None:
    clean = inventory()
    bare = clean.drop_vars("time_bnds").assign_coords(time=clean.time.values)
    cases: list[tuple[xr.Dataset, dict[str, Any], str]] = [
        (clean, {"variable": "ch4"}, 'no variable "ch4"; name one of co2'),
        (clean, {"files": "no*.nc"}, "no file matches"),
        (clean, {"files": ["flux.nc", "flux.nc"]}, "and also in"),
        (clean, {"molar_mass": 44}, "is a mass already"),
        (clean, {"dated": "end"}, "have bounds"),
        (clean.drop_isel(time=5), {}, "no record holds the time just after 2020-02-29T06"),
        (clean.isel(time=slice(11)), {}, "no record holds"),
        (clean.assign(co2=clean.co2.where(clean.time != clean.time[2])), {}, "values for 2020-02-28T12.* are missing"),
        (clean.assign(co2=clean.co2.where(clean.co2 != 0, -9999)), {}, "holds -9999, which looks like a mark"),
        (clean.assign(co2=clean.co2.expand_dims(sector=3, axis=1)), {}, 'sum along "sector"'),
        (clean.drop_isel(lat=[10, 11]), {}, '"lat" has a gap'),
        (clean.assign_coords(lat=clean.lat.copy(data=LAT - 1.8)), {}, "corners"),
        (clean.assign(lat_bnds=(("lat", "nv"), LAT[:, None] + [-0.9, 0.9])), {}, "leave gaps"),
        (clean.drop_vars("lon"), {}, "coordinate of longitudes"),
        (bare, {}, 'dated = "start", "middle" or "end"'),
        (bare.drop_isel(time=5), {"dated": "start"}, "no record holds"),
        (bare.drop_vars("time").rename(time="month"), {}, 'every = "month"'),
        (even("Tonnes").isel(time=0, drop=True), {}, "has an amount"),
        (even(""), {}, "has no units"),
        (even("W m-2"), {}, "no known flux"),
        (even("mt CO2/yr"), {}, "no known flux"),
        (even("ton/yr"), {}, "no known flux"),
        (even("kg N m-2 s-1"), {}, "no known flux"),
        (even("kg 100km-2 s-1"), {}, "no known flux"),
        (even("kg s-1", long_name="Carbon Mass Flux out of Atmosphere"), {}, "sign in doubt"),
        (even("kg s-1", long_name="Net Biome Production"), {}, "sign in doubt"),
        (even("kg s-1", long_name="atmosphere to land flux"), {}, "sign in doubt"),
        (even("kg s-1", long_name="Monthly GPP"), {}, "sign in doubt"),
        (even("kg s-1").rename(co2="nbp"), {"variable": "nbp"}, "sign in doubt"),
        (even("mol m-2 s-1"), {}, "molar_mass = 44.01"),
        (even("kg s-1", long_name="Ocean uptake"), {}, "sign in doubt"),
        (even("kg s-1", comment="negative is upward"), {}, "sign in doubt"),
        (even("kg m-2 s-1", cell_methods="area: mean where land"), {}, "only a part of each cell"),
        (even("kg s-1", 0), {}, "is 0 throughout"),
    ]
    for data, keys, message in cases:
        data.to_netcdf("flux.nc")
        with pytest.raises(tw.BadInput, match=message):
            trace(keys)
    clean.to_netcdf("flux.nc")
    for release, message in (
        ({"height": None}, "is needed"),
        ({"rate": 1}, "gives that"),
        ({"count": 1}, "both signs"),
        ({"height": 5e4}, "top level"),
    ):
        with pytest.raises(tw.BadInput, match=message):
            trace({}, release)
    with pytest.raises(tw.BadInput, match="traced forward"):
        trace({}, runtime="-1d")


def test_seeds_may_give_heights(tmp_path: Path, cluster: Cluster) -> None:
    @tw.physics(weight=1.0)
    def stays(p: Any, field: Any, dt: float) -> None:
        pass

    seeds = pd.DataFrame({"lon": np.linspace(0, 170, 300), "lat": 5, "height": np.linspace(0, 3000, 300)})
    result = trace(seeds=seeds)
    assert starts(result).height.values == pytest.approx(seeds.height, abs=1e-3)
    assert trace(seeds=seeds, physics=stays, parameters=None).z[:, 0].equals(result.z[:, 0])
    assert starts(trace(lon=[5, 6], lat=5, height=[10, 20])).height.values == pytest.approx([10, 20], abs=1e-3)
    assert trace(seeds=seeds.assign(z=5e4)).z[:, 0].values == pytest.approx(5e4)  # as in an export, z decides
    for height, message in ((-1, "from 0 to"), (5e4, "seed 1.*top level")):
        with pytest.raises(tw.BadInput, match=message):
            trace(lon=5, lat=5, height=[10, height])
    with pytest.raises(tw.BadInput, match='units="km"'):
        trace(lon=5, lat=5, height=xr.DataArray([1.0, 2], attrs={"units": "km"}))

    seeds.rename(columns={"height": "agl"}).assign(z=5e4).to_csv("seeds.csv", index=False)
    job = {
        "field": {"files": ["air.nc"], "surface_pressure": "sp"},
        "time": {"start": str(START), "runtime": "3d", "step": "1h"},
        "particles": {"file": "seeds.csv", "columns": {"height": "agl"}},
        "physics": {"name": "atmosphere", "parameters": STILL},
    }
    (path := tmp_path / "job.toml").write_text(tomli_w.dumps(job))
    assert cluster("read", cluster.trace(path)).stdout == Reference(path).csv
    assert tw.reference(path).z.equals(result.z)


def test_advice_names_the_keys_of_the_release() -> None:
    inventory().to_netcdf("flux.nc")
    with pytest.raises(tw.BadInput, match=r'give a map as flux = { files = \["'):
        trace(releases=[{"file": "flux.nc"}])
    lone = inventory().drop_vars("time_bnds").isel(time=[0]).assign_coords(time=[START])
    with pytest.raises(tw.BadInput, match='as in start = 2020-01-01, every = "month"'):  # and not tw.trace's start=
        trace(lone)
