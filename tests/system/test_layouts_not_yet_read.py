"""Sound inputs that are still refused, and two refusals that do not name their cause.

Each test is expected to fail by one known message alone. A fault in its set-up, any other refusal or a wrong
result fails it outright.
"""

import base64
import functools
import gzip
import itertools
import json
import time
from urllib.parse import unquote

import eccodes
import numpy as np
import pytest
import stores
import tomli_w
import xarray
import zarr
from harness import tidewright, until
from other_formats import as_dataset, exact_winds, write_zarr
from wind_files import write, write_job

KEYS = {"AWS_ACCESS_KEY_ID": stores.KEY_ID, "AWS_SECRET_ACCESS_KEY": stores.SECRET}


class KnownRefusal(Exception):
    pass


def still_refused(bug):
    return pytest.mark.xfail(strict=True, raises=KnownRefusal, reason=bug)


def trace(job, env=None, known_refusal=None):
    """What `reference` prints."""
    done = tidewright("reference", job, expect=None, env=stores.NO_AWS | {"HOME": str(job.parent)} | (env or {}))
    if done.returncode > 0 and known_refusal and known_refusal in done.stderr:
        raise KnownRefusal(done.stderr)
    assert done.returncode == 0, done.stderr
    return done.stdout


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
        yield running


@pytest.fixture
def job(tmp_path):
    """`job(pattern)` writes a job that reads the bucket's winds from there."""

    def at(pattern):
        source = "zarr" if pattern.endswith(".zarr") else "netcdf"
        return write_job(tmp_path, exact_winds(), files=[pattern], source=source)

    return at


def s3_error(request, status, code, **headers):
    body = f'<?xml version="1.0"?><Error><Code>{code}</Code></Error>'
    return request.reply(status, body.encode(), Content_Type="application/xml", **headers)


@still_refused("outside-01")
def test_an_object_that_is_marked_aws_chunked(job, server):
    """Some stores keep this header from the upload, and send it back with the plain bytes."""

    def mark(request):
        request.reply = functools.partial(type(request).reply, request, Content_Encoding="aws-chunked")

    expected = trace(job("s3://wind/w.nc"), server.env)
    server.intercept = mark
    assert trace(job("s3://wind/w.nc"), server.env, "something other than the bytes asked for") == expected


@still_refused("outside-02")
def test_consolidated_zarr_in_a_bucket_that_may_not_be_listed(job, bucket, server):
    write_zarr(bucket / "w.zarr", as_dataset(exact_winds()), version=2, chunks=(1, 3, 19, 18))  # enough to be listed
    server.intercept = lambda request: "list-type" in request.path and s3_error(request, 403, "AccessDenied")
    expected = trace(job(f"{server.url}/wind/w.zarr"))
    assert trace(job("s3://wind/w.zarr"), server.env, "access is denied (HTTP 403)") == expected


@still_refused("outside-03")
def test_a_job_that_pauses_for_an_expired_token_says_so(job, server, start_cluster, tmp_path):
    def expired(request):
        return request.headers["x-amz-security-token"] == "old" and s3_error(request, 400, "ExpiredToken")

    server.intercept = expired
    keys = f"[default]\naws_access_key_id = {stores.KEY_ID}\naws_secret_access_key = {stores.SECRET}\n"
    (credentials := tmp_path / "credentials").write_text(keys + "aws_session_token = old\n")
    env = {"AWS_ENDPOINT_URL": server.url, "AWS_SHARED_CREDENTIALS_FILE": str(credentials)}
    cluster = start_cluster(2, env=stores.NO_AWS | env)
    job_id = cluster("submit", job("s3://wind/w.nc"), env=server.env).stdout.strip()
    reason = until(lambda: "w.nc" in (text := cluster.status(job_id)["reason"]) and text, "it pauses")

    credentials.write_text(keys + "aws_session_token = new\n")
    cluster.wait(job_id)
    assert cluster.read(job_id) == trace(job("wind/w.nc"))
    if reason.endswith("the server answered HTTP 400"):
        raise KnownRefusal(reason)
    assert any(word in reason.lower() for word in ("expired", "token", "keys"))


@still_refused("outside-04")
def test_a_store_that_asks_for_five_seconds_of_rest(job, server):
    asked = []

    def slow_down(request):
        asked.append(time.monotonic())
        return asked[-1] < asked[0] + 5 and s3_error(request, 503, "SlowDown", Retry_After=5)

    expected = trace(job("s3://wind/w.nc"), server.env)
    server.intercept = slow_down
    assert trace(job("s3://wind/w.nc"), server.env, "the server answered HTTP 503") == expected


# Each follows a plain endpoint on loopback, so that no request goes elsewhere if the rest is misread.
AWS_CONFIGS = {
    "unused services": (
        "{url}\n[services lab]\ns3 =\n  endpoint_url = {url}\nsts =\n  endpoint_url = {url}/other",
        KEYS,
        "is not understood",
    ),
    "endpoint under services": (
        "{url}/other\nservices = lab\n[services lab]\ns3 =\n  endpoint_url = {url}",
        KEYS,
        "the server answered HTTP 400",
    ),
    "colon": ("{url}\nregion: us-east-1", KEYS, "is not understood"),
    "capitals": ("{url}" + "".join(f"\n{name} = {value}" for name, value in KEYS.items()), {}, "has no AWS keys"),
}


@still_refused("outside-05")
@pytest.mark.parametrize("case", AWS_CONFIGS)
def test_a_config_file_that_the_aws_tools_read(job, server, tmp_path, case):
    def guard(request):
        if request.path.startswith("/other"):
            return s3_error(request, 400, "NotTheEndpointForS3")
        return "Authorization" not in request.headers and s3_error(request, 403, "AccessDenied")

    server.intercept = guard
    expected = trace(job("s3://wind/w.nc"), server.env)
    text, keys, refusal = AWS_CONFIGS[case]
    (config := tmp_path / "config").write_text(f"[default]\nendpoint_url = {text.format(url=server.url)}\n")
    env = keys | {"AWS_CONFIG_FILE": str(config)}
    if case != "endpoint under services":  # which the variable would override
        env["AWS_ENDPOINT_URL"] = server.url
    assert trace(job("s3://wind/w.nc"), env, refusal) == expected


@still_refused("outside-07")
def test_a_login_that_sets_a_cookie(job, server, tmp_path):
    url = f"{server.url}/wind/w.nc"

    def log_in(request):
        if request.path != "/login":
            return "session=1" not in request.headers.get("Cookie", "") and request.reply(302, Location="/login")
        if request.headers["Authorization"] != "Basic " + base64.b64encode(b"made:up").decode():
            return request.reply(401, WWW_Authenticate="Basic")
        return request.reply(302, Location=url, Set_Cookie="session=1; Path=/")

    (tmp_path / ".netrc").write_text("machine 127.0.0.1 login made password up\n")
    expected = trace(job(url))
    server.intercept = log_in
    assert trace(job(url), known_refusal="the server answered HTTP 302") == expected


@still_refused("outside-08")
def test_a_url_of_another_scheme_is_not_taken_for_a_path(job):
    """As gs:// is. The scheme is made up, so that no request is sent once that one is read."""
    complaint = tidewright("reference", job("nosuchcloud://wind/w.nc"), expect=2).stderr
    if "no file matches" in complaint:
        raise KnownRefusal(complaint)
    assert "nosuchcloud" in complaint


@still_refused("outside-09")
def test_escaped_braces_in_a_key(job, bucket, server):
    def decode(request):
        request.path = unquote(request.path)

    server.intercept = decode
    expected = trace(job("s3://wind/w.nc"), server.env)
    (bucket / "run{1}").mkdir()
    (bucket / "w.nc").rename(bucket / "run{1}/w.nc")
    assert trace(job(r"wind/run\{1\}/w.nc")) == expected
    assert trace(job(r"s3://wind/run\{1\}/w.nc"), server.env, r"run\{1\}/w.nc is missing") == expected


@still_refused("outside-11")
def test_zarr_with_an_unused_empty_array(job, bucket):
    store = write_zarr(bucket / "w.zarr", as_dataset(exact_winds()), version=2)
    expected = trace(job("wind/w.zarr"))
    consolidated = json.loads((store / ".zmetadata").read_text())
    empty = {
        "crs/.zarray": consolidated["metadata"]["u/.zarray"] | {"shape": [0], "chunks": [0]},
        "crs/.zattrs": {"_ARRAY_DIMENSIONS": ["crs"]},
    }
    (store / "crs").mkdir()
    consolidated["metadata"] |= empty
    for key, document in (empty | {".zmetadata": consolidated}).items():
        (store / key).write_text(json.dumps(document))
    assert zarr.open_group(store, mode="r")["crs"].shape == (0,)
    assert trace(job("wind/w.zarr"), known_refusal="is damaged: a size makes no sense") == expected


@still_refused("outside-11")
def test_zarr_whose_gzip_chunks_have_two_members(job, bucket):
    data = as_dataset(exact_winds())
    store = write_zarr(bucket / "w.zarr", data, compressors=[zarr.codecs.GzipCodec()])
    expected = trace(job("wind/w.zarr"))
    for chunk in store.glob("u/c/*/*/*/*"):
        plain = gzip.decompress(chunk.read_bytes())
        chunk.write_bytes(gzip.compress(plain[:32]) + gzip.compress(plain[32:]))
    np.testing.assert_array_equal(zarr.open_group(store, mode="r")["u"][:], data.u)
    assert trace(job("wind/w.zarr"), known_refusal='a piece of "u" has the wrong size') == expected


def westerly_job(folder, z, **field):
    """One particle starts on the equator at 100° E, and flies for an hour."""
    (folder / "seeds.csv").write_text(f"x,y,z\n100,0,{z}\n")
    job = {"time": {"runtime": "1h", "step": 600}, "particles": {"file": "seeds.csv"}, "physics": {"name": "rk4"}}
    (folder / "job.toml").write_text(tomli_w.dumps(job | {"field": field}))
    return folder / "job.toml"


def assert_flew_east_at_10_m_s(csv):
    end = [float(value) for value in csv.splitlines()[-1].split(",")[2:4]]
    assert end == pytest.approx([100 + np.degrees(36 / 6371), 0], abs=1e-3)


@still_refused("outside-12")
def test_grib_on_a_healpix_grid(tmp_path):
    def write_grib(**grid):
        with (tmp_path / "w.grib").open("wb") as file:
            for hour, level, (name, speed) in itertools.product((0, 6), (400, 600), {"u": 10.0, "v": 0.0}.items()):
                message = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2")
                for key, value in (grid | {"shortName": name, "dataTime": 100 * hour, "level": level}).items():
                    eccodes.codes_set(message, key, value)
                eccodes.codes_set_values(message, np.full(eccodes.codes_get(message, "numberOfDataPoints"), speed))
                eccodes.codes_write(message, file)
                eccodes.codes_release(message)

    job = westerly_job(tmp_path, 500, source="grib", files=["w.grib"], wind=["u", "v"])
    write_grib(
        Ni=12,
        Nj=7,
        numberOfDataPoints=84,
        latitudeOfFirstGridPointInDegrees=90,
        latitudeOfLastGridPointInDegrees=-90,
        longitudeOfLastGridPointInDegrees=330,
        iDirectionIncrementInDegrees=30,
        jDirectionIncrementInDegrees=30,
    )
    assert_flew_east_at_10_m_s(trace(job))
    write_grib(
        tablesVersion=32,
        gridType="healpix",
        Nside=4,
        orderingConvention="nested",
        longitudeOfFirstGridPointInDegrees=45,
        numberOfDataPoints=192,
    )
    assert_flew_east_at_10_m_s(trace(job, known_refusal='variable "u" is missing'))


@still_refused("outside-14")
def test_model_levels_with_the_surface_pressure_of_a_store_that_has_winds_too(tmp_path):
    """ARCO-ERA5 keeps it beside winds of the same names on pressure levels. If the cure is a new key, set it here."""
    speeds = {"u_component_of_wind": 10, "v_component_of_wind": 0}
    axes = {
        "time": ("time", [0, 1], {"units": "hours since 1900-01-01"}),
        "latitude": ("latitude", np.linspace(90, -90, 7), {"units": "degrees_north"}),
        "longitude": ("longitude", np.arange(12) * 30.0, {"units": "degrees_east"}),
    }

    def winds(level, values, scale, **attributes):
        dimensions, ones = ("time", level, "latitude", "longitude"), np.ones((2, len(values), 7, 12), "f4")
        variables = {name: (dimensions, scale * speed * ones, {"units": "m s**-1"}) for name, speed in speeds.items()}
        return xarray.Dataset(variables, axes | {level: (level, values, attributes)})

    ground = {"surface_pressure": (tuple(axes), np.full((2, 7, 12), 1e5, "f4"), {"units": "Pa"})}
    (tmp_path / "half.csv").write_text("a,b\n0,0\n20000,0.1\n10000,0.6\n0,1\n")
    field = {"source": "zarr", "half_levels": "half.csv", "level_one": "top"}
    job = westerly_job(tmp_path, 50000, files=[["model.zarr", "other.zarr"]], wind=list(speeds), **field)
    write_zarr(tmp_path / "model.zarr", winds("hybrid", np.float32([1, 2, 3]), 1), version=2)
    write_zarr(tmp_path / "other.zarr", xarray.Dataset(ground, axes), version=2)
    assert_flew_east_at_10_m_s(trace(job))
    write_zarr(tmp_path / "other.zarr", winds("level", [400, 1000], 2, units="hPa").assign(ground), version=2)
    assert_flew_east_at_10_m_s(trace(job, known_refusal="its 2 levels cannot be placed among the 4 half levels"))
