"""What a file's dates, numbers, ranges and projections mean is got right, or refused."""

import re
import subprocess
from dataclasses import replace

import eccodes
import h5py
import netCDF4
import numpy as np
import pytest
import stores
import xarray
import zarr
from harness import Reference, tidewright
from other_formats import as_dataset, exact_winds, grib_messages, write_zarr
from wind_files import write, write_job

WINDS = exact_winds()


@pytest.mark.parametrize("calendar", ["noleap", "360_day", "all_leap", "julian"])
@pytest.mark.parametrize("forecast", [False, True])
def test_gribs_dates_and_steps_are_counted_in_the_jobs_calendar(tmp_path, calendar, forecast):
    """The forecast runs on from 28 February 2020, into a day that differs from calendar to calendar."""
    hours = np.array([0, 12, 24, 48] if forecast else [0, 3, 6, 8])
    winds = replace(WINDS, axes=WINDS.axes | {"time": 3600.0 * hours}, calendar=calendar)
    write(tmp_path / "w.nc", winds)
    (tmp_path / "w.grib").write_bytes(b"".join(grib_messages(winds, forecast=forecast)))
    truth = Reference(write_job(tmp_path, winds, end_h=int(hours[-1]))).digest
    job = write_job(tmp_path, winds, end_h=int(hours[-1]), source="grib", files=["w.grib"], calendar=calendar)
    assert Reference(job).digest == truth


def test_a_message_of_a_day_that_the_calendar_lacks_is_refused(tmp_path):
    messages = grib_messages(WINDS) + grib_messages(replace(WINDS, epoch="2020-02-29"))
    (tmp_path / "w.grib").write_bytes(b"".join(messages))
    job = write_job(tmp_path, WINDS, source="grib", files=["w.grib"], calendar="noleap")
    assert "2020-02-29" in tidewright("reference", job, expect=2).stderr


def test_one_centres_name_for_a_parameter_is_not_given_to_anothers(tmp_path):
    messages = grib_messages(WINDS, edition=1)
    foreign = eccodes.codes_new_from_message(messages[0])
    for key, value in {"centre": 86, "table2Version": 203, "indicatorOfParameter": 131}.items():
        eccodes.codes_set(foreign, key, value)
    (tmp_path / "a.grib").write_bytes(b"".join(messages))
    (tmp_path / "b.grib").write_bytes(b"".join([eccodes.codes_get_message(foreign), *messages]))
    first, second = (Reference(write_job(tmp_path, WINDS, source="grib", files=[name])) for name in ("a.grib", "b.grib"))
    assert first.digest == second.digest


def test_nor_is_its_name_in_one_table_given_to_that_in_another(tmp_path):
    messages = grib_messages(WINDS, edition=1)
    handles = [eccodes.codes_new_from_message(message) for message in [messages[0], *messages]]
    for handle, parameter in zip(handles, [131, *[33, 34, 39] * (len(messages) // 3)], strict=True):
        eccodes.codes_set(handle, "centre", 86)
        eccodes.codes_set(handle, "table2Version", 203 if parameter == 131 else 3)
        eccodes.codes_set(handle, "indicatorOfParameter", parameter)
    (tmp_path / "a.grib").write_bytes(b"".join(messages))
    (tmp_path / "b.grib").write_bytes(b"".join(map(eccodes.codes_get_message, handles)))
    first, second = (Reference(write_job(tmp_path, WINDS, source="grib", files=[name])) for name in ("a.grib", "b.grib"))
    assert first.digest == second.digest


@pytest.mark.parametrize(
    ("members", "owner", "steady", "is_sound"),
    [((1, 2), 1, False, False), ((1, 2), 2, True, False), ((0, 1), 0, False, False), ((1, 2), 0, False, True), ((0, 1), 0, True, True)],
)
def test_only_the_controls_scalar_serves_other_members(tmp_path, members, owner, steady, is_sound):
    def numbered(data, number):
        return data.assign_coords(number=((), number, {"standard_name": "realization"}))

    for member in members:
        numbered(as_dataset(WINDS), member).to_netcdf(tmp_path / f"wind{member}.nc")
    scalar = as_dataset(WINDS).u.rename("t")
    numbered(scalar.isel(time=0, drop=True) if steady else scalar, owner).to_netcdf(tmp_path / "t.nc")
    done = tidewright("reference", write_job(tmp_path, WINDS, scalars=["t"]), expect=0 if is_sound else 2)
    assert is_sound or "lacks the member" in done.stderr


@pytest.mark.parametrize("numbers", [[5], [5, 6]])
def test_a_wind_without_members_does_not_pick_one_of_a_scalars(tmp_path, numbers):
    data = as_dataset(WINDS)
    data.assign(t=data.u.isel(time=0, drop=True).expand_dims(number=numbers)).to_netcdf(tmp_path / "w.nc")
    done = tidewright("reference", write_job(tmp_path, WINDS, scalars=["t"]), expect=0 if len(numbers) == 1 else 2)
    assert len(numbers) == 1 or "several members" in done.stderr


def test_a_forecasts_period_is_found_in_a_store_that_cannot_be_listed(tmp_path):
    data = as_dataset(WINDS).assign(forecast_period=((), 1, {"units": "hours"}))
    data.time.attrs["standard_name"] = "forecast_reference_time"
    write_zarr(tmp_path / "w.zarr", data, consolidated=False)
    truth = Reference(write_job(tmp_path, WINDS, start_h=1, source="zarr", files=["w.zarr"])).digest
    with stores.unreliable(tmp_path) as server:
        assert Reference(write_job(tmp_path, WINDS, start_h=1, source="zarr", files=[f"{server.url}/w.zarr"])).digest == truth


def write_hdf5(path, data, fill=None, **options):
    """The east of the wind is never written, if there is a `fill`."""
    with h5py.File(path, "w", **options) as file:
        for name in data.coords:
            file.create_dataset(name, data=data[name].values).make_scale(name)
            file[name].attrs.update(data[name].attrs)
        for name, array in data.items():
            stored = file.create_dataset(name, array.shape, array.dtype, chunks=(1, 5, 19, 18), fillvalue=fill)
            stored[..., : 36 if fill is None else 18] = array.values[..., : 36 if fill is None else 18]
            stored.attrs.update(array.attrs)
            for dimension, along in zip(stored.dims, array.dims, strict=True):
                dimension.attach_scale(file[along])


@pytest.mark.parametrize("name", ["w.zarr", "w.h5"])
@pytest.mark.parametrize(("dtype", "fill", "means"), [("f4", -9999, np.nan), ("f4", 1e20, np.nan), ("i2", -32768, np.nan), ("f4", 0, 0), ("i2", 5, 5)])
def test_a_formats_own_fill_value_is_missing_if_it_is_a_mark(tmp_path, name, dtype, fill, means):
    data = as_dataset(WINDS).drop_vars("w").round().astype(dtype)
    data.where(data.lon < 180, means).astype("f4").to_netcdf(tmp_path / "w.nc")
    write_hdf5(tmp_path / "w.h5", data, fill)
    group = zarr.open_group(write_zarr(tmp_path / "w.zarr", data.drop_vars(["u", "v"]), consolidated=False))
    for each, array in data.items():
        stored = group.create_array(each, shape=array.shape, dtype=dtype, chunks=(1, 5, 19, 18), fill_value=fill, dimension_names=array.dims)
        stored[..., :18] = array.values[..., :18]
        stored.attrs.update(array.attrs)
    truth = Reference(write_job(tmp_path, WINDS, wind=["u", "v"])).digest
    job = write_job(tmp_path, WINDS, wind=["u", "v"], files=[name], source="zarr" if name == "w.zarr" else "netcdf")
    assert Reference(job).digest == truth


def test_a_newer_format_of_hdf5_is_not_called_damaged(tmp_path):
    write_hdf5(tmp_path / "w.nc", as_dataset(WINDS), libver="latest")
    done = tidewright("reference", write_job(tmp_path, WINDS), expect=None)
    assert done.returncode == 0 or "newer format" in done.stderr, done.stderr


def write_packed(folder, valid_range, scale, offset):
    data = as_dataset(WINDS).drop_vars("w")
    for name in "uv":
        data[name].attrs["valid_range"] = valid_range
    packing = {"dtype": "i2", "scale_factor": np.float32(scale), "add_offset": np.float32(offset), "_FillValue": 32766}
    data.to_netcdf(folder / "w.nc", encoding={name: dict(packing) for name in "uv"})
    subprocess.run(["nccopy", folder / "w.nc", f"file://{folder}/w.zarr#mode=nczarr,file"], check=True)
    truth = Reference(write_job(folder, WINDS, wind=["u", "v"])).digest
    return truth, write_job(folder, WINDS, wind=["u", "v"], source="zarr", files=["w.zarr"])


def forget_types(store):
    for path in store.glob("*/.zattrs"):
        path.write_text(re.sub("(?i)_nczarr_attr", "notes", path.read_text()))


@pytest.mark.parametrize("offset", [200, 0])
def test_a_range_of_unpacked_values_is_not_mistaken_in_zarr(tmp_path, offset):
    truth, job = write_packed(tmp_path, np.float32([-125, 160]), 0.01, offset)
    assert Reference(job).digest == truth
    forget_types(tmp_path / "w.zarr")
    assert "valid_range" in tidewright("reference", job, expect=2).stderr


def test_a_range_of_stored_values_needs_no_types(tmp_path):
    truth, job = write_packed(tmp_path, np.int16([-3000, 3800]), 1 / 64, 0)
    forget_types(tmp_path / "w.zarr")
    assert Reference(job).digest == truth


def write_whole_range(folder, stored, scale, valid_range):
    data = as_dataset(WINDS).drop_vars("w")
    for name in "uv":
        data[name] = data[name].copy(data=stored.astype("i2")).assign_attrs(scale_factor=scale, valid_range=valid_range)
    write_zarr(folder / "w.zarr", data, chunks=(1, 5, 19, 36))
    return write_job(folder, WINDS, wind=["u", "v"], source="zarr", files=["w.zarr"])


@pytest.mark.parametrize("windy", [0, 1, 2])
def test_nor_is_it_mistaken_where_the_wind_is_mostly_calm(tmp_path, windy):
    stored = np.full(as_dataset(WINDS).u.shape, 50)
    stored[windy, :, 5:12] = 300
    done = tidewright("reference", write_whole_range(tmp_path, stored, 0.1, [-125, 160]), expect=None)
    assert done.returncode != 0 and "valid_range" in done.stderr


def test_a_range_of_stored_values_may_leave_out_a_mark(tmp_path):
    stored = np.full(as_dataset(WINDS).u.shape, 50)
    stored[:, :, 5:12] = -9999
    marked = Reference(write_whole_range(tmp_path, stored, 0.1, [-1000, 1000])).digest
    stored[stored < 0] = -32767  # which is missing by default
    assert marked == Reference(write_whole_range(tmp_path, stored, 0.1, [-1000, 1000])).digest


def test_a_files_projection_cannot_name_another_file(tmp_path):
    def describe(text, expect):
        wind = lambda name: (("time", "y", "x"), np.ones((2, 5, 5), "f4"), {"units": "m/s", "standard_name": name, "grid_mapping": "crs"})
        axes = {name: (name, 5e4 * np.arange(5), {"units": "m", "standard_name": f"projection_{name}_coordinate"}) for name in "xy"}
        axes["time"] = ("time", [0.0, 8.0], {"units": "hours since 2020-02-28"})
        xarray.Dataset({"u": wind("x_wind"), "v": wind("y_wind"), "crs": ((), 0, {"proj4": text})}, axes).to_netcdf(tmp_path / "w.nc")
        job = write_job(tmp_path, replace(WINDS, seeds=np.array([[1, 1, 0]])), wind=["u", "v"], longest_interval="8h")
        tidewright("describe", job, expect=expect, cwd=tmp_path)

    (tmp_path / "private").write_text("<1> +proj=merc +R=6371229 <>\n")
    for sound in ("+proj=merc +R=6371229", "EPSG:3857"):
        describe(sound, 0)
    for path in (tmp_path / "private", "./private", f"../../../../..{tmp_path}/private"):
        describe(f"+init={path}:1", 2)


def write_sparse(folder, times):
    """u has a chunk for every four points, and those in the east were never written."""
    axes = {"time": np.arange(times), "level": np.linspace(200, 1000, 20), "lat": np.arange(4) - 1, "lon": np.arange(8)}
    with netCDF4.Dataset(folder / "w.nc", "w") as file:
        for name, points in axes.items():
            file.createDimension(name, len(points))
            file.createVariable(name, "f8", (name,)).units = WINDS.units.get(name, f"hours since {WINDS.epoch}")
            file[name][:] = points
        for name, chunks in (("u", (1, 1, 2, 2)), ("v", (1, 20, 4, 8))):
            file.createVariable(name, "f4", list(axes), chunksizes=chunks, fill_value=-999).units = "m/s"
            for first in range(0, times, 50):
                file[name][first : first + 50, :, :, :2] = 0.1
    seeds = np.array([[0.5, lat, level] for lat in (-0.5, 1.5) for level in axes["level"]])
    return replace(WINDS, seeds=seeds)


def test_a_large_netcdf4_file_with_many_chunks_unwritten_is_read(tmp_path):
    winds = write_sparse(tmp_path, 8000)
    rows = Reference(write_job(tmp_path, winds, 4000, 4002, wind=["u", "v"])).csv.splitlines()[1:]
    assert len(rows) == 3 * len(winds.seeds)


def test_a_chunk_that_a_damaged_index_hides_is_not_taken_for_unwritten(tmp_path):
    job = write_job(tmp_path, write_sparse(tmp_path, 50), 0, 49, wind=["u", "v"])
    sound = (tmp_path / "w.nc").read_bytes()
    # An inner node of u's B-tree has 24 bytes, and then keys of 48 with a child's address after each.
    inner = [found.start() for found in re.finditer(b"TREE\x01\x01", sound)]
    for child in (3, 10, 20):
        damaged = bytearray(sound)
        damaged[inner[0] + 24 + 56 * child + 8] += 1  # the time of the child's first chunk
        (tmp_path / "w.nc").write_bytes(damaged)
        assert "index of chunks" in tidewright("reference", job, expect=None).stderr


def with_time_ranges(message, *ranges):
    """Each is a type of increment and a length in hours, the outermost first."""
    handle = eccodes.codes_new_from_message(message)
    eccodes.codes_set(handle, "productDefinitionTemplateNumber", 8)
    eccodes.codes_set(handle, "forecastTime", 0)
    message = eccodes.codes_get_message(handle)
    start = eccodes.codes_get(eccodes.codes_new_from_message(message), "offsetSection4")
    section = bytearray(message[start : start + 46])
    for kind, hours in ranges:
        section += bytes([0, kind, 1]) + hours.to_bytes(4) + bytes([1, 0, 0, 0, 0])
    section[:4], section[41] = len(section).to_bytes(4), len(ranges)
    whole = message[:start] + section + message[start + 58 :]
    return whole[:8] + len(whole).to_bytes(8) + whole[16:]


def test_a_grib_message_with_several_time_ranges_is_dated_by_the_outermost_that_runs_along_the_forecast(tmp_path):
    winds = replace(WINDS, axes=WINDS.axes | {"time": 3600.0 * np.array([0, 6, 12, 240])})
    messages = grib_messages(winds)

    def job(ranges_until, **keys):
        ends = (eccodes.codes_get(eccodes.codes_new_from_message(each), "endStep", int) for each in messages)
        changed = (with_time_ranges(each, *ranges_until(end)) for each, end in zip(messages, ends))
        (tmp_path / "w.grib").write_bytes(b"".join(changed))
        return write_job(tmp_path, winds, end_h=4, source="grib", files=["w.grib"], **keys)

    ends = {"time_coordinate": "time"}
    truth = Reference(job(lambda end: [(2, end)], **ends)).digest
    assert Reference(job(lambda end: [(2, end), (2, end // 2)], **ends)).digest == truth
    assert Reference(job(lambda end: [(1, 720), (2, end)], **ends)).digest == truth
    assert "do not give one period" in tidewright("reference", job(lambda end: [(1, 720), (2, end)]), expect=2).stderr
    assert "unusual kind" in tidewright("reference", job(lambda end: [(1, 720), (1, end)]), expect=2).stderr
