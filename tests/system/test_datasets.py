"""A Dataset is traced as the file that it came from, whatever xarray has decoded or left alone."""

import contextlib
import types

import h5py
import netCDF4
import numpy as np
import pandas as pd
import pytest
import tidewright as tw
import xarray as xr
import zarr
from python_fields import QUIET, box, globe

DAY = {"x": [2e5, 8e5], "y": 5e5, "z": 50, "runtime": "1d", "step": "6h"} | QUIET
PACKING = {"dtype": "i2", "scale_factor": 2.0**-10, "add_offset": -16.0, "_FillValue": -32768}
REACHED_END, MISSING_DATA = 1, 4
JOINED = "joined from packed files.*Give the files' paths"

pytestmark = pytest.mark.filterwarnings("ignore:.*(fill value|_FillValue|missing_value)")


def statuses(field):
    return tw.trace(tw.rk4, field, **DAY).status.values.tolist()


def with_a_hole(path, kind, good, mark, **attributes):
    """The stored numbers of u are `mark` in the west."""
    box().drop_vars("u").to_netcdf(path)
    with netCDF4.Dataset(path, "a") as file:
        u = file.createVariable("u", kind, file["v"].dimensions)
        u.set_auto_maskandscale(False)
        u[:] = np.where(np.arange(11) < 4, mark, good) + np.zeros(u.shape)
        u.setncatts(attributes | {"units": "m/s"})
    return path


@pytest.mark.parametrize(
    ("kind", "good", "mark", "attributes"),
    [
        ("f4", -1, netCDF4.default_fillvals["f4"], {}),
        ("f8", -1, netCDF4.default_fillvals["f8"], {"missing_value": -999.0}),
        ("i2", -100, netCDF4.default_fillvals["i2"], {"scale_factor": 0.01}),
        ("f4", -1, -99, {"missing_value": "-99.f"}),
        ("f4", -1, -99.9, {"missing_value": -99.9}),
        ("f8", -1, -99.9, {"missing_value": np.float32(-99.9)}),
        ("i2", -100, -9990, {"scale_factor": 0.01, "missing_value": -99.9}),
        ("i2", -100, 9000, {"scale_factor": 0.01, "valid_range": "-500, 500"}),
    ],
)
def test_marks_that_xarray_leaves_among_the_values_are_missing(tmp_path, kind, good, mark, attributes):
    opened = xr.load_dataset(path := with_a_hole(tmp_path / "a.nc", kind, good, mark, **attributes))
    with xr.set_options(keep_attrs=True):
        for form in (path, opened, opened.fillna(0), opened.astype("f8")):
            assert statuses(form) == [MISSING_DATA, REACHED_END]


def test_the_limits_hold_of_a_variable_that_a_built_in_physics_reads(tmp_path):
    field = globe()
    field["sp"] = xr.full_like(field.u.isel(level=0, drop=True), 85000).assign_attrs(units="Pa")
    field["blh"] = xr.full_like(field.sp, 800).assign_attrs(units="m", valid_range=[0.0, 6000])
    field.blh[..., 3:5] = 9999
    field.to_netcdf(path := tmp_path / "a.nc")
    run = {"lon": [20, 70], "lat": 0, "z": 820, "runtime": "1h", "step": "10min", "surface_pressure": "sp"} | QUIET
    for form in (path, xr.load_dataset(path)):
        result = tw.trace("atmosphere", form, parameters={"boundary_layer": "blh"}, top_and_bottom="reflect", **run)
        assert result.status.values.tolist() == [REACHED_END, MISSING_DATA]


def test_a_mark_that_was_masked_and_then_filled_in_is_a_value(tmp_path):
    opened = xr.load_dataset(with_a_hole(tmp_path / "a.nc", "f4", -1, 0, missing_value=np.float32(0)))
    assert statuses(opened) == [MISSING_DATA, REACHED_END]
    assert statuses(opened.fillna(0)) == [REACHED_END, REACHED_END]


def limited(path, west, days=slice(None)):
    """Packed, and valid up to 3.53 m/s."""
    field = box().isel(time=days)
    field.u[..., :4] = west
    field.u.attrs["valid_range"] = np.array([0, 20000], "i2")
    field.to_netcdf(path, encoding={"u": PACKING})
    return xr.load_dataset(path)


def test_values_beyond_the_limits_of_a_packed_dataset_are_refused_when_its_file_has_gone(tmp_path):
    few, many = limited(tmp_path / "a.nc", 7), limited(tmp_path / "a.nc", np.linspace(6, 9, 44).reshape(11, 4))
    (tmp_path / "a.nc").unlink()
    for form in (few, many):
        with pytest.raises(tw.BadInput, match="beyond its valid_range"):
            statuses(form)
    assert statuses(few.where(few.u < 3.53)) == [MISSING_DATA, REACHED_END]
    few.u[..., :4] = 4.0001  # which no packed number stands for
    assert statuses(few) == [REACHED_END, REACHED_END]


def test_the_limits_of_packed_files_hold_in_each_so_their_join_is_refused(tmp_path):
    paths = [tmp_path / "a.nc", tmp_path / "b.nc"]
    parts = [limited(paths[0], -1, slice(1)), limited(paths[1], 7, slice(1, None))]
    with pytest.raises(tw.BadInput, match=JOINED):
        statuses(xr.concat(parts, "time"))
    assert statuses(paths) == [MISSING_DATA, REACHED_END]


def test_one_packed_file_is_no_join_whatever_is_done_to_its_coordinates(tmp_path):
    opened = limited(tmp_path / "a.nc", 7)
    for form in (
        opened.isel(time=[0, 1], z=[0, 1, 2]).rename(time="date"),
        opened.isel(y=slice(2, 9)).assign_coords(x=opened.x.copy(data=opened.x + 1)),
        opened.assign_coords(time=pd.date_range("2021-01-01", periods=4)).transpose("x", ...),
    ):
        assert statuses(form) == [MISSING_DATA, REACHED_END]
    whole = limited(tmp_path / "b.nc", -1)
    for form in (whole.coarsen(time=2).mean(keep_attrs=True), whole.resample(time="6h").ffill().astype("f4")):
        assert statuses(form) == [REACHED_END, REACHED_END]
    members = xr.concat([whole.isel(z=[0, 1]), opened.isel(z=[0, 1])], "member")
    tiles = xr.concat([whole, opened.assign_coords(x=opened.x + 1.1e6)], "x")
    between = xr.concat([whole, opened.isel(time=[0]).assign_coords(time=[pd.Timestamp("2020-01-01T12")])], "time")
    for form in (members, tiles, between.sortby("time")):
        with pytest.raises(tw.BadInput, match=JOINED):
            statuses(form)


@pytest.mark.parametrize(("beyond", "is_refused"), [(-1.2, False), (-20, True)])
def test_limits_that_only_record_the_first_files_extremes_do_not_refuse_a_join(tmp_path, beyond, is_refused):
    paths = [tmp_path / "a.nc", tmp_path / "b.nc"]
    for day, least in enumerate([-1.1, beyond]):
        field = box().isel(time=[day]).astype("f4")
        field.u[:, :, 0], field.u[:, :, -1] = least, -0.9
        field.u.attrs = {"units": "m/s", "valid_range": np.float32([least, -0.9])}
        field.to_netcdf(paths[day])
    joined = xr.concat([xr.load_dataset(path) for path in paths], "time")
    with pytest.raises(tw.BadInput, match="beyond its valid_range") if is_refused else contextlib.nullcontext():
        assert tw.trace(tw.rk4, joined, **DAY).x[0, -1] == 2e5 - 86400


@pytest.mark.parametrize("is_gone", [False, True])
@pytest.mark.parametrize(("east", "margin"), [(1, 0), (-1, 0), (-1, 50)])
def test_the_good_values_of_a_later_file_with_wider_limits_are_not_made_missing(tmp_path, east, margin, is_gone):
    parts = []
    for name, days, west in [("a.nc", slice(1), 1), ("b.nc", slice(1, None), 1.25)]:
        field = box(u=(float(east), "m/s")).isel(time=days)
        field.u[..., :4] = west
        field.u.attrs["valid_range"] = np.array([(east + 16) * 1024 - margin, (west + 16) * 1024 + margin], "i2")
        field.to_netcdf(tmp_path / name, encoding={"u": PACKING})
        parts.append(xr.load_dataset(tmp_path / name))
    if is_gone:
        (tmp_path / "a.nc").unlink()
    with pytest.raises(tw.BadInput, match=JOINED):
        statuses(xr.concat(parts, "time"))


@pytest.mark.parametrize("west", [1.25, 32767 / 1024 - 16], ids=["far from the rest", "at the type's end"])
def test_a_later_files_good_value_that_looks_like_a_mark_is_not_made_missing(tmp_path, west):
    parts = []
    for name, days, most in [("a.nc", slice(1), -1), ("b.nc", slice(1, None), west)]:
        field = box().isel(time=days)
        field.u[..., :4] = most
        field.u.attrs["valid_max"] = np.int16(min((most + 16) * 1024 + 50, 32767))
        field.to_netcdf(tmp_path / name, encoding={"u": PACKING})
        parts.append(xr.load_dataset(tmp_path / name))
    with contextlib.suppress(tw.BadInput):
        assert MISSING_DATA not in statuses(xr.concat(parts, "time"))


@pytest.mark.parametrize("way", ["whole", "a region", "conflicts dropped", "few times", "no file"])
def test_files_that_were_joined_while_packed_do_not_all_take_the_first_ones_packing(tmp_path, way):
    def ends(field):
        return tw.trace(tw.rk4, field, **DAY).x.values[:, -1].tolist()

    paths = [tmp_path / "a.nc", tmp_path / "b.nc"]
    for path, days, scale in zip(paths, ([0, 1], [2, 3]), (2.0**-10, 2.0**-9)):
        box(pd.date_range("2020-01-01", periods=4, freq="12h")).isel(time=days).to_netcdf(path, encoding={"u": PACKING | {"scale_factor": scale}})
    truth = ends(paths)
    assert ends(xr.concat([xr.load_dataset(path) for path in paths], "time")) == truth
    parts = [xr.load_dataset(path, mask_and_scale=False) for path in paths]
    assert ends(parts[0].assign_coords(time=pd.date_range("2020-01-01", periods=2))) == truth
    cut = {"a region": {"y": slice(4, 8)}, "few times": {"time": [0]}}.get(way, {})
    attributes = "drop_conflicts" if way == "conflicts dropped" else "override"
    joined = xr.concat([part.isel(cut) for part in parts], "time", combine_attrs=attributes)
    if way == "no file":
        paths[0].unlink()
    try:
        assert ends(joined) == truth
    except tw.BadInput as error:
        assert "still packed" in str(error)


def assert_twins(one, other):
    """Nothing that xarray keeps tells them apart."""
    xr.testing.assert_identical(one, other)
    assert repr(one.encoding) == repr(other.encoding)
    for name, variable in one.variables.items():
        assert variable.values.tobytes() == other[name].values.tobytes()
        assert {key: repr(each) for key, each in variable.encoding.items()} == {key: repr(each) for key, each in other[name].encoding.items()}


def test_on_trust_files_that_were_unpacked_after_their_join_equal_a_sound_join_of_another_wind(tmp_path):
    def joined(wind, scale):
        paths = [tmp_path / "a.nc", tmp_path / "b.nc"]
        box().isel(time=[0, 1]).to_netcdf(paths[0], encoding={"u": PACKING})
        box(u=(wind, "m/s")).isel(time=[2, 3]).to_netcdf(paths[1], encoding={"u": PACKING | {"scale_factor": scale}})
        return xr.decode_cf(xr.concat([xr.load_dataset(path, mask_and_scale=False) for path in paths], "time"))

    sound = joined(-8.5, 2.0**-10)
    assert_twins(joined(-1.0, 2.0**-9), sound)
    assert sound.u[-1].min() == -8.5 and statuses(sound) == [REACHED_END, REACHED_END]


def interleaved(first, other):
    joined = xr.concat([first, other.isel(time=[0]).assign_coords(time=[pd.Timestamp("2020-01-01T12")])], "time")
    return joined.sortby("time").isel(time=slice(3))


def test_a_changed_join_within_its_first_files_dates_does_not_pass_invalid_values_as_wind(tmp_path):
    joined = interleaved(limited(tmp_path / "a.nc", -1), limited(tmp_path / "b.nc", 7))
    with pytest.raises(tw.BadInput, match=JOINED):
        statuses(joined.where(joined.x >= 0))


def test_on_trust_such_a_join_equals_an_interpolation_if_only_a_later_files_limits_are_exceeded(tmp_path):
    first, other = limited(tmp_path / "a.nc", 2), limited(tmp_path / "b.nc", 2)
    other.u.attrs["valid_range"] = np.int16([0, 17 * 1024])  # up to 1 m/s
    joined = interleaved(first, other)
    filled = first.reindex(time=joined.time, method="ffill")
    assert_twins(*(each.assign_coords(joined.coords).where(joined.x >= 0) for each in (joined, filled)))


def test_on_trust_a_join_is_the_same_whatever_the_limits_of_its_later_files(tmp_path):
    def joined(later_limits):
        for day, (least, limits) in enumerate([(-1.1, [-1.1, -0.9]), (-1.2, later_limits)]):
            field = box().isel(time=[day])
            field.u[:, :, 0], field.u[:, :, -1], field.u.attrs["valid_range"] = least, -0.9, limits
            field.to_netcdf(tmp_path / f"{day}.nc")
        return xr.concat([xr.load_dataset(tmp_path / f"{day}.nc") for day in range(2)], "time")

    assert_twins(joined([-1.1, -0.9]), joined([-1.2, -0.9]))


def test_a_change_beside_invalid_packed_values_does_not_make_them_good(tmp_path):
    field = limited(tmp_path / "a.nc", 7)
    field.u[..., -1] = 4.0
    with pytest.raises(tw.BadInput, match="beyond its valid_range"):
        statuses(field)


@pytest.mark.parametrize("units", ["days since 2000-01-01", "hours"])
def test_a_physics_reads_dates_and_durations_as_the_files_numbers(tmp_path, units):
    @tw.physics(seen=0.0)
    def look(p, field, dt):
        p.seen = field.age(p)

    box(age=(48.0, units)).to_netcdf(path := tmp_path / "a.nc")
    for form in (path, xr.load_dataset(path, decode_timedelta=True)):
        result = tw.trace(look, form, **DAY)
        assert result.seen[0, -1] == 48


@pytest.mark.parametrize(
    "overruling", [{"calendar": "noleap"}, {"calendar": "360_day"}, {"units": {"time": "days since 2001-01-01"}}]
)
def test_a_calendar_or_units_overrule_the_files_numbers(tmp_path, overruling):
    box(time=("time", [0.0, 1, 2, 3], {"units": "days since 2020-01-01"})).to_netcdf(path := tmp_path / "a.nc")
    expected, result = (tw.trace(tw.rk4, form, **DAY, **overruling) for form in (path, xr.load_dataset(path)))
    xr.testing.assert_equal(result, expected)


def test_dates_that_came_from_no_file_keep_their_days_in_another_calendar():
    assert str(tw.trace(tw.rk4, box(), **DAY, calendar="noleap").time.values[0, 0]) == "2020-01-01 00:00:00"
    with pytest.raises(tw.BadInput, match="^calendar: .*2020-02-29"):
        tw.trace(tw.rk4, box(pd.date_range("2020-02-27", periods=4)), **DAY, calendar="noleap")
    with pytest.raises(tw.BadInput, match="^units: `time` holds dates"):
        tw.trace(tw.rk4, box(), **DAY, units={"time": "days since 2001-01-01"})


@pytest.mark.parametrize("unit", ["hours", "s", "days"])
def test_durations_that_came_from_no_file_keep_their_lengths_in_any_units(unit):
    def end(time, **more):
        field = box(time)
        field.u[1:] = 1
        return tw.trace(tw.rk4, field, **DAY, **more).x.values[:, -1].tolist()

    durations = pd.timedelta_range("0h", periods=4, freq="750min")
    assert end(durations, units={"time": f"{unit} since 2020-01-01"}) == end(pd.Timestamp("2020-01-01") + durations)
    with pytest.raises(tw.BadInput, match="^units: `time` holds durations"):
        end(durations, units={"time": "months since 2020-01-01"})
    changes = {"field.units.time": f"{unit} since 2020-01-01"}
    assert end(durations, changes=changes, units={"u": "cm/s"}) == end(pd.Timestamp("2020-01-01") + durations, units={"u": "cm/s"})


def test_the_units_that_are_advised_for_saved_durations_keep_their_lengths(tmp_path):
    box(pd.timedelta_range("0h", periods=4, freq="750min")).to_netcdf(path := tmp_path / "a.nc")
    for form in (path, xr.load_dataset(path)):
        with pytest.raises(tw.BadInput, match='units={"time": "minutes since 2020-01-01"}'):
            statuses(form)


def test_a_refusal_spells_its_advice_as_python_does_and_following_it_works():
    def follow(field, advice, **more):
        with pytest.raises(tw.BadInput) as refusal:
            tw.trace(tw.rk4, field, **DAY | more)
        assert advice in str(refusal.value)
        return tw.trace(tw.rk4, field, **DAY | more, **eval(f"dict({advice})")).isel(trajectory=0, obs=-1)

    bare, deep = box()[["u", "v"]], box()
    bare.u.attrs, bare.v.attrs, deep.z.attrs["positive"] = {}, {}, "down"
    assert follow(box().isel(time=0), "steady=True").x == 2e5 - 86400
    assert follow(bare, 'units={"u": "m/s", "v": "m/s"}').x == 2e5 - 86400
    assert follow(deep, 'w_positive="up"', z=500).z == pytest.approx(500 - 86.4)
    assert follow(box().rename(w="lift"), 'wind=["u", "v", "lift"]').z == pytest.approx(50 + 86.4)


def test_a_step_that_a_mean_over_time_left_over_dates_nothing():
    field = box().assign_coords(step=((), np.timedelta64(0, "ns"), {"standard_name": "forecast_period"}))
    assert tw.trace(tw.rk4, field.mean("time", keep_attrs=True), **DAY).x[0, -1] == 2e5 - 86400


def test_attributes_that_no_file_can_hold_do_no_harm():
    assert statuses(box().assign_attrs(made=None, checked=True, by={"name": "me"})) == [REACHED_END, REACHED_END]


@pytest.mark.parametrize("fill", [np.nan, -999.0])
@pytest.mark.parametrize("kind", ["f4", "f8"])
def test_the_librarys_mark_is_missing_in_a_file_that_was_saved_again(tmp_path, kind, fill):
    opened = xr.load_dataset(with_a_hole(tmp_path / "a.nc", kind, -1, netCDF4.default_fillvals[kind]))
    opened.to_netcdf(again := tmp_path / "b.nc", encoding={"u": {"_FillValue": fill}})
    opened.to_zarr(store := tmp_path / "b.zarr", zarr_format=2)
    for form in (again, store, xr.load_dataset(again)):
        assert statuses(form) == [MISSING_DATA, REACHED_END]


@pytest.mark.parametrize("meaning", ["air_pressure", "air_pressure ", np.bytes_(b"air_pressure")])
def test_a_pressure_for_each_point_shows_that_a_datasets_levels_are_nominal(meaning):
    field = globe(pres=(7e4, "Pa"))
    field.pres.attrs["standard_name"] = meaning
    with pytest.raises(tw.BadInput, match="a pressure for each point"):
        tw.trace(tw.rk4, field, lon=0, lat=0, z=500, runtime="1h", step="1h", **QUIET)


def test_a_series_as_long_as_the_levels_is_not_their_coefficients():
    assert statuses(box().assign(a=("time", np.ones(4)))) == [REACHED_END, REACHED_END]
    with pytest.raises(tw.BadInput, match="their coefficients"):
        statuses(box().assign(a=(("time", "n"), np.ones((4, 4)))))


@pytest.mark.parametrize(("kind", "fill", "is_mark"), [("f4", -9999, True), ("f4", 1e20, True), ("i2", 999, True), ("f4", 0, False)])
@pytest.mark.parametrize("name", ["a.zarr", "a.nc"])
def test_a_formats_own_fill_value_is_missing_as_in_its_file(tmp_path, name, kind, fill, is_mark):
    data, path = box(), tmp_path / name
    if name == "a.zarr":
        data.drop_vars("u").to_zarr(path, consolidated=False, zarr_format=3)
        u = zarr.open_group(path).create_array("u", shape=data.u.shape, dtype=kind, fill_value=fill, dimension_names=data.u.dims)
        u[..., 4:], u.attrs["units"] = -1, "m/s"
    else:
        data.drop_vars("u").to_netcdf(path)
        with h5py.File(path, "a") as file:
            u = file.create_dataset("u", data.u.shape, kind, fillvalue=fill)
            u[..., 4:], u.attrs["units"] = -1, "m/s"
            for dimension, axis in zip(u.dims, data.u.dims):
                dimension.attach_scale(file[axis])
    opened = xr.load_dataset(path, **({"engine": "zarr", "consolidated": False} if name == "a.zarr" else {}))
    changed = opened.where(opened.x >= 0)
    if name == "a.zarr" and is_mark and fill in (-9999, 1e20, 999):  # it has forgotten its store
        with pytest.raises(tw.BadInput, match="may be the fill value"):
            statuses(changed)
        changed["u"] = changed.u.where(abs(changed.u) < 10)
    for form in (path, opened, changed, opened.assign(u=opened.u.assign_attrs(missing_value=77))):
        assert statuses(form) == [MISSING_DATA if is_mark else REACHED_END, REACHED_END]


def test_the_marks_of_a_variable_that_was_renamed_and_changed_are_missing(tmp_path):
    opened = xr.load_dataset(with_a_hole(tmp_path / "a.nc", "i2", -100, -32767, scale_factor=0.01))
    assert statuses(opened.rename(u="U", v="V", w="W").where(opened.x >= 0)) == [MISSING_DATA, REACHED_END]


@pytest.mark.parametrize("least", [0.0, -1.0, 2.5])
def test_a_variable_of_the_users_own_is_not_missing_where_it_equals_anothers_mark(tmp_path, least):
    @tw.physics(seen=7.0)
    def look(p, field, dt):
        p.seen = field.heating(p)

    packing = {"dtype": "i2", "scale_factor": 2.0**-10, "add_offset": least + 32767 * 2.0**-10}
    box(rain=(least, "mm")).to_netcdf(tmp_path / "a.nc", encoding={"rain": packing})
    wind = xr.load_dataset(tmp_path / "a.nc")[["u", "v"]]
    result = tw.trace(look, wind.assign(heating=(wind.u.dims, np.full(wind.u.shape, least))), **DAY)
    assert result.status[0] == REACHED_END and result.seen[0, -1] == least


def test_a_netcdf4_that_cannot_tell_the_fill_value_of_hdf5_will_do(tmp_path, monkeypatch):
    file = dict.fromkeys("uvw", types.SimpleNamespace(ncattrs=list))
    older = types.SimpleNamespace(Dataset=lambda path: contextlib.nullcontext(file))
    monkeypatch.setattr("tidewright.netcdf.netCDF4", older)
    opened = xr.load_dataset(with_a_hole(tmp_path / "a.nc", "i2", -100, -32767, scale_factor=0.01))
    assert statuses(opened) == [MISSING_DATA, REACHED_END]


@pytest.mark.parametrize(("mark", "limits"), [(-32767, {}), (32000, {"valid_range": np.int16([-30000, 30000])})])
@pytest.mark.parametrize("scale", [5e-5, 1.3e-4])
def test_files_that_are_packed_in_their_own_ways_are_refused_if_they_may_have_marks(tmp_path, mark, limits, scale):
    def part(name, times, scale, west=None):
        field = box().isel(time=times)
        codes = np.random.default_rng(1).normal(0, 7000, field.u.shape).clip(-29000, 29000).astype("i2")
        codes[..., :4] = west or codes[..., :4]
        field.assign(u=(field.u.dims, codes, {"units": "m/s", "scale_factor": scale} | limits)).to_netcdf(tmp_path / name)
        return xr.load_dataset(tmp_path / name)

    first = part("a.nc", [0], 1e-4)
    for west, expected in [(None, REACHED_END), (mark, MISSING_DATA)]:
        ds = xr.concat([first, part("b.nc", [1, 2], scale, west)], "time")
        assert statuses([tmp_path / "a.nc", tmp_path / "b.nc"]) == [expected, REACHED_END]
        with pytest.raises(tw.BadInput, match=JOINED):
            statuses(ds)
        ds = ds.where(abs(ds.u - mark * scale) > 1e-6)
        with pytest.raises(tw.BadInput, match=JOINED) as refusal:
            statuses(ds)
        exec(str(refusal.value).partition("write ")[2], {"ds": ds})
        assert statuses(ds) == [expected, REACHED_END]


@pytest.mark.parametrize("units", ["days since 2000-01-01", "hours"])
def test_dates_and_durations_keep_the_files_numbers_after_a_change(tmp_path, units):
    @tw.physics(seen=0.0)
    def look(p, field, dt):
        p.seen = field.age(p)

    box(age=(48.0, units)).to_netcdf(path := tmp_path / "a.nc")
    opened = xr.load_dataset(path, decode_timedelta=True)
    assert tw.trace(look, opened.where(opened.x >= 0), **DAY).seen[0, -1] == 48
    path.unlink()
    with pytest.raises(tw.BadInput, match="`age` holds d.* in which units"):
        tw.trace(look, opened.where(opened.x >= 0), **DAY)


def test_dates_of_the_users_own_are_not_read_in_the_units_of_others(tmp_path):
    @tw.physics(seen=0.0)
    def look(p, field, dt):
        p.seen = field.onset(p)

    data = box(age=(48.0, "days since 2000-01-01"))
    data.age.attrs["long_name"] = "day of melting"
    data.to_netcdf(tmp_path / "a.nc")
    opened = xr.load_dataset(tmp_path / "a.nc")
    assert tw.trace(look, opened.rename(age="onset").where(opened.x >= 0), **DAY).seen[0, -1] == 48
    with pytest.raises(tw.BadInput, match="`onset` holds dates.* in which units"):
        tw.trace(look, opened[["u", "v"]].assign(onset=(opened.age.dims, opened.age.values)), **DAY)


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_dates_whose_store_is_forgotten_are_not_read_in_other_units(tmp_path, zarr_format):
    @tw.physics(seen=0.0)
    def look(p, field, dt):
        p.seen = field.age(p)

    box(age=(48.0, "days since 2000-01-01")).to_zarr(tmp_path / "a.zarr", zarr_format=zarr_format, consolidated=False)
    opened = xr.load_dataset(tmp_path / "a.zarr", engine="zarr", consolidated=False)
    assert tw.trace(look, opened, **DAY).seen[0, -1] == 48
    masked = opened.where(opened.x >= 0)
    with pytest.raises(tw.BadInput, match="`age` holds dates.* in which units"):
        tw.trace(look, masked, **DAY)
    masked["age"].encoding["units"] = "days since 2000-01-01"
    assert tw.trace(look, masked, **DAY).seen[0, -1] == 48


def test_an_invalid_value_of_another_packing_that_the_first_could_hold_is_not_wind(tmp_path):
    for day, (code, scale) in enumerate([(-1000, 1e-3), (32000, 5e-4)]):
        field = box().isel(time=[day])
        attributes = {"units": "m/s", "scale_factor": scale, "valid_range": np.int16([-30000, 30000])}
        field.assign(u=(field.u.dims, np.full(field.u.shape, code, "i2"), attributes)).to_netcdf(tmp_path / f"{day}.nc")
    joined = xr.concat([xr.load_dataset(tmp_path / f"{day}.nc") for day in range(2)], "time")
    with contextlib.suppress(tw.BadInput):
        assert statuses(joined) == [MISSING_DATA, MISSING_DATA]


def test_a_vertical_wind_is_found_by_a_standard_name_that_is_padded():
    field = box().rename(w="rise")
    field.rise.attrs["standard_name"] = "upward_air_velocity "
    assert tw.trace(tw.rk4, field, **DAY).z[0, -1] == pytest.approx(50 + 86.4)


@pytest.mark.parametrize(
    "form",
    [np.array, lambda text: np.array([text]), lambda text: np.array([text], object), lambda text: [text.decode()], bytearray]
    + [lambda text: np.frombuffer(text, "S1")],
)
def test_the_text_of_an_attribute_may_be_in_an_array(form):
    field = box().rename(w="rise").assign_attrs(history=np.array([b"made", b"changed"]))
    field.rise.attrs = {"standard_name": form(b"upward_air_velocity"), "units": form(b"cm/s")}
    assert tw.trace(tw.rk4, field, **DAY).z[0, -1] == pytest.approx(50 + 0.864)


def test_on_trust_a_mark_that_arithmetic_has_changed_equals_that_number_put_there_on_purpose(tmp_path):
    opened = xr.load_dataset(with_a_hole(tmp_path / "a.nc", "i2", -100, -32767, scale_factor=0.01))
    careless = opened.u * 0.9
    filled = (opened.u.where(opened.u > -300) * 0.9).fillna(float(careless.min()))
    assert_twins(*(opened.assign(u=each.assign_attrs(units="m/s")) for each in (careless, filled)))


@pytest.mark.parametrize("values", [[-500.0, 35], [9999.0, 35], [-9999.0, *np.linspace(-1e15, 6e15, 20)]])
def test_on_trust_a_changed_scalar_of_zarr_3_is_the_same_whether_or_not_a_value_was_its_fill_value(tmp_path, values):
    def changed(fill):
        ds = box()
        ds["salt"] = ds.u.dims, np.resize(values, ds.u.shape)
        ds.to_zarr(path := tmp_path / "a.zarr", mode="w", consolidated=False, zarr_format=3, encoding={"salt": {"fill_value": fill, "_FillValue": None}})
        opened = xr.load_dataset(path, engine="zarr", consolidated=False)
        return opened.where(opened.x >= 0)

    assert_twins(changed(values[0]), changed(np.nan))


@pytest.mark.parametrize("fill", [-9999.0, 1e20, -9999999.0, -9.99e8, 1e15, 9.999e20])
def test_a_scalars_fill_value_in_zarr_is_missing_after_a_change(tmp_path, fill):
    @tw.physics(seen=0.0)
    def look(p, field, dt):
        p.seen = field.salt(p)

    box(salt=(fill, "1")).to_zarr(path := tmp_path / "a.zarr", consolidated=False, zarr_format=3, encoding={"salt": {"fill_value": fill}})
    opened = xr.load_dataset(path, engine="zarr", consolidated=False)
    changed = opened.where(opened.x >= 0)
    assert tw.trace(look, changed.drop_encoding(), **DAY).seen[0, -1] == pytest.approx(fill)
    for good in (999.0, 1e10, -9999 + opened.x / 100):
        assert tw.trace(look, changed.assign(salt=xr.zeros_like(changed.salt) + good), **DAY).status[0] == REACHED_END
    with contextlib.suppress(tw.BadInput):
        assert tw.trace(look, changed, **DAY).seen[0, -1] != pytest.approx(fill)


@pytest.mark.parametrize(("least", "most"), [(3e15, 6e15), (2e25, 3e25)])
def test_large_values_of_a_scalar_do_not_hide_its_fill_value(tmp_path, least, most):
    ds = box()
    ds["gas"] = ds.u.dims, np.resize([-9999.0, *np.linspace(least, most, 20)], ds.u.shape)
    ds.to_zarr(path := tmp_path / "a.zarr", consolidated=False, zarr_format=3, encoding={"gas": {"fill_value": -9999.0, "_FillValue": None}})
    opened, message = xr.load_dataset(path, engine="zarr", consolidated=False), ""
    try:
        tw.trace(tw.rk4, opened.where(opened.x >= 0), scalars=["gas"], **DAY)
    except tw.BadInput as refusal:
        message = str(refusal)
    assert "`gas` holds -9999" in message


def land_in_zarr(path, fill):
    field = box()
    field["u"] = field.u.where(field.x > 3e5, fill)
    field.to_zarr(path, consolidated=False, zarr_format=3, encoding={"u": {"fill_value": fill, "_FillValue": None}})
    return xr.load_dataset(path, engine="zarr", consolidated=False)


def test_the_remedy_for_a_scalar_like_a_fill_value_leaves_the_wind_its_own(tmp_path):
    ds = land_in_zarr(tmp_path / "a.zarr", -9999.0)
    ds["flag"] = ds.v.dims, np.full(ds.v.shape, -999.0)
    with pytest.raises(tw.BadInput, match="`flag` holds -999") as refusal:
        tw.trace(tw.rk4, ds, scalars=["flag"], **DAY)
    exec(str(refusal.value).partition("if they are good, write ")[2], {"ds": ds})
    assert tw.trace(tw.rk4, ds, scalars=["flag"], **DAY).status.values.tolist() == [MISSING_DATA, REACHED_END]


def test_the_default_fill_value_needs_no_remedy(tmp_path):
    ds = land_in_zarr(tmp_path / "a.zarr", netCDF4.default_fillvals["f4"])
    ds["flag"] = ds.u.dims, ds.u.values
    assert tw.trace(tw.rk4, ds, scalars=["flag"], **DAY).status.values.tolist() == [MISSING_DATA, REACHED_END]


@pytest.mark.parametrize("fill", [-9999999.0, -9.99e8])
def test_a_long_fill_value_in_zarr_is_not_wind_after_a_change(tmp_path, fill):
    opened = land_in_zarr(tmp_path / "a.zarr", fill)
    with pytest.raises(tw.BadInput, match="`u` holds"):
        statuses(opened.where(opened.x >= 0))
