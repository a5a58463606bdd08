"""Buckets as their servers really behave: their marks, their rights and their throttling."""

import email.utils
import functools
import time

import archives
import pytest
from archives import complaint, listing, s3_error, trace
from harness import until
from other_formats import as_dataset, exact_winds, write_zarr

bucket, job, server = archives.bucket, archives.job, archives.server


def test_an_object_that_is_marked_aws_chunked(job, server):
    """Some stores keep this header from the upload, and send it back with the plain bytes."""

    def mark(request):
        request.reply = functools.partial(type(request).reply, request, Content_Encoding="aws-chunked")

    expected = trace(job("s3://wind/w.nc"), server.env)
    server.intercept = mark
    assert trace(job("s3://wind/w.nc"), server.env) == expected


def test_consolidated_zarr_in_a_bucket_that_may_not_be_listed(job, bucket, server):
    write_zarr(bucket / "w.zarr", as_dataset(exact_winds()), version=2, chunks=(1, 3, 19, 18))  # enough to be listed
    server.intercept = lambda request: "list-type" in request.path and s3_error(request, 403, "AccessDenied")
    expected = trace(job(f"{server.url}/wind/w.zarr"))
    assert trace(job("s3://wind/w.zarr"), server.env) == expected


@pytest.mark.parametrize("version", [2, 3])
def test_such_a_bucket_denies_absent_keys_and_no_chunk_is_then_taken_for_unwritten(job, bucket, server, version):
    def guard(request):
        return not (bucket.parent / request.path[1:]).is_file() and s3_error(request, 403, "AccessDenied")

    store = write_zarr(bucket / "w.zarr", as_dataset(exact_winds()), version=version, chunks=(1, 3, 19, 18))
    server.intercept = guard
    assert trace(job("s3://wind/w.zarr"), server.env) == trace(job("wind/w.zarr"))
    assert trace(job(f"{server.url}/wind/w.zarr")) == trace(job("wind/w.zarr"))
    (store / ("u/1.0.0.0" if version == 2 else "u/c/1/0/0/0")).unlink()
    assert "right to list" in complaint(job("s3://wind/w.zarr"), server.env)


def test_a_denied_document_is_not_absent_where_the_bucket_may_be_listed(job, bucket, server):
    def guard(request):
        return s3_error(request, 403, "AccessDenied") if request.path.endswith("zarr.json") else listing(request)

    write_zarr(bucket / "w.zarr", as_dataset(exact_winds()), version=2)
    server.intercept = guard
    assert "zarr.json cannot be read: access is denied" in complaint(job("s3://wind/w.zarr"), server.env)


def test_a_region_that_only_the_body_of_an_error_names(job, server):
    def guard(request):
        is_astray = "/eu-north-1/s3/" not in request.headers["Authorization"]
        return is_astray and s3_error(request, 400, "AuthorizationHeaderMalformed", "<Region>eu-north-1</Region>")

    server.intercept = guard
    assert trace(job("s3://wind/w.nc"), server.env) == trace(job("wind/w.nc"))


def test_a_store_that_asks_for_five_seconds_of_rest(job, server):
    asked = []

    def slow_down(request):
        asked.append(time.monotonic())
        return asked[-1] < asked[0] + 5 and s3_error(request, 503, "SlowDown", Retry_After=5)

    expected = trace(job("s3://wind/w.nc"), server.env)
    server.intercept = slow_down
    assert trace(job("s3://wind/w.nc"), server.env) == expected
    assert asked[1] >= asked[0] + 5


def test_throttling_is_waited_out_with_ever_longer_rests(job, server):
    asked = []

    def slow_down(request):
        asked.append(time.monotonic())
        return len(asked) <= 8 and s3_error(request, 503, "SlowDown")

    server.intercept = slow_down
    assert trace(job("s3://wind/w.nc"), server.env) == trace(job("wind/w.nc"))
    assert asked[8] - asked[7] > 1


def test_a_rest_of_an_hour_is_reported_at_once(job, server):
    asked, later = [], email.utils.formatdate(time.time() + 3600, usegmt=True)
    server.intercept = lambda request: asked.append(1) or request.reply(429, Retry_After=later)
    assert "throttling" in complaint(job(f"{server.url}/wind/w.nc"))
    assert len(asked) == 1


def test_a_throttled_job_pauses_says_so_and_goes_on(job, server, start_cluster):
    server.intercept = lambda request: "NODE" in request.headers["Authorization"] and s3_error(request, 503, "SlowDown")
    cluster = start_cluster(2, env=server.env | {"AWS_ACCESS_KEY_ID": "NODE"})
    job_id = cluster("submit", job("s3://wind/w.nc"), env=server.env).stdout.strip()
    until(lambda: "throttling" in cluster.status(job_id)["reason"], "it pauses")
    server.intercept = listing
    cluster.wait(job_id)
    assert cluster.read(job_id) == trace(job("wind/w.nc"))


def test_a_url_of_another_scheme_is_refused_by_name_and_not_repeated(job):
    text = complaint(job("nosuchcloud://me:hunter2@wind/w.nc"))
    assert "nosuchcloud:// is not supported" in text
    assert "hunter2" not in text


@pytest.mark.parametrize("name", ["w.nc", "*.nc", "w.zarr"])
def test_escaped_signs_in_a_key(job, bucket, server, name):
    (folder := bucket / "run{1}[a]").mkdir()
    (bucket / "w.nc").rename(folder / "w.nc")
    write_zarr(bucket / "w.zarr", as_dataset(exact_winds())).rename(folder / "w.zarr")
    pattern = r"wind/run\{1\}\[a\]/" + name
    assert trace(job("s3://" + pattern), server.env) == trace(job(pattern))
