"""Winds that could be read in two ways are refused, and their remedies give the right paths."""

import os
import signal
import subprocess
from pathlib import Path

import closed_forms
import eccodes
import numpy as np
import pytest
import xarray as xr
import zarr
from closed_forms import DEGREE, HOURS, SPEED, blown_east, box
from harness import BINARY, PATIENCE_S, tidewright, until
from plain_winds import end_of, flat, grib_message, job_for, last_place, write_grib
from test_grib_codes import moved_at, with_octets

bench = closed_forms.bench


def test_means_whose_dating_is_in_doubt(bench):
    data = box(hours=24 * np.arange(1, 7), U=lambda d: d.time / 12 - 1, V=0).assign_attrs(source="CAM")
    data["time_bnds"] = ("time", "nbnd"), np.c_[data.time - 24, data.time]
    data.time.attrs = HOURS | {"bounds": "time_bnds"}
    data.U.attrs["cell_methods"] = data.V.attrs["cell_methods"] = "time: mean"
    assert bench.end(data, start="2020-01-03") == blown_east(5)
    bench.refusal("bounds of its times were dropped", data[["U", "V"]])
    key, _ = bench.refusal("shifttime", shifted := bench.tool("cdo -s shifttime,-12hour", data))
    assert bench.end(shifted, start="2020-01-03", **key) == blown_east(5)


def test_an_upward_wind_on_heights_above_sloping_ground(bench):
    levels = "height", [10.0, 500, 1000, 4000], {"units": "m", "standard_name": "height", "positive": "up"}
    data = box(levels=levels, lon=range(9, 20), lat=range(-2, 3), u=10, v=0, w=0.01)
    data.w.attrs["standard_name"] = "upward_air_velocity"
    ground = np.tile((data.lon.values - 10) * DEGREE / 1000, (5, 1))
    data["orog"] = ("lat", "lon"), ground, {"units": "m", "standard_name": "surface_altitude"}
    bench.refusal('slopes by "orog"', data, (10, 0, 500))
    assert bench.end(data, (10, 0, 500), wind=["u", "v"]) == blown_east(10, (10, 0, 500))
    data["total"] = ("height", "lat", "lon"), data.height.values[:, None, None] + ground, {"units": "m"}
    assert bench.end(data, (10, 0, 500), level_heights="total") == blown_east(10, (10, 0, 1364))


def over_hills(ground="orog", **said):
    levels = "level", [10.0, 500, 1000, 4000], {"units": "m", "standard_name": "height", "positive": "up"} | said
    data = box(levels=levels, lon=range(9, 20), lat=range(-2, 3), u=10, v=0, w=0.01)
    data.w.attrs["standard_name"] = "upward_air_velocity"
    return data.assign({ground: (("lat", "lon"), np.tile(10 * data.lon.values, (5, 1)), {"units": "m"})})


@pytest.mark.parametrize("ground", ["orog", "HGT", "topography_c"])
def test_a_slope_is_seen_in_any_file_that_is_read(bench, ground):
    data = over_hills(ground)
    bench.refusal(f'slopes by "{ground}"', data, (10, 0, 500))
    air = data.drop_vars(ground)
    bench.refusal(f'slopes by "{ground}"', [air, data[[ground]]], (10, 0, 500), scalars=[ground])
    data[ground].values[:] = 100
    assert bench.end([air, data[[ground]]], (10, 0, 500), scalars=[ground]) == blown_east(10, (10, 0, 1364))


@pytest.mark.parametrize(
    "said",
    [
        {"standard_name": "altitude", "comment": "values below the ground are extrapolated"},
        {"long_name": "height above geoid"},
        {"long_name": "height a.s.l."},
        {"comment": "above the geoid"},
    ],
)
def test_altitudes_over_hills_are_traced(bench, said):
    assert bench.end(over_hills(**said), (10, 0, 500)) == blown_east(10, (10, 0, 1364))


def test_levels_under_the_ground_of_a_ring_grid(bench):
    heights = np.outer([10.0, 500, 1000, 2000, 4000], np.ones(768))
    data = xr.Dataset(coords={"time": ("time", [0.0, 24], HOURS), "lev": np.arange(1, 6)})
    for name, wind in ("u", heights / 200), ("v", 0 * heights):
        data[name] = ("time", "lev", "cell"), [wind] * 2, SPEED
    data["orog"] = "cell", np.full(768, 1000.0), {"units": "m"}
    keys = {"level_heights": "h", "ground_height": "orog", "healpix_order": "ring"}
    data["h"] = ("lev", "cell"), heights, {"units": "m"}
    bench.refusal("lowest level is at 10 m", data, (10, 0, 2000), **keys)
    data.h.values += 1000
    assert bench.end(data, (10, 0, 2000), **keys) == blown_east(5, (10, 0, 2000))


@pytest.mark.parametrize("scale", [0, 1])
def test_a_constant_grib_field_with_a_decimal_scale(tmp_path, scale):
    winds = [("u", 50, scale), ("v", 0, 1)]
    messages = [(grib_message(name, 100, 50_000, hour, speed), its) for hour in (0, 2) for name, speed, its in winds]
    write_grib(tmp_path / "w.grib", [with_octets(each, 5, 18, bytes([0, its])) for each, its in messages])
    end = end_of(job_for(tmp_path, "w.grib", seed=(2, 0, 500)), may_fail=True)
    assert end is None if scale else end[0] == moved_at(50)


def test_a_constant_that_eccodes_wrote_is_not_called_damaged(tmp_path):
    def write(*settings):
        messages = []
        for hour in (0, 2):
            handle = eccodes.codes_new_from_message(grib_message("u", 100, 50_000, hour, 5))
            for setting in settings:
                eccodes.codes_set(handle, *setting)
            messages += [eccodes.codes_get_message(handle), grib_message("v", 100, 50_000, hour, 0)]
            eccodes.codes_release(handle)
        write_grib(tmp_path / "w.grib", messages)
        return job_for(tmp_path, "w.grib", seed=(2, 0, 500))

    said = tidewright("reference", write(("decimalPrecision", 2)), expect=2).stderr
    assert "-s decimalScaleFactor=0" in said and "is damaged" not in said
    assert end_of(write(("decimalPrecision", 2), ("decimalScaleFactor", 0)))[0] == moved_at(5)


def test_groups_of_chunks_tell_fractions_of_a_second(start_cluster, tmp_path):
    winds, store = flat(points=320), tmp_path / "w.zarr"
    winds.drop_vars(["u", "v"]).to_zarr(store, zarr_format=2, consolidated=False)
    said = {"units": "m/s", "_ARRAY_DIMENSIONS": ["time", "y", "x"]}
    form = {"dtype": "f4", "chunks": (1, 2, 2), "compressors": None, "fill_value": np.nan, "zarr_format": 2}
    for name in "uv":
        zarr.create_array(store / name, shape=winds.u.shape, attributes=said, **form)

    def write(speed, time):
        for chunk in (store / f"{name}/{hour}.0.0" for name in "uv" for hour in range(3)):
            (new := tmp_path / "new").write_bytes(np.full(4, speed, "f4").tobytes())
            os.utime(new, (time, time))
            new.rename(chunk)

    write(0.01, 1e9 + 0.25)
    cluster = start_cluster(2)
    records = cluster.read(job := cluster.trace(job_for(tmp_path, "w.zarr", seed=(100, 100, 0))))

    def repair_with(speed, time):
        cluster.down()
        write(speed, time)
        for path in cluster.folder.glob("nodes/*/data/*.chunks"):
            path.unlink()
        cluster.up()

    repair_with(0.02, 1e9 + 0.5)
    until(lambda: "has changed since" in cluster.status(job)["reason"], "the other store is noticed")
    repair_with(0.01, 1e9)  # as tar restores it
    cluster.wait(job)
    assert cluster.read(job) == records


def test_nodes_with_other_grib_tables_pause_the_job(start_cluster, tmp_path):
    usual = Path("/usr/share/eccodes/definitions")
    (own := tmp_path / "tables/grib2").mkdir(parents=True)
    names = (usual / "grib2/shortName.def").read_text()
    (own / "shortName.def").write_text(names.replace("'u' =", "'U' =").replace("'v' =", "'V' ="))
    env = {"ECCODES_DEFINITION_PATH": f"{own.parent}:{usual}"}
    winds = [(name, 100, 50_000, hour, speed) for hour in (0, 2) for name, speed in (("u", 10), ("v", 0))]
    write_grib(tmp_path / "w.grib", [grib_message(*wind) for wind in winds])
    cluster = start_cluster(2)
    job = cluster("submit", job_for(tmp_path, "w.grib", seed=(2, 0, 500), wind="UV"), env=env).stdout.strip()
    until(lambda: "ECCODES_DEFINITION_PATH" in cluster.status(job)["reason"], "it says why it waits")
    cluster.down()
    cluster.up(env=env).wait(job)
    assert last_place(cluster.read(job))[0] == moved_at(10)


@pytest.mark.parametrize("folder", ["definitions", "definitions/grib2"])
def test_a_machine_without_grib_tables_does_not_blame_the_file(tmp_path, folder):
    winds = [(name, 100, 50_000, hour, speed) for hour in (0, 2) for name, speed in (("u", 10), ("v", 0))]
    write_grib(tmp_path / "w.grib", [grib_message(*wind) for wind in winds])
    hidden = ["unshare", "-rm", "sh", "-c", f'mount -t tmpfs none /usr/share/eccodes/{folder} && exec "$@"', "-"]
    if subprocess.run([*hidden, "true"], capture_output=True).returncode:
        pytest.skip("this needs a namespace for mounts")
    job = job_for(tmp_path, "w.grib", seed=(2, 0, 500))
    done = subprocess.run([*hidden, BINARY, "reference", job], capture_output=True, text=True, timeout=PATIENCE_S)
    assert "cannot read its tables" in done.stderr
    assert "damaged" not in done.stderr


def test_a_node_without_grib_tables_leaves_the_job_to_the_others(start_cluster, tmp_path):
    hidden = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs none /usr/share/eccodes/definitions && exec "$@"', "-"]
    if subprocess.run([*hidden, "true"], capture_output=True).returncode:
        pytest.skip("this needs root, for a namespace of mounts")
    winds = [(name, 100, 50_000, hour, speed) for hour in (0, 2) for name, speed in (("u", 10), ("v", 0))]
    write_grib(tmp_path / "w.grib", [grib_message(*wind) for wind in winds])
    cluster = start_cluster(3)
    cluster.down()
    subprocess.run([*hidden, BINARY, "up", "--dir", cluster.folder], check=True, timeout=PATIENCE_S)
    job = cluster.submit(job_for(tmp_path, "w.grib", seed=(2, 0, 500)))
    until(lambda: "cannot read its tables" in cluster.status(job)["reason"], "it says why it waits")
    os.kill(cluster.pid(2), signal.SIGKILL)
    until(lambda: sum(node["standing"] == "absent" for node in cluster.status()["nodes"]) == 1, "the node has gone")
    cluster.up().wait(job)  # only that one has its tables
    assert last_place(cluster.read(job))[0] == moved_at(10)
