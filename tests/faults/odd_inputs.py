"""Nodes and disks fail, and a file goes away, under inputs that the other fault tests do not use.

`make test` does not run these.
"""

import contextlib
import json
import tomllib
from datetime import timedelta

import jobs
import numpy as np
import tomli_w
import xarray as xr
from product import Winds
from rig import empty_folder, frozen, kill

# These are in tests/system, which `product` puts on the path.
# isort: split
from other_formats import grib_messages, write_zarr
from test_ocean_maps import LAMBERT, SPHERE, lambert, on_map


@contextlib.contextmanager
def edited(job):
    text = tomllib.loads(job.file.read_text())
    yield text
    job.file.write_text(tomli_w.dumps(text))


def winds_of(job):
    return xr.load_dataset(job.file.with_suffix(".nc"), decode_times=False)


def in_a_large_zarr_store(folder, name, threads):
    """`u` has too many chunks to be pinned one by one."""
    job = jobs.on_files(folder, name, threads)
    winds = winds_of(job).isel(lat=slice(1, None))
    array = write_zarr(folder / "winds.zarr", winds, 2, consolidated=False, compressors=None) / "u"
    for chunk in array.glob("[0-9]*"):
        chunk.unlink()
    (array / ".zarray").write_text(json.dumps(json.loads((array / ".zarray").read_text()) | {"chunks": [1, 1, 2, 2]}))
    u = winds.u.values
    for t, z, y, x in np.ndindex(9, 4, 30, 60):
        (array / f"{t}.{z}.{y}.{x}").write_bytes(u[t, z, 2 * y : 2 * y + 2, 2 * x : 2 * x + 2].tobytes())
    with edited(job) as text:
        text["field"] |= {"source": "zarr", "files": ["winds.zarr"] * 2}
    return job


def in_grib_by_level(folder, name, threads):
    job = jobs.on_files(folder, name, threads)
    data = winds_of(job)
    axes = {axis: data[axis].values for axis in data.u.dims} | {"time": 3600 * data.time.values}
    messages = grib_messages(Winds(axes, {}, {each: data[each].values for each in "uvw"}, epoch="2020-01-01"))
    for (_, level, _), message in zip(np.ndindex(9, 4, 3), messages, strict=True):
        with open(folder / f"{level}.grib", "ab") as file:
            file.write(message)
    with edited(job) as text:
        text["field"] |= {"source": "grib", "files": ["*.grib"] * 2}
    return job


def on_a_map(folder, name, threads):
    job = jobs.on_files(folder, name, threads)
    on_map(lambert, LAMBERT | SPHERE).to_netcdf(folder / "map.nc")
    with edited(job) as text:
        text["field"] = {"source": "netcdf", "files": ["map.nc"] * 2, "wind": ["u", "v"]}
        text["particles"]["region"] = [[5, 15], [42, 48]]
        text["tuning"]["brick"] = [10, 10]
    return jobs.with_a_grid(job, "12h", [-20, 40, 30], [25, 65, 20])


def lose_a_file(trial, job, file):
    rig = trial.rig
    with trial.fault("a file is away, and every node restarts"):
        away = file.rename(trial.folder / "away")
        kill(rig.pids(rig.nodes))
        rig.up()
        paused = lambda status: status["state"] == "paused" and file.name in status["reason"]
        trial.await_status(job, paused, "the job is paused for that file")
        away.rename(file)
    trial.advance(job)


def lose_nodes_and_finish(trial, job):
    rig = trial.rig
    for role in ("home", "coordinator"):
        with trial.fault(f"a {role} returns with an empty disk", destroys=1):
            (node,) = rig.in_role(role)
            kill(rig.pids([node]))
            empty_folder(rig.data(node))
            rig.up()
        trial.advance(job)
    with trial.fault("pause a home"), frozen(rig.pids(rig.in_role("home"))):
        trial.advance(job)
    trial.finish(job)
    assert not job.grid or trial.clients.export_grid(job)["exit"] == 0


def test_zarr_pinned_in_groups(local):
    with local(4) as trial:
        job = trial.start(in_a_large_zarr_store)
        lose_a_file(trial, job, trial.folder / "winds.zarr/u/1.1.20.30")
        lose_nodes_and_finish(trial, job)


def test_grib_split_by_level(local):
    with local(4) as trial:
        job = trial.start(in_grib_by_level)
        lose_a_file(trial, job, trial.folder / "2.grib")
        lose_nodes_and_finish(trial, job)


def test_a_map_projection_with_a_grid(local):
    with local(4) as trial:
        job = trial.start(on_a_map)
        lose_a_file(trial, job, trial.folder / "map.nc")
        lose_nodes_and_finish(trial, job)


def test_a_job_that_goes_on_from_one_that_is_then_deleted(local):
    """The reference goes on from an export."""
    with local(4) as trial:
        rig, first, job = trial.rig, trial.write(jobs.on_files), trial.write(jobs.on_files)
        first_lasts = timedelta(hours=8)
        with edited(first) as text:
            text["time"]["end"] = text["time"]["start"] + first_lasts
        trial.finish(trial.submit(first))
        assert rig.call("export", first.id, "-o", trial.folder / "first.nc").returncode == 0
        with edited(job) as text:
            text["time"] |= {end: text["time"][end] + first_lasts for end in ("start", "end")}
            text["particles"] = {"from": "first.nc"}
        job.start += first_lasts.total_seconds()
        job.settings = (f"particles.from='{first.id}'",)
        with trial.fault("kill a holder of the first job", after_done=True):
            kill(rig.pids(rig.in_role("holder")))
        trial.begin_waiting(trial.submit(job))
        trial.clients.watched.remove(first)
        assert trial.clients.end(first, "delete")["exit"] == 0
        with trial.fault("every node restarts"):
            kill(rig.pids(rig.nodes))
            rig.up()
        trial.advance(job)
        trial.read_a_prefix(job)
        lose_nodes_and_finish(trial, job)
