"""NetCDF as centres ship it. Each test writes one quirk, and compares `reference` with a numpy tracer."""

from dataclasses import replace

import netCDF4
import numpy as np
import pytest
from harness import shared_path
from wind_files import (
    STORM,
    Winds,
    assert_agree,
    check,
    edit,
    expected,
    flat_winds,
    globe_winds,
    sample,
    traced,
    write,
    write_job,
)

SCALAR_PHYSICS = """
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Probe {
  struct State {};
  explicit Probe(const tw::Parameters&) {}
  void seed(tw::Particle<State>&, tw::Random&) const {}
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const { tw::rk4(p, field, dt); }
  void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
    out.position(p);
    out("heat", double(field.scalar("heat", p.position, p.time)));
    out("ground", double(field.scalar("ground", p.position, p.time)));
    out("raw", double(field.at("heat", 3, 1, 0, 4)));
  }
};
TIDEWRIGHT_PHYSICS(Probe)
"""


@pytest.mark.parametrize(
    "format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA", "NETCDF4_CLASSIC", "NETCDF4"]
)
def test_formats_with_uneven_axes_and_times(tmp_path, format):
    write(tmp_path / "a.nc", winds := flat_winds(), format=format)
    check(tmp_path, winds)


@pytest.mark.parametrize("chunk", [(1, 1, 8, 10), (1, 5, 8, 10), (3, 2, 3, 4)])
@pytest.mark.parametrize("zlib", [False, True])
def test_chunks(tmp_path, chunk, zlib):
    write(tmp_path / "a.nc", winds := flat_winds(), chunksizes=chunk, zlib=zlib, flip=["y"])
    check(tmp_path, winds)


def test_big_endian_doubles(tmp_path):
    winds = flat_winds()
    write(
        tmp_path / "a.nc",
        winds.with_values(**{n: v.astype(">f8") for n, v in winds.values.items()}),
        endian="big",
    )
    check(tmp_path, winds)


def test_files_are_ordered_by_the_times_inside(tmp_path):
    winds = flat_winds()
    for name, records in {"a": [3], "b": [4, 0], "c": [2, 1]}.items():
        write(tmp_path / f"{name}.nc", winds, records=records)
    with edit(tmp_path / "a.nc") as file:
        file["time"].units = "days since 1900-1-1 00:00:0.0"
        file["time"][:] = (winds.epoch_s() + 7 * 3600) / 86400 + 25567
    check(tmp_path, winds)


def test_a_file_for_each_variable_split_at_different_times(tmp_path):
    winds = flat_winds()
    for split, name in enumerate("uvw", 1):
        write(tmp_path / f"{name}_early.nc", winds, variables=[name], records=slice(split))
        write(tmp_path / f"{name}_late.nc", winds, variables=[name], records=slice(split, None))
    check(tmp_path, winds)


def test_a_file_for_each_time_with_no_time_dimension(tmp_path):
    winds = flat_winds()
    space = list(winds.axes)[1:]
    for record, seconds in enumerate(winds.axes["time"]):
        with netCDF4.Dataset(tmp_path / f"{record}.nc", "w") as file:
            for name in space:
                file.createDimension(name, len(winds.axes[name]))
                file.createVariable(name, "f4", (name,)).units = "m"
                file[name][:] = winds.axes[name]
            for name, meaning, value in (
                ("time", "forecast_reference_time", 0),
                ("valid_time", "time", seconds),
            ):
                file.createVariable(name, "i8").setncatts(
                    {"units": f"seconds since {winds.epoch}", "standard_name": meaning}
                )
                file[name].assignValue(value)
            for name, values in winds.values.items():
                file.createVariable(name, "f4", space).setncatts(
                    {"units": "m/s", "coordinates": "time valid_time"}
                )
                file[name][:] = values[record]
    check(tmp_path, winds)


def test_packed_shorts_whose_scale_differs_by_file(tmp_path):
    winds = flat_winds()
    for record in range(5):
        packing = {
            n: ((-1) ** record * v.max() / (9000 + 999 * record), v.mean()) for n, v in winds.values.items()
        }
        packed = {n: np.round((winds.values[n] - b) / a).astype("i2") for n, (a, b) in packing.items()}
        with edit(write(tmp_path / f"{record}.nc", winds.with_values(**packed), records=[record])) as file:
            for name, (scale, offset) in packing.items():
                file[name].setncatts({"scale_factor": float(scale), "add_offset": float(offset)})
                winds.values[name][record] = packed[name][record] * float(scale) + float(offset)
    check(tmp_path, winds)


def test_unsigned_bytes_in_a_classic_file(tmp_path):
    winds = flat_winds()
    packed = np.round((winds.values["u"] + 3) * 32).astype("u1")
    path = write(tmp_path / "a.nc", winds.with_values(u=packed.view("i1")), format="NETCDF3_CLASSIC")
    with edit(path) as file:
        file["u"].setncatts({"_Unsigned": "true", "scale_factor": 1 / 32, "add_offset": -3.0})
    check(tmp_path, winds.with_values(u=packed / 32 - 3))


@pytest.mark.parametrize("flip", [["x"], ["y"], ["height"], ["x", "y", "height"]])
def test_descending_axes(tmp_path, flip):
    write(tmp_path / "a.nc", winds := flat_winds(), flip=flip)
    check(tmp_path, winds)


@pytest.mark.parametrize("order", [["time", "x", "y", "height"], ["y", "height", "x", "time"]])
def test_any_order_of_dimensions(tmp_path, order):
    write(tmp_path / "a.nc", winds := flat_winds(), order=order, flip=["y"])
    check(tmp_path, winds)


@pytest.mark.parametrize(
    "calendar", ["standard", "proleptic_gregorian", "noleap", "365_day", "360_day", "julian"]
)
def test_calendars_across_the_end_of_february(tmp_path, calendar):
    winds = flat_winds(hours=(0, 22, 26, 46, 51, 80), calendar=calendar)
    with edit(write(tmp_path / "a.nc", winds)) as file:
        dates = netCDF4.num2date(file["time"][:], file["time"].units, calendar)
        file["time"].units = "days since 1850-01-01 06:00"
        file["time"][:] = netCDF4.date2num(dates, file["time"].units, calendar)
    check(tmp_path, winds, 45, 53)


def test_times_in_nanoseconds(tmp_path):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file["time"].units = f"nano{file['time'].units}"
        file["time"][:] = 1e9 * file["time"][:]
    check(tmp_path, winds)


def test_backward_through_chunks_of_several_times(tmp_path):
    write(tmp_path / "a.nc", winds := flat_winds(), chunksizes=(2, 5, 4, 5), zlib=True)
    check(tmp_path, winds, 8, 0)


def test_units_are_converted_even_if_they_differ_by_file(tmp_path):
    winds = flat_winds()
    write(tmp_path / "a.nc", winds, records=slice(2))
    with edit(write(tmp_path / "b.nc", winds, records=slice(2, None))) as file:
        for name, units, factor in ("u", "cm s**-1", 100), ("v", "km/h", 3.6), ("w", "meters per day", 86400):
            file[name].units = units
            file[name][:] *= factor
    check(tmp_path, winds)


def test_axes_in_kilometres_and_an_upward_wind_against_depth(tmp_path):
    winds = flat_winds()
    with edit(write(tmp_path / "a.nc", winds)) as file:
        for name in "xy":
            file[name].units = "km"
            file[name][:] /= 1000
        file["height"].positive = "down"
        file["w"].standard_name = "upward_sea_water_velocity"
    rows = traced(write_job(tmp_path, replace(winds, seeds=winds.seeds / [1000, 1000, 1])))
    assert_agree(rows * [1, 1, 1000, 1000, 1], expected(winds.with_values(w=-winds.values["w"])), winds)


def test_the_job_file_supplies_units_and_calendar(tmp_path):
    winds = flat_winds(calendar="noleap")
    with edit(write(tmp_path / "a.nc", winds)) as file:
        for name in ("u", "x", "time"):
            file[name].delncattr("units")
        file["time"].calendar = "none"
    check(tmp_path, winds, calendar="noleap", units={"u": "m/s", "x": "m", "time": "s since 2020-02-28"})


@pytest.mark.parametrize(
    ("stored", "attributes"),
    [
        (-9e33, {"_FillValue": np.float32(-9e33)}),
        (-99.9, {"missing_value": np.array([-1e20, -99.9])}),
        (1e3, {"valid_range": np.array([-200, 200], "f4")}),
        (netCDF4.default_fillvals["f4"], {}),
        (np.nan, {}),
        (np.inf, {}),
    ],
)
def test_a_particle_ends_before_the_step_that_samples_a_fill_value(tmp_path, stored, attributes):
    winds = flat_winds()
    path = write(tmp_path / "a.nc", winds, fill_value=attributes.get("_FillValue"))
    with edit(path) as file:
        file["v"].setncatts({name: value for name, value in attributes.items() if name != "_FillValue"})
        file["v"][:, :, :, 6] = stored
    winds.values["v"][..., 6] = np.nan
    assert len(check(tmp_path, winds)) < 9 * len(winds.seeds) - 20


def test_fill_values_are_found_before_unpacking(tmp_path):
    winds = flat_winds()
    packed = np.round(winds.values["u"] * 1024).astype("i2")
    packed[..., 6] = -32000
    with edit(write(tmp_path / "a.nc", winds.with_values(u=packed))) as file:
        file["u"].setncatts({"scale_factor": 1 / 1024, "missing_value": np.int16(-32000)})
    check(tmp_path, winds.with_values(u=np.where(packed == -32000, np.nan, packed / 1024)))


def test_a_single_level(tmp_path):
    winds = flat_winds()
    winds.axes["height"] = np.array([10.0])
    winds.values = {name: winds.values[name][:, :1] for name in "uv"}
    winds.seeds[:, 2] = 10
    write(tmp_path / "a.nc", winds)
    check(tmp_path, winds)


def test_scalars_beside_the_wind_and_raw_values_in_the_files_order(tmp_path):
    winds = flat_winds().with_values(heat=flat_winds(2).values["u"])
    winds.units["heat"] = "K"
    ground = flat_winds(3).values["u"][:, :1]
    with edit(write(tmp_path / "a.nc", winds, flip=["y", "height"])) as file:
        file.createVariable("ground", "f4", ("time", "y", "x"))[:] = ground[:, 0, ::-1]
        raw = file["heat"][4, 0, 1, 3]
    winds = winds.with_values(ground=np.repeat(ground, 5, 1))
    rows = traced(write_job(tmp_path, winds, 0, 3, SCALAR_PHYSICS, scalars=["heat", "ground"]))
    assert_agree(rows, expected(winds, 0, 3), winds)
    for column, name in (5, "heat"), (6, "ground"):
        truth = [sample(winds, name, row[2:5], row[1] - winds.epoch_s()) for row in rows]
        np.testing.assert_allclose(rows[:, column], truth, atol=1e-4)
    assert (rows[:, 7] == raw).all()


def test_a_pattern_for_each_member(tmp_path):
    members = [replace(flat_winds(seed), seeds=flat_winds().seeds) for seed in (1, 2)]
    write(tmp_path / "first.nc", members[0])
    for record in range(5):
        write(tmp_path / f"second_{record}.nc", members[1], records=[record], zlib=True)
    rows = traced(write_job(tmp_path, members[0], files=["first.nc", "second_*.nc"]))
    truth = [expected(members[0]), expected(members[1]) + [len(members[0].seeds), 0, 0, 0, 0]]
    assert_agree(rows, np.concatenate(truth), members[0])


@pytest.mark.parametrize("west", [0, -180, 5])
@pytest.mark.parametrize("repeat_end", [False, True])
@pytest.mark.parametrize("flip", [["lat"], ["lon", "level"]])
def test_a_global_grid_is_closed_at_its_seam_and_at_the_date_line(tmp_path, west, repeat_end, flip):
    winds = globe_winds(west=west)
    winds.seeds[:20, 0] = np.repeat([179.5, (west + 179.5) % 360 - 180], 10)
    stored = winds.with_values(w=winds.values["w"] * 100)
    stored.units = winds.units | {"w": "Pa s-1"}
    if repeat_end:
        stored.axes = winds.axes | {"lon": west + 10 * np.arange(37)}
        stored.values = {n: np.concatenate([v, v[..., :1]], 3) for n, v in stored.values.items()}
    write(tmp_path / "a.nc", stored, flip=flip)
    check(tmp_path, winds)


def test_a_region_across_the_date_line_on_a_smaller_planet(tmp_path):
    winds = globe_winds(west=120, columns=14, region=((170, 180), (-40, 40), (300, 900)))
    with edit(write(tmp_path / "a.nc", winds)) as file:
        file["lon"][:] = (file["lon"][:] + 180) % 360 - 180
    rows = check(tmp_path, replace(winds, radius=3.4e6), radius=3.4e6)
    assert (rows[:, 2] < 0).any()


def test_era5_agrees_with_mptrac_within_5_cm():
    folder = shared_path("data/era5_utm32")
    rows, theirs = (
        traced(folder / "job.toml", "--set", "field.projection=ignore"),
        np.loadtxt(folder / "mptrac_rk4.csv", delimiter=",", skiprows=1),
    )
    np.testing.assert_array_equal(rows[:, :2] - [0, rows[0, 1]], theirs[:, :2])
    assert np.hypot(*(rows[:, 2:4] - theirs[:, 2:4]).T).max() < 0.05
    assert np.abs(rows[:, 4] - theirs[:, 4]).max() < 0.01


@pytest.mark.skipif(not STORM.exists(), reason="libncarg-data is not installed")
def test_storm_winds_with_no_units_and_a_missing_slice(tmp_path):
    with netCDF4.Dataset(STORM / "Ustorm.cdf") as u, netCDF4.Dataset(STORM / "Vstorm.cdf") as v:
        axes = {"timestep": 3600 * u["timestep"][:], "z": [0], "lat": u["lat"][:], "lon": u["lon"][:]}
        values = {"u": u["u"][:].filled(np.nan)[:, None], "v": v["v"][:].filled(np.nan)[:, None]}
    seeds = np.random.default_rng(1).uniform([-110, 35, 0], [-90, 45, 0], (20, 3))
    axes = {name: np.array(points, float) for name, points in axes.items()}
    winds = Winds(axes, {}, values, radius=6_371_229, epoch="1996-01-05", seeds=seeds)
    units = {"u": "m/s", "v": "m/s", "lat": "degrees_north", "lon": "degrees_east"}
    units["timestep"] = "hours since 1996-01-05"
    rows = check(tmp_path, winds, 90, 110, files=[f"{STORM}/[UV]storm.cdf"], units=units)
    assert rows[:, 1].max() == winds.epoch_s() + 96 * 3600  # there is no v at hour 102
