"""Signs that lie in a wind's values, its points or its other files are heeded."""

import itertools
import os
from datetime import timedelta

import closed_forms
import eccodes
import numpy as np
import pyproj
import pytest
import tidewright as tw
import xarray as xr
import zarr
from closed_forms import EAST, HOURS, NORTH, SPEED, blown_east, box
from harness import until
from plain_winds import end_of, flat, grib_message, job_for, refusal, write_grib
from python_fields import QUIET
from test_doubtful_winds import over_hills
from test_grib_codes import with_octets
from test_harmless_signs import means_with_an_instantaneous_scalar

bench = closed_forms.bench


@pytest.mark.parametrize("by_points", [False, True])
def test_winds_along_a_map_of_the_ellipsoid(bench, by_points):
    lambert = pyproj.Proj("+proj=lcc +lat_1=30 +lat_2=60 +lon_0=0 +ellps=WGS84")
    x, y = (middle + np.arange(-1e6, 1e6, 2e4) for middle in lambert(40, 30))
    lon, lat = lambert(*np.meshgrid(x, y), inverse=True)
    turn = np.radians(lambert.get_factors(lon, lat).meridian_convergence)

    def end(ways, angle):
        data, said = xr.Dataset(coords={"time": ("time", [0.0, 24], HOURS)}), dict(SPEED)
        if by_points:
            data = data.assign_coords(lon=(("y", "x"), np.float32(lon), EAST), lat=(("y", "x"), np.float32(lat), NORTH))
        else:
            data["crs"], said["grid_mapping"] = ((), 0, lambert.crs.to_cf()), "crs"
            for name, points in ("x", x), ("y", y):
                data.coords[name] = name, points, {"units": "m", "standard_name": f"projection_{name}_coordinate"}
        for name, way, sign in zip("uv", ways, (1, -1), strict=True):
            wind = 7 * (np.cos(angle) + sign * np.sin(angle))
            data[name] = ("time", "y", "x"), [wind] * 2, said | {"standard_name": way + "_wind"}
        return bench.end(data, (40, 30))

    assert end("xy", 0 * turn) == pytest.approx(end(("eastward", "northward"), turn), abs=5e-4)


@pytest.mark.parametrize("ground", ["orog", "HGT_surface"])
@pytest.mark.parametrize(
    "said",
    [
        {},
        {"standard_name": "height_above_ground"},
        {"comment": "The top is 20 km a.s.l."},
        {"standard_name": "", "long_name": "height a.g.l."},
    ],
)
def test_a_slope_in_a_file_that_is_only_listed(bench, ground, said):
    data = over_hills(ground, **said)
    bench.refusal(f'slopes by "{ground}"', [data.drop_vars(ground), data[[ground]]], (10, 0, 500))


def test_a_slope_on_rings(bench):
    data = over_hills().isel(lat=0, lon=0, drop=True).expand_dims(cell=768, axis=-1).copy(deep=True)
    assert bench.end(data, (10, 0, 500), healpix_order="ring") == blown_east(10, (10, 0, 1364))
    data.orog.values += np.arange(768)
    bench.refusal("slopes by", data, (10, 0, 500), healpix_order="ring")


@pytest.mark.parametrize("ground", [4, 5], ids=["geopotential", "height"])
@pytest.mark.parametrize("file", ["w.grib", "x.grib"])
def test_a_slope_in_grib(tmp_path, ground, file):
    def job(heights):
        speeds = {"u": 10, "v": 0, "wz": 0.01}.items()
        winds = [grib_message(name, 103, z, hour, its) for hour in (0, 2) for z in (300, 900) for name, its in speeds]
        (tmp_path / file).write_bytes(b"")
        write_grib(tmp_path / "w.grib", winds)
        with (tmp_path / file).open("ab") as out:
            out.write(grib_message("u", 1, 0, 0, heights, parameterCategory=3, parameterNumber=ground))
        return job_for(tmp_path, "*.grib", seed=(2, 5, 500), wind=["u", "v", "wz"])

    assert end_of(job(100))[2] == pytest.approx(572, abs=0.1)
    assert "slopes by" in refusal(job(100 * np.arange(11)))


def test_an_islets_mark_that_was_averaged(bench):
    data = box(u=lambda d: xr.where((d.lon == 10) & (d.lat == 19), -999, 10 + d.lat / 10), v=0)
    bench.refusal("in one spot alone", data.coarsen(lon=3, lat=3, boundary="trim").mean())
    storm = box(u=lambda d: 10 + 110 * np.exp(-((d.lon - 40) ** 2) - (d.lat - 30) ** 2), v=0)
    assert bench.end(storm) == blown_east(10)


def test_an_islets_mark_that_was_smoothed(bench):
    data = box(u=lambda d: xr.where((d.lon == 10) & (d.lat == 19), -999, 10), v=0)
    bench.run(data.rolling(lon=3, lat=3, min_periods=1).mean(keep_attrs=True), (10, 20), 2)


def test_a_spits_mark_that_was_interpolated(bench):
    data = box(u=lambda d: xr.where((d.lon == 30) & (abs(d.lat - 20) < 5), -999, 0.5), v=0)
    bench.refusal("no wind blows", data.interp(lon=np.arange(0.25, 60, 0.5), lat=np.arange(0.25, 40, 0.5)))
    streak = box(u=lambda d: 10 + 450 * np.exp(-(((d.lon - 40) / 1.4) ** 2) - ((d.lat - 20) / 8) ** 2), v=0)
    assert bench.end(streak, fastest=500) == blown_east(10)


def test_one_missing_value_that_ncpdq_stored_as_a_wind(bench):
    data = box(u=lambda d: d.lat / 2 + d.lon / 1000, v=lambda d: d.lon / 1e6)
    data.u.encoding["_FillValue"] = 1e20
    assert bench.end(bench.tool("ncpdq", data)) == blown_east(10.014)
    data.u[:, 5, 12] = np.nan
    bench.refusal("far from its neighbours", bench.tool("ncpdq", data))


def test_on_trust_eccodes_constant_has_the_bytes_of_the_wmos_tenth():
    handle = eccodes.codes_new_from_message(fifty := grib_message("u", 100, 50_000, 0, 50))
    eccodes.codes_set(handle, "decimalPrecision", 1)
    assert eccodes.codes_get_values(handle)[0] == 50
    assert eccodes.codes_get_message(handle) == with_octets(fifty, 5, 18, b"\0\1")  # 50 / 10
    eccodes.codes_release(handle)


def test_a_store_with_no_room_for_each_chunks_sample(start_cluster, tmp_path):
    winds, store = flat(points=320), tmp_path / "w.zarr"
    winds.drop_vars(["u", "v"]).to_zarr(store, zarr_format=2, consolidated=False)
    said = {"units": "m/s", "_ARRAY_DIMENSIONS": ["time", "y", "x"]}
    form = {"dtype": "f4", "chunks": (1, 2, 2), "compressors": None, "fill_value": np.nan, "zarr_format": 2}
    for name in "uv":
        zarr.create_array(store / name, shape=winds.u.shape, attributes=said, **form)

    def write(speed):
        for chunk in (store / f"{name}/{hour}.0.0" for name in "uv" for hour in range(3)):
            chunk.write_bytes(np.full(4, speed, "f4").tobytes())
            os.utime(chunk, (1e9, 1e9))

    def repair_with(speed):
        cluster.down()
        write(speed)
        for path in cluster.folder.glob("nodes/*/data/*.chunks"):
            path.unlink()
        cluster.up()

    write(0.01)
    cluster = start_cluster(2)
    records = cluster.read(job := cluster.trace(job_for(tmp_path, "w.zarr", seed=(100, 100, 0))))
    repair_with(0.02)
    until(lambda: "has changed since" in cluster.status(job)["reason"], "the other store is noticed")
    repair_with(0.01)
    cluster.wait(job)
    assert cluster.read(job) == records


@tw.physics(seen=0.0)
def reads_q(p, field, dt):
    p.seen = field.scalar("Q", p.x, p.y, p.z, p.time + dt)
    tw.rk4(p, field, dt)


@pytest.mark.parametrize("on_cluster", [False, True])
@pytest.mark.parametrize("count", [1, 100])
def test_an_instantaneous_scalar_keeps_its_times_beside_a_mean_wind(bench, start_cluster, on_cluster, count):
    data = means_with_an_instantaneous_scalar()
    data.Q.values += data.time.values[:, None, None]
    data.U.values[:] = (data.time.values[:, None, None] - 12) / 12
    keys = {"start": "2020-01-03", "runtime": "1d", "step": "1h", "progress": False}
    keys |= {"cluster": start_cluster(2).file} if on_cluster else {}
    path = tw.trace(reads_q, bench.save(data), {"x": np.full(count, 10.0), "y": 20.0}, **keys)
    assert path.seen.values[:, -1] == pytest.approx(72)
    assert [path.lon.values[-1, -1], 20] == blown_east(5)


def test_so_it_does_in_zarr(bench):
    """An array of over 4,096 chunks is pinned only around the run. Most of these are never written."""
    data = means_with_an_instantaneous_scalar(days=9).sel(lon=slice(0, 21), lat=slice(17, 24))
    data.Q.values += data.time.values[:, None, None]
    data.to_zarr(
        store := bench.folder / "w.zarr", zarr_format=2, encoding={name: {"chunks": (1, 8, 22)} for name in "UVQ"}
    )
    group = zarr.open_group(store, use_consolidated=False)
    for name in "UVQ":
        group[name].resize((4100, 8, 22))
    for name in "time", "time_bnds":
        group[name].resize((4100, *group[name].shape[1:]))
    hours = 24 * np.arange(1, 4101)
    group["time"][:], group["time_bnds"][:] = hours, np.c_[hours - 24, hours]
    zarr.consolidate_metadata(store)
    for hour, days in itertools.product([3, 12, 18], [1, -1]):
        keys = {"x": 10.0, "y": 20.0, "start": f"2020-01-05T{hour:02}", "runtime": f"{days}d", "step": "1h"}
        path = tw.trace(reads_q, str(store), **keys, **QUIET)
        assert path.seen.values[0, -1] == pytest.approx(96 + hour + 24 * days)
        assert [path.lon.values[0, -1], 20] == blown_east(10 * days)


def test_so_does_a_temperature(bench):
    data = means_with_an_instantaneous_scalar()
    data.coords["lev"] = "lev", [500.0, 850], {"units": "hPa"}
    data = data.assign({name: data[name].expand_dims(lev=data.lev, axis=1) for name in "UVQ"})
    data["T"] = (data.Q + 280).assign_attrs(units="K")
    data.lev.attrs["units"] = "hPa"
    keys = {"start": "2020-01-03", "temperature": "T"}
    if bench.end(data, (10, 20, 600), time_coordinate="time", **keys) != blown_east(10, (10, 20, 600)):
        pytest.fail("the control is wrong")
    assert bench.end(data, (10, 20, 600), **keys) == blown_east(10, (10, 20, 600))


def test_cams_means_keep_their_dates_through_xarray(bench):
    ends = np.arange(1.0, 7)
    data = box(hours=ends, lon=range(9, 20), lat=range(18, 23), U=lambda d: 2 * d.time - 1, V=0)
    data["time"] = "time", ends, {"units": "days since 2020-01-01", "calendar": "noleap", "bounds": "time_bnds"}
    data["time_bnds"] = ("time", "nbnd"), np.c_[ends - 1, ends]
    data.U.attrs["cell_methods"] = data.V.attrs["cell_methods"] = "time: mean"
    data = xr.load_dataset(bench.save(data.assign_attrs(source="CAM")))
    dates = data.indexes["time"].to_datetimeindex(unsafe=True, time_unit="ns")

    def end(field, **keys):
        path = tw.trace("rk4", field, x=10, y=20, start="2020-01-03", runtime="1d", step="1h", **QUIET, **keys)
        return [path.lon.values.flat[-1], 20]

    for field in (
        xr.concat([data, data], xr.DataArray([0, 1], dims="member", name="member"), data_vars="all"),
        data.where(data.lat > 18, drop=True),
        data.transpose(..., "time"),
        data.convert_calendar("standard"),
        data.assign_coords(time=dates),
        data.assign_coords(time=dates - np.timedelta64(12, "h")),
    ):
        assert end(field) == blown_east(5)
    shifted = data.assign_coords(time=data.time.copy(data=data.time.values - timedelta(hours=12))).copy(deep=True)
    shifted.time_bnds.values[:] -= timedelta(hours=3)  # as `cdo daymean -shifttime` leaves them
    climatology = data.assign_coords(time=data.time.copy(data=data.time.values - timedelta(hours=12))).copy(deep=True)
    climatology.time_bnds.values[:, 0] -= timedelta(days=365)
    climatology.time_bnds.values[:, 1] += timedelta(days=30)
    for field in shifted, climatology:
        with pytest.raises(tw.BadInput, match="the middle of its bounds is"):
            end(field)
        assert end(field, time_coordinate="time") == blown_east(5)
    for field in data.assign_coords(time=dates)[["U", "V"]], data.assign_coords(time=dates + np.timedelta64(1, "D")):
        with pytest.raises(tw.BadInput, match="time_coordinate"):
            end(field)


@pytest.mark.parametrize("by_points", [False, True])
@pytest.mark.parametrize("earth", ["+ellps=GRS80", "+R=6371229"])
def test_winds_along_a_map_that_is_not_conformal(bench, earth, by_points):
    laea = pyproj.Proj(f"+proj=laea +lat_0=52 +lon_0=10 {earth}")
    x, y = (middle + np.arange(-1e6, 1e6, 2e4) for middle in laea(45, 30))
    lon, lat = laea(*np.meshgrid(x, y), inverse=True)
    bearing = np.radians(laea.crs.get_geod().inv(lon, lat, *laea(*np.meshgrid(x + 1, y), inverse=True))[0])

    def end(ways, winds):
        data = xr.Dataset({"crs": ((), 0, laea.crs.to_cf())}, {"time": ("time", [0.0, 24], HOURS)})
        for name, points in ("x", x), ("y", y):
            data.coords[name] = name, points, {"units": "m", "standard_name": f"projection_{name}_coordinate"}
        if by_points:
            data = data.assign_coords(lon=(("y", "x"), lon, EAST), lat=(("y", "x"), lat, NORTH))
        for name, way, wind in zip("uv", ways, winds, strict=True):
            said = SPEED | {"standard_name": way + "_wind", "grid_mapping": "crs"}
            data[name] = ("time", "y", "x"), [10 * wind + 0 * lon] * 2, said
        return bench.end(data, (45, 30))

    expected = end(("eastward", "northward"), (np.sin(bearing), np.cos(bearing)))
    assert end("xy", (1, 0)) == pytest.approx(expected, abs=5e-4)


@pytest.mark.parametrize("comment", ["above mean sea level, from bottom to top", "top to bottom, above sea level"])
def test_the_order_of_altitudes_does_not_make_them_heights(bench, comment):
    assert bench.end(over_hills(comment=comment), (10, 0, 500)) == blown_east(10, (10, 0, 1364))


@pytest.mark.parametrize(
    "comment",
    [
        "counted from the top, in metres above sea level",
        "height of each layer's top above sea level",
        "Above sea level. Values under the ground are extrapolated",
    ],
)
def test_a_plain_comment_makes_heights_altitudes(bench, comment):
    assert bench.end(over_hills(description=comment), (10, 0, 500)) == blown_east(10, (10, 0, 1364))
    assert bench.end(over_hills(comment=comment), (10, 0, 500)) == blown_east(10, (10, 0, 1364))


@pytest.mark.parametrize(
    "said",
    [
        {"comment": "Site: Lindenberg; elevation: 98 m above sea level"},
        {"comment": "add the orography to get the height above sea level"},
        {"description": "the mast stands 120 m above sea level"},
        {"description": "station elevation above sea level: 98 m"},
        {"comment": "the model top is given above sea level"},
    ],
)
def test_any_other_mention_of_the_sea_is_left_to_the_job(bench, said):
    data, seed = over_hills(**said), (10, 0, 500)
    sea, ground = bench.refusal("leave open", data, seed)
    assert bench.end(data, seed, **sea) == blown_east(10, (10, 0, 1364))
    bench.refusal("measured from the ground", data, seed, **ground)
    assert bench.end(data.drop_vars("orog"), seed) == blown_east(10, (10, 0, 1364))
    bench.refusal("leave out", box(), **sea)


def test_a_doubtful_datum_goes_on_only_as_itself(bench):
    def traced(said, **keys):
        wind = bench.save(over_hills(**said).drop_vars("orog"))
        start = "2020-01-01T01" if "continue_from" in keys else "2020-01-01"
        return tw.trace("rk4", wind, start=start, runtime="1h", step="10min", **QUIET, **keys)

    doubtful, altitudes = {"comment": "98 m above sea level is the site"}, {"standard_name": "altitude"}
    first, sure = (traced(said, x=10, y=0, z=500) for said in (doubtful, altitudes))
    assert traced(doubtful, continue_from=first).z[0, -1] == pytest.approx(572, abs=0.1)
    assert traced(doubtful, continue_from=sure, z_above="sea").z[0, -1] == pytest.approx(572, abs=0.1)
    for said, earlier, remedy in (doubtful, sure, "z_above"), (altitudes, first, "long_name"), ({}, first, "long_name"):
        with pytest.raises(tw.BadInput, match=remedy):
            traced(said, continue_from=earlier)
    first.z.attrs["long_name"] = "height above sea level"
    assert traced(altitudes, continue_from=first).z[0, -1] == pytest.approx(572, abs=0.1)


@pytest.mark.parametrize("holes", [[(0, 0), (0, 1)], [(0, 0), (1, 1)], [(0, 0), (1, 0)], [(0, n) for n in range(12)]])
def test_lost_values_do_not_vouch_for_each_other(bench, holes):
    data = box(u=lambda d: 2 + 36 * (d.lat / 40) ** 8, v=lambda d: d.lon / 1e6)
    for east, north in holes:
        data.u.loc[{"lon": 11 + east, "lat": 2 + north}] = np.nan
    data.u.encoding["_FillValue"] = 1e20
    bench.refusal("so far from its neighbours", bench.tool("ncpdq", data), (10, 2))


def test_a_packed_current_in_a_strait_may_pass_the_middle_of_its_range(bench):
    data = box(u=lambda d: 10 + (d.lon == 40) * (d.lat - d.lat.min()) / 10, v=lambda d: d.lon / 1e6)
    data.u.encoding["_FillValue"] = 1e20
    assert bench.end(bench.tool("ncpdq", data)) == blown_east(10)


def test_a_spit_from_east_to_west(bench):
    data = box(u=lambda d: xr.where((d.lat == 20) & (abs(d.lon - 30) < 5), -999, 0.5), v=0)
    bench.refusal("no wind blows", data.interp(lon=np.arange(0.25, 60, 0.5), lat=np.arange(0.25, 40, 0.5)))


def test_a_jet_that_runs_into_missing_values(bench):
    jet = box(u=lambda d: (10 + 450 * np.exp(-(((d.lat - 30) / 1.4) ** 2))).where((d.lon <= 45) | (d.lat < 20)), v=0)
    assert bench.end(jet, fastest=500) == blown_east(10)


@pytest.mark.parametrize("length", [3, 8, 30, np.inf])
def test_a_jet_from_east_to_west(bench, length):
    streak = box(u=lambda d: 10 + 450 * np.exp(-(((d.lon - 40) / length) ** 2) - ((d.lat - 30) / 1.4) ** 2), v=0)
    assert bench.end(streak, fastest=500) == blown_east(10)


@pytest.mark.parametrize(
    ("ground", "said"),
    [
        ("HGT_M", {}),
        ("z", {"standard_name": "surface_geopotential", "units": "m2 s-2"}),
        ("zs", {"standard_name": "ground_level_altitude"}),
        ("Geopotential_height_surface", {"units": "gpm"}),
        ("ZS", {"long_name": "orography"}),
        ("topo", {"long_name": "Topography"}),
        ("ter", {"description": "Terrain Height"}),
        ("z", {"standard_name": "geopotential", "units": "m**2 s**-2", "GRIB_typeOfLevel": "surface"}),
    ],
)
def test_other_names_of_the_ground(bench, ground, said):
    data = over_hills(ground)
    data[ground].attrs |= said
    bench.refusal(f'slopes by "{ground}"', data, (10, 0, 500))


@pytest.mark.parametrize(
    "ground",
    [
        {"parameterCategory": 3, "parameterNumber": 5},
        {"parameterCategory": 3, "parameterNumber": 6, "centre": 78, "typeOfSecondFixedSurface": 101},
        {"discipline": 2, "parameterCategory": 0, "parameterNumber": 7},
    ],
)
def test_gribs_other_codes_for_the_ground(tmp_path, ground):
    speeds = {"u": 10, "v": 0, "wz": 0.01}.items()
    winds = [grib_message(name, 103, at, hour, its) for hour in (0, 2) for at in (300, 900) for name, its in speeds]
    write_grib(tmp_path / "w.grib", [*winds, grib_message("u", 1, 0, 0, 100 * np.arange(11), **ground)])
    assert "slopes by" in refusal(job_for(tmp_path, "w.grib", seed=(2, 5, 500), wind=["u", "v", "wz"]))


def test_a_slope_in_grib_whose_parameter_is_also_aloft(tmp_path):
    def job(heights):
        speeds, z = {"u": 10, "v": 0, "wz": 0.01}.items(), {"parameterCategory": 3, "parameterNumber": 4}
        winds = [grib_message(name, 103, at, hour, its) for hour in (0, 2) for at in (300, 900) for name, its in speeds]
        aloft = grib_message("u", 100, 50_000, 0, 5e4 + 100 * np.arange(11), **z)
        write_grib(tmp_path / "w.grib", [*winds, aloft, grib_message("u", 1, 0, 0, heights, **z)])
        return job_for(tmp_path, "w.grib", seed=(2, 5, 500), wind=["u", "v", "wz"])

    assert end_of(job(100))[2] == pytest.approx(572, abs=0.1)
    assert "slopes by" in refusal(job(100 * np.arange(11)))
