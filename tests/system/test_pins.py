"""A job is done on the bytes that `submit` saw, or not at all; and it goes on wherever it can know that it has them."""

import contextlib
import os
import shutil
import struct
import subprocess

import numpy as np
import pytest
import stores
from harness import ROOT, Cluster, Reference, until, write_job
from other_formats import write_zarr
from plain_winds import by_hour, flat, grib_message, job_for, refusal, write_grib
from test_kept_wind import replace_keeping_time
from test_odd_answers import answer

LARGE = 257 << 20  # on a server, it gets no checksums
HUGE = 2049 << 20  # nor does it in files, unless a node has a copy
NAMES = {"netcdf": "w.nc", "grib": "w.grib", "zarr": "w.zarr"}
STAMPS = {"ETag": '"0123456789abcdef"', "Last_Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}


def write_wind(folder, source, *, is_large, u=10.0, size=LARGE):
    """Returns the file that has u. Zeros that nothing reads make a wind large."""
    folder.mkdir(parents=True)
    path = folder / NAMES[source]
    if source == "netcdf":
        flat(u, points=64).to_netcdf(path, format="NETCDF3_64BIT")
    elif source == "grib":
        values = {"u": [u + n / 11 for n in range(11)], "v": 1}
        write_grib(path, [grib_message(name, 103, 10, hour, values[name]) for hour in range(3) for name in "uv"])
    else:
        write_zarr(path, flat(u, points=64), chunks=(1, 64, 64), shards=(3, 64, 64), compressors=None)
        path = path / "u/c/0/0/0"
    if is_large:
        content = path.read_bytes()
        index = content[-52:] if source == "zarr" else b""  # of a shard, which must stay at its end
        with path.open("r+b") as file:
            file.truncate(size)
            file.seek(size)
            file.write(index)
    return path


def edit(path):
    """Changes one value, and keeps the size and the time."""
    before = path.stat()
    with path.open("r+b") as file:
        head = file.read(1 << 20)
        if head.startswith(b"GRIB"):
            file.seek(head.index(b"7777") - 2)
        else:
            file.seek(head.index(struct.pack(">f" if head.startswith(b"CDF") else "<f", 10) * 8) + 4 * 390 + 1)
        file.write(b"\x21")
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def copy(source, target):
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)
    return target


def job_on(folder, place, source, **field):
    seed = (5, 5, 0) if source == "grib" else (1e5, 1e5, 0)
    wind = ["10u", "10v"] if source == "grib" else "uv"
    return job_for(folder, f"{place}/{NAMES[source]}", seed, wind=wind, source=source, **field)


@contextlib.contextmanager
def queued(cluster, job):
    """Yields the job's id. No node reads its wind until the block ends."""
    endless = write_job(job.parent, time={"end": 100, "step": 1e-5, "record_every": 100}, particles={"count": 20_000})
    earlier = [cluster.submit(endless) for _ in range(8)]
    try:
        job_id = cluster.submit(job)
        assert cluster.status(job_id)["state"] == "queued"
        yield job_id
    finally:
        for each in earlier:
            cluster("delete", each)


def outcome(cluster, job_id):
    """Its status, once it is done, has failed, or is paused by its wind."""

    def settled():
        status = cluster.status(job_id)
        return (status["state"] in ("done", "failed") or "since the job was" in status["reason"]) and status

    return until(settled, "it gets no further")


def assert_noticed(cluster, job_id):
    status = outcome(cluster, job_id)
    assert status["state"] != "done" and "has changed since" in status["reason"], status
    cluster("delete", job_id)


def swap(how, folder, file, other):
    """Puts the folder `other` or its file in place of the one that `folder`/link leads to."""
    if how == "edit":
        edit(file)
    elif how == "rename":
        (other / file.relative_to(folder / "wind")).rename(file)
    elif how == "link":
        (folder / "new link").symlink_to(other.name)
        (folder / "new link").rename(folder / "link")
    else:
        (folder / "wind").rename(folder / "old")
        other.rename(folder / "wind")


def lay_out(folder, source, size=HUGE):
    """A large wind behind a link, and beside it a copy with one other value."""
    file = write_wind(folder / "wind", source, is_large=True, size=size)
    (folder / "link").symlink_to("wind")
    edit(copy(folder / "wind", folder / "other") / file.relative_to(folder / "wind"))
    return file


@pytest.mark.parametrize(
    ("how", "source"),
    [("edit", "netcdf"), ("edit", "zarr"), ("rename", "netcdf"), ("link", "zarr"), ("folder", "netcdf")],
)
def test_a_large_file_that_keeps_its_size_and_time_is_noticed(cluster, tmp_path, how, source):
    file = lay_out(tmp_path, source)
    with queued(cluster, job := job_on(tmp_path, "link", source)) as job_id:
        swap(how, tmp_path, file, tmp_path / "other")
        (tmp_path / "wind/README").touch()
    assert_noticed(cluster, job_id)
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest


def test_so_is_a_chunk_that_is_pinned_with_its_neighbours(cluster, tmp_path):
    """With so many members, the job has no room for each chunk, nor for reading them all."""
    winds = flat(np.random.default_rng(1).uniform(9, 11, (3, 640, 640)), points=640)
    winds.v[:] = winds.u.values
    chunk = write_zarr(tmp_path / "w.zarr", winds, chunks=(1, 32, 32)) / "u/c/1/2/2"
    job = job_for(tmp_path, "w.zarr", files=["w.zarr"] * 60)
    cluster.trace(job)
    with queued(cluster, job) as job_id:
        replace_keeping_time(chunk, chunk.read_bytes()[::-1])
    assert_noticed(cluster, job_id)


def test_a_link_that_is_put_back_lets_the_job_go_on(cluster, tmp_path):
    file = lay_out(tmp_path, "netcdf")
    reference = Reference(job := job_on(tmp_path, "link", "netcdf"))
    with queued(cluster, job) as job_id:
        swap("link", tmp_path, file, tmp_path / "other")
    assert outcome(cluster, job_id)["state"] == "paused"
    swap("link", tmp_path, file, tmp_path / "wind")
    assert cluster.wait(job_id)["digest"] == reference.digest


def test_the_folder_of_a_large_wind_may_gain_files_and_be_away(cluster, tmp_path):
    folder = write_wind(tmp_path / "wind", "netcdf", is_large=True, size=HUGE).parent
    reference = Reference(job := job_on(tmp_path, "wind", "netcdf"))
    with queued(cluster, job) as job_id:
        (folder / "next.nc").touch()
        folder.rename(tmp_path / "away").rename(folder)
        folder.chmod(0o750)
    assert cluster.wait(job_id)["digest"] == reference.digest


@pytest.mark.parametrize(("is_large", "field"), [(False, {}), (True, {}), (True, {"pin": "bytes"})])
@pytest.mark.parametrize("source", ["netcdf", "zarr"])
def test_checksums_let_a_wind_be_restored_and_linked(cluster, tmp_path, source, is_large, field):
    file = write_wind(tmp_path / "wind", source, is_large=is_large)
    reference = Reference(job := job_on(tmp_path, "wind", source, **field))
    with queued(cluster, job) as job_id:
        copy(file, tmp_path / "kept").rename(file)
        file.chmod(0o400)
        (tmp_path / "hard link").hardlink_to(file)
    assert cluster.wait(job_id)["digest"] == reference.digest


def test_a_done_job_is_repaired_from_a_large_wind_that_was_restored(start_cluster, tmp_path):
    file, cluster = write_wind(tmp_path / "wind", "netcdf", is_large=True, size=HUGE), start_cluster(2)
    records = cluster.read(job_id := cluster.trace(job_on(tmp_path, "wind", "netcdf")))
    cluster.down()
    copy(file, tmp_path / "kept").rename(file)
    for path in cluster.folder.glob("nodes/*/data/*.chunks"):
        path.unlink()
    cluster.up().wait(job_id)
    assert cluster.read(job_id) == records


@pytest.fixture
def server(tmp_path):
    with stores.unreliable(tmp_path) as running:
        yield running


@pytest.fixture(scope="module")
def known_cluster(tmp_path_factory):
    """Only its nodes send a password."""
    home = tmp_path_factory.mktemp("home")
    (home / ".netrc").write_text("machine 127.0.0.1 login node password made-up\n")
    running = Cluster(home / "cluster").up(2, 1, env={"HOME": str(home)}, cache_disk="64MiB")
    yield running
    running.down()
    shutil.rmtree(home)


def serve(request, path):
    """With the same stamps for every file."""
    if not path.is_file():
        return request.reply(404)
    if "Range" not in request.headers:
        return request.reply(200, length=path.stat().st_size, **STAMPS)
    first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
    with path.open("rb") as file:
        part = os.pread(file.fileno(), last + 1 - first, first)
    return request.reply(
        206, part, Content_Range=f"bytes {first}-{first + len(part) - 1}/{path.stat().st_size}", **STAMPS
    )


@pytest.mark.parametrize(("source", "is_large"), [*((each, False) for each in NAMES), ("netcdf", True), ("zarr", True)])
def test_a_server_that_lies_is_noticed(known_cluster, server, tmp_path, source, is_large):
    file = write_wind(tmp_path / "true", source, is_large=is_large)
    edit(copy(tmp_path / "true", tmp_path / "false") / file.relative_to(tmp_path / "true"))
    job = job_on(tmp_path, server.url, source, **({"pin": "bytes"} if is_large else {}))
    told = {"submit": "true", "nodes": "true"}
    server.intercept = lambda request: serve(
        request, tmp_path / told["nodes" if "Authorization" in request.headers else "submit"] / request.path[1:]
    )
    told["nodes"] = "false"
    assert_noticed(known_cluster, known_cluster.submit(job))
    for told["submit"] in "false", "true":  # neither may get the other's bytes from a cache
        told["nodes"] = told["submit"]
        assert known_cluster.wait(known_cluster.submit(job))["digest"] == Reference(job).digest


@pytest.mark.parametrize("source", ["netcdf", "zarr"])
def test_a_redirect_that_head_does_not_show(known_cluster, server, tmp_path, source):
    for name, u in ("first", 10), ("next", 30):
        path = write_wind(tmp_path / name, source, is_large=True, u=u)
        with path.open("r+b") as file:  # another forecast differs all over
            for at in range(1 << 20, 32 << 20, 1 << 20):
                os.pwrite(file.fileno(), bytes([u]) * (1 << 20), at)

    def door(request):
        folder = "next" if "Authorization" in request.headers else "first"
        if request.path.startswith("/latest/") and request.command == "GET":
            return request.reply(302, Location=request.path.replace("latest", folder))
        return serve(request, tmp_path / request.path[1:].replace("latest", folder))

    server.intercept = door
    assert_noticed(known_cluster, known_cluster.submit(job_on(tmp_path, f"{server.url}/latest", source)))


@pytest.mark.parametrize("source", NAMES)
def test_equal_bytes_give_one_fingerprint_whichever_mirror_has_them(cluster, server, tmp_path, source):
    write_wind(tmp_path / "wind", source, is_large=False)

    def fingerprint(mirror):
        def door(request):
            _, top, rest = request.path.split("/", 2)
            if top != mirror:
                return request.reply(302, Location=f"/{mirror}/{rest}")
            path = tmp_path / "wind" / rest
            return answer(request, path, ETag='W/"1"') if path.is_file() else request.reply(404)

        server.intercept = door
        return cluster("fingerprint", job_on(tmp_path, f"{server.url}/door", source)).stdout

    assert fingerprint("door") == fingerprint("a") == fingerprint("b")


def test_a_large_wind_keeps_its_fingerprint(cluster, tmp_path):
    write_wind(tmp_path / "wind", "netcdf", is_large=True)
    job = job_on(tmp_path, "wind", "netcdf")
    assert cluster("fingerprint", job).stdout == cluster("fingerprint", job).stdout


def test_a_fingerprint_does_not_fetch_a_large_wind_over_and_over(cluster, tmp_path):
    """The server ignores ranges, so each piece costs all that lies before it."""
    size, ends = 40 << 20, []
    for hour in range(8):
        flat(hours=[hour]).to_netcdf(tmp_path / f"{hour}.nc", format="NETCDF3_64BIT")
        os.truncate(tmp_path / f"{hour}.nc", size)

    def whole(request):
        request.reply(200, length=size, **STAMPS)
        if request.command == "GET":
            ends.append(min(int(request.headers.get("Range", "").partition("-")[2] or size), size))
            with (tmp_path / request.path[1:]).open("rb") as file:
                shutil.copyfileobj(file, request.wfile)
        return True

    with stores.unreliable(tmp_path) as server:
        server.intercept = whole
        cluster("fingerprint", job_for(tmp_path, f"{server.url}/{{0,1,2,3,4,5,6,7}}.nc"))
    assert 0 < sum(ends) <= 256 << 20


def test_an_edit_between_describing_and_summing_is_refused(cluster, tmp_path):
    """The job would have the old coordinates and the new values."""
    for name, winds in ("w.nc", flat(10, points=64)), ("new.nc", flat(30, points=64)):
        winds.to_netcdf(tmp_path / name, format="NETCDF3_64BIT")
        os.truncate(tmp_path / name, 3 << 20)
        os.utime(tmp_path / name, (1e9, 1e9))
    library, source = tmp_path / "edits.so", ROOT / "tests/system/edits_meanwhile.c"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source], check=True)
    env = {"LD_PRELOAD": str(library), "EDIT_AFTER": "0", "EDIT_COMMAND": "LD_PRELOAD= cp -p new.nc w.nc"}
    job = job_for(tmp_path, "w.nc")
    assert "has changed while it was read" in cluster("submit", job, env=env, cwd=tmp_path, expect=2).stderr
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest


def test_so_is_one_of_a_zarr_store(cluster, tmp_path):
    for name, u, stretch in ("old.zarr", 10, 1), ("new.zarr", 30, 2):
        winds = flat(by_hour([u] * 3) + np.linspace(0, 5, 512, dtype="f4"), points=512)
        winds = winds.assign_coords(x=("x", winds.x.values * stretch, winds.x.attrs))
        winds.x.encoding["compressors"] = None
        for path in write_zarr(tmp_path / name, winds, chunks=(1, 512, 512), compressors=None).rglob("*"):
            os.utime(path, (1e9, 1e9))
    library, source = tmp_path / "edits.so", ROOT / "tests/system/edits_meanwhile.c"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source], check=True)
    env = {"LD_PRELOAD": str(library), "EDIT_COMMAND": "LD_PRELOAD= cp -a new.zarr/. w.zarr"}
    job = job_for(tmp_path, "w.zarr")
    for reads in range(6):  # `submit` describes the store more than once
        copy(f"{tmp_path}/old.zarr/.", tmp_path / "w.zarr")
        done = cluster("submit", job, env=env | {"EDIT_AFTER": str(reads)}, cwd=tmp_path, expect=None)
        if done.returncode == 0:
            assert cluster.wait(done.stdout.strip())["digest"] == Reference(job).digest
        else:
            assert done.returncode == 2 and "has changed" in done.stderr, done.stderr
    assert cluster.wait(cluster.submit(job))["digest"] == Reference(job).digest


def test_pin_has_one_value(tmp_path):
    write_wind(tmp_path / "wind", "netcdf", is_large=False)
    assert 'must be "bytes"' in refusal(job_on(tmp_path, "wind", "netcdf", pin="size"))
