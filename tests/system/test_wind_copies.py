"""Copies of a wind are checked with no key, only they cost a reading of all, and a file that is moved serves on."""

import os
import struct
import subprocess

import pytest
import stores
import xarray
from harness import BINARY, ROOT, Cluster, Reference, until
from other_formats import write_zarr
from plain_winds import flat, job_for
from test_pins import HUGE, LARGE, assert_noticed, copy, edit, job_on, lay_out, outcome, queued, swap, write_wind


@pytest.fixture
def in_namespace(tmp_path):
    """Starts a cluster whose nodes see another folder in place of "shared"."""
    private = ["unshare", "--mount"] + ["--map-root-user"] * (os.geteuid() != 0)
    if subprocess.run([*private, "mount", "--bind", tmp_path, tmp_path], check=False).returncode:
        pytest.skip("it needs a mount namespace")
    cluster = Cluster(tmp_path / "cluster")

    def start(folder="copy"):
        script = f'mount --bind {folder} shared && exec "$0" up --dir cluster --nodes 2 --threads 1 --cache-disk 64MiB'
        subprocess.run([*private, "sh", "-c", script, BINARY], cwd=tmp_path, check=True)
        return cluster

    yield start
    if cluster.file.exists():
        cluster.down()


@pytest.mark.parametrize(
    ("how", "source", "size"),
    [("edit", "netcdf", HUGE), ("rename", "zarr", HUGE), ("link", "netcdf", LARGE), ("folder", "zarr", LARGE)],
)
def test_a_sound_copy_serves_and_one_that_differs_is_noticed(in_namespace, tmp_path, how, source, size):
    shared, own = tmp_path / "shared", tmp_path / "copy"
    file = own / lay_out(shared, source, size).relative_to(shared)
    copy(shared, own)
    swap(how, own, file, own / "other")
    cluster, reference = in_namespace(), Reference(job := job_on(tmp_path, "shared/link", source))
    assert_noticed(cluster, cluster.submit(job))

    with queued(cluster, job) as job_id:  # a copy may even be made after `submit`
        (own / "link").unlink()
        copy(f"{shared}/.", own)
    assert cluster.wait(job_id)["digest"] == reference.digest


def test_so_is_a_copy_of_a_wind_that_submit_sees_on_the_network(in_namespace, tmp_path):
    shared, own, library = tmp_path / "shared", tmp_path / "copy", tmp_path / "nfs.so"
    file = own / lay_out(shared, "netcdf").relative_to(shared)
    copy(shared, own)
    edit(file)
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, ROOT / "tests/system/nfs.c"], check=True)
    cluster, job = in_namespace(), job_on(tmp_path, "shared/link", "netcdf")
    assert_noticed(cluster, cluster("submit", job, env={"LD_PRELOAD": str(library)}).stdout.strip())


def test_a_shared_wind_is_not_read_whole_and_a_node_that_comes_later_reads_no_copy(in_namespace, tmp_path):
    """To read a tebibyte would outlast the test."""
    file = write_wind(tmp_path / "shared", "netcdf", is_large=True, size=1 << 40)
    edit(copy(tmp_path / "shared", tmp_path / "copy") / file.name)
    cluster, reference = in_namespace("shared"), Reference(job := job_on(tmp_path, "shared", "netcdf"))
    assert cluster.wait(cluster.submit(job))["digest"] == reference.digest
    with queued(cluster, job) as job_id:
        cluster.down()
        in_namespace("copy")
    status = outcome(cluster, job_id)
    assert status["state"] == "paused" and "is a copy" in status["reason"]


MISHAPS = {
    "moved": lambda file: file.rename(file.with_name("away")).rename(file),
    "permitted": lambda file: file.chmod(0o400),
    "linked": lambda file: file.with_name("hard link").hardlink_to(file),
}
NEEDS_CHECKSUMS = pytest.mark.xfail(strict=True, reason="large-wind-moved: it looks just like an edit")


@pytest.mark.parametrize(
    ("mishap", "source", "size"),
    [
        ("moved", "netcdf", LARGE),
        ("moved", "zarr", LARGE),
        ("permitted", "zarr", LARGE),
        ("linked", "netcdf", LARGE),
        pytest.param("moved", "netcdf", HUGE, marks=NEEDS_CHECKSUMS),
    ],
)
def test_a_file_that_keeps_its_bytes_serves_on(cluster, tmp_path, mishap, source, size):
    file = write_wind(tmp_path / "wind", source, is_large=True, size=size)
    reference = Reference(job := job_on(tmp_path, "wind", source))
    with queued(cluster, job) as job_id:
        MISHAPS[mishap](file)
    assert outcome(cluster, job_id)["digest"] == reference.digest


def test_a_file_too_large_for_that_fails_the_job_and_names_the_key_that_lets_it_go_on(cluster, tmp_path):
    file = write_wind(tmp_path / "wind", "netcdf", is_large=True, size=HUGE)
    reference = Reference(job := job_on(tmp_path, "wind", "netcdf"))
    with queued(cluster, job) as job_id:
        checked = cluster.submit(job, '--set=field.pin="bytes"')
        MISHAPS["moved"](file)
    assert 'pin = "bytes"' in cluster("wait", job_id, expect=1).stderr
    assert cluster.wait(checked)["digest"] == reference.digest


def write_hours(folder, hours):
    folder.mkdir()
    flat(hours=[12345], points=24).to_netcdf(folder / "0.nc", format="NETCDF3_64BIT")
    model = (folder / "0.nc").read_bytes()
    for hour in range(hours):
        (folder / f"{hour}.nc").write_bytes(model.replace(struct.pack(">d", 12345), struct.pack(">d", hour)))


@pytest.mark.parametrize("shape", ["many files", "one large array"])
def test_a_small_wind_on_a_server_has_checksums_whatever_its_shape(cluster, tmp_path, shape):
    with stores.unreliable(tmp_path) as server:
        if shape == "many files":
            write_hours(tmp_path / "wind", 1100)
            file, names = tmp_path / "wind/1.nc", ",".join(map(str, range(1100)))
            job = job_for(tmp_path, f"{server.url}/wind/{{{names}}}.nc", scan_all=True)
        else:
            winds = flat(points=64)
            scalars = {f"s{nth}": xarray.full_like(winds.u, nth).assign_attrs(units="1") for nth in range(30)}
            write_zarr(
                tmp_path / "w.zarr", winds.assign(scalars), chunks=(1, 64, 64), shards=(3, 64, 64), compressors=None
            )
            content = (file := tmp_path / "w.zarr/u/c/0/0/0").read_bytes()
            file.write_bytes(content + bytes(9 << 20) + content[-52:])  # beyond a 32nd of 256 MiB
            job = job_for(tmp_path, f"{server.url}/w.zarr", scalars=list(scalars))
        with queued(cluster, job) as job_id:
            edit(file)
        assert_noticed(cluster, job_id)


def test_an_edit_among_very_many_files_fails_the_job(cluster, tmp_path):
    write_hours(tmp_path / "wind", 33)
    for file in (tmp_path / "wind").iterdir():
        os.truncate(file, 1 << 20)
    job = job_for(tmp_path, "", files=["wind/*.nc"] * 1000, scan_all=True)
    with queued(cluster, job) as job_id:
        edit(tmp_path / "wind/2.nc")
    until(lambda: cluster.status(job_id)["state"] == "failed", "the job fails")
    assert "its ctime differs" in cluster.status(job_id)["reason"]
