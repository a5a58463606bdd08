"""A snapshot that has no wind is a gap, in every format and on every grid. Land and zeros are none."""

import warnings
from dataclasses import replace

import closed_forms
import netCDF4
import numpy as np
import pytest
import ring_files
import tidewright as tw
import tomli_w
import xarray as xr
import zarr
from closed_forms import blown_east, box, nemo, on_map, roms
from harness import Reference, tidewright
from other_formats import exact_winds, grib_messages, write_zarr
from tidewright.fields import field_section

bench = closed_forms.bench
HOURS = (0, 12, 24, 36, 48)
GAP = "is a gap: every value"


def sea(u=10.0, v=1.0):
    """Its south is land, as are whole chunks of it."""
    return box(hours=HOURS, u=lambda d: xr.where(d.lat > 12, u, np.nan), v=lambda d: xr.where(d.lat > 12, v, np.nan))


def without(data, snapshot, names=None, dimension="time"):
    data = data.copy(deep=True)
    for name in names or [name for name in data.data_vars if dimension in data[name].dims]:
        data[name][{dimension: snapshot}] = np.nan
    return data


def is_gap(bench, files, seed=(10, 20), **keys):
    done = bench.run(files, seed, None, **keys)
    assert done.returncode in (1, 2) and GAP in done.stderr, done.stderr
    return done.stderr


def unfinished(bench, data, written, version=3, **layout):
    """Laid out for all its times with zarr-python's fill value, which is 0, and written only in part."""
    path = bench.new_path().with_suffix(".zarr")
    group = zarr.open_group(path, mode="w", zarr_format=version)
    for name, variable in data.variables.items():
        is_wind = variable.ndim > 1
        how = ({"chunks": (1, 8, 61)} | layout) if is_wind else {"fill_value": np.nan}
        how = how | ({"dimension_names": variable.dims} if version == 3 else {})
        array = group.create_array(name, shape=variable.shape, dtype=variable.dtype, **how)
        array.attrs.update(variable.attrs | ({"_ARRAY_DIMENSIONS": variable.dims} if version == 2 else {}))
        part = slice(written if is_wind else None)
        array[part] = variable.values[part]
    return str(path)


def stored_as(form, bench, data):
    if form.startswith("zarr"):
        layout = {"chunks": (2, 8, 61)} | ({"shards": (4, 16, 61)} if form == "zarr 3 shards" else {})
        return str(write_zarr(bench.new_path().with_suffix(".zarr"), data, int(form[5]), **layout))
    packed = {"dtype": "i2", "scale_factor": 0.01, "add_offset": 3.0, "_FillValue": -32767}
    how = {"classic": {"_FillValue": 1e20}, "packed": packed, "deflated": {"zlib": True, "chunksizes": (5, 8, 61)}}[
        form
    ]
    kind = "NETCDF3_64BIT" if form == "classic" else "NETCDF4"
    return bench.save(data, format=kind, encoding=dict.fromkeys("uv", how))


@pytest.mark.parametrize("form", ["classic", "packed", "deflated", "zarr 2", "zarr 3", "zarr 3 shards"])
@pytest.mark.parametrize("land", ["end", "still"])
def test_a_lost_snapshot_stops_just_the_runs_that_need_it(bench, form, land):
    for snapshot, names in [(0, "uv"), (2, "uv")] + [(1, "u"), (2, "v")] * (land == "still"):
        message = is_gap(bench, stored_as(form, bench, without(sea(), snapshot, names)), land=land)
        assert f"2020-01-0{1 + snapshot // 2}" in message and "calm = true" in message
    assert bench.end(stored_as(form, bench, without(sea(v=0.0), 3)), land=land) == blown_east(10)
    assert bench.end(stored_as(form, bench, without(sea(v=0.0), 1)), land=land, start="2020-01-02") == blown_east(10)
    assert bench.end(stored_as(form, bench, without(sea(v=0.0), 1)), land=land, calm=True) == blown_east(5)


@pytest.mark.parametrize(
    "layout", [{}, {"version": 2}, {"chunks": (5, 41, 61)}, {"shards": (5, 48, 61)}], ids=lambda each: str(*each)
)
def test_what_a_store_gives_for_unwritten_snapshots_is_no_calm(bench, layout):
    eastward = box(hours=HOURS, u=lambda d: 10.0 * (d.lat > 12), v=0)
    is_gap(bench, unfinished(bench, eastward, 2, **layout), land="still")
    assert bench.end(unfinished(bench, eastward, 3, **layout), land="still") == blown_east(10)
    assert bench.end(unfinished(bench, eastward, 2, **layout), land="still", calm=True) == blown_east(7.5)


@pytest.mark.parametrize(
    "change",
    [lambda d: d.sel(lon=slice(5, 40)), lambda d: d.where(d.lat > 3), lambda d: d.astype("f8")],
    ids=["sel", "where", "astype"],
)
def test_a_dataset_remembers_what_its_store_gives(bench, change):
    def written(snapshots):
        with warnings.catch_warnings(action="ignore"):
            data = xr.open_zarr(unfinished(bench, box(hours=HOURS), snapshots), chunks=None)
        return field_section(change(data), {}, [], bench.folder)["files"]

    is_gap(bench, written(2))
    assert bench.end(written(3)) == blown_east(10)
    with pytest.raises(tw.TidewrightError, match=GAP):
        tw.trace(tw.rk4, without(sea(), 1), lon=10.0, lat=20.0, runtime="1d", step="1h", progress=False)


def test_files_can_be_described_before_a_run_is_chosen(bench):
    (job := bench.folder / "job.toml").write_text(tomli_w.dumps({"field": {"files": [bench.save(without(sea(), 0))]}}))
    assert "2020-01-03" in tidewright("describe", job).stdout


def test_zeros_that_were_written_are_a_calm(bench):
    calm = box(hours=HOURS, u=0, v=0)
    assert bench.end(calm) == [10, 20]
    assert bench.end(unfinished(bench, calm, 5, config={"write_empty_chunks": True})) == [10, 20]


def test_a_zero_vertical_wind_and_dry_rain_need_no_chunks(bench):
    levels = ("level", [300.0, 500, 850], {"units": "hPa"})
    data = box(hours=HOURS, levels=levels, u=lambda d: 10.0 * (d.level < 800), v=0, w=0, rain=0)
    data.w.attrs["units"], data.rain.attrs["units"] = "Pa/s", "mm"
    store = unfinished(bench, data, 5, chunks=(1, 1, 41, 61))
    assert bench.end(store, (10, 20, 400), wind=["u", "v", "w"], scalars=["rain"]) == blown_east(10, (10, 20, 400))
    is_gap(bench, without(data, 1, "w"), (10, 20, 400), wind=["u", "v", "w"], land="still")


@pytest.mark.parametrize("kind", ["NETCDF3_64BIT", "NETCDF4"])
def test_records_that_have_only_their_time(bench, kind):
    path = bench.save(sea().isel(time=[0, 1]), format=kind, unlimited_dims=["time"])
    with netCDF4.Dataset(path, "a") as file:
        file["time"][3], file["time"][2] = 36, 24
        file["u"][3], file["v"][3] = 10, 0
    is_gap(bench, path, land="still")


def test_a_message_whose_bitmap_is_empty(bench):
    winds = exact_winds()
    lost = {name: values.copy() for name, values in winds.values.items()}
    lost["u"][0] = lost["v"][0] = np.nan
    (path := bench.folder / "winds.grib").write_bytes(b"".join(grib_messages(replace(winds, values=lost))))
    job = {
        "field": {"files": [str(path)], "land": "still", "longest_interval": "1d"},
        "time": {"runtime": "1h", "step": "1h"},
    }
    job |= {"particles": {"count": 1}, "physics": {"name": "rk4"}}
    (bench.folder / "job.toml").write_text(tomli_w.dumps(job))
    assert GAP in tidewright("reference", bench.folder / "job.toml", expect=2).stderr


def test_on_every_grid(bench):
    u, v, mesh = nemo([5.0, 15.0])
    keys = {"wind": ["uo", "vo"], "mesh": bench.save(mesh)}
    for files in ([without(each, 1, dimension="time_counter") for each in (u, v)], [u, v.where(False)]):
        is_gap(bench, files, (11, 1, 5), **keys)
    is_gap(bench, without(roms(), 1, dimension="ocean_time"), (11, 1), wind=["u", "v"])
    is_gap(bench, without(on_map(False), 1), closed_forms.ON_MAP, land="still")
    rings = ring_files.healpix(8).assign_coords(time=("time", [0.0, 12, 24], closed_forms.HOURS))
    is_gap(bench, without(rings, 1), (10, 20, 500), land="still")


def test_a_steady_c_grid_that_has_lost_a_component(bench):
    u, v, mesh = nemo([5.0, 15.0])
    keys = {"wind": ["uo", "vo"], "mesh": bench.save(mesh), "steady": True}
    files = [each.isel(time_counter=[0]) for each in (u, v.where(False))]
    is_gap(bench, files, (11, 1, 5), **keys)
    assert bench.end(files, (11, 1, 5), calm=True, **keys) == blown_east(0.5, (11, 1, 5))


@pytest.mark.parametrize(("runtime", "written"), [("1d", slice(-3, None)), ("-1d", slice(3))])
def test_an_archive_that_is_laid_out_for_times_it_lacks(bench, runtime, written):
    """As ARCO-ERA5 is, from 1900 on. It has more chunks than a run may use, so they must not all be looked up."""
    path, times, data = bench.folder / "archive.zarr", 100_000, box(hours=HOURS[:3])
    group = zarr.open_group(path, mode="w", zarr_format=3)
    for name, variable in data.variables.items():
        values = 12.0 * np.arange(times) if name == "time" else variable.values
        shape = values.shape if values.ndim == 1 else (times, *values.shape[1:])
        chunks = shape if values.ndim == 1 else (1, 2, 3)
        how = {"dimension_names": variable.dims, "attributes": variable.attrs, "fill_value": np.nan}
        array = group.create_array(name, shape=shape, chunks=chunks, dtype=values.dtype, **how)
        array[slice(None) if values.ndim == 1 else written] = values

    def run(runtime, expect):
        job = {"field": {"files": [str(path)]}, "time": {"runtime": runtime, "step": "1h"}}
        (bench.folder / "job.toml").write_text(
            tomli_w.dumps(job | {"particles": {"count": 1}, "physics": {"name": "rk4"}})
        )
        return tidewright("reference", bench.folder / "job.toml", expect=expect).stderr

    assert GAP in (message := run(runtime, 2)) and "[time] start" in message
    run("-1d" if runtime == "1d" else "1d", 0)


@pytest.mark.parametrize("runtime", ["1d", "-1d"])
def test_without_a_start_a_longer_ground_is_pinned_for_the_winds_times(bench, runtime):
    data = closed_forms.cmip()
    ground = data[["ps"]].isel(time=np.zeros(401, int))
    ground["time"] = "time", 24.0 * np.arange(-200, 201), closed_forms.HOURS
    with warnings.catch_warnings(action="ignore"):
        data.drop_vars("ps").to_zarr(bench.folder / "wind.zarr")
        ground.to_zarr(bench.folder / "ground.zarr", encoding={"ps": {"chunks": (1, 3, 4)}})

    def digest(files):
        job = {"field": {"files": [files], "wind": ["ua", "va"]}, "time": {"runtime": runtime, "step": "1h"}}
        (bench.folder / "job.toml").write_text(
            tomli_w.dumps(job | {"particles": {"count": 1}, "physics": {"name": "rk4"}})
        )
        return Reference(bench.folder / "job.toml").digest

    assert digest(["wind.zarr", "ground.zarr"]) == digest([bench.save(data)])


def test_a_channel_has_no_open_face_across_it(bench):
    u, v, mesh = nemo([5.0, 15.0])
    channel = [u.where(u.y == 10), v.where(False)]
    assert bench.end(channel, (11, 1, 5), wind=["uo", "vo"], mesh=bench.save(mesh)) == blown_east(0.5, (11, 1, 5))


def test_a_cluster_comes_to_the_same_verdicts(bench, start_cluster):
    cluster = start_cluster(2)

    def verdict(data, seed=(10, 20), **keys):
        alone = bench.run(data, seed, None, land="still", **keys)
        there = cluster("wait", cluster.submit(bench.folder / "job.toml"), expect=alone.returncode)
        assert (GAP in alone.stderr) == (GAP in there.stderr)
        return GAP in there.stderr

    path = stored_as("deflated", bench, without(sea(), 2))
    # Its caches must not carry one job's verdict over to the next.
    assert [verdict(path, calm=True), verdict(path)] == [False, True]
    assert not verdict(path, seed=(59.5, 20))  # it leaves the grid before the gap
    assert not verdict(stored_as("deflated", bench, without(sea(), 3)))
    members = xr.concat([sea(), without(sea(), 1), sea()], "number").assign_coords(number=[0, 1, 2])
    assert verdict(members)
    jet = bench.save(box(hours=HOURS, u=lambda d: 10 + 25 * d.time * np.exp(-(((d.lat - 35) / 3) ** 2)), v=0))
    assert not verdict(jet, fastest=1300)
    bench.run(jet, (10, 20), 1)
    assert "fastest" in cluster("wait", cluster.submit(bench.folder / "job.toml"), expect=1).stderr
