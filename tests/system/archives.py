"""A cloud archive on loopback, and jobs that read it. Its fixtures are imported by name."""

from urllib.parse import parse_qs, unquote, urlsplit

import pytest
import stores
from harness import tidewright
from other_formats import exact_winds
from wind_files import write, write_job

KEYS = {"AWS_ACCESS_KEY_ID": stores.KEY_ID, "AWS_SECRET_ACCESS_KEY": stores.SECRET}


def _run(job, env, expect):
    return tidewright("reference", job, expect=expect, env=stores.NO_AWS | {"HOME": str(job.parent)} | (env or {}))


def trace(job, env=None):
    return _run(job, env, 0).stdout


def complaint(job, env=None):
    return _run(job, env, 2).stderr


def listing(request):
    """Answers ListObjectsV2, five entries at a time."""
    url = urlsplit(request.path)
    request.path = unquote(url.path)
    query = {name: values[0] for name, values in parse_qs(url.query, keep_blank_values=True).items()}
    if "list-type" not in query:
        return False
    root, prefix, entries = request.server.root / url.path.strip("/"), query["prefix"], set()
    for path in root.rglob("*"):
        if not (path.is_file() and (key := str(path.relative_to(root))).startswith(prefix)):
            continue
        if "delimiter" in query and (slash := key.find("/", len(prefix))) >= 0:
            entries.add(f"<CommonPrefixes><Prefix>{key[: slash + 1]}</Prefix></CommonPrefixes>")
        else:
            size, etag = path.stat().st_size, path.stat().st_mtime_ns
            entries.add(f"<Contents><Key>{key}</Key><Size>{size}</Size><ETag>{etag}</ETag></Contents>")
    end = int(query.get("continuation-token", 0)) + 5
    more = f"<IsTruncated>{str(end < len(entries)).lower()}</IsTruncated>"
    more += f"<NextContinuationToken>{end}</NextContinuationToken>"
    return request.reply(
        200, f"<ListBucketResult>{more}{''.join(sorted(entries)[end - 5 : end])}</ListBucketResult>".encode()
    )


def form_of(request):
    return {name: values[0] for name, values in parse_qs(request.body.decode()).items()}


@pytest.fixture
def bucket(tmp_path):
    """A folder that holds w.nc."""
    (folder := tmp_path / "wind").mkdir()
    write(folder / "w.nc", exact_winds(), format="NETCDF3_64BIT_OFFSET")
    return folder


@pytest.fixture
def server(bucket):
    """Serves the folder as /wind, which its `env` makes s3://wind. It checks no signature."""
    with stores.unreliable(bucket.parent) as running:
        running.env = stores.NO_AWS | KEYS | {"AWS_ENDPOINT_URL": running.url}
        running.intercept = listing
        yield running


@pytest.fixture
def job(tmp_path):
    """`job(pattern)` writes a job that reads the bucket's winds from there."""

    def at(pattern):
        source = "zarr" if pattern.endswith(".zarr") else "netcdf"
        return write_job(tmp_path, exact_winds(), files=[pattern], source=source)

    return at


def s3_error(request, status, code, more="", **headers):
    body = f'<?xml version="1.0"?><Error><Code>{code}</Code>{more}</Error>'
    return request.reply(status, body.encode(), Content_Type="application/xml", **headers)
