"""A time, a direction, an axis or a level is taken from a declaration, and never by default against a sign."""

from datetime import timedelta

import closed_forms
import numpy as np
import pyproj
import pytest
import tidewright as tw
import xarray as xr
from closed_forms import DAY, EAST, HOURS, NORTH, SPEED, blown_east, box
from test_doubtful_winds import over_hills

bench = closed_forms.bench
START = {"start": "2020-01-03"}


def in_python(data, seed=(10, 20), **keys):
    path = tw.trace(
        "rk4", data, **dict(zip("xyz", seed, strict=False)), runtime="1d", step="1h", progress=False, **keys
    )
    return [path.lon.values.flat[-1], *seed[1:]]


def means(share, hours=24, methods="time: mean"):
    """Labelled at that share of their periods. The wind's mean over the third day is 5 m/s."""
    begins = np.arange(0.0, 168, hours)
    data = box(begins + hours / 2, lon=range(9, 20), lat=range(18, 23), U=lambda d: d.time / 12, V=0)
    data["time"] = "time", begins + share * hours, HOURS | {"calendar": "noleap", "bounds": "time_bnds"}
    data["time_bnds"] = ("time", "nbnd"), np.c_[begins, begins + hours]
    data.U.attrs["cell_methods"] = data.V.attrs["cell_methods"] = methods
    return data


@pytest.mark.parametrize("source", ["CAM", "E3SM Atmosphere Model", "another"])
@pytest.mark.parametrize("share", [0, 0.5, 1])
def test_a_mean_stands_for_the_middle_of_its_period(bench, source, share):
    assert bench.end(means(share).assign_attrs(source=source), **START) == blown_east(5)


@pytest.mark.parametrize("methods", ["area: time: mean", "time: area: mean", "time:mean (interval: 1 hour)"])
def test_so_it_does_under_other_cell_methods(bench, methods):
    assert bench.end(means(1, methods=methods), **START) == blown_east(5)


def test_so_it_does_after_xarray(bench):
    data = xr.load_dataset(bench.save(means(1)), decode_times=xr.coders.CFDatetimeCoder(use_cftime=True))
    dates = data.indexes["time"].to_datetimeindex(unsafe=True, time_unit="ns")
    for field in (
        data.transpose(..., "time"),
        data.where((data.lat > 18) & (data.lon < 19)),
        data.where((data.lat > 18) & (data.lon < 19), drop=True).assign_coords(time=dates),
        data.convert_calendar("standard"),
        data.assign_coords(time=data.time.copy(data=data.time.values - timedelta(days=1))),
    ):
        assert in_python(field, **START) == blown_east(5)


@pytest.mark.parametrize("share", [-1, 0.25, 0.55, 0.95, 2])
def test_a_label_off_the_middle_makes_two_claims(bench, share):
    labels, bounds = bench.refusal("the middle of its bounds is", means(share), **START)
    assert bench.end(means(share), **START, **bounds) == blown_east(5)
    assert bench.end(means(share), **START, **labels) == blown_east(5 - 2 * (share - 0.5))


def test_means_of_means_by_cdo(bench):
    for command in "timselmean,4", "runmean,4":
        _, bounds = bench.refusal("the middle of its bounds is", path := bench.tool(f"cdo -s {command}", means(1, 6)))
        assert bench.end(path, **START, **bounds) == blown_east(5)
    assert bench.end(bench.tool("cdo -s daymean -shifttime,-3hour", means(1, 6)), **START) == blown_east(5)
    bench.refusal("shifttime", bench.tool("cdo -s shifttime,1hour -timselmean,4", means(1, 6)))


@pytest.mark.parametrize("years", [1, 30])
def test_months_and_their_climatologies_keep_a_round_label(bench, years):
    edges = 24.0 * np.array([0, 31, 59, 90])
    data = box(edges[:-1] + 14 * 24, U=lambda d: d.time / 240, V=0)
    data.time.attrs = HOURS | {"calendar": "noleap", "bounds": "time_bnds"}
    data["time_bnds"] = ("time", "nbnd"), np.c_[edges[:-1] - (years - 1) * 365 * 24, edges[1:]]
    data.U.attrs["cell_methods"] = data.V.attrs["cell_methods"] = "time: mean"
    assert bench.end(data, start="2020-01-21") == blown_east(2.05)


@pytest.mark.parametrize(
    ("share", "said"),
    [(0, {"statistic": "Mean"}), (1, {"GRIB_stepType": "avg"}), (1, {"Grib_Statistical_Interval_Type": "Average"})],
)
def test_a_mean_may_be_declared_without_cell_methods(bench, share, said):
    data = means(share)
    data.U.attrs = data.V.attrs = SPEED | said
    assert bench.end(data, **START) == blown_east(5)


@pytest.mark.parametrize("calendar", [{}, {"calendar": "noleap"}])
def test_bounds_that_the_times_do_not_name_keep_their_units_through_xarray(bench, calendar):
    data = means(0)
    data.time.attrs = HOURS | calendar
    assert bench.end(path := bench.save(data), **START) == blown_east(5)
    data = xr.load_dataset(path)
    for field in data, data.isel(time=slice(1, None)), data.where(data.lat > 18):
        assert in_python(field, **START) == blown_east(5)
    assert not data.time_bnds.attrs


@pytest.mark.parametrize("kind", ["avg", "avgua"])
def test_cfgribs_means_have_no_bounds_and_need_the_key(bench, kind):
    data = means(0.5).drop_vars("time_bnds").rename(time="valid_time")
    data.valid_time.attrs = HOURS
    data.U.attrs = data.V.attrs = SPEED | {"GRIB_stepType": kind}
    [key] = bench.refusal("which GRIB dates by an end", data, **START)
    assert bench.end(data, **START, **key) == blown_east(5)
    with pytest.raises(tw.BadInput, match="which GRIB dates by an end"):
        in_python(xr.decode_cf(data), **START)
    assert in_python(xr.decode_cf(data), **START, **key) == blown_east(5)
    assert bench.end(data.isel(valid_time=[2]), **START, steady=True) == blown_east(5)


def test_e3sms_means_need_their_bounds(bench):
    bench.refusal("were dropped", means(1).assign_attrs(source="E3SM Atmosphere Model")[["U", "V"]])


@tw.physics(seen=0.0)
def reads_the_air(p, field, dt):
    p.seen = field.air_temperature(p)


@pytest.mark.parametrize("count", [1, 100])
def test_an_instantaneous_temperature_keeps_its_times_beside_a_mean_wind(bench, count):
    data = means(1)
    data = data.assign({name: data[name].expand_dims(lev=[500.0, 850], axis=1) for name in "UV"})
    data.lev.attrs["units"] = "hPa"
    data["T"] = data.U.dims, (0 * data.U + 200 + data.time).values, {"units": "K"}
    keys = {"runtime": "1d", "step": "1h", "temperature": "T", "progress": False} | START
    path = tw.trace(reads_the_air, bench.save(data), x=np.full(count, 10.0), y=20, z=600, **keys)
    assert path.seen.values[:, -1] == pytest.approx(200 + 71)
    data["PS"] = data.U[:, 0].drop_vars("lev").copy(data=np.full((7, 5, 11), 1e5)).assign_attrs(units="Pa")
    bench.refusal("is a mean", data, (10, 20, 600), temperature="T", surface_pressure="PS", **START)


def rising(name="z", **said):
    return box(levels=(name, [0.0, 100, 1000], {"units": "m"} | said), u=1, v=0, w=1e-3), (10, 20, 500)


@pytest.mark.parametrize(
    ("name", "said"),
    [
        ("z", {}),
        ("zlev", {"description": "depth of the ocean model's levels"}),
        ("height", {"comment": "positive down"}),
        ("height", {"note": "measured below the surface"}),
        ("height", {"sign_convention": "as in the model"}),
        ("z", {"positive": "up", "_CoordinateZisPositive": "down"}),
    ],
)
def test_z_points_no_way_by_default(bench, name, said):
    data, seed = rising(name, **said)
    heights, depths = bench.refusal("if it holds heights", data, seed)
    assert bench.end(data, seed, **heights)[2] == pytest.approx(500 + 1e-3 * DAY)
    assert bench.end(data, seed, **depths, w_positive="up")[2] == pytest.approx(500 - 1e-3 * DAY)


def test_netcdf_javas_direction_is_heard(bench):
    assert bench.end(*rising(_CoordinateZisPositive="down"), w_positive="up")[2] == pytest.approx(500 - 1e-3 * DAY)


def with_omega(name, text):
    data = box(levels=("level", [300.0, 500, 850], {"units": "hPa"}), u=1, v=0, omega=50)
    data.omega.attrs = {"units": "hPa day**-1", name: text}
    return data, (10, 20, 500)


@pytest.mark.parametrize(
    "said",
    [
        ("sign_convention", "positive up"),
        ("direction", "upward"),
        ("note", "omega > 0 for ascent"),
        ("note", "upward is positive, downward is negative"),
        ("history", "multiplied by -1"),
        ("long_name", "minus omega"),
        ("remark", "the sign was changed"),
        ("comment", "values greater than zero mean ascent"),
        ("comment", "reversed so that up is +"),
        ("long_name", "-1 x omega"),
    ],
)
def test_a_word_on_omegas_sign_must_be_seen_to_agree(bench, said):
    up, _ = bench.refusal("a rate of pressure is positive downward", *with_omega(*said))
    assert bench.end(*with_omega(*said), **up)[2] == pytest.approx(450)


@pytest.mark.parametrize(
    "text",
    [
        "Omega (vertical velocity in pressure coordinates, positive downwards)",
        "Since pressure decreases with height, negative values of vertical velocity indicate upward motion.",
        "masked where p > ps",
    ],
)
def test_usual_words_on_omega_do_agree(bench, text):
    assert bench.end(*with_omega("comment", text))[2] == pytest.approx(550)


def test_a_note_against_a_speeds_standard_name(bench):
    data, seed = rising(positive="up")
    data.w.attrs |= {"standard_name": "upward_air_velocity", "note": "positive for sinking"}
    bench.refusal("its note that it is downward", data, seed)
    data = box()
    data.u.attrs["long_name"] = "zonal wind, positive from the west"
    assert bench.end(data) == blown_east(10)
    for text in "zonal wind, positive toward the west", "zonal wind, positive westward":
        data.u.attrs["long_name"] = text
        bench.refusal("blows westward", data)
    data.u.attrs["standard_name"] = "westward_wind"
    assert bench.end(data) == blown_east(-10)


def x_before_y(attribute, x, y):
    data = box(u=lambda d: d.lat / 2, v=0).rename(lon="a", lat="b")
    data.a.attrs, data.b.attrs = {"units": "degrees", attribute: x}, {"units": "degrees", attribute: y}
    return data.transpose("time", "a", "b")


@pytest.mark.parametrize("said", [("cartesian_axis", "X", "Y"), ("_CoordinateAxisType", "Lon", "Lat")])
def test_other_conventions_of_axes_are_heard(bench, said):
    assert bench.end(x_before_y(*said)) == blown_east(10)


@pytest.mark.parametrize("said", [("AXIS", "X", "Y"), ("title", "easting", "northing"), ("name", "Laenge", "Breite")])
def test_order_decides_only_where_nothing_else_tells_axes_apart(bench, said):
    bench.refusal("only their order", x_before_y(*said))
    assert bench.end(x_before_y(*said), units={"a": "degrees_east", "b": "degrees_north"}) == blown_east(10)


@pytest.mark.parametrize("is_named_true", [False, True])
@pytest.mark.parametrize("holder", ["file", "u", "scalar"])
@pytest.mark.parametrize(
    "said",
    [
        {"grid_mapping_name": "rotated_latitude_longitude"},
        {"pollat": 40.0, "pollon": -170.0},
        {"proj4": "+proj=ob_tran +o_proj=longlat +o_lat_p=40 +lon_0=10"},
    ],
)
def test_a_pole_is_heard_wherever_it_is_given(bench, said, holder, is_named_true):
    data = box().assign(scalar=0)
    if not is_named_true:
        data = data.rename(lon="x", lat="y")
        data.x.attrs = data.y.attrs = {"units": "degrees"}
    (data if holder == "file" else data[holder]).attrs |= said
    bench.refusal("rotated", data)
    if holder == "file":
        assert bench.end(data, projection="ignore") == blown_east(10)


def on_labelled_levels(units, labels, share, **said):
    """West of 40 degrees, the levels lie at that share of their labels."""
    data = box(levels=("lev", labels, {"units": units}), u=10, v=0, P=lambda d: d.lev * xr.where(d.lon < 40, share, 1))
    data.P.attrs = {"units": units} | said
    return data, (10, 20, 600)


@pytest.mark.parametrize(
    ("units", "labels", "share"), [("hPa", [300.0, 500, 850, 990], 0.7), ("m", [100.0, 1000, 3000], 1.5)]
)
def test_labels_are_held_against_any_array_that_is_like_them(bench, units, labels, share):
    data, seed = on_labelled_levels(units, labels, share)
    *_, key = bench.refusal("follow the ground", data, seed)
    bench.refusal("follow the ground", [data[["u", "v"]], data[["P"]]], seed)
    on_other_levels = data[["P"]].assign_coords(lev=data.lev.copy(data=data.lev.values + 1))
    assert bench.end([data[["u", "v"]], on_other_levels], seed) == blown_east(10, seed)
    with pytest.raises(tw.BadInput, match="follow the ground"):
        in_python(xr.decode_cf(data), seed)
    assert bench.end(data, seed, **key) == blown_east(10, seed)
    assert bench.end(*on_labelled_levels(units, labels, 1)) == blown_east(10, seed)
    data.P.values[:] = 20  # such as a layer's thickness
    assert bench.end(data, seed) == blown_east(10, seed)


@pytest.mark.parametrize("said", [{"units": "m", "long_name": "surface height"}, {"units": "m2 s-2"}, {}])
def test_any_field_of_heights_may_be_the_ground(bench, said):
    data, seed = over_hills("zsurf"), (10, 0, 500)
    data["zsurf"] = data.zsurf.dims, 10 * data.zsurf.values, said
    [key] = bench.refusal('may slope by "zsurf"', data, seed)
    bench.refusal('may slope by "zsurf"', [data.drop_vars("zsurf"), data[["zsurf"]]], seed)
    assert bench.end(data, seed, **key) == blown_east(10, (10, 0, 1364))
    assert bench.end(data.assign(orog=0 * data.zsurf), seed) == blown_east(10, (10, 0, 1364))
    data.zsurf.attrs["standard_name"] = "atmosphere_boundary_layer_thickness"
    assert bench.end(data, seed) == blown_east(10, (10, 0, 1364))


@pytest.mark.parametrize(
    ("said", "may_slope"),
    [
        ({"units": "m", "standard_name": "ground_level"}, True),
        ({"units": "m", "standard_name": "model_dem"}, True),
        ({"units": "masl"}, True),
        ({"units": "-", "long_name": "Surface height"}, True),
        ({"units": "K", "long_name": "Ground temperature"}, False),
        ({"standard_name": "soil_type"}, False),
        ({"units": "m", "standard_name": "surface_roughness_length"}, False),
    ],
)
def test_a_ground_needs_no_proper_name_or_units(bench, said, may_slope):
    data, seed = over_hills("zs"), (10, 0, 500)
    data.zs.attrs = said
    [key] = bench.refusal('may slope by "zs"', data, seed) if may_slope else [{}]
    assert bench.end(data, seed, **key) == blown_east(10, (10, 0, 1364))


def test_on_trust_a_mean_without_bounds_is_labelled_by_its_middle(bench):
    by_ends = means(1)
    sound = by_ends.assign(time_bnds=by_ends.time_bnds + 12)  # other periods, with the labels at their middles
    xr.testing.assert_identical(by_ends[["U", "V"]], sound[["U", "V"]])
    assert bench.end(sound[["U", "V"]], **START) == bench.end(sound, **START) == blown_east(4)
    assert bench.end(by_ends, **START) == blown_east(5)


@pytest.mark.parametrize("earth", ["+ellps=GRS80", "+R=6371229"])
def test_a_map_that_proj_does_not_know_keeps_its_figure(bench, earth):
    laea = pyproj.Proj(f"+proj=laea +lat_0=52 +lon_0=10 {earth}")
    x, y = (middle + np.arange(-1e6, 1e6, 2e4) for middle in laea(45, 30))
    lon, lat = laea(*np.meshgrid(x, y), inverse=True)

    def along(mapping):
        data = xr.Dataset({"crs": ((), 0, mapping)}, {"time": ("time", [0.0, 24], HOURS)})
        data = data.assign_coords(x=("x", x, {"units": "m"}), y=("y", y, {"units": "m"}))
        data = data.assign_coords(lon=(("y", "x"), lon, EAST), lat=(("y", "x"), lat, NORTH))
        for name, way, wind in ("u", "x", 10), ("v", "y", 0):
            said = SPEED | {"standard_name": way + "_wind", "grid_mapping": "crs"}
            data[name] = ("time", "y", "x"), [wind + 0 * lon] * 2, said
        return data, (45, 30)

    known = laea.crs.to_cf()
    wkt = known.pop("crs_wkt").replace("Lambert Azimuthal Equal Area", "New").replace("9820", "1").replace("1027", "1")
    for mapping in {"crs_wkt": wkt}, known | {"grid_mapping_name": "new"}:
        assert bench.end(*along(mapping)) == bench.end(*along(known))
    bench.refusal("figure of the Earth is not known", *along({"proj4": "+proj=new"}))


def test_units_that_repeat_their_symbol(bench):
    data = box(levels=("level", [300, 500, 850], {"units": "Hectopascal(hPa)"}), u=0, v=0, w=0.1)
    data.w.attrs["units"] = "Pa s**-1"
    assert bench.end(data, (10, 20, 500))[2] == pytest.approx(500 + 0.001 * DAY)


def test_omega_on_one_level_is_told_the_line_that_leaves_it_out(bench):
    data = box(levels=("level", [300, 500, 850], {"units": "hPa"}))
    omega = box(levels=("level", [850], {"units": "hPa"}), w=0.1)
    omega.w.attrs["units"] = "Pa/s"
    [key] = bench.refusal("single level", [data, omega], (10, 20, 500))
    assert bench.end([data, omega], (10, 20, 500), **key) == blown_east(10, (10, 20, 500))


@pytest.mark.parametrize("hours_of_files", [([0], [12], [24]), ([0, 12], [24])])
def test_a_dated_constant_beside_a_file_for_each_time(bench, hours_of_files):
    files = [box(hours, u=lambda d: d.time / 2, v=0) for hours in hours_of_files] + [box([-100_000], lsm=1)]
    [key] = bench.refusal("only the snapshot at", files, scalars=["lsm"])
    assert bench.end(files, scalars=["lsm"], **key) == blown_east(6)
