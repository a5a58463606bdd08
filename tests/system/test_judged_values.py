"""Stored values are held against the attributes that say how to read them."""

import closed_forms
import netCDF4
import numpy as np
import pytest
import tidewright as tw
import xarray as xr
from closed_forms import SPEED, blown_east, box
from tidewright.fields import field_section

bench = closed_forms.bench
AT_THE_COAST = pytest.approx([12, 20], abs=0.1)


def sea():
    return box(u=lambda d: xr.where(d.lon > 12, np.nan, 10 + (d.lat - 20) ** 2 / 100), v=0)


@pytest.mark.parametrize("fill", [1e20, np.nan, -99999, -999.9])
def test_land_that_ncpdq_stored_as_a_current_is_refused(bench, fill):
    floats = bench.save(sea(), encoding={"u": {"_FillValue": np.float32(fill)}})
    bench.refusal("cannot be stored.*`ncatted -a _FillValue,,m,f,-32767`", bench.tool("ncpdq", floats))
    assert bench.end(bench.tool("ncpdq", bench.tool("ncatted -a _FillValue,,m,f,-32767", floats))) == AT_THE_COAST


def packed_as_by_noaa(bench, **more):
    data = box()
    for name in "uv":
        data[name].attrs |= {"valid_range": np.int16([-32765, -8765])} | more
    packing = {"dtype": "i2", "scale_factor": np.float32(0.01), "add_offset": np.float32(187.65), "_FillValue": -32767}
    return bench.save(data, encoding=dict.fromkeys("uv", packing))


def test_unpacked_values_go_by_the_unpacked_range(bench):
    packed = packed_as_by_noaa(bench, unpacked_valid_range=np.float32([-140, 100]))
    for file in (packed, bench.tool("ncpdq -U", packed), xr.load_dataset(packed).drop_encoding()):
        assert bench.end(file) == blown_east(10)


def test_a_packed_range_alone_that_hides_unpacked_values_is_refused(bench):
    unpacked = bench.tool("ncpdq -U", packed_as_by_noaa(bench))
    bench.refusal(r"left from before it was unpacked.*`ncatted -a '\^valid_',,d,,`", unpacked)
    assert bench.end(bench.tool("ncatted -a ^valid_,,d,,", unpacked)) == blown_east(10)


def test_the_extremes_of_the_first_of_joined_files_do_not_still_later_currents(bench):
    data = box(hours=(0, 12, 24), u=lambda d: 1 + d.time / 24, v=0)
    data.u.attrs |= {"valid_min": np.int16(-873), "valid_max": np.int16(1024 + 37)}
    joined = bench.save(data, encoding={"u": {"dtype": "i2", "scale_factor": 0.001, "_FillValue": -32767}})
    assert "only the extremes of a file" in bench.run(joined, (10, 20), 1, land="still").stderr
    assert bench.end(bench.tool("ncatted -a ^valid_,,d,,", joined), land="still") == blown_east(1.5)


def marked(stored, **said):
    data = box()
    return data.assign(
        u=(data.u.dims, np.where(data.lon > 12, float(stored), data.u.values.astype("f8")), SPEED | said)
    )


def test_marks_that_were_rounded_or_are_spelled_otherwise_are_missing(bench):
    assert bench.end(bench.save(marked(np.float32(1e20)), encoding={"u": {"_FillValue": 1e20}})) == AT_THE_COAST
    assert bench.end(marked(-9999, fill_value=-9999.0)) == AT_THE_COAST
    assert bench.end(marked(10, fill_value=10.0)) == blown_east(10)


@pytest.mark.parametrize(("mark", "text"), [(1e20, "1e+20"), (-999, "-999"), (-32767, "-32767")])
def test_a_mark_that_nothing_declares_is_no_wind(bench, mark, text):
    command = f"ncatted -a missing_value,,o,f,{text}"
    assert f"`{command}`" in bench.run(marked(mark), (10, 20), 2).stderr
    assert bench.end(bench.tool(command, marked(mark))) == AT_THE_COAST


@pytest.mark.parametrize("mark", [-999, -9999, -32767])
@pytest.mark.parametrize("land", ["coast", "islet"])
@pytest.mark.parametrize("how", ["interpolated", "coarsened"])
def test_nor_is_it_once_it_has_been_mixed_with_winds(bench, mark, land, how):
    def mixed(value):
        data = box(
            u=lambda d: xr.where(d.lon > 13 if land == "coast" else (d.lon == 14) & (d.lat == 20), value, 10), v=0
        )
        means = data.coarsen(lon=2, boundary="trim").reduce(np.mean) if how == "coarsened" else data.copy(deep=True)
        if how == "interpolated":
            means.u[..., :-1] = 0.25 * data.u.values[..., :-1] + 0.75 * data.u.values[..., 1:]
        return means

    assert "no wind blows" in bench.run(mixed(mark), (10, 20), 2).stderr
    assert bench.end(mixed(np.nan)) == pytest.approx([12.5 if how == "coarsened" else 12, 20], abs=0.1)


def test_a_thermospheres_winds_are_traced(bench):
    levels = ("z", 25e3 * np.arange(17), {"units": "m", "positive": "up"})
    data = box(levels=levels, u=lambda d: 10 + 1500 * (d.z / 4e5) ** 16 * np.cos(d.lon / 9), v=0)
    assert bench.end(data, (10, 20, 0), fastest=1600) == blown_east(10, (10, 20, 0))


@pytest.mark.parametrize("order", [("lat", "lon"), ("lon", "lat")])
def test_a_narrow_jet_is_traced_in_either_order(bench, order):
    axes = {"lon": range(0, 360, 5), "lat": range(-85, 86, 5)}
    data = box(**axes, u=lambda d: 30 + 450 * np.exp(-(((d.lat - 60) / 7) ** 2)), v=0)
    assert bench.end(data.transpose("time", *order), fastest=500) == blown_east(30)


def test_nor_is_it_in_a_later_snapshot_on_a_cluster(bench, start_cluster):
    data = box(hours=(0, 12, 24), u=lambda d: xr.where((d.time > 12) & (d.lon > 12), -9999, 10), v=0)
    assert "no wind blows" in bench.run(data, (10, 20), 1).stderr
    cluster = start_cluster(2)
    assert "no wind blows" in cluster("wait", cluster.submit(bench.folder / "job.toml"), expect=1).stderr


def test_fast_winds_and_small_units_are_traced(bench):
    data = box(u=999, v=0)
    data.u.attrs["units"] = "cm/s"
    assert bench.end(data) == blown_east(9.99)
    assert bench.end(box(u=4000, v=0), radius=100 * closed_forms.RADIUS) == blown_east(40)
    assert bench.end(box(u=lambda d: 979 + d.lat, v=0), radius=100 * closed_forms.RADIUS) == blown_east(9.99)


def test_a_dataset_is_judged_as_its_file_is(bench):
    def written(data):
        return field_section(xr.open_dataset(bench.save(data)), {}, [], bench.folder)["files"]

    unpacked = bench.tool("ncpdq -U", packed_as_by_noaa(bench, unpacked_valid_range=np.float32([-140, 100])))
    assert bench.end(written(unpacked)) == blown_east(10)
    bench.refusal("left from before it was unpacked", written(bench.tool("ncpdq -U", packed_as_by_noaa(bench))))
    with pytest.raises(tw.BadInput, match="may be what was missing"):
        written(bench.tool("ncpdq", sea()))
    assert bench.end(written(bench.tool("ncpdq", sea().fillna(10)))) == blown_east(10)
    plateau = box(levels=("zh", [100.0, 1000, 3000], {"units": "m"}), u=1, v=0, altitude=lambda d: d.zh + 2000)
    plateau.altitude.attrs = {"units": "m"}
    bench.refusal("follow the ground", written(plateau), (10, 20, 2800))


@pytest.mark.parametrize(("said", "bound"), [({}, 250), ({"standard_name": "eastward_sea_water_velocity"}, 15)])
@pytest.mark.parametrize(("units", "factor"), [("m s-1", 1), ("cm/s", 100)])
def test_no_wind_is_faster_than_its_bound(bench, said, bound, units, factor):
    def flow(peak):
        data = box(u=lambda d: factor * (1 - (1 + peak) * np.exp(-(((d.lon - 45) / 5) ** 2))), v=0)
        data.u.attrs |= said | {"units": units}
        return data

    assert bench.end(flow(0.99 * bound)) == blown_east(1)
    bench.refusal(rf"raise \[field\] fastest from {bound} m/s", flow(1.01 * bound))
    assert bench.end(flow(1.01 * bound), fastest=1.02 * bound) == blown_east(1)
    bench.refusal("fastest from 5 m/s", flow(6), fastest=5)


@pytest.mark.parametrize(
    ("name", "units", "mark"),
    [("water_u", "m/s", -30), ("uo", "m/s", -32.767), ("uo", "cm/s", -999), ("u", "m/s", -99.9)],
)
def test_a_slow_mark_is_no_current(bench, name, units, mark):
    def coast(fill):
        data = box(**{name: lambda d: xr.where(d.lon > 12, mark, 0.5), "v": 0})
        data[name].attrs["units"] = units
        return bench.save(data, encoding={name: {"_FillValue": np.float32(fill)}})

    bench.refusal("at which no", coast(-30000), wind=[name, "v"])
    assert bench.end(coast(mark), wind=[name, "v"]) == blown_east(0.5 if units == "m/s" else 0.005)


def test_a_smoothed_strip_of_marks_across_the_grid_is_refused(bench):
    data = box(u=lambda d: xr.where(d.lon == 30, -999, 0.5), v=0)
    bench.refusal("no wind blows", data.rolling(lon=3, min_periods=1).mean(keep_attrs=True))


@pytest.mark.parametrize("mark", [np.float32(1e37), np.float64(np.nan), np.int32(-(2**20))])
def test_a_missing_value_that_cannot_be_stored_is_a_sign(bench, mark):
    def packed(data):
        codes = np.round((data.u - 11.75) / 1e-4).fillna(0).astype("i2")
        said = SPEED | {"scale_factor": np.float32(1e-4), "add_offset": np.float32(11.75), "mark": mark}
        path = bench.save(data.assign(u=(codes.dims, codes.values, said)))
        with netCDF4.Dataset(path, "a") as file:
            file["u"].renameAttribute("mark", "missing_value")
        return path

    bench.refusal("cannot be stored", packed(sea()), land="still")
    assert bench.end(packed(sea().fillna(10))) == blown_east(10)
    if mark == np.float32(1e37):
        with pytest.raises(tw.BadInput, match="may be what was missing"):
            field_section(xr.open_dataset(packed(sea())), {}, [], bench.folder)


@pytest.mark.parametrize(
    ("attribute", "plain", "statistics"),
    [
        ("GRIB_stepType", ["instant", "avg", "avgua"], ["max", "accum", "sd", "novel"]),
        ("GRIB_dataType", ["an", "pf", "em", "10"], ["es", "efi", "ep", "novel"]),
        (
            "cell_methods",
            ["time: point", "yh:mean xq:point", "area: mean where sea", "lat: lon: mean (comment: of a maximum)"],
            ["time: maximum", "lat:mean time:minimum(interval: 1 h)", "realization: standard_deviation"],
        ),
    ],
)
def test_only_listed_statistics_are_winds(bench, attribute, plain, statistics):
    def described(text):
        data = box(u=10, v=0, t=280)
        data.v.attrs[attribute], data.t.attrs[attribute] = text, statistics[0]
        return data

    for text in plain:
        dated = {"time_coordinate": "time"} if text.startswith("avg") else {}
        assert bench.end(described(text), wind=["u", "v"], scalars=["t"], **dated) == blown_east(10)
    for text in statistics:
        bench.refusal(f'"v": its {attribute} is .* statistic', described(text), wind=["u", "v"])


@pytest.mark.parametrize("mark", [-32.767, 1e37])
def test_a_mask_excuses_only_what_is_on_its_land(bench, mark):
    def coast(u_from=30, v_from=30):
        data = closed_forms.roms()
        data.mask_rho[:, 30:], data.mask_rho[20:] = 0, 0
        data.u[:, :, u_from - 1 :], data.v[:, :, v_from:], data.u[:, 20:], data.v[:, 19:] = mark, mark, mark, mark
        return bench.save(
            data, encoding={name: {"_FillValue": None, "chunksizes": (1, 7, 9), "zlib": True} for name in "uv"}
        )

    assert bench.end(coast(), (11, 1), wind=["u", "v"]) == blown_east(0.5, (11, 1))
    bench.refusal('"u": .* no current flows', coast(u_from=29), (11, 1), wind=["u", "v"])
    bench.refusal('"v": .* no current flows', coast(v_from=29), (11, 1), wind=["u", "v"])


@pytest.mark.parametrize("kind", ["NETCDF3_64BIT", "NETCDF4"])
@pytest.mark.parametrize("depths", [[5.0], [5.0, 15.0], [-5.0], [-5.0, -15.0], [0.0, -15.0]])
def test_a_flow_on_depths_is_a_current_in_every_format(bench, kind, depths):
    levels = ("depth", depths, {"units": "m", "positive": "down" if depths[0] > 0 else "up"})
    data = box(levels=levels, u=lambda d: xr.where(d.lon > 12, -30, 0.5), v=0)
    bench.refusal("no current flows", bench.save(data, format=kind), (10, 20, depths[0]))


@pytest.mark.parametrize("heights", [[0.0], [-400.0, 100.0]])
def test_a_flow_that_is_not_all_below_zero_may_be_a_wind(bench, heights):
    data = box(levels=("height", heights, {"units": "m", "positive": "up"}), u=30, v=0)
    assert bench.end(data, seed := (10, 20, heights[0])) == blown_east(30, seed)
