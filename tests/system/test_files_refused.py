"""Bad wind files are refused before any tracing, with the file, the variable and the remedy."""

import os

import numpy as np
import pytest
from harness import tidewright
from wind_files import STORM, edit, flat_winds, globe_winds, write, write_job


def refused(job, *words):
    done = tidewright("reference", job, expect=2)
    assert done.stdout == ""
    assert len(done.stderr.splitlines()) == 1, done.stderr
    for word in words:
        assert word in done.stderr


def test_a_missing_variable(tmp_path):
    write(tmp_path / "a.nc", winds := flat_winds())
    refused(write_job(tmp_path, winds, scalars=["heat"]), "a.nc", '"heat"', "u, v, w")


def test_a_variable_missing_from_one_file(tmp_path):
    write(tmp_path / "a.nc", winds := flat_winds(), records=slice(3))
    write(tmp_path / "b.nc", winds, records=slice(3, None), variables="uv")
    refused(write_job(tmp_path, winds), "b.nc", '"w"', "2020-02-28T07:00:00Z", "add the missing file")


def test_a_missing_member(tmp_path):
    write(tmp_path / "a.nc", winds := flat_winds())
    refused(write_job(tmp_path, winds, files=["a.nc", "m01/*.nc"]), "m01/*.nc", "member 1", "[field] files")


@pytest.mark.parametrize("files", [["a.nc", "b.nc"], ["b.nc", "a.nc"]])
def test_a_member_that_lacks_a_snapshot(tmp_path, files):
    write(tmp_path / "a.nc", winds := flat_winds())
    write(tmp_path / "b.nc", winds, records=[0, 1, 3, 4])
    refused(write_job(tmp_path, winds, files=files), 'b.nc: variable "u" has no snapshot at 2020-02-28T03:00')


def test_a_snapshot_in_two_files(tmp_path):
    write(tmp_path / "a.nc", winds := flat_winds(), records=slice(3))
    write(tmp_path / "b.nc", winds, records=slice(2, None))
    refused(write_job(tmp_path, winds), "a.nc", "b.nc", "T03:00", "remove one")


@pytest.mark.parametrize(("start_h", "end_h", "key"), [(0, 9, "end"), (-1, 8, "start"), (8, -1, "end")])
def test_a_run_longer_than_the_data(tmp_path, start_h, end_h, key):
    write(tmp_path / "a.nc", winds := flat_winds())
    refused(write_job(tmp_path, winds, start_h, end_h), "a.nc", f"[time] {key}", "T08:00", "shorten the run")


def test_a_day_that_the_calendar_lacks(tmp_path):
    write(tmp_path / "a.nc", flat_winds(hours=(0, 48), calendar="noleap"))
    refused(write_job(tmp_path, flat_winds(), 0, 24), "a.nc", "noleap", "2020-02-29")


def test_calendars_that_disagree(tmp_path):
    write(tmp_path / "a.nc", winds := flat_winds(), records=[0])
    write(tmp_path / "b.nc", flat_winds(calendar="360_day"), records=[4])
    refused(write_job(tmp_path, winds), "a.nc", "b.nc", "360_day", "[field] calendar")


def test_grids_that_disagree(tmp_path):
    write(tmp_path / "a.nc", winds := flat_winds(), records=slice(3))
    with edit(write(tmp_path / "b.nc", winds, records=slice(3, None))) as file:
        file["y"][3] += 100
    refused(write_job(tmp_path, winds), "a.nc", "b.nc", '"y"', "grids disagree", "regrid")


def test_an_axis_out_of_order(tmp_path):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file["height"][2] = 2000
    refused(write_job(tmp_path, winds), "a.nc", '"height"', "sort")


@pytest.mark.parametrize("name", ["v", "x", "height", "time"])
def test_missing_units(tmp_path, name):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file[name].delncattr("units")
    refused(write_job(tmp_path, winds), "a.nc", f'{name} = "', "[field.units]")


@pytest.mark.parametrize(("name", "units"), [("w", "m/s"), ("u", "K"), ("time", "months since 2020-01-01")])
def test_units_that_cannot_be_converted(tmp_path, name, units):
    with edit(write(tmp_path / "a.nc", winds := globe_winds())) as file:
        file[name].units = units
    refused(write_job(tmp_path, winds), "a.nc", f'"{name}"', units, "[field.units]")


@pytest.mark.skipif(not STORM.exists(), reason="libncarg-data is not installed")
def test_storm_winds_as_they_come(tmp_path):
    job = write_job(tmp_path, globe_winds(), files=[f"{STORM}/[UV]storm.cdf"], wind=["u", "v"])
    refused(job, "Ustorm.cdf", '"u"', "timestep = ", "lat = ", "lon = ", "[field.units]")


@pytest.mark.parametrize(
    "format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA", "NETCDF4"]
)
@pytest.mark.parametrize("layout", ["records", "fixed", "records, then a fixed variable"])
def test_a_file_that_lacks_its_last_byte(tmp_path, format, layout):
    winds = flat_winds()
    path = write(
        tmp_path / "a.nc", winds, format=format, order=list(winds.axes) if layout == "fixed" else None
    )
    with edit(path) as file:
        file.history = "to be removed, so that the header has room to spare " * 10
        if layout.endswith("variable"):
            file.createVariable("mask", "i1", ("height",))[:] = 1
    with edit(path) as file:
        file.delncattr("history")
    job = write_job(tmp_path, winds)
    tidewright("reference", job)
    os.truncate(path, path.stat().st_size - 1)
    refused(job, "a.nc", "truncated", "fetch it again")


@pytest.mark.parametrize("content", [b"", b"<html>404</html>"])
def test_a_file_that_is_not_netcdf(tmp_path, content):
    (tmp_path / "a.nc").write_bytes(content)
    refused(write_job(tmp_path, flat_winds()), "a.nc", "narrow the pattern")


def test_hybrid_levels(tmp_path):
    with edit(write(tmp_path / "a.nc", winds := globe_winds())) as file:
        file["level"].standard_name = "atmosphere_hybrid_sigma_pressure_coordinate"
    refused(write_job(tmp_path, winds), "a.nc", '"u"', "hybrid", "half_levels")


def test_an_axis_with_no_values(tmp_path):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file.createDimension("row", None)
        file.createVariable("row", "f8", ("row",)).setncatts({"units": "m", "axis": "Y"})
        file.createVariable("empty", "f4", ("time", "row", "x")).units = "m/s"
    refused(write_job(tmp_path, winds, wind=["empty", "v"]), "a.nc", '"row" has no values')


@pytest.mark.parametrize(("value", "word"), [(-(2**63), "missing"), (1 - 2**31, "missing"), (1e18, "years")])
def test_a_time_that_is_no_time(tmp_path, value, word):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file["time"][0] = value
    refused(write_job(tmp_path, winds), "a.nc", '"time"', word)


def test_a_scale_factor_that_is_text(tmp_path):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file["u"].scale_factor = "0.01"
    refused(write_job(tmp_path, winds), "a.nc", '"u"', "scale_factor")


def test_a_staggered_grid(tmp_path):
    write(tmp_path / "vw.nc", winds := flat_winds(), variables="vw")
    with edit(write(tmp_path / "u.nc", winds, variables="u")) as file:
        file["x"][:] += np.diff(winds.axes["x"], append=450e3) / 2
    refused(write_job(tmp_path, winds), "vw.nc", "u.nc", "staggered", "interpolate")


@pytest.mark.parametrize("rotated_pole", [False, True])
def test_a_curvilinear_grid_that_does_not_say_where_it_is(tmp_path, rotated_pole):
    with edit(write(tmp_path / "a.nc", winds := flat_winds(), format="NETCDF3_CLASSIC")) as file:
        if rotated_pole:
            file["x"].setncatts({"standard_name": "grid_longitude", "units": "degrees"})
            file["x"][:] = winds.axes["x"] / 1e5
        else:
            file.renameVariable("x", "column")
            file.createVariable("nav_lon", "f4", ("y", "x")).units = "degrees_east"
    refused(write_job(tmp_path, winds), "a.nc", '"u"', "curvilinear", "[field]")


@pytest.mark.parametrize(("name", "remedy"), [("expver", "select one of its"), ("step", "one forecast")])
def test_a_dimension_that_is_neither_an_axis_nor_members(tmp_path, name, remedy):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file.createDimension(name, 2)
        file.createVariable("all", "f4", ("time", name, "y", "x")).units = "m/s"
    refused(write_job(tmp_path, winds, wind=["all", "v"]), "a.nc", f'"{name}"', remedy)


def leave_a_gap(file):
    file["lon"][:] = [*range(18), *range(342, 360)]


def leave_two_gaps(file):
    file["lon"][:] = [*range(12), *range(100, 112), *range(348, 360)]


def add_curved_longitudes(file, bend=0.1):
    true = file.createVariable("geolon", "f8", ("lat", "lon"))
    true.units, file["u"].coordinates = "degrees_east", "geolon"
    true[:] = np.add.outer(bend * file["lat"][:], file["lon"][:])


@pytest.mark.parametrize(
    ("change", "told"),
    [
        (leave_a_gap, "a gap from 17 to 342"),
        (leave_two_gaps, "a gap from 11 to 100"),
        (add_curved_longitudes, "curvilinear"),
        (lambda file: file["u"].setncattr("standard_name", "y_wind"), "blows along y"),
        (lambda file: file.createVariable("pole", "i4").setncattr("grid_north_pole_latitude", 40.0), "rotated"),
    ],
)
def test_a_globe_that_is_not_what_it_seems(tmp_path, change, told):
    with edit(write(tmp_path / "a.nc", winds := globe_winds())) as file:
        change(file)
    refused(write_job(tmp_path, winds), "a.nc", told)


@pytest.mark.parametrize(
    ("longitudes", "told"),
    [
        ([*range(18), 100, *range(200, 217)], "a gap from 17 to 100"),
        ([0, *range(50, 84), 150], "a gap from 0 to 50"),
        ([*range(0, 100, 20), *range(100, 120), *range(140, 360, 20)], None),  # coarse, with a fine part
    ],
)
def test_a_lone_column_hides_no_gap(tmp_path, longitudes, told):
    with edit(write(tmp_path / "a.nc", winds := globe_winds())) as file:
        file["lon"][:] = longitudes
    job = write_job(tmp_path, winds)
    refused(job, "a.nc", told) if told else tidewright("describe", job)


@pytest.mark.parametrize(
    ("latitudes", "told"), [([-90, *range(-8, 9), 90], None), ([*range(-90, -72), 90], "a gap from -73 to 90")]
)
def test_poles_may_be_added_to_a_grid(tmp_path, latitudes, told):
    with edit(write(tmp_path / "a.nc", winds := globe_winds())) as file:
        file["lat"][:] = latitudes
    job = write_job(tmp_path, winds)
    refused(job, "a.nc", told) if told else tidewright("describe", job)


def test_longitudes_that_merely_repeat_the_axis_are_no_reason_to_refuse(tmp_path):
    with edit(write(tmp_path / "a.nc", winds := globe_winds())) as file:
        add_curved_longitudes(file, bend=0)
    tidewright("reference", write_job(tmp_path, winds))


@pytest.mark.parametrize("folder", ["", "2020/02"])
def test_two_stars_that_would_miss_files_at_another_depth(tmp_path, folder):
    for each in ("2020", folder):
        (tmp_path / each).mkdir(exist_ok=True)
    write(tmp_path / "2020/a.nc", winds := flat_winds(), records=[0, 1, 4])
    job = write_job(tmp_path, winds, files=["**/*.nc"], longest_interval="6h")
    tidewright("reference", job)
    write(tmp_path / folder / "b.nc", winds, records=[2, 3])
    refused(job, "b.nc", "one level", "[field] files")
    refused(write_job(tmp_path, winds, files=["http://127.0.0.1:1/**/*.nc"]), "one level")
