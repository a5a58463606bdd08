"""Files that invite a misreading are read rightly or refused, and so are damaged and hostile ones."""

import json
import random
import re
import tomllib

import h5py
import netCDF4
import numpy as np
import pytest
from harness import Reference, tidewright
from other_formats import as_dataset, exact_winds, grib_messages, write_zarr
from test_files_refused import refused
from wind_files import assert_agree, check, edit, expected, flat_winds, globe_winds, traced, write, write_job

START = {"standard_name": "forecast_reference_time"}
HOURS = "hours since 2020-02-28"


def printed_keys(job):
    """The lines that the job's refusal prints, each as a table."""
    lines = re.findall(r'\[field\] (\w+ = (?:"[^"]*"|\[[^]]*\]))', tidewright("reference", job, expect=2).stderr)
    return [tomllib.loads(line) for line in lines]


def add(file, name, dimensions, values, type="f8", **attributes):
    file.createVariable(name, type, dimensions).setncatts(attributes)
    file[name][...] = values


@pytest.mark.parametrize("listed", [True, False])
@pytest.mark.parametrize("given", ["valid times", "one step", "steps"])
def test_a_forecast_is_valid_at_its_start_plus_its_step(tmp_path, given, listed):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        hours = winds.axes["time"] / 3600
        file["time"].setncatts(START | {"units": HOURS})
        file["time"][:] = hours - 12
        if given == "valid times":
            add(file, name := "valid_time", ["time"], hours, units=HOURS)
        elif given == "one step":
            add(file, name := "step", [], 0.5, units="days")
        else:
            file["time"].setncatts({"standard_name": "forecast_period", "units": "hours"})
            add(file, name := "reftime", [], 12, units=HOURS)
        for variable in "uvw" * listed:
            file[variable].coordinates = name
    is_in_doubt = given == "valid times" and not listed
    check(tmp_path, winds, **printed_keys(write_job(tmp_path, winds))[0] if is_in_doubt else {})


@pytest.mark.parametrize("marks", [START, {}])
@pytest.mark.parametrize("step", [0, 6, -3])
@pytest.mark.parametrize("calendar", ["standard", "proleptic_gregorian"])
def test_a_valid_time_must_be_the_start_plus_the_step(tmp_path, step, marks, calendar):
    def write_moved(by):
        with edit(write(tmp_path / "a.nc", winds)) as file:
            file["time"].setncatts(marks | {"units": HOURS, "calendar": calendar})
            file["time"][:] = winds.axes["time"] / 3600 - step + by
            add(file, "valid_time", ["time"], winds.axes["time"] / 3600, units=HOURS)
            add(file, "step", [], step, units="hours")

    winds = flat_winds()
    write_moved(0)
    check(tmp_path, winds)
    for by in (-1, 9):
        write_moved(by)
        refused(write_job(tmp_path, winds), '"valid_time" and "time"', "give other times; set both")
        check(tmp_path, winds, time_coordinate="valid_time")
    write_moved(0)
    with edit(tmp_path / "a.nc") as file:
        file["valid_time"][:] -= 5
    assert {"time_coordinate": ["time", "step"]} in printed_keys(write_job(tmp_path, winds))
    check(tmp_path, winds, time_coordinate=["time", "step"])


VALID = {"standard_name": "time"}


@pytest.mark.parametrize(
    ("marks", "step", "by"),
    [(VALID, None, 9), (VALID, None, -5), (VALID, 6, 9), ({}, None, 9), (START, None, 9)]
    + [({}, None, -5), (START, None, -5), (START, 0, "all but the first"), (START, 6, 0)],
)
def test_a_time_that_was_moved_is_not_passed_over_for_the_old_valid_time(tmp_path, marks, step, by):
    """The last was an analysis, whose step was then set to 6."""

    def write_at(times, valid):
        with edit(write(tmp_path / "a.nc", winds)) as file:
            file["time"].setncatts(marks | {"units": HOURS})
            file["time"][:] = times
            add(file, "valid_time", ["time"], valid, units=HOURS)
            if step is not None:
                add(file, "step", [], step, units="hours")

    winds = flat_winds()
    hours = winds.axes["time"] / 3600
    write_at(hours + (9 * (hours > hours[0]) if isinstance(by, str) else by), hours)
    assert "set both" in tidewright("describe", write_job(tmp_path, winds), expect=None).stderr
    write_at(hours, hours)
    is_stale = marks == START and step  # the step still contradicts them
    check(tmp_path, winds, **{"time_coordinate": "time"} if is_stale else {})


@pytest.mark.parametrize(("valid", "start"), [("time", "analysis_time"), ("valid_time", "time")])
@pytest.mark.parametrize("others", [[], ["date"]])
def test_a_time_along_which_no_variable_lies_may_be_the_winds(tmp_path, valid, start, others):
    winds = exact_winds()
    truth = Reference(write_job(tmp_path, winds, end_h=6, files=[write(tmp_path / "all", winds).name])).digest
    units = {"units": f"seconds since {winds.epoch}"}
    for record, seconds in enumerate(winds.axes["time"]):
        times = {valid: (valid, [seconds], units | {"standard_name": "time"}), start: ((), seconds - 3600, units)}
        as_dataset(winds).isel(time=record, drop=True).assign_coords(times).assign(dict.fromkeys(others, (valid, [1]))).to_netcdf(tmp_path / f"{record}.nc")
    assert {"time_coordinate": valid} in printed_keys(write_job(tmp_path, winds, end_h=6))
    assert Reference(write_job(tmp_path, winds, end_h=6, time_coordinate=valid)).digest == truth


@pytest.mark.parametrize("hours_later", [-1, 0, 1])
@pytest.mark.parametrize("calendar", ["standard", "proleptic_gregorian"])
def test_a_valid_time_that_nothing_names_must_agree_with_a_time_that_is_marked(tmp_path, hours_later, calendar):
    winds = exact_winds()
    truth = Reference(write_job(tmp_path, winds, start_h=1, end_h=6, files=[write(tmp_path / "all", winds).name])).digest
    for record, seconds in enumerate(winds.axes["time"]):
        as_dataset(winds).isel(time=[record]).to_netcdf(tmp_path / f"{record}.nc")
        with edit(tmp_path / f"{record}.nc") as file:
            file["time"].standard_name = "time"
            add(file, "valid_time", [], seconds + 3600 * hours_later, units=file["time"].units, calendar=calendar)
    if hours_later == 0:
        assert Reference(write_job(tmp_path, winds, start_h=1, end_h=6)).digest == truth
    else:
        keys = printed_keys(write_job(tmp_path, winds, start_h=1, end_h=6))[0]
        assert Reference(write_job(tmp_path, winds, start_h=1, end_h=6, **keys)).digest == truth


@pytest.mark.parametrize("hours_before", [0, 3])
def test_the_winds_own_time_may_be_rounded_beyond_its_valid_time(tmp_path, hours_before):
    winds = exact_winds()
    truth = Reference(write_job(tmp_path, winds, end_h=6, files=[write(tmp_path / "all", winds).name])).digest
    for record, seconds in enumerate(winds.axes["time"]):
        as_dataset(winds).isel(time=record, drop=True).to_netcdf(tmp_path / f"{record}.nc")
        with edit(tmp_path / f"{record}.nc") as file:
            add(file, "valid_time", [], seconds - 3600 * hours_before, units=(units := f"seconds since {winds.epoch}"))
            coarse = "days since 0001-01-01 00:30"  # a float has steps of 90 minutes
            add(file, "t", [], netCDF4.date2num(netCDF4.num2date(seconds, units), coarse), "f4", units=coarse)
            for name in "uvw":
                file[name].coordinates = "t"
    if hours_before == 0:
        assert Reference(write_job(tmp_path, winds, end_h=6)).digest == truth
    else:
        refused(write_job(tmp_path, winds, end_h=6), "give other times")


def test_but_not_if_it_is_before_the_winds_own(tmp_path):
    winds = exact_winds()
    units = {"units": f"seconds since {winds.epoch}"}
    for record, seconds in enumerate(winds.axes["time"]):
        times = {"time": ("time", [seconds - 3600], units | {"standard_name": "time"}), "t": ((), seconds, units)}
        as_dataset(winds).isel(time=record, drop=True).assign_coords(times).to_netcdf(tmp_path / f"{record}.nc")
    refused(write_job(tmp_path, winds, end_h=6), "give other times")


def test_a_time_that_may_be_a_forecasts_start(tmp_path):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        add(file, "step", [], 12, units="hours")
    refused(write_job(tmp_path, winds), "a.nc", '"time"', "valid times")
    as_starts, as_valid = printed_keys(write_job(tmp_path, winds))
    check(tmp_path, winds, **as_valid)
    with edit(tmp_path / "a.nc") as file:
        file["time"][:] -= 12 * 3600
    check(tmp_path, winds, **as_starts)


@pytest.mark.parametrize(
    "epoch", ["2020-02-27 1200", "20200227T120000", "2020-02-27 12", "2020-2-27 17:30 +530", "2020-02-27 6:00 -6"]
)
def test_epochs_as_udunits_reads_them(tmp_path, epoch):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file["time"].units = f"seconds since {epoch}"
        file["time"][:] += 12 * 3600
    check(tmp_path, winds)


@pytest.mark.parametrize("epoch", ["2020-02-27 120", "2020-02-27 +12", "2020-02-27 00:00 +24", "0000-01-01"])
def test_epochs_on_which_programs_disagree(tmp_path, epoch):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file["time"].units = f"seconds since {epoch}"
    refused(write_job(tmp_path, winds), "a.nc", epoch)


@pytest.mark.parametrize(
    ("name", "attributes"),
    [("w", {"standard_name": "downward_air_velocity"}), ("w", {"positive": "Down"}), ("u", {"standard_name": "westward_wind"})],
)
@pytest.mark.parametrize("opposed", ["m0_0", "m0_4", "m1_2"])
def test_the_direction_of_a_wind_is_each_files_own(tmp_path, name, attributes, opposed):
    winds = flat_winds()
    for member, record in np.ndindex(2, 5):
        write(tmp_path / f"m{member}_{record}.nc", winds, records=[record])
    with edit(tmp_path / f"{opposed}.nc") as file:
        file[name].setncatts(attributes)
        file[name][:] *= -1
    rows = traced(write_job(tmp_path, winds, files=["m0_*.nc", "m1_*.nc"]))
    assert_agree(rows, np.concatenate([expected(winds), expected(winds) + [40, 0, 0, 0, 0]]), winds)


LATER_FILES = {
    "positive down": lambda file, first: file["height"].setncattr("positive", "up" if first else "down"),
    "map projection": lambda file, first: first or file["v"].setncattr("grid_mapping", "lambert"),
    "sigma": lambda file, first: first or file["height"].setncattr("long_name", "sigma height"),
    "order x, y, z": lambda file, first: first or file["u"].setncattr("standard_name", "northward_wind"),
}


@pytest.mark.parametrize("word", LATER_FILES)
def test_the_last_file_of_the_last_member_is_checked_like_the_first(tmp_path, word):
    winds = flat_winds()
    for member, record in np.ndindex(2, 5):
        with edit(write(tmp_path / f"m{member}_{record}.nc", winds, records=[record])) as file:
            LATER_FILES[word](file, (member, record) != (1, 4))
    refused(write_job(tmp_path, winds, files=["m0_*.nc", "m1_*.nc"]), "m1_4.nc", word)


@pytest.mark.parametrize(("long_name", "sign"), [("accumulated downward", 1), ("-1 x upward velocity", -1), ("vertical velocity (z downward)", 1)])
def test_a_direction_in_a_description_may_not_be_the_winds(tmp_path, long_name, sign):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file["w"].long_name = long_name
        file["w"][:] *= sign
    if "long_name" not in tidewright("describe", write_job(tmp_path, winds), expect=None).stderr:
        check(tmp_path, winds)


@pytest.mark.parametrize("attributes", [{"positive": "up"}, {"long_name": "omega (positive upward)"}])
def test_a_rate_of_pressure_that_is_positive_upward(tmp_path, attributes):
    with edit(write(tmp_path / "a.nc", winds := globe_winds())) as file:
        file["w"].setncatts(attributes)
    refused(write_job(tmp_path, winds), "a.nc", '"w"', "positive upward", 'set its `positive` to "down"')
    with edit(tmp_path / "a.nc") as file:
        file["w"].positive = "down"
    check(tmp_path, winds)


@pytest.mark.parametrize("long_name", ["omega (positive downward)", "omega (negative upward)", "upward air velocity"])
def test_a_rate_of_pressure_runs_along_its_axis(tmp_path, long_name):
    with edit(write(tmp_path / "a.nc", winds := globe_winds())) as file:
        file["w"].long_name = long_name
    check(tmp_path, winds)


def test_negative_depths_against_an_upward_wind(tmp_path):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file["height"].standard_name = "depth"
        file["height"][:] *= -1
        file["w"].standard_name = "upward_sea_water_velocity"
    refused(write_job(tmp_path, winds), "a.nc", '"height"', "negative depths")


def test_longitudes_that_count_westward(tmp_path):
    with edit(write(tmp_path / "a.nc", winds := globe_winds())) as file:
        file["lon"].units = "degrees_west"
    refused(write_job(tmp_path, winds), "a.nc", '"lon"', "degrees east")


def test_files_of_one_level_each_that_differ_in_it(tmp_path):
    data = as_dataset(winds := globe_winds())[["u", "v"]]
    data.isel(level=1, time=[0, 1]).to_netcdf(tmp_path / "a.nc")
    data.isel(level=2, time=[2, 3]).to_netcdf(tmp_path / "b.nc")
    refused(write_job(tmp_path, winds, wind=["u", "v"]), "a.nc", "b.nc", "500 hPa")


@pytest.mark.parametrize("spelling", ["True", "TRUE", np.int8(1)])
def test_unsigned_shorts_whose_middle_is_the_default_fill_value(tmp_path, spelling):
    winds = flat_winds()
    packed = np.round((winds.values["u"] + 8) * 4096).astype("u2")
    packed[..., 4] = 32769
    with edit(write(tmp_path / "a.nc", winds.with_values(u=packed.view("i2")))) as file:
        file["u"].setncatts({"_Unsigned": spelling, "scale_factor": 1 / 4096, "add_offset": -8.0})
    check(tmp_path, winds.with_values(u=packed / 4096 - 8))


@pytest.mark.parametrize(
    ("type", "stored", "attributes"),
    [
        ("f4", -99, {"missing_value": "-99"}),
        ("f4", -99.9, {"missing_value": "1e20, -99.9f"}),
        ("f4", 300, {"valid_range": "-200 200"}),
        ("f8", -99.9, {"missing_value": np.float32(-99.9)}),
        ("i2", -199, {"missing_value": -99.5, "scale_factor": 0.5}),
    ],
)
def test_missing_values_in_the_wrong_type(tmp_path, type, stored, attributes):
    winds = flat_winds()
    packed = np.round(winds.values["v"]).astype(type)
    packed[..., 6] = stored
    with edit(write(tmp_path / "a.nc", winds.with_values(v=packed))) as file:
        file["v"].setncatts(attributes)
    values = packed.astype(float) * attributes.get("scale_factor", 1)
    values[..., 6] = np.nan
    check(tmp_path, winds.with_values(v=values))


@pytest.mark.parametrize(
    ("name", "value"),
    [("missing_value", "none"), ("_Unsigned", "maybe"), ("scale_factor", [1, 2]), ("valid_range", [1, 2, 3])],
)
def test_attributes_that_make_no_sense(tmp_path, name, value):
    winds = flat_winds()
    with edit(write(tmp_path / "a.nc", winds.with_values(u=winds.values["u"].astype("i2")))) as file:
        file["u"].setncattr(name, value)
    refused(write_job(tmp_path, winds), "a.nc", '"u"', name)


@pytest.mark.parametrize("name", ["time", "x", "height"])
@pytest.mark.parametrize("attributes", [{"missing_value": -999.0}, {"valid_min": 0.0}])
def test_a_coordinate_that_holds_its_own_missing_value(tmp_path, name, attributes):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file[name].setncatts(attributes)
        file[name][0] = -999
    refused(write_job(tmp_path, winds), "a.nc", f'"{name}" has missing values')


def test_a_variable_with_fewer_records_than_its_times(tmp_path):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file["time"][5] = 9 * 3600
    refused(write_job(tmp_path, winds), "a.nc", '5 values along "time"')


def with_bounds(file):
    file.createDimension("two", 2)
    add(file, "level_bnds", ["level", "two"], 0, formula_terms="p0: p0 a: a_bnds b: b_bnds ps: ps")
    file["level"].bounds = "level_bnds"


def with_half_levels(file):
    file.createDimension("edge", 6)
    add(file, "bk", ["edge"], np.linspace(0, 1, 6))


DISGUISES = {
    "terms on the bounds": with_bounds,
    "alevel": lambda file: file["level"].setncattr("standard_name", "alevel"),
    "negative": lambda file: file["level"].__setitem__(..., -file["level"][:]),
    "GFDL": lambda file: file["level"].setncattr("long_name", "ref full pressure level"),
    "half levels": with_half_levels,
    "CAM": lambda file: add(file, "hybm", ["level"], np.linspace(0, 1, 5)),
    "cfgrib": lambda file: file["u"].setncattr("GRIB_typeOfLevel", "hybrid"),
}


@pytest.mark.parametrize("disguise", DISGUISES)
def test_levels_that_may_be_hybrid(tmp_path, disguise):
    with edit(write(tmp_path / "a.nc", winds := globe_winds())) as file:
        DISGUISES[disguise](file)
    refused(write_job(tmp_path, winds), "a.nc", '"level"', "hybrid")
    if disguise != "negative":
        check(tmp_path, winds, levels="as labelled")


def test_pressure_levels_beside_the_coefficients_that_they_came_from(tmp_path):
    with edit(write(tmp_path / "a.nc", winds := globe_winds())) as file:
        file["level"].standard_name = "air_pressure"
        with_half_levels(file)
    check(tmp_path, winds)


@pytest.mark.parametrize("sign", ["mapping", "another's mapping", "longitudes", None])
def test_a_map_is_refused_unless_the_job_takes_it_as_flat(tmp_path, sign):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file["x"].standard_name = "projection_x_coordinate"
        file["u"].standard_name = "eastward_wind"
        add(file, "longitude", ["y", "x"] if sign == "longitudes" else [], 5, units="degrees_east")
        if sign and "mapping" in sign:
            add(file, "crs", [], 0, grid_mapping_name="polar_stereographic")
        if sign == "mapping":
            file["u"].grid_mapping = "crs"
    if sign:
        refused(write_job(tmp_path, winds), "a.nc", 'projection = "ignore"')
    check(tmp_path, winds, **({"projection": "ignore"} if sign else {}))


@pytest.mark.parametrize("name", ["u", "x"])
@pytest.mark.parametrize("way", ["external storage", "external link", "soft link", "virtual dataset"])
def test_a_file_cannot_make_us_read_another(tmp_path, name, way):
    secret = write(tmp_path / "secret", winds := flat_winds(), order=list(winds.axes))
    with h5py.File(write(tmp_path / "a.nc", winds, order=list(winds.axes)), "a") as file:
        file.move(name, "old")
        shape, units = file["old"].shape, file["old"].attrs["units"]
        if way == "external storage":
            file.create_dataset(name, shape, "f4", external=[(str(secret), 0, 1 << 20)]).attrs["units"] = units
        elif way == "virtual dataset":
            layout = h5py.VirtualLayout(shape, "f4")
            layout[...] = h5py.VirtualSource(str(secret), name, shape)
            file.create_virtual_dataset(name, layout).attrs["units"] = units
        else:
            file["outside"] = h5py.ExternalLink(str(secret), "/")
            file[name] = h5py.SoftLink(f"/outside/{name}") if way == "soft link" else h5py.ExternalLink(str(secret), name)
        file["v"].attrs["coordinates"] = "x"
    refused(write_job(tmp_path, winds, wind=["u", "v"] if name == "u" else ["v", "w"]), "a.nc", "elsewhere")


def test_a_zarr_store_cannot_make_us_read_another(tmp_path):
    data = as_dataset(winds := globe_winds())
    write_zarr(tmp_path / "secret.zarr", data)
    document = write_zarr(tmp_path / "a.zarr", data) / "u/zarr.json"
    document.write_text(document.read_text().replace('"lon"', '"../secret.zarr/lon"'))
    refused(write_job(tmp_path, winds, source="zarr", files=["a.zarr"]), "a.zarr", "no coordinate variable")


def flipped(path, offset, bit):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1 << bit
    path.write_bytes(content)


@pytest.mark.parametrize("storage", [{"zlib": True}, {"compression": "szip", "szip_coding": "nn"}])
@pytest.mark.parametrize("bit", [0, 1])
def test_a_chunk_whose_index_says_that_a_filter_was_skipped(tmp_path, cluster, storage, bit):
    winds = globe_winds()
    winds = winds.with_values(u=np.round(winds.values["u"]))
    path = write(tmp_path / "a.nc", winds, chunksizes=(1, 5, 19, 36), **storage)
    with h5py.File(path) as file:
        chunk, filters = file["u"].id.get_chunk_info(3), file["u"].id.get_create_plist().get_nfilters()
    key = chunk.size.to_bytes(4, "little") + bytes(4) + (3).to_bytes(8, "little")
    flipped(path, path.read_bytes().index(key) + 4, bit % filters)
    job_id = cluster.submit(write_job(tmp_path, winds))
    cluster("wait", job_id, "--timeout", 60, expect=1)
    status = cluster.status(job_id)
    assert status["state"] == "failed" and "a.nc is damaged" in status["reason"]


def test_no_flipped_bit_in_an_index_or_a_chunk_changes_the_answer_or_crashes(tmp_path):
    path = write(tmp_path / "a.nc", winds := flat_winds(), zlib=True, chunksizes=(1, 5, 8, 10))
    job, content, pick = write_job(tmp_path, winds), path.read_bytes(), random.Random(1)
    truth, node = Reference(job).digest, content.rindex(b"TREE")
    with h5py.File(path) as file:
        chunk = file["u"].id.get_chunk_info(2)
    for offset in [*range(node, node + 250, 3), *range(chunk.byte_offset, chunk.byte_offset + chunk.size, 60)]:
        path.write_bytes(content)
        flipped(path, offset, pick.randrange(8))
        done = tidewright("reference", job, expect=None)
        assert truth in done.stderr if done.returncode == 0 else done.returncode > 0 and "a.nc" in done.stderr


@pytest.mark.parametrize("actual", ["netcdf", "zarr", "grib"])
def test_a_file_of_another_format_is_told_its_source(tmp_path, actual):
    winds = exact_winds()
    if actual == "grib":
        (tmp_path / "winds").write_bytes(grib_messages(winds)[0])
    else:
        write(tmp_path / "winds", winds) if actual == "netcdf" else write_zarr(tmp_path / "winds", as_dataset(winds))
    for source in {"netcdf", "zarr", "grib"} - {actual}:
        refused(write_job(tmp_path, winds, source=source, files=["winds"]), f'source = "{actual}"')


GRIB_FLAWS = {
    "is truncated": lambda messages, winds: [*messages[:-1], messages[-1][:-9]],
    "lacks level 300": lambda messages, winds: messages[:33] + messages[34:],
    "twice": lambda messages, winds: messages + grib_messages(winds, forecast=False)[-3:],
    "lost its start": lambda messages, winds: [*messages[:9], b"GRIP" + messages[9][4:], *messages[10:]],
    "stretched_ll": lambda messages, winds: grib_messages(winds, gridType="stretched_ll"),
    "u@theta": lambda messages, winds: [grib_messages(winds, typeOfLevel=k)[0] for k in ("theta", "heightAboveSea")],
}


@pytest.mark.parametrize("word", GRIB_FLAWS)
def test_flawed_grib(tmp_path, word):
    winds = exact_winds()
    (tmp_path / "a.grib").write_bytes(b"".join(GRIB_FLAWS[word](grib_messages(winds), winds)))
    refused(write_job(tmp_path, winds, source="grib", files=["a.grib"]), "a.grib", word)


@pytest.mark.parametrize(
    ("key", "value", "word"),
    [("shape", [4, 5], "damaged"), ("codecs", [{"name": "bytes"}, {"name": "zfp"}], '"zfp"'), ("dimension_names", None, "names")],
)
def test_flawed_zarr(tmp_path, key, value, word):
    document = write_zarr(tmp_path / "a.zarr", as_dataset(winds := globe_winds())) / "v/zarr.json"
    document.write_text(json.dumps(json.loads(document.read_text()) | {key: value}))
    refused(write_job(tmp_path, winds, source="zarr", files=["a.zarr"]), "a.zarr", word)


def labelled(data, names, labels, kind):
    """Some variables of the members with these labels, in that order."""
    part = data[list(names)].sel(number=list(labels))
    return part.rename(number="member").assign_coords(model=("member", list(labels))).drop_vars("member") if kind == "auxiliary" else part


@pytest.mark.parametrize(("version", "type", "chunk"), [(2, "<U7", 2), (2, ">U7", 2), (3, "<U7", 2), (2, "<U7", 10**6)])
def test_labels_may_be_beyond_ascii_or_in_a_huge_chunk(tmp_path, version, type, chunk):
    winds, labels = exact_winds(), np.array(["wärmer", "control"])
    data = as_dataset(winds, exact_winds(2), numbers=list(labels))
    data.drop_vars("number").to_netcdf(tmp_path / "all.nc")
    truth = Reference(write_job(tmp_path, winds, files=["all.nc"])).digest
    padded = data[["u", "w"]].assign_coords(number=labels.astype(type))
    padded.number.encoding["chunks"] = (chunk,)
    write_zarr(tmp_path / "a.zarr", padded, version=version)
    write_zarr(tmp_path / "b.zarr", data[["v"]].assign_coords(number=labels.astype(object)), version=version)
    job = lambda **keys: write_job(tmp_path, winds, files=["*.zarr"], source="zarr", **keys)
    keys = printed_keys(job())[0] if chunk > 2 else {}  # too large to be read
    assert Reference(job(**keys)).digest == truth


@pytest.mark.parametrize("kind", ["strings", "characters", "classic", "auxiliary", "zarr 2", "zarr 3", "zarr 2 objects", "zarr 3 objects"])
def test_members_are_paired_by_their_labels(tmp_path, kind):
    winds, labels = exact_winds(), ["warm", "control", "cold"]
    data = as_dataset(winds, exact_winds(2), exact_winds(3), numbers=labels)
    data.drop_vars("number").to_netcdf(tmp_path / "all.nc")
    truth = Reference(write_job(tmp_path, winds, files=["all.nc"])).digest

    def job_with(part, **keys):
        for name, each in {"a": labelled(data, "uw", labels, kind), "b": part}.items():
            if "zarr" in kind:
                each = each.assign_coords(number=each.number.values.astype(object if "objects" in kind else str))
                each.number.encoding["chunks"] = (2,)
                write_zarr(tmp_path / f"{name}.part", each, version=int(kind[5]))
            else:
                encoding = {"number": {"dtype": "S1"}} if kind == "characters" else {}
                each.to_netcdf(tmp_path / f"{name}.part", format="NETCDF3_64BIT" if kind == "classic" else "NETCDF4", encoding=encoding)
        return write_job(tmp_path, winds, files=["*.part"], source="zarr" if "zarr" in kind else "netcdf", **keys)

    assert Reference(job_with(labelled(data, "v", labels[::-1], kind))).digest == truth
    renamed = lambda *new: labelled(data.assign_coords(number=list(new)), "v", new, kind)
    (keys,) = printed_keys(job_with(others := renamed("v1", "v3", "v2")))
    assert Reference(job_with(others, **keys)).digest == truth
    refused(job_with(renamed("warm", "control", "wet")), "lacks the member")


@pytest.mark.parametrize(("name", "dimensions"), [("time", ["time"]), ("valid_time", ["time"]), ("valid_time", [])])
@pytest.mark.parametrize(("hours_later", "step"), [(-1, None), (0, 12)])
def test_a_variable_keeps_its_own_time_beside_anothers(tmp_path, name, dimensions, hours_later, step):
    winds = exact_winds()
    truth = Reference(write_job(tmp_path, winds, end_h=6, files=[write(tmp_path / "all", winds).name])).digest
    for record, seconds in enumerate(winds.axes["time"]):
        as_dataset(winds).isel(time=[record]).rename(time="t").to_netcdf(tmp_path / f"{record}.nc")
        with edit(tmp_path / f"{record}.nc") as file:
            file.createDimension("time", 1)
            add(file, name, dimensions, seconds + 3600 * hours_later, units=file["t"].units, standard_name="time")
            add(file, "rain", dimensions, 0, coordinates=name)
            if step:
                add(file, "step", [], step, units="hours")
    keys = printed_keys(write_job(tmp_path, winds, end_h=6))[1] if step else {}
    assert Reference(write_job(tmp_path, winds, end_h=6, **keys)).digest == truth


@pytest.mark.parametrize(("kind", "chunk", "shard"), [(str, 1, 2), (object, 1, 3), (object, 2, 4), (str, 3, 3)])
def test_labels_are_read_from_shards(tmp_path, kind, chunk, shard):
    winds, labels = exact_winds(), np.array(["warm", "control", "cold"], kind)
    data = as_dataset(winds, exact_winds(2), exact_winds(3)).assign_coords(number=labels)
    other = data[["v"]].isel(number=[2, 0, 1])
    other.number.encoding |= {"chunks": (chunk,), "shards": (shard,)}
    for name, part in {"a": data[["u", "w"]], "b": other, "all": data}.items():
        write_zarr(tmp_path / f"{name}.zarr", part)
    assert (tmp_path / "b.zarr/number/zarr.json").read_text().count("sharding_indexed") == 1
    truth = Reference(write_job(tmp_path, winds, source="zarr", files=["all.zarr"])).digest
    assert Reference(write_job(tmp_path, winds, source="zarr", files=["{a,b}.zarr"])).digest == truth


@pytest.mark.parametrize("labels", [["cold"], ["warm", "cold", "cold"]], ids=str)
def test_labels_that_repeat_or_stand_alone_may_agree(tmp_path, labels):
    winds = exact_winds()
    data = as_dataset(winds, exact_winds(2), exact_winds(3), numbers=[0, 1, 2]).isel(number=slice(len(labels)))
    data.to_netcdf(tmp_path / "all.nc")
    for name, variables in {"a": ["u", "w"], "b": ["v"]}.items():
        data[variables].assign_coords(number=labels).to_netcdf(tmp_path / f"{name}.nc")
    truth = Reference(write_job(tmp_path, winds, files=["all.nc"])).digest
    keys = printed_keys(write_job(tmp_path, winds, files=["{a,b}.nc"]))[0] if len(labels) > 1 else {}
    assert Reference(write_job(tmp_path, winds, files=["{a,b}.nc"], **keys)).digest == truth


@pytest.mark.parametrize(
    "labels",
    [["cool", "hot"], ["v cold", "v warm"], ["cold_v", "warm_v"], ["cold"], ["cold", "cold", "warm"], "sharded"],
    ids=str,
)
def test_members_whose_labels_cannot_be_matched_are_not_paired_by_their_places(tmp_path, labels):
    winds, is_sharded = exact_winds(), labels == "sharded"
    labels = ["cold", "warm"] if is_sharded else labels
    own = ["warm", "cold", "cold"][: max(len(labels), 2)]
    data = as_dataset(winds, *map(exact_winds, range(2, len(own) + 1)), numbers=own)
    other = data[["v"]].isel(number=slice(-1, -1 - len(labels), -1)).assign_coords(number=labels)
    if is_sharded:
        other.number.encoding |= {"chunks": (1,), "shards": (2,)}
    for name, part in {"a": data[["u", "w"]], "b": other, "all": data}.items():
        write_zarr(tmp_path / f"{name}.zarr", part)
    truth = Reference(write_job(tmp_path, winds, source="zarr", files=["all.zarr"])).digest
    done = tidewright("reference", write_job(tmp_path, winds, source="zarr", files=["{a,b}.zarr"]), expect=None)
    assert done.returncode == 2 or truth in done.stderr


@pytest.mark.parametrize(
    ("of_u", "of_v"), [(["u_m01", "u_m02"], ["v_m01", "v_m02"]), (None, None), (["a", "b"], None), ([0, 1], None), ([0, 1], ["a", "b"])], ids=str
)
@pytest.mark.parametrize("split", ["variable", "time"])
def test_members_that_nothing_pairs_need_a_key(tmp_path, of_u, of_v, split):
    data = as_dataset(winds := exact_winds(), exact_winds(2))
    data.to_netcdf(tmp_path / "all.nc")
    parts = [data[["u", "w"]], data[["v"]]] if split == "variable" else [data.isel(time=[0, 1]), data.isel(time=[2, 3])]
    for name, part, labels in zip("ab", parts, (of_u, of_v), strict=True):
        (part.assign_coords(number=labels) if labels else part).to_netcdf(tmp_path / f"{name}.nc")
    truth = Reference(write_job(tmp_path, winds, files=["all.nc"])).digest
    (keys,) = printed_keys(write_job(tmp_path, winds, files=["?.nc"]))
    assert Reference(job := write_job(tmp_path, winds, files=["?.nc"], **keys)).digest == truth
    assert "by the key pair_members" in tidewright("describe", job).stdout


@pytest.mark.parametrize("split", [[[0], [1], [2]], [[0, 1], [2]]], ids=str)
def test_labelled_members_may_lie_in_files_of_their_own(tmp_path, split):
    data = as_dataset(winds := exact_winds(), exact_winds(2), exact_winds(3), numbers=["warm", "control", "cold"])
    data = data.assign(t=data.u)
    data.to_netcdf(tmp_path / "all.nc")
    for name, members in enumerate(split):
        data.isel(number=members).to_netcdf(tmp_path / f"{name}.nc")
    job = lambda pattern: write_job(tmp_path, winds, files=[pattern], scalars=["t"])
    assert Reference(job("all.nc")).digest == Reference(job("?.nc")).digest


@pytest.mark.parametrize("hours_later", [0, 6])
def test_a_valid_time_may_have_lost_its_mention(tmp_path, hours_later):
    winds = exact_winds()
    truth = Reference(write_job(tmp_path, winds, end_h=6, files=[write(tmp_path / "all", winds).name])).digest
    for record, seconds in enumerate(winds.axes["time"]):
        as_dataset(winds).isel(time=[record]).rename(time="t").to_netcdf(tmp_path / f"{record}.nc")
        with edit(tmp_path / f"{record}.nc") as file:
            add(file, "valid_time", [], seconds, units=file["t"].units)
            file["t"][0] = seconds - 3600 * hours_later
    keys = printed_keys(write_job(tmp_path, winds, end_h=6))[1] if hours_later else {}
    assert Reference(write_job(tmp_path, winds, end_h=6, **keys)).digest == truth


@pytest.mark.parametrize(
    ("hours_later", "calendar"),
    [(-1, "standard"), (-1, "proleptic_gregorian"), (1, "standard"), (-1, "julian")],
)
def test_a_valid_time_that_no_variable_names_is_not_taken_for_the_winds(tmp_path, hours_later, calendar):
    winds = exact_winds()
    truth = Reference(write_job(tmp_path, winds, start_h=1, end_h=6, files=[write(tmp_path / "all", winds).name])).digest
    for record, seconds in enumerate(winds.axes["time"]):
        as_dataset(winds).isel(time=[record]).rename(time="t").to_netcdf(tmp_path / f"{record}.nc")
        with edit(tmp_path / f"{record}.nc") as file:
            add(file, "valid_time", [], seconds + 3600 * hours_later, units=file["t"].units, calendar=calendar)
            add(file, "rain", [], 0)
    keys = printed_keys(write_job(tmp_path, winds, start_h=1, end_h=6))[0]
    assert Reference(job := write_job(tmp_path, winds, start_h=1, end_h=6, **keys)).digest == truth
    assert 'time of snapshots: "t", by the key time_coordinate' in tidewright("describe", job).stdout


def test_a_step_under_any_name_puts_an_unmarked_time_in_doubt(tmp_path):
    data = as_dataset(winds := exact_winds()).assign_coords(fhr=((), 12, {"units": "hours"}))
    data.drop_vars("fhr").to_netcdf(tmp_path / "a.nc")
    truth = Reference(write_job(tmp_path, winds)).digest
    for line, earlier_s in enumerate([12 * 3600, 0]):
        data.assign_coords(time=data.time.copy(data=data.time - earlier_s)).to_netcdf(tmp_path / "a.nc")
        keys = printed_keys(write_job(tmp_path, winds))[line]
        assert Reference(write_job(tmp_path, winds, **keys)).digest == truth


def test_the_time_that_the_job_names_must_be_there(tmp_path):
    write(tmp_path / "a.nc", winds := flat_winds())
    refused(write_job(tmp_path, winds, time_coordinate="valid_tmie"), '"valid_tmie"', "time_coordinate")


@pytest.mark.parametrize("sign", ["the file", "its mark", "the job"])
def test_a_scalar_time_that_no_variable_names(tmp_path, sign):
    """As Mercator Ocean's daily files have it, once xarray has saved them."""
    winds = exact_winds()
    for record in range(4):
        one = as_dataset(winds).isel(time=record).rename(time="time_counter")
        for name in "uvw":
            one[name].encoding["coordinates"] = "lon lat"
        one.time_counter.attrs |= VALID if sign == "its mark" else {}
        (one if sign == "the file" else one.reset_coords()).to_netcdf(tmp_path / f"{record}.nc")
    truth = Reference(write_job(tmp_path, winds, files=[write(tmp_path / "all", winds).name])).digest
    if keys := {"time_coordinate": "time_counter"} if sign == "the job" else {}:
        refused(write_job(tmp_path, winds), "time_coordinate")
    assert Reference(write_job(tmp_path, winds, **keys)).digest == truth
    refused(write_job(tmp_path, winds, files=["0.nc"], **keys), "2020-02-28", "steady = true")


def test_a_mean_that_has_kept_only_its_forecasts_step_is_steady(tmp_path):
    mean = as_dataset(winds := exact_winds()).mean("time", keep_attrs=True)
    mean.to_netcdf(tmp_path / "bare.nc")
    mean.assign_coords(step=((), 6, {"units": "hours", "standard_name": "forecast_period"})).to_netcdf(tmp_path / "a.nc")
    assert len({Reference(write_job(tmp_path, winds, files=[name])).digest for name in ("a.nc", "bare.nc")}) == 1


def test_nemos_snapshots_in_a_file_of_means(tmp_path):
    with edit(write(tmp_path / "a.nc", winds := flat_winds())) as file:
        file["time"].setncatts(VALID)
        add(file, "time_instant", ["time"], file["time"][:], units=file["time"].units, **VALID)
        file["time"][:] -= 1800
        for name in "uvw":
            file[name].coordinates = "time_instant"
    check(tmp_path, winds, **printed_keys(write_job(tmp_path, winds))[0])


@pytest.mark.parametrize("format", ["NETCDF4", "NETCDF3_64BIT"])
def test_a_member_that_was_selected_by_its_label_does_not_serve_the_others(tmp_path, format):
    data = as_dataset(winds := exact_winds(), exact_winds(2), numbers=["warm", "cold"])
    parts = {"u": data[["u", "w"]], "v": data[["v"]].sel(number="cold"), "cold": data.sel(number="cold"), "bare": as_dataset(exact_winds(2))}
    for name, part in parts.items():
        part.to_netcdf(tmp_path / f"{name}.nc", format=format)
    job = lambda pattern: write_job(tmp_path, winds, files=[pattern])
    refused(job("?.nc"), "v.nc", "of one member")
    assert Reference(job("cold.nc")).digest == Reference(job("bare.nc")).digest


@pytest.mark.parametrize("node", ["u/zarr.json", "lat/zarr.json", "zarr.json"])
@pytest.mark.parametrize("extension", [{"must_understand": False}, {"must_understand": True}, {}, 5], ids=str)
def test_an_extension_of_zarr_must_be_understood_unless_it_says_otherwise(tmp_path, node, extension):
    document = write_zarr(tmp_path / "a.zarr", as_dataset(winds := exact_winds())) / node
    truth = Reference(job := write_job(tmp_path, winds, source="zarr", files=["a.zarr"])).digest
    document.write_text(json.dumps(json.loads(document.read_text()) | {"origin": extension}))
    if extension == {"must_understand": False}:
        assert Reference(job).digest == truth
    else:
        refused(job, "a.zarr", '"origin"')
