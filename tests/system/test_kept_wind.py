"""What a node keeps of the wind, in memory or on disk, never changes an answer, nor stands in the way."""

import os
import shutil
import signal
import subprocess
import threading
import time

import netCDF4
import numpy as np
import pytest
import stores
from harness import BINARY, Reference, command_line, until
from other_formats import as_dataset, exact_winds, write_zarr
from test_memory import peak_mib
from wind_files import globe_winds, write, write_job

PLAIN = "NETCDF3_64BIT_OFFSET"


def replace_keeping_time(path, contents):
    before = path.stat()
    assert len(contents) == before.st_size
    path.write_bytes(contents)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


@pytest.mark.parametrize("name", ["w.nc", "w.zarr"])
def test_nothing_is_shared_from_a_server_that_gives_no_stamp(start_cluster, tmp_path, name):
    def publish(seed):
        write(tmp_path / "w.nc", exact_winds(seed=seed), format=PLAIN)
        write_zarr(tmp_path / "w.zarr", as_dataset(exact_winds(seed=seed)), compressors=None)

    cluster = start_cluster(2, threads=2)
    with stores.unreliable(tmp_path) as server:
        server.gives_etags = False
        publish(1)
        # The first job has millions of steps to take, so it keeps its wind in memory.
        job = write_job(tmp_path, exact_winds(), files=[f"{server.url}/{name}"], source="zarr" if "zarr" in name else "netcdf")
        long = ["--set=time.step=\"0.01s\"", "--set=tuning.leg_steps=1000"]
        first = cluster.submit(job, *long)
        until(lambda: cluster.status(first)["steps"] > 0, "the first job has read wind")
        publish(2)
        assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest


def test_the_disk_cache_does_not_serve_the_damage_of_a_file_that_has_been_restored(start_cluster, tmp_path):
    path = write(tmp_path / "w.nc", exact_winds(), format=PLAIN)
    job, sound = write_job(tmp_path, exact_winds()), path.read_bytes()
    cluster, reference = start_cluster(2, cache_disk="16MiB"), Reference(job)
    replace_keeping_time(path, write(tmp_path / "other", exact_winds(seed=2), format=PLAIN).read_bytes())
    assert cluster.wait(cluster.submit(job))["digest"] != reference.digest
    replace_keeping_time(path, sound)
    assert cluster.wait(cluster.submit(job))["digest"] == reference.digest


def test_nor_that_of_an_object_that_has_been_restored_with_its_etag(start_cluster, tmp_path):
    write_zarr(tmp_path / "w.zarr", as_dataset(exact_winds()), chunks=(1, 5, 19, 36))
    path = max(path for path in (tmp_path / "w.zarr/u").rglob("[0-9]*") if path.is_file())
    cluster, sound = start_cluster(2, cache_disk="16MiB"), path.read_bytes()
    with stores.unreliable(tmp_path) as server:
        job = write_job(tmp_path, exact_winds(), source="zarr", files=[f"{server.url}/w.zarr"])
        replace_keeping_time(path, bytes(len(sound)))
        assert "damaged" in cluster("wait", cluster.submit(job), expect=1).stderr
        replace_keeping_time(path, sound)
        assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest


@pytest.mark.parametrize("cache_disk", [None, "16MiB"])
def test_a_node_leaves_a_users_files_in_a_folder_named_cache(start_cluster, tmp_path, cache_disk):
    write(tmp_path / "w.nc", exact_winds())
    cluster = start_cluster(2)
    cluster.down()
    thesis = cluster.node_folder(0) / "data/cache/thesis.txt"
    thesis.parent.mkdir(mode=0o700)
    thesis.write_text("years of work")
    cluster.up(cache_disk=cache_disk).trace(write_job(tmp_path, exact_winds()))
    assert thesis.read_text() == "years of work"


def test_the_disk_cache_leaves_inodes_for_results(tmp_path):
    private = ["unshare", "--mount", "--map-root-user"]
    if subprocess.run([*private, "mount", "-t", "tmpfs", "none", tmp_path], check=False).returncode:
        pytest.skip("it needs a mount namespace")
    write(tmp_path / "w.nc", exact_winds(), format=PLAIN)
    names = [shutil.copy(tmp_path / "w.nc", tmp_path / f"{member}.nc").name for member in range(60)]
    write_job(tmp_path, exact_winds(), files=names)
    script = """
        "$0" up --dir cluster --nodes 2 --threads 1 --cache-disk 1GiB
        trap '"$0" down --dir cluster' EXIT
        "$0" down --dir cluster
        for data in cluster/nodes/*/data; do mount -t tmpfs -o size=4g,nr_inodes=100,mode=700 none $data; done
        "$0" up --dir cluster
        for job in 1 2; do
          "$0" wait "$("$0" submit job.toml --cluster cluster/cluster.toml)" --timeout 120 --cluster cluster/cluster.toml
        done
        test "$(find cluster/nodes/0/data/cache -type f | wc -l)" -gt 0"""
    subprocess.run([*private, "bash", "-ec", script, BINARY], cwd=tmp_path, check=True)


def test_a_slow_link_is_not_a_store_that_hangs(start_cluster, tmp_path):
    data = write(tmp_path / "w.nc", exact_winds(), format=PLAIN).read_bytes()
    (tmp_path / ".netrc").write_text("machine 127.0.0.1 login node password secret\n")
    cluster = start_cluster(2, env={"HOME": str(tmp_path)})
    slow_until = []

    def trickle(request):
        """Only nodes send a password. For 14 seconds they get the first bytes of their answers, one at a time."""
        if "Authorization" not in request.headers or "Range" not in request.headers:
            return False
        slow_until.append(time.monotonic() + 14)
        first, last = (int(number) for number in request.headers["Range"].removeprefix("bytes=").split("-"))
        etag = f'"{(tmp_path / "w.nc").stat().st_mtime_ns}"'
        request.reply(206, length=last + 1 - first, ETag=etag, Content_Range=f"bytes {first}-{last}/{len(data)}")
        while time.monotonic() < slow_until[0] and first < last:
            request.wfile.write(data[first : first + 1])
            first += 1
            time.sleep(0.1)
        request.wfile.write(data[first : last + 1])
        return True

    with stores.unreliable(tmp_path) as server:
        server.intercept = trickle
        job = write_job(tmp_path, exact_winds(), files=[f"{server.url}/w.nc"])
        job_id = cluster.submit(job)

        def is_done():
            status = cluster.status(job_id)
            assert "cannot be read" not in status["reason"]
            return status["state"] == "done"

        until(is_done, "it is done")
        assert cluster.status(job_id)["digest"] == Reference(job).digest


def write_steady(folder, lengths, order, chunks, end_h=2):
    """A job on a wind of 10 m/s, in one compressed file."""
    axes = {
        "time": (np.arange(lengths["time"]), "hours since 2020-02-28"),
        "level": (np.linspace(200, 1000, lengths["level"]), "hPa"),
        "lat": (np.linspace(-90, 90, lengths["lat"]), "degrees_north"),
        "lon": (np.linspace(0, 360, lengths["lon"], endpoint=False), "degrees_east"),
    }
    with netCDF4.Dataset(folder / "w.nc", "w") as file:
        for name, (points, units) in axes.items():
            file.createDimension(name, len(points))
            file.createVariable(name, "f8", (name,)).units = units
            file[name][:] = points
        for name in "uv":
            sizes = [chunks[each] for each in order]
            file.createVariable(name, "f4", order, zlib=True, complevel=1, chunksizes=sizes).units = "m/s"
            file[name][:] = np.full(file[name].shape, 10, "f4")
    return write_job(folder, globe_winds(), end_h=end_h, wind=["u", "v"])


def test_a_file_that_is_chunked_for_time_series_stays_within_the_memory(start_cluster, tmp_path):
    lengths = {"time": 4000, "level": 2, "lat": 46, "lon": 90}
    job = write_steady(tmp_path, lengths, list(lengths), {"time": 4000, "level": 1, "lat": 4, "lon": 4})
    cluster = start_cluster(2, field_memory="64MiB", particle_memory="16MiB")
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest
    assert max(map(peak_mib, cluster.pids())) < 64 + 16 + 96 + 32 + 12 + 32


def test_so_does_a_large_chunk_with_time_last(start_cluster, tmp_path):
    lengths = {"level": 10, "lat": 181, "lon": 360, "time": 24}
    job = write_steady(tmp_path, lengths, list(lengths), lengths, end_h=20)
    cluster = start_cluster(2, field_memory="128MiB", particle_memory="16MiB")
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest
    assert max(map(peak_mib, cluster.pids())) < 128 + 16 + 96 + 32 + 24 + 32


def start_on_a_mesh(start_cluster, folder, server):
    """Returns a cluster, whose nodes alone send a password, and a job whose mesh and wind are in a Zarr store."""
    data = as_dataset(exact_winds()).isel(lon=slice(2, 20), lat=slice(3, 16)).rename(lon="i", lat="j")
    lat, lon = np.meshgrid(data.j, data.i, indexing="ij")
    data = data.drop_vars(["i", "j", "w"]).assign_coords(
        lon=(("j", "i"), lon + lat / 10, {"units": "degrees_east"}), lat=(("j", "i"), lat + lon / 50, {"units": "degrees_north"})
    )
    data.u.attrs["standard_name"], data.v.attrs["standard_name"] = "eastward_wind", "northward_wind"
    write_zarr(folder / "w.zarr", data, version=2)
    (folder / ".netrc").write_text("machine 127.0.0.1 login node password secret\n")
    seeds = exact_winds(region=((80, 120), (-20, 20), (300, 900)))
    job = write_job(folder, seeds, source="zarr", files=[f"{server.url}/w.zarr"], wind=["u", "v"])
    return start_cluster(2, env={"HOME": str(folder)}), job


@pytest.mark.parametrize("key", ["u/.zattrs", "u/.zarray", "lon/.zattrs", "lon/0.0"])
def test_a_zarr_store_that_is_being_put_back_pauses_the_job(start_cluster, tmp_path, key):
    missing = [f"/w.zarr/{key}"]
    with stores.unreliable(tmp_path) as server:
        cluster, job = start_on_a_mesh(start_cluster, tmp_path, server)
        server.intercept = lambda request: "Authorization" in request.headers and request.path in missing and request.reply(404)
        job_id = cluster.submit(job)
        assert until(lambda: {cluster.status(job_id)["state"]} & {"paused", "failed", "done"}, "it stops") == {"paused"}
        missing.clear()
        assert cluster.wait(job_id)["digest"] == Reference(job).digest


@pytest.mark.parametrize("key", ["u/.zattrs", "u/.zarray", "lon/.zattrs"])
def test_so_does_an_excuse_in_json_for_one_of_its_documents(start_cluster, tmp_path, key):
    busy = [f"/w.zarr/{key}"]

    def intercept(request):
        is_busy = "Authorization" in request.headers and request.path in busy
        return is_busy and request.reply(200, b'{"error": "busy"}', Content_Type="application/json")

    with stores.unreliable(tmp_path) as server:
        cluster, job = start_on_a_mesh(start_cluster, tmp_path, server)
        server.intercept = intercept
        job_id = cluster.submit(job)
        assert until(lambda: {cluster.status(job_id)["state"]} & {"paused", "failed", "done"}, "it stops") == {"paused"}
        busy.clear()
        assert cluster.wait(job_id)["digest"] == Reference(job).digest


def test_a_mesh_whose_store_hangs_pauses_the_job(start_cluster, tmp_path):
    is_back = threading.Event()
    with stores.unreliable(tmp_path) as server:
        cluster, job = start_on_a_mesh(start_cluster, tmp_path, server)
        server.intercept = lambda request: "Authorization" in request.headers and not is_back.wait()
        job_id = cluster.submit(job)
        try:
            until(lambda: "store does not answer" in cluster.status(job_id)["reason"], "it says why it waits", 120)
        finally:
            is_back.set()
        assert cluster.wait(job_id)["digest"] == Reference(job).digest


def test_a_node_stops_although_a_read_hangs(start_cluster, tmp_path):
    hangs, is_back = threading.Event(), threading.Event()
    with stores.unreliable(tmp_path) as server:
        cluster, job = start_on_a_mesh(start_cluster, tmp_path, server)
        server.intercept = lambda request: "Authorization" in request.headers and not hangs.set() and not is_back.wait()
        job_id, pids = cluster.submit(job), cluster.pids()
        try:
            assert hangs.wait(120)
            for pid in pids:
                os.kill(pid, signal.SIGTERM)
            until(lambda: not any(map(command_line, pids)), "they end", 60)  # a silent server is given up after 84 s
        finally:
            is_back.set()
        cluster.up(env={"HOME": str(tmp_path)})
        assert cluster.wait(job_id)["digest"] == Reference(job).digest


def test_a_node_does_without_a_cache_whose_link_leads_nowhere(start_cluster, tmp_path):
    write(tmp_path / "w.nc", exact_winds(), format=PLAIN)
    job, cluster = write_job(tmp_path, exact_winds()), start_cluster(2, cache_disk="16MiB")
    cluster.down()
    cache = cluster.node_folder(0) / "data/cache"
    shutil.rmtree(cache)
    cache.symlink_to(tmp_path / "purged/cache")
    assert cluster.up().wait(cluster.submit(job))["digest"] == Reference(job).digest
