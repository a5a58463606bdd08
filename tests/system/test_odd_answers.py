"""No byte is kept before it is vetted, and only a change that lasts fails a job."""

import itertools
import os
import shutil
import time

import pytest
import stores
from harness import Cluster, until
from other_formats import write_zarr
from plain_winds import by_hour, end_of, flat, job_for, last_place, refusal


def at_speed(u):
    return pytest.approx([1e5 + u * 7200, 107_200, 0], rel=1e-5)


@pytest.fixture
def server(tmp_path):
    with stores.unreliable(tmp_path) as running:
        yield running


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Only its nodes send a password."""
    home = tmp_path_factory.mktemp("home")
    (home / ".netrc").write_text("machine 127.0.0.1 login node password made-up\n")
    running = Cluster(home / "cluster").up(2, 1, env={"HOME": str(home)}, cache_disk="64MiB")
    yield running
    running.down()
    shutil.rmtree(home)


def answer(request, path, **headers):
    whole = path.read_bytes()
    if "Range" not in request.headers:
        return request.reply(200, whole, **headers)
    first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
    part = whole[first : last + 1]
    return request.reply(206, part, Content_Range=f"bytes {first}-{first + len(part) - 1}/{len(whole)}", **headers)


@pytest.mark.parametrize("has_length", [True, False])
def test_a_body_that_is_longer_than_its_range_is_not_taken(server, tmp_path, has_length):
    chunk = (
        write_zarr(
            tmp_path / "w.zarr", flat(u=by_hour([10, 20, 30]), points=64), 2, chunks=(3, 64, 64), compressors=None
        )
        / "u/0.0.0"
    )
    whole, turns = chunk.read_bytes(), {}

    def whole_file(request):
        asked = request.headers.get("Range", "bytes=0-").removeprefix("bytes=")
        if (
            not request.path.endswith("u/0.0.0")
            or asked.startswith("0-")
            or next(turns.setdefault(asked, itertools.cycle([0, 1])))
        ):
            return False
        request.close_connection = True
        head = f'HTTP/1.1 206 OK\r\nConnection: close\r\nETag: "{chunk.stat().st_mtime_ns}"\r\nContent-Range: bytes {asked}/{len(whole)}\r\n'
        return request.wfile.write((head + f"Content-Length: {len(whole)}\r\n" * has_length + "\r\n").encode() + whole)

    server.intercept = whole_file
    assert end_of(job_for(tmp_path, f"{server.url}/w.zarr")) == at_speed(20)
    assert turns


@pytest.mark.parametrize("name", ["w.nc", "w.zarr"])
def test_the_cache_tells_apart_runs_whose_etags_are_equal(cluster, server, tmp_path, name):
    for u in (10, 30):
        write_zarr(tmp_path / f"{u}/w.zarr", flat(u), compressors=None)
        flat(u).to_netcdf(tmp_path / f"{u}/w.nc", format="NETCDF3_64BIT")

        def latest(request, u=u):
            if request.path.startswith("/latest/"):
                return request.reply(302, Location=request.path.replace("latest", str(u)))
            return (path := tmp_path / request.path[1:]).is_file() and answer(request, path, ETag='"1"')

        server.intercept = latest
        cluster.wait(job := cluster.submit(job_for(tmp_path, f"{server.url}/latest/{name}")))
        assert last_place(cluster.read(job)) == at_speed(u)


@pytest.mark.parametrize(("name", "later"), [*itertools.product(["w.nc", "w.zarr"], ["mirror", "next", "edited"])])
def test_a_redirect_may_move_on_to_a_mirror_but_not_to_the_next_run(cluster, server, tmp_path, name, later):
    for folder, u in ("first", 10), ("mirror", 10), ("next", 30), ("edited", 10):
        (data := flat(u, points=64)).u[1, 7, 8] += folder == "edited"
        write_zarr(tmp_path / folder / "w.zarr", data, compressors=None)
        data.to_netcdf(tmp_path / folder / "w.nc", format="NETCDF3_64BIT")

    def latest(request):
        if request.path.startswith("/latest/"):
            folder = later if "Authorization" in request.headers else "first"
            return request.reply(302, Location=request.path.replace("latest", folder))
        return (path := tmp_path / request.path[1:]).is_file() and answer(request, path, ETag='"1"')

    server.intercept = latest
    job = cluster.submit(job_for(tmp_path, f"{server.url}/latest/{name}"))
    if later != "mirror":
        assert "has changed" in cluster("wait", job, expect=1).stderr
    else:
        cluster.wait(job)
        assert last_place(cluster.read(job)) == at_speed(10)


@pytest.mark.parametrize("name", ["w.nc", "w.zarr"])
def test_a_size_and_a_time_do_not_vouch_for_a_file_behind_a_redirect(cluster, server, tmp_path, name):
    for u in (10, 30):
        write_zarr(tmp_path / f"{u}/w.zarr", flat(u), compressors=None)
        flat(u).to_netcdf(tmp_path / f"{u}/w.nc", format="NETCDF3_64BIT")
    stamps = {"ETag": '"601a714e-3abc"', "Last_Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}

    def submit(for_submit, for_nodes, folder):
        def latest(request):
            if request.path.startswith(folder):
                u = for_nodes if "Authorization" in request.headers else for_submit
                return request.reply(302, Location=request.path.replace(folder, f"/{u}/"))
            return (path := tmp_path / request.path[1:]).is_file() and answer(request, path, **stamps)

        server.intercept = latest
        return cluster.submit(job_for(tmp_path, f"{server.url}{folder}{name}"))

    assert "has changed" in cluster("wait", submit(10, 30, "/moving/"), expect=1).stderr
    for u in (10, 30):  # nor may a cache mistake them
        cluster.wait(job := submit(u, u, "/latest/"))
        assert last_place(cluster.read(job)) == at_speed(u)


def test_each_read_behind_a_redirect_is_compared(cluster, server, tmp_path):
    """Each request goes to a new place. The first that read the whole file find it true, and others find an edit."""
    for name in "true", "edited":
        (data := flat(points=256)).u[1, 25, 26] += name == "edited"
        data.to_netcdf(tmp_path / f"{name}.nc", format="NETCDF3_64BIT")
    tickets, all_of_it = itertools.count(), f"bytes=0-{(tmp_path / 'true.nc').stat().st_size - 1}"

    def door(request):
        if request.path == "/w.nc":
            return request.reply(302, Location=f"/{next(tickets)}/w.nc")
        is_true = "Authorization" not in request.headers or request.headers.get("Range") == all_of_it
        stamps = {"ETag": '"1"', "Last_Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}
        return answer(request, tmp_path / ("true.nc" if is_true else "edited.nc"), **stamps)

    server.intercept = door
    assert "has changed" in cluster("wait", cluster.submit(job_for(tmp_path, f"{server.url}/w.nc")), expect=1).stderr


@pytest.mark.parametrize("later", [10, 30])
def test_a_weak_etag_does_not_vouch_for_bytes(cluster, server, tmp_path, later):
    for u in (10, 30):
        flat(u).to_netcdf(tmp_path / f"{u}.nc", format="NETCDF3_64BIT")

    def rewritten(request):
        u, year = (later, 2021) if "Authorization" in request.headers else (10, 2020)
        stamps = {"ETag": 'W/"123456789abc"', "Last_Modified": f"Fri, 01 Jan {year} 00:00:00 GMT"}
        return request.path == "/w.nc" and answer(request, tmp_path / f"{u}.nc", **stamps)

    server.intercept = rewritten
    done = cluster("wait", cluster.submit(job_for(tmp_path, f"{server.url}/w.nc")), expect=int(later != 10))
    assert ("has changed" in done.stderr) == (later != 10)


def test_mirrors_that_agree_give_one_fingerprint(cluster, server, tmp_path):
    flat().to_netcdf(path := tmp_path / "wind.nc")
    stamps = {"ETag": '"123456789abc"', "Last_Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}

    def fingerprint(mirror):
        def door(request):
            if request.path == "/w.nc":
                return request.reply(302, Location=mirror)
            return request.path == mirror and answer(request, path, **stamps)

        server.intercept = door
        return cluster("fingerprint", job_for(tmp_path, f"{server.url}/w.nc")).stdout

    assert fingerprint("/a/w.nc") == fingerprint("/b/w.nc")


@pytest.mark.parametrize("odd", ["note", "note with an ETag", "no ETag"])
def test_a_moment_of_odd_answers_is_no_change(server, tmp_path, odd):
    (tmp_path / "wind").mkdir()
    flat().to_netcdf(path := tmp_path / "wind/w.nc")
    left, headers = (
        iter(range(5)),
        {"Last_Modified": "Wed, 01 Jan 2020 00:00:00 GMT"} | ({"ETag": "note"} if "an ETag" in odd else {}),
    )

    def gateway(request):
        if request.command == "HEAD" or next(left, None) is None:
            return False
        return (
            answer(request, path, **headers)
            if odd == "no ETag"
            else request.reply(200, b"Back in a moment.", **headers)
        )

    server.intercept = gateway
    assert end_of(job_for(tmp_path, "s3://wind/w.nc", source="netcdf"), {"AWS_ENDPOINT_URL": server.url}) == at_speed(
        10
    )


def test_a_change_that_lasts_fails_the_job_however_it_is_served(cluster, server, tmp_path):
    flat().to_netcdf(tmp_path / "old.nc")
    flat(points=32).to_netcdf(tmp_path / "new.nc")

    def serve(request):
        if request.path == "/redirected.nc":
            return request.reply(302, Location="/blob")
        if "Authorization" not in request.headers:
            return answer(request, tmp_path / "old.nc", ETag="old")
        return (
            answer(request, tmp_path / "new.nc", ETag="new")
            if request.path == "/blob"
            else request.reply(200, ETag="empty")
        )

    server.intercept = serve
    jobs = [
        cluster.submit(job_for(tmp_path, f"{server.url}/{name}.nc", source="netcdf"))
        for name in ("redirected", "emptied")
    ]
    until(lambda: time.sleep(1) or all(cluster.status(job)["state"] == "failed" for job in jobs), "they fail", 180)
    assert all("has changed" in cluster.status(job)["reason"] for job in jobs)


def test_a_listing_that_goes_round_ends(server, tmp_path):
    tokens = itertools.count()

    def first_page(request):
        more = f"<IsTruncated>{str((token := next(tokens)) < 200).lower()}</IsTruncated><NextContinuationToken>{token}</NextContinuationToken>"
        return request.reply(
            200,
            f"<ListBucketResult>{more}<Contents><Key>a.txt</Key><Size>1</Size></Contents></ListBucketResult>".encode(),
        )

    server.intercept = first_page
    assert "do not advance" in refusal(job_for(tmp_path, "s3://wind/*.nc"), {"AWS_ENDPOINT_URL": server.url})


def test_a_large_chunk_that_comes_without_ranges_is_refused_at_once(server, tmp_path):
    os.truncate(write_zarr(tmp_path / "w.zarr", flat(), chunks=(1, 4, 4), shards=(1, 8, 8)) / "u/c/2/0/0", 65 << 20)
    server.fault = lambda: "whole"
    server.intercept = lambda request: not (tmp_path / request.path[1:]).is_file() and request.reply(404)
    assert "ignores ranges" in refusal(job_for(tmp_path, f"{server.url}/w.zarr"))


@pytest.mark.parametrize("etag", ['W/"123456789abc"', 'W/"1"'])
def test_a_redirect_to_ever_new_paths_does_not_cost_a_download_for_each_read(server, tmp_path, etag):
    winds = flat(points=128).isel(time=[0] * 49)
    winds["time"] = flat().time.to_index().to_series().quantile([n / 48 for n in range(49)]).values
    winds.time.attrs = flat().time.attrs
    winds.to_netcdf(path := tmp_path / "wind.nc", format="NETCDF3_64BIT")
    tickets, ranges = itertools.count(), []

    def door(request):
        if request.path == "/w.nc":
            return request.reply(302, Location=f"/{next(tickets)}/w.nc")
        ranges.append(request.headers.get("Range"))
        return answer(request, path, ETag=etag, Last_Modified="Wed, 01 Jan 2020 00:00:00 GMT")

    server.intercept = door
    assert end_of(job_for(tmp_path, f"{server.url}/w.nc")) == end_of(job_for(tmp_path, "wind.nc"))
    bounds = [each.removeprefix("bytes=").split("-") for each in ranges if each]
    assert sum(int(last) - int(first) for first, last in bounds) / path.stat().st_size < 10


def test_a_bucket_that_timed_a_request_out_is_asked_again(server, tmp_path):
    (tmp_path / "wind").mkdir()
    flat().to_netcdf(tmp_path / "wind/w.nc")
    left = iter(range(2))
    late = b"<Error><Code>RequestTimeout</Code></Error>"
    server.intercept = lambda request: (
        request.command == "GET" and next(left, None) is not None and request.reply(400, late)
    )
    job = job_for(tmp_path, "s3://wind/w.nc", source="netcdf")
    assert end_of(job, {"AWS_ENDPOINT_URL": server.url}) == at_speed(10)


@pytest.mark.parametrize("link", ['<A HREF="w.nc">w.nc</A>', "<a href='w.nc'>w.nc</a>"])
def test_an_index_may_spell_its_links_otherwise(server, tmp_path, link):
    flat().to_netcdf(tmp_path / "w.nc")
    page = f"<html><title>Index of /</title>{link}</html>".encode()
    server.intercept = lambda request: request.path == "/" and request.reply(200, page, Content_Type="text/html")
    assert end_of(job_for(tmp_path, f"{server.url}/*.nc")) == at_speed(10)


@pytest.mark.parametrize("kind", ["zip", "gztar", "bztar", "xztar"])
def test_a_download_that_is_still_packed_is_called_so(tmp_path, kind):
    flat().to_netcdf(tmp_path / "w.nc")
    assert "unpack it" in refusal(job_for(tmp_path, shutil.make_archive(tmp_path / "cds", kind, tmp_path, "w.nc")))


def test_gzip_is_not_taken_for_the_grib_that_it_names(tmp_path):
    flat().to_netcdf(tmp_path / "w.nc")
    assert "unpack it" in refusal(
        job_for(tmp_path, shutil.make_archive(tmp_path / "A.GRIB", "gztar", tmp_path, "w.nc"))
    )
