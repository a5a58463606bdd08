"""The same values give the same digest in every format, however they are cut, packed and compressed."""

import collections
import itertools
import random
import shutil
import subprocess
import sys
import tomllib
import warnings
from dataclasses import replace

import eccodes
import h5py
import hdf5plugin
import numcodecs
import numpy as np
import pytest
import stores
import tidewright as tw
import xarray
import zarr
from harness import Reference, shared_path, tidewright
from other_formats import as_dataset, exact_winds, grib_messages, joined, write_zarr
from wind_files import check, globe_winds, write, write_job
from zarr.codecs import BloscCodec, BytesCodec, Crc32cCodec, GzipCodec, TransposeCodec, ZstdCodec

# If netCDF4 was imported first, h5py finds its plugins, which belong to another copy of HDF5.
hdf5plugin.register(force=True)

WINDS = exact_winds()
HOLED = WINDS.with_values(**{n: np.where(WINDS.axes["lon"] >= 270, np.nan, v) for n, v in WINDS.values.items()})
MEMBERS = [exact_winds(seed) for seed in range(1, 6)]
CHUNKS = (3, 2, 7, 9)


def digest(folder, source="netcdf", files="*.nc", winds=WINDS, **keys):
    files = [files] if isinstance(files, str) else files
    return Reference(write_job(folder, winds, source=source, files=files, **keys)).digest


def in_grid_units(winds):
    return winds.with_values(w=winds.values["w"] / 100)


def plain_digest(folder, *members):
    """From a classic file for each member, the first of which is held to the numpy tracer."""
    files = [write(folder / f"{m}.cdf", winds, format="NETCDF3_CLASSIC").name for m, winds in enumerate(members)]
    check(folder, in_grid_units(members[0]), files=files[:1])
    return digest(folder, files=files, winds=members[0])


@pytest.fixture(scope="module")
def truth(tmp_path_factory):
    return plain_digest(tmp_path_factory.mktemp("truth"), WINDS)


@pytest.fixture(scope="module")
def holed_truth(tmp_path_factory):
    return plain_digest(tmp_path_factory.mktemp("truth"), HOLED)


@pytest.fixture(scope="module")
def members_truth(tmp_path_factory):
    return plain_digest(tmp_path_factory.mktemp("truth"), *MEMBERS)


def write_hdf5(path, winds, libver="earliest", growing=0, **storage):
    with h5py.File(path, "w", libver=libver, userblock_size=512) as file:
        for name, points in winds.axes.items():
            file.create_dataset(name, data=points).make_scale(name)
            file[name].attrs["units"] = winds.units.get(name, f"seconds since {winds.epoch}")
        for name, values in winds.values.items():
            room = {"maxshape": (None,) * growing + values.shape[growing:]} if growing else {}
            file.create_dataset(name, data=values, **room, **storage).attrs["units"] = winds.units[name]
            for dimension, axis in zip(file[name].dims, winds.axes, strict=True):
                dimension.attach_scale(file[axis])
    return path


@pytest.mark.parametrize(
    "storage",
    [
        {},
        {"chunks": CHUNKS, "compression": "gzip", "shuffle": True, "fletcher32": True},
        {"chunks": (1, 1, 1, 2), "compression": "gzip"},  # more than a page of the index
        {"chunks": CHUNKS, "compression": "szip"},  # which only the library decodes
        {"chunks": CHUNKS, **hdf5plugin.Zstd()},
        {"chunks": CHUNKS, **hdf5plugin.Blosc()},
        *({"chunks": CHUNKS, "shuffle": True, "libver": "v110", "growing": n} for n in (0, 1, 2)),
    ],
)
def test_hdf5(tmp_path, truth, storage):
    hdf5plugin.register()  # or, if netCDF4 was imported first, h5py would use its filters, which do not fit
    write_hdf5(tmp_path / "a.nc", WINDS, **storage)
    assert digest(tmp_path) == truth


@pytest.mark.parametrize("growing", [0, 1, 2])
def test_hdf5_whose_filter_only_the_library_decodes_with_any_index_of_chunks(tmp_path, truth, growing):
    write_hdf5(tmp_path / "a.nc", WINDS, "v110", growing, chunks=CHUNKS, compression="szip")
    assert digest(tmp_path) == truth


@pytest.mark.parametrize("plugin", [hdf5plugin.Bitshuffle(), hdf5plugin.Blosc2(), hdf5plugin.Zfp(reversible=True), hdf5plugin.LZ4()])
def test_hdf5_with_a_plugin(tmp_path, truth, monkeypatch, plugin):
    hdf5plugin.register()
    write_hdf5(tmp_path / "a.nc", WINDS, chunks=CHUNKS, **plugin)
    monkeypatch.setenv("HDF5_PLUGIN_PATH", hdf5plugin.PLUGIN_PATH)
    assert digest(tmp_path) == truth


def test_netcdf_with_a_checksum_under_its_compression(tmp_path, truth):
    write(tmp_path / "a.nc", WINDS, chunksizes=CHUNKS, zlib=True, fletcher32=True)
    assert digest(tmp_path) == truth


@pytest.mark.parametrize(
    ("version", "encoding"),
    [
        (2, {}),
        (2, {"consolidated": False, "compressors": None}),
        (2, {"compressors": numcodecs.Zlib(), "filters": [numcodecs.Shuffle(4)]}),
        (2, {"filters": [numcodecs.Quantize(5, "f4")]}),
        (2, {"compressors": numcodecs.GZip(), "dtype": ">f8"}),
        (2, {"compressors": numcodecs.Zstd(), "chunk_key_encoding": {"name": "v2", "separator": "/"}}),
        (2, {"compressors": numcodecs.LZ4(), "dtype": "i2", "scale_factor": 2**-9, "_FillValue": -32768}),
        (3, {}),
        (3, {"consolidated": False, "compressors": [GzipCodec(), Crc32cCodec()]}),
        (3, {"compressors": BloscCodec(), "_FillValue": -9999.0}),
        (3, {"compressors": None, "serializer": BytesCodec(endian="big"), "shards": (3, 4, 14, 18)}),
        (3, {"compressors": ZstdCodec(), "filters": TransposeCodec(order=(2, 0, 3, 1)), "shards": (6, 2, 14, 27)}),
    ],
)
def test_zarr(tmp_path, holed_truth, version, encoding):
    """The chunks east of 270 degrees hold only fill values, and most writers leave them out."""
    with warnings.catch_warnings(action="ignore"):
        write_zarr(tmp_path / "a.zarr", as_dataset(HOLED), version, chunks=CHUNKS, **encoding)
    assert digest(tmp_path, "zarr", "a.zarr") == holed_truth


@pytest.mark.parametrize("version", [2, 3])
def test_zarr_stores_for_each_variable_with_times_as_dates(tmp_path, truth, version):
    data = as_dataset(WINDS)
    data["time"] = np.datetime64(WINDS.epoch, "ns") + WINDS.axes["time"].astype("timedelta64[s]")
    for name in "uvw":
        write_zarr(tmp_path / f"{name}.zarr", data[[name]], version)
    assert digest(tmp_path, "zarr", "*.zarr/") == truth


def test_zarr_in_fortran_order(tmp_path, truth):
    store = write_zarr(tmp_path / "a.zarr", as_dataset(WINDS), 2, consolidated=False)
    attributes = dict(zarr.open_array(store / "u").attrs)
    options = {"chunks": CHUNKS, "order": "F", "fill_value": np.nan, "zarr_format": 2, "overwrite": True}
    zarr.create_array(store / "u", data=WINDS.values["u"], attributes=attributes, **options)
    assert digest(tmp_path, "zarr", "a.zarr") == truth


def test_zarr_chunks_of_calm_that_were_never_written(tmp_path):
    calm = WINDS.with_values(w=np.zeros_like(WINDS.values["w"]))
    write_zarr(tmp_path / "a.zarr", as_dataset(calm), chunks=CHUNKS, fill_value=0.0)
    assert not (tmp_path / "a.zarr/w/c").exists()
    assert digest(tmp_path, "zarr", "a.zarr") == plain_digest(tmp_path, calm)


def test_a_zarr_store_of_which_only_the_run_is_pinned(tmp_path):
    write(tmp_path / "a.nc", WINDS)
    data = as_dataset(WINDS)[["u", "v"]].isel(time=[0, 1, 2, 3, *[3] * 1000])
    data["time"] = ("time", [*WINDS.axes["time"], *(3600.0 * np.arange(9, 1009))], data.time.attrs)
    write_zarr(tmp_path / "a.zarr", data.isel(time=slice(4)), chunks=(1, 1, 19, 36))
    for name in "uv":
        zarr.open_array(tmp_path / "a.zarr" / name).resize((1004, 5, 19, 36))
    data[["time"]].to_zarr(tmp_path / "times.zarr", consolidated=False)
    shutil.copytree(tmp_path / "times.zarr/time", tmp_path / "a.zarr/time", dirs_exist_ok=True)
    assert digest(tmp_path, "zarr", "a.zarr", wind=["u", "v"]) == digest(tmp_path, wind=["u", "v"])


@pytest.mark.parametrize(
    "options",
    [
        {"edition": 1},
        {"edition": 1, "forecast": False, "jScansPositively": 1, "iScansNegatively": 1},
        {"forecast": False, "jPointsAreConsecutive": 1},
        {"packing": "grid_ccsds"},
        {"packing": "grid_complex"},
        {"packing": "grid_complex_spatial_differencing"},
    ],
)
def test_grib(tmp_path, truth, options):
    messages = grib_messages(WINDS, **options)
    messages += grib_messages(WINDS, typeOfLevel="heightAboveGround", level=80)[:1]
    random.Random(1).shuffle(messages)
    (tmp_path / "a.grib").write_bytes(bytes(77).join(messages))
    assert digest(tmp_path, "grib", "a.grib") == truth


def test_grib_with_bitmaps_and_several_fields_in_a_message(tmp_path, holed_truth):
    messages = grib_messages(HOLED)
    for time in range(4):
        fields = [joined(*messages[first : first + 3]) for first in range(15 * time, 15 * time + 15, 3)]
        (tmp_path / f"f{time}").write_bytes(b"".join(fields))
    assert digest(tmp_path, "grib", "f?") == holed_truth


SPLITS = {
    "a file for each level": lambda time, level, variable: level,
    "a file for each field": lambda time, level, variable: (time, level, variable),
    "two sets of levels for each step": lambda time, level, variable: (time, level % 2),
    "each level in its own way": lambda time, level, variable: (level, time // (level + 1), variable * (level == 3)),
}


def split(folder, messages, split_by):
    files = collections.defaultdict(bytes)
    for place, message in zip(np.ndindex(4, 5, 3), messages, strict=True):
        files[str(np.ravel(split_by(*place))).strip("[]").replace(" ", "_")] += message
    folder.mkdir(exist_ok=True)
    for name, contents in files.items():
        (folder / f"{name}.grib").write_bytes(contents)


@pytest.mark.parametrize("way", SPLITS)
def test_grib_whose_levels_lie_in_several_files(tmp_path, truth, cluster, way):
    split(tmp_path, grib_messages(WINDS), SPLITS[way])
    job = write_job(tmp_path, WINDS, source="grib", files=["*.grib"])
    assert Reference(job).digest == truth
    assert cluster.wait(cluster.submit(job))["digest"] == truth


def test_grib_split_by_level_is_held_to_the_same_rules(tmp_path, members_truth):
    for number, winds in enumerate(MEMBERS):
        split(tmp_path / f"m{number}", grib_messages(winds, number=number), SPLITS["a file for each field"])
    assert digest(tmp_path, "grib", "m?/*") == members_truth

    job = write_job(tmp_path, WINDS, source="grib", files=["m0/*"])
    shutil.copy(tmp_path / "m0/2_0_1.grib", tmp_path / "m0/copy.grib")
    assert "copy.grib" in tidewright("describe", job, expect=2).stderr
    (tmp_path / "m0/copy.grib").unlink()
    (tmp_path / "m0/2_3_1.grib").unlink()
    assert "levels disagree" in tidewright("describe", job, expect=2).stderr


@pytest.mark.parametrize("way", ["one file", "a file for each level", "a file for each name"])
def test_grib_heights_at_which_the_wind_has_other_names(tmp_path, way):
    def at(heights, hours=slice(None)):
        axes = WINDS.axes | {"time": WINDS.axes["time"][hours], "level": np.array(heights, float)}
        values = {name: WINDS.values[name][hours, : len(heights)] for name in "uv"}
        return replace(WINDS, axes=axes, values=values, units=WINDS.units | {"level": "m"}, seeds=WINDS.seeds * [1, 1, 0.2])

    def messages(winds):
        for z, height in enumerate(winds.axes["level"]):
            for name in "uv":
                one = replace(winds, axes=winds.axes | {"level": [height]}, values={name: winds.values[name][:, [z]]})
                yield int(height), b"".join(grib_messages(one, typeOfLevel="heightAboveGround"))

    winds = at([20, 50, 100, 150, 200])
    write(tmp_path / "a.nc", winds)
    for height, message in [*messages(winds), *messages(at([10], slice(2)))]:
        name = height if way == "a file for each level" or way != "one file" and height in (10, 100, 200) else "u"
        with open(tmp_path / f"{name}.grib", "ab") as file:
            file.write(message)
    assert digest(tmp_path, "grib", "*.grib", winds) == digest(tmp_path, winds=winds)


def write_heights(path, heights, name_of):
    """Each variable of WINDS that `name_of` has, under that name. It is stronger with the height."""
    with open(path, "ab") as file:
        for height, name in itertools.product(heights, name_of):
            values = {name_of[name]: WINDS.values[name][:, :1] * (1 + height // 50)}
            one = replace(WINDS, axes=WINDS.axes | {"level": [height]}, values=values)
            file.write(b"".join(grib_messages(one, typeOfLevel="heightAboveGround")))


def on_heights(folder, z, **keys):
    winds = replace(WINDS, values={name: WINDS.values[name] for name in "uv"}, seeds=WINDS.seeds * [1, 1, 0] + [0, 0, z])
    return digest(folder, "grib", "*.grib", winds, fastest=1000, **keys)


UV = {"u": "u", "v": "v"}


def test_a_scalar_in_the_file_of_100u_does_not_change_the_wind(tmp_path):
    write_heights(tmp_path / "a.grib", [20, 50, 150], UV)
    write_heights(tmp_path / "b.grib", [10, 100], UV)
    write_heights(tmp_path / "b.grib", [2], {"u": "t"})
    assert on_heights(tmp_path, 100, scalars=["2t"]) == on_heights(tmp_path, 100)


def test_a_grib_scalar_on_the_ground_takes_no_level_from_2t(tmp_path):
    write_heights(tmp_path / "a.grib", [20, 50], UV)
    write_heights(tmp_path / "a.grib", [0, 2], {"u": "t"})
    assert on_heights(tmp_path, 30, scalars=["t"]) == on_heights(tmp_path, 30)


@pytest.mark.parametrize("file", ["a.grib", "b.grib"])
def test_a_single_grib_height_does_not_serve_for_one_with_a_name_of_its_own(tmp_path, file):
    write_heights(tmp_path / "a.grib", [300], UV)
    alone = on_heights(tmp_path, 100)
    write_heights(tmp_path / file, [100], UV)
    assert on_heights(tmp_path, 100) != alone


@pytest.mark.parametrize("file", ["a.grib", "b.grib"])
@pytest.mark.parametrize(
    ("own", "nearer", "free"), [(300, [2, 9.9, 10, 150], [0, 160, 300, 1000]), (2, [10], [0, 2, 50])]
)
def test_a_single_grib_height_does_not_serve_where_10u_is_nearer(tmp_path, file, own, nearer, free):
    write_heights(tmp_path / "a.grib", [own], UV)
    alone = {z: on_heights(tmp_path, z) for z in [*nearer, *free]}
    write_heights(tmp_path / file, [10], UV)
    assert all(on_heights(tmp_path, z) == alone[z] for z in free)
    job, seeds = tmp_path / "job.toml", tmp_path / "seeds.csv"
    for z in nearer:
        seeds.write_text(f"x,y,z\n20,0,{z}\n")
        for settings in ([], [f"--set=particles={{count=1, region=[[20, 21], [0, 1], [{z}, {z}]]}}"]):
            message = tidewright("reference", job, *settings, expect=2).stderr
            assert '"10u"' in message and f"z = {own}" in message, message
    assert on_heights(tmp_path, 10, wind=["10u", "10v"])
    on_heights(tmp_path, own)
    seeds.write_text("x,y\n20,0\n")
    tidewright("reference", job)


@pytest.mark.parametrize("outside", [{}, {"outside": "drop"}])
def test_particles_that_have_sunk_towards_10u_go_on_as_in_one_run(tmp_path, outside):
    @tw.physics()
    def sink(p, field, dt):
        tw.rk4(p, field, dt)
        p.z -= 0.015 * dt

    def run(**keys):
        return tw.trace(sink, tmp_path / "a.grib", wind=["u", "v"], step="10min", longest_interval="3h", progress=False, **keys)

    write_heights(tmp_path / "a.grib", [80, 10], UV)
    whole, first = (run(lon=20, lat=0, z=80, runtime=runtime) for runtime in ("70min", "60min"))
    rest = run(continue_from=first, start="2020-02-28T01:00:00", runtime="10min", **outside)
    assert 10 < first.z[0, -1] < 45
    assert all(float(rest[name][0, -1]) == float(whole[name][0, -1]) for name in ("lon", "lat", "z"))


def test_10u_is_a_level_between_a_single_grib_height_and_100u(tmp_path):
    write_heights(tmp_path / "a.grib", [2, 100], UV)
    without = on_heights(tmp_path, 10)
    write_heights(tmp_path / "a.grib", [10], UV)
    assert on_heights(tmp_path, 10) != without


def test_real_model_levels_in_a_file_each(tmp_path):
    job = shared_path("data/atmosphere/era5_grib_flexpart/job.toml")
    patterns = tomllib.loads(job.read_text())["field"]["files"]
    for path in job.parent.glob(patterns[0]):
        with path.open("rb") as whole:
            while handle := eccodes.codes_grib_new_from_file(whole):
                with (tmp_path / f"{path.name}_{eccodes.codes_get(handle, 'level')}.grib").open("ab") as part:
                    eccodes.codes_write(handle, part)
                eccodes.codes_release(handle)
    assert Reference(job, f'--set=field.files=["{tmp_path}/*.grib"]').digest == Reference(job).digest


def test_grib_of_both_editions_across_the_meridian(tmp_path):
    winds = exact_winds(west=-60, columns=14, region=((-20, 20), (-40, 40), (300, 900)))
    editions = grib_messages(winds, 1), grib_messages(winds, 2)
    (tmp_path / "a.grib").write_bytes(b"".join(editions[i % 2][i] for i in range(60)))
    assert digest(tmp_path, "grib", "a.grib", winds) == plain_digest(tmp_path, winds)


@pytest.mark.parametrize("along_grid", [0, 1])
def test_the_refusal_of_a_rotated_grib_grid_says_whether_its_winds_must_be_turned(tmp_path, along_grid):
    (tmp_path / "a.grib").write_bytes(b"".join(grib_messages(WINDS, gridType="stretched_ll", uvRelativeToGrid=along_grid)))
    message = tidewright("describe", write_job(tmp_path, WINDS, source="grib", files=["a.grib"]), expect=2).stderr
    assert "stretched_ll" in message and ("`cdo remapbil` does not turn them" in message) == along_grid


def test_grib_on_a_gaussian_grid(tmp_path):
    latitudes = np.degrees(np.arcsin(np.polynomial.legendre.leggauss(20)[0]))[1:]
    winds = replace(WINDS, axes=WINDS.axes | {"lat": latitudes})
    (tmp_path / "a.grib").write_bytes(b"".join(grib_messages(winds, gridType="regular_gg", N=10)))
    check(tmp_path, in_grid_units(winds), source="grib", files=["a.grib"])


@pytest.mark.parametrize("source", ["netcdf", "zarr", "grib"])
def test_members_along_a_dimension_count_in_the_order_of_their_numbers(tmp_path, members_truth, cluster, source):
    order = [3, 0, 4, 2, 1]
    data = as_dataset(*(MEMBERS[m] for m in order), numbers=[10 + m for m in order])
    if source == "netcdf":
        storage = {"zlib": True, "chunksizes": (3, 2, *CHUNKS[1:])}
        data.transpose("time", "number", ...).to_netcdf(tmp_path / "a", encoding=dict.fromkeys("uvw", storage))
    elif source == "zarr":
        write_zarr(tmp_path / "a", data, chunks=(5, *CHUNKS))
    else:
        (tmp_path / "a").write_bytes(b"".join(b"".join(grib_messages(MEMBERS[m], number=m)) for m in order))
    job = write_job(tmp_path, WINDS, source=source, files=["a"], members=5)
    assert Reference(job).digest == members_truth
    assert cluster.wait(cluster.submit(job))["digest"] == members_truth


def test_members_spread_over_files_and_patterns(tmp_path, members_truth):
    data = as_dataset(*MEMBERS, numbers=list(range(5)))
    data.isel(number=[0, 1], time=[0, 1]).to_netcdf(tmp_path / "a1.nc")
    data.isel(number=[1, 0], time=[2, 3]).to_netcdf(tmp_path / "a2.nc")
    data.isel(number=2).to_netcdf(tmp_path / "a0.nc")
    data.isel(number=[3, 4]).drop_vars("number").to_netcdf(tmp_path / "b.nc")
    assert digest(tmp_path, files=["a?.nc", "b.nc"]) == members_truth


def test_grib_and_shards_from_a_web_server_and_from_s3(tmp_path, truth, start_cluster):
    (folder := tmp_path / "winds").mkdir()
    (folder / "a.grib").write_bytes(b"".join(grib_messages(WINDS, packing="grid_ccsds")))
    write_zarr(folder / "a.zarr", as_dataset(WINDS), consolidated=False, chunks=CHUNKS, shards=(3, 6, 21, 36))
    with stores.nginx(folder, tmp_path / "nginx") as url, stores.seaweedfs(tmp_path / "s3") as bucket:
        bucket.put(folder, "run")
        cluster = start_cluster(2, env=bucket.env)
        for place, source in itertools.product([url, "s3://wind/run"], ["grib", "zarr"]):
            job = write_job(tmp_path, WINDS, source=source, files=[f"{place}/a.{source}"])
            assert cluster.wait(cluster("submit", job, env=bucket.env).stdout.strip())["digest"] == truth


@pytest.mark.parametrize("version", [2, 3])
def test_zarr_on_a_web_server_that_lists_nothing(tmp_path, holed_truth, version):
    write_zarr(tmp_path / "a.zarr", as_dataset(HOLED), version, consolidated=False, chunks=CHUNKS)
    with stores.unreliable(tmp_path) as server:
        assert digest(tmp_path, "zarr", f"{server.url}/a.zarr") == holed_truth


def test_pieces_far_larger_than_the_field_memory(tmp_path, start_cluster):
    """Each variable is one piece of 100 MB."""
    small = globe_winds()
    axes = small.axes | {"lat": np.linspace(-90, 90, 19 * 42), "lon": np.arange(36 * 44) * (10 / 44)}
    values = {name: small.values[name].repeat(42, 2).repeat(44, 3) for name in "uv"}
    winds = replace(small, axes=axes, values=values, seeds=small.seeds * [0.1, 0.1, 1])
    shape = values["u"].shape
    write(tmp_path / "a.nc", winds, zlib=True, complevel=1, chunksizes=shape)
    write_zarr(tmp_path / "blosc.zarr", as_dataset(winds), 2, chunks=shape)
    write_zarr(tmp_path / "zstd.zarr", as_dataset(winds), 3, chunks=shape)
    write(tmp_path / "levels.nc", winds, zlib=True, complevel=1, chunksizes=(1, 1, *shape[2:]))
    truth = Reference(write_job(tmp_path, winds, 0, 2, files=["levels.nc"])).digest
    cluster = start_cluster(2, field_memory="48MiB")
    for source, files in ("netcdf", "a.nc"), ("zarr", "blosc.zarr"), ("zarr", "zstd.zarr"):
        job = write_job(tmp_path, winds, 0, 2, source=source, files=[files])
        assert cluster.wait(cluster.submit(job))["digest"] == truth
    for pid in cluster.pids():
        with open(f"/proc/{pid}/status") as status:
            assert int(next(line for line in status if "VmHWM" in line).split()[1]) < 128 * 1024


@pytest.mark.parametrize("job", ["ifs_grib_forecast/job", "era5_ensemble/grib", "era5_ensemble/netcdf"])
def test_real_forecasts_and_ensembles_agree_with_their_answers(tmp_path, cluster, job):
    folder = shared_path("data/atmosphere")
    job = folder / f"{job}.toml"
    (tmp_path / "ours.csv").write_text(cluster.read(cluster.trace(job)))
    answer = job.with_name("reference_rk4.csv")
    subprocess.run([sys.executable, folder / "compare.py", answer, tmp_path / "ours.csv", "5", "0.001"], check=True)


def test_zarr_2_stores_of_one_snapshot_each_as_xarray_writes_them(tmp_path):
    winds = exact_winds()
    data = xarray.decode_cf(as_dataset(winds)).drop_encoding()
    for snapshot in range(data.sizes["time"]):
        write_zarr(tmp_path / f"{snapshot}.zarr", data.isel(time=[snapshot]), version=2)
    assert not (tmp_path / "0.zarr/time/0").exists()
    write(tmp_path / "a.nc", winds)
    truth = Reference(write_job(tmp_path, winds)).digest
    assert Reference(write_job(tmp_path, winds, source="zarr", files=["*.zarr"])).digest == truth


def test_a_zarr_2_store_that_xarray_appended_to(tmp_path):
    winds = exact_winds()
    data = xarray.decode_cf(as_dataset(winds)).drop_encoding()
    data.isel(time=[0]).to_zarr(tmp_path / "a.zarr", zarr_format=2, encoding={"time": {"units": f"seconds since {winds.epoch}"}})
    data.isel(time=slice(1, None)).to_zarr(tmp_path / "a.zarr", append_dim="time")
    assert not (tmp_path / "a.zarr/time/0").exists()
    write(tmp_path / "a.nc", winds)
    truth = Reference(write_job(tmp_path, winds)).digest
    assert Reference(write_job(tmp_path, winds, source="zarr", files=["a.zarr"])).digest == truth
