"""No sign ends an inquiry: where another goes against it, the job is refused, and the remedy gives the right answer."""

import closed_forms
import eccodes
import numpy as np
import pytest
import ring_files
import tomli_w
import xarray as xr
from closed_forms import DAY, EAST, HOURS, LAMBERT, NORTH, ON_MAP, blown_east, box, on_map, wrf
from harness import tidewright

bench = closed_forms.bench


def test_starts_of_forecasts_that_cdo_calls_times(bench):
    data = box(hours=(0, 24, 48, 72), u=lambda d: 2 * (d.time / 24 + 1), v=0)
    data.time.attrs |= {"standard_name": "forecast_reference_time", "long_name": "initial time of forecast"}
    data.coords["step"] = (), 24.0, {"standard_name": "forecast_period", "units": "hours"}
    data.coords["valid_time"] = "time", data.time.values + 24, HOURS | {"standard_name": "time"}
    data.u.attrs["GRIB_dataType"] = data.v.attrs["GRIB_dataType"] = "fc"
    cut = bench.tool("cdo sellonlatbox,0,40,0,40", data)
    [key] = bench.refusal("is called its start.*`cdo shifttime`", cut, start="2020-01-02")
    assert bench.end(bench.tool("cdo shifttime,24hour", cut), start="2020-01-02", **key) == blown_east(3)


def test_wrfs_written_dates_against_its_minutes(bench):
    def joined(begun):
        return xr.concat([wrf((0, 360, 720)), wrf((1080, 1440), begun)], "Time", combine_attrs="override")

    seed = (*ON_MAP, 1000)
    [key] = bench.refusal('"Times" has 2020-01-02_18:00:00', joined("2020-01-02"), seed)
    assert bench.end(joined("2020-01-02"), seed, **key) == bench.end(joined("2020-01-01"), seed) == blown_east(3, seed)


def test_every_other_mean_is_lost(bench):
    def day(number):
        data = box(hours=[24 * number + 12], u=10 if number % 2 else 2, v=0)
        data.time.attrs["bounds"], data.u.attrs["cell_methods"] = "time_bnds", "time: mean"
        return data.assign(time_bnds=(("time", "nv"), [[24.0 * number, 24 * number + 24]]))

    days = [bench.save(day(number)) for number in range(7)]
    [key] = bench.refusal("by the bounds of a mean", days[::2])
    assert bench.end(days) == blown_east(6)
    assert bench.end(days[::2], **key) == blown_east(2)


def dated(first, **said):
    """The wind gains 1 m/s a day."""
    data = box(hours=range(40), lat=range(15, 25), u=lambda d: d.time, v=0)
    return data.assign(time=("time", first + np.arange(40.0), said))


def test_gfdls_calendar_type(bench):
    said = {"units": "days since 1950-01-01", "calendar_type": "NOLEAP"}
    assert bench.end(dated(365 * 70, **said), start="2020-01-01") == blown_east(0.5)
    _, key = bench.refusal("two calendars", both := dated(365 * 70, calendar="standard", **said))
    assert bench.end(both, start="2020-01-01", **key) == blown_east(0.5)


@pytest.mark.parametrize(
    ("first", "said"),
    [
        (737424, {"units": "days since 0001-01-01", "calendar": "gregorian_proleptic"}),
        (737790, {"units": "days since 0000-01-01"}),
    ],
)
def test_the_right_calendar_is_among_those_offered(bench, first, said):
    bench.refusal('calendar.*"proleptic_gregorian"', dated(first, **said))
    assert bench.end(dated(first, **said), start="2020-01-01", calendar="proleptic_gregorian") == blown_east(0.5)


@pytest.mark.parametrize(
    "said", [{"description": "10m earth rotated u,v"}, {"long_name": "Eastward wind"}, {"comment": "Earth-relative"}]
)
def test_wrfs_winds_that_say_that_they_were_turned(bench, said):
    data, wind = wrf(), ["U10", "V10"]
    data.U10[:], data.V10[:] = 3, 0
    data.U10.attrs |= said
    key, _ = bench.refusal(f"its {next(iter(said))} goes against the convention of WRF", data, ON_MAP, wind=wind)
    assert bench.end(data, ON_MAP, wind=wind, **key) == blown_east(3, ON_MAP)


def test_eastward_winds_that_say_that_they_were_not(bench):
    data = on_map(along_grid=True)
    data.u.attrs |= {"standard_name": "eastward_wind", "long_name": "grid-relative u"}
    data.v.attrs["standard_name"] = "northward_wind"
    _, key = bench.refusal("long_name goes against its standard_name", data, ON_MAP)
    assert bench.end(data, ON_MAP, **key) == blown_east(3, ON_MAP)


def test_winds_along_a_map_that_were_interpolated_off_it(bench):
    lon = xr.DataArray(np.arange(-126, -118, 0.25), dims="lon", attrs=EAST)
    lat = xr.DataArray(np.arange(43.5, 46.5, 0.25), dims="lat", attrs=NORTH)
    x, y = (xr.DataArray(each, {"lat": lat, "lon": lon}) for each in LAMBERT(*np.meshgrid(lon, lat)))
    unturned, turned = (on_map(along).interp(x=x, y=y).drop_vars(["x", "y"]) for along in (True, False))
    [key] = bench.refusal('which "crs" shows it to have left.*turn the winds', unturned, ON_MAP)
    assert bench.end(turned, ON_MAP, **key) == bench.end(turned, ON_MAP) == blown_east(3, ON_MAP)


@pytest.mark.parametrize(
    ("name", "text"), [("u", "eastward sea water velocity"), ("z", "distance below the sea surface")]
)
def test_a_bare_z_that_is_described_as_the_seas(bench, name, text):
    data, seed = box(levels=("z", [0.0, 100, 1000], {"units": "m"}), u=1, v=0, w=1e-3), (10, 20, 500)
    data[name].attrs["long_name"] = text
    _, depths = bench.refusal("does not say which way it runs", data, seed)
    upward, _ = bench.refusal("may be upward or downward", data, seed, **depths)
    assert bench.end(data, seed, **depths, **upward)[2] == pytest.approx(500 - 1e-3 * DAY)


@pytest.mark.parametrize("attribute", ["comment", "description"])
def test_omega_that_is_said_to_be_positive_upward(bench, attribute):
    data, seed = box(levels=("level", [300.0, 500, 850], {"units": "hPa"}), u=1, v=0, w=0.1), (10, 20, 500)
    data.w.attrs = {"units": "Pa s-1", attribute: "vertical velocity, positive upward"}
    key, _ = bench.refusal("said to be positive upward", data, seed)
    assert bench.end(data, seed, **key)[2] == pytest.approx(500 - 0.001 * DAY)
    data.w.attrs[attribute] = "positive downward, negative upward"
    assert bench.end(data, seed)[2] == pytest.approx(500 + 0.001 * DAY)


def test_longitudes_and_latitudes_are_not_swapped(bench):
    data = box(u=lambda d: d.lat / 2, v=0)
    data.lon.attrs, data.lat.attrs = NORTH, EAST
    bench.refusal('lon = "degrees_east", lat = "degrees_north"', data)
    assert bench.end(data, units={"lon": "degrees_east", "lat": "degrees_north"}) == blown_east(10)
    data.lon.attrs, data.lat.attrs = ({"units": "degrees", "long_name": name} for name in ("longitude", "latitude"))
    data = data.transpose("time", "lon", "lat")
    assert bench.end(data.rename(lon="xlon", lat="xlat")) == blown_east(10)
    bench.refusal('by its long_name.*p = "degrees_east", q = "degrees_north"', data := data.rename(lon="p", lat="q"))
    assert bench.end(data, units={"p": "degrees_east", "q": "degrees_north"}) == blown_east(10)


def test_axes_in_degrees_are_found_beside_counts_and_under_other_names(bench):
    data = (
        box(u=lambda d: d.lat / 2, v=0, lat=range(-10, 41)).rename_dims(lon="x", lat="y").drop_indexes(["lon", "lat"])
    )
    assert bench.end(data.assign_coords(x=range(61), y=range(51))) == blown_east(10)
    assert bench.end(data.reset_coords(["lon", "lat"])) == blown_east(10)


def test_cams_means_stand_for_the_middles_of_their_periods(bench):
    data = box(hours=range(24, 121, 24), U=lambda d: (d.time - 12) / 10, V=0).assign_attrs(source="CAM")
    data["time_bnds"] = ("time", "nbnd"), np.c_[data.time - 24, data.time]
    data.time.attrs["bounds"] = "time_bnds"
    data.U.attrs["cell_methods"] = data.V.attrs["cell_methods"] = "time: mean"
    assert bench.end(data, start="2020-01-02") == blown_east(3.6)
    assert bench.end(data, start="2020-01-02", time_coordinate="time") == blown_east(2.4)


def test_hours_that_were_rounded_to_days_of_32_bits(bench):
    data = box(hours=range(26))
    data["time"] = "time", np.float32(400 + np.arange(1, 27) / 24), {"units": "days since 1970-01-01"}
    assert float(bench.run(data, (10, 20), 0).stdout.split()[1].split(",")[1]) == 400 * DAY + 3600


def test_a_files_healpix_order_against_its_mappings(bench):
    bench.refusal(
        "disagree on the order", ring_files.healpix(4, "ring").assign_attrs(healpix_order="nested"), (10, 20, 500)
    )


def test_going_on_does_not_change_to_a_wind_of_another_height_unasked(tmp_path):
    with (tmp_path / "air.grib").open("wb") as file:
        for step, level, name in ((step, level, name) for step in (0, 48) for level in (10, 300) for name in "uv"):
            message = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
            ring_files.set_keys(message, dataDate=20200101, dataTime=0, step=step, shortName=name)
            ring_files.set_keys(message, typeOfLevel="heightAboveGround", level=level)
            eccodes.codes_set_values(
                message, np.full(eccodes.codes_get(message, "numberOfPoints"), level / 10 * (name == "u"))
            )
            eccodes.codes_write(message, file)

    def day(number, particles, expect=0, **field):
        job = {"field": {"files": ["air.grib"]} | field, "particles": particles, "physics": {"name": "rk4"}}
        job["time"] = {"start": f"2020-01-0{number}T00:00:00Z", "runtime": "1d", "step": "1h"}
        (tmp_path / "job.toml").write_text(tomli_w.dumps(job))
        return tidewright("reference", tmp_path / "job.toml", "-o", tmp_path / f"{number}.nc", expect=expect).stderr

    (tmp_path / "seeds.csv").write_text("x,y,z\n10,20,10\n")
    day(1, {"file": "seeds.csv"}, wind=["10u", "10v"])
    assert '"10u" is nearer' in day(2, {"from": "1.nc"}, expect=2)
    day(2, {"from": "1.nc"}, wind=["10u", "10v"])
    last = xr.load_dataset(tmp_path / "2.nc").isel(trajectory=0, obs=-1)
    assert [float(last.lon), float(last.lat)] == blown_east(2)
