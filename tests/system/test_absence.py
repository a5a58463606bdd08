"""A chunk becomes fill values, or a file drops out of a pattern, only if its store is certain that it is not there."""

import collections
import email.utils
import re
import shutil
import threading
import time
import tomllib
from dataclasses import replace
from urllib.parse import parse_qs, urlsplit
from urllib.request import urlopen

import numpy as np
import pytest
import stores
import tomli_w
from harness import Reference, tidewright
from other_formats import as_dataset, exact_winds, grib_messages, write_zarr
from wind_files import write, write_job

EXCUSE = b'<html><link href="style.css">We are busy. See <a href="status.html">our status page</a>.</html>'


@pytest.fixture(scope="module")
def winds(tmp_path_factory):
    folder, values = tmp_path_factory.mktemp("winds"), exact_winds()
    for day in range(4):
        (folder / f"days/{day}").mkdir(parents=True)
        write(folder / f"days/{day}/w.nc", values, records=[day])
    (folder / "days/empty").mkdir()
    write_zarr(folder / "all.zarr", as_dataset(values), chunks=(1, 3, 19, 18))
    job = write_job(folder, values, files=["days/*/w.nc"])
    return folder, job, Reference(job).digest


def run(job, pattern, **options):
    source = "zarr" if pattern.endswith("zarr") else "netcdf"
    return tidewright("reference", job, f'--set=field.files=["{pattern}"]', f'--set=field.source="{source}"', **options)


@pytest.mark.parametrize(("page", "status"), [("/", 200), ("/busy/", 429), ("/login/", 403), ("/gone.html", 404)])
@pytest.mark.parametrize("times", [2, 1000])
def test_a_redirect_to_something_else_is_no_proof_that_a_chunk_is_absent(winds, page, status, times):
    folder, job, digest = winds
    chunks = sorted(path for path in (folder / "all.zarr/u").rglob("[0-9]*") if path.is_file())
    unlucky, asked = {f"/{path.relative_to(folder)}" for path in chunks[4:8]}, collections.Counter()

    def intercept(request):
        asked[request.path] += 1
        if request.path == page:
            return request.reply(status, EXCUSE, Content_Type="text/html")
        return request.path in unlucky and asked[request.path] <= times and request.reply(302, Location=page)

    with stores.unreliable(folder) as server:
        server.intercept = intercept
        done = run(job, f"{server.url}/all.zarr", expect=0 if times == 2 else 2)
    assert (digest if times == 2 else "redirects") in done.stderr


def test_a_mirror_may_say_that_something_is_absent(winds):
    folder, job, digest = winds
    with stores.unreliable(folder) as server:
        server.intercept = lambda request: request.path.startswith("/old/") and request.reply(302, Location=request.path[4:])
        assert digest in run(job, f"{server.url}/old/all.zarr").stderr


def index_page(request):
    path = request.server.root / request.path.lstrip("/")
    if not path.is_dir():
        return False
    links = "".join(f'<a href="{each.name}">{each.name}</a>' for each in path.iterdir())
    return request.reply(200, f"<html>{links}</html>".encode(), Content_Type="text/html")


WORDLESS = [b'<html><img src="/busy.png"></html>', b'<meta http-equiv="refresh" content="5">', b'<script src="/wait.js"></script>']


@pytest.mark.parametrize("excuse", [EXCUSE, b"Back soon", b"", "redirect", b'We are busy. See our <a href="status">status</a>.', *WORDLESS])
@pytest.mark.parametrize("times", [2, 1000])
def test_a_page_of_excuses_is_not_an_empty_folder(winds, excuse, times):
    folder, job, digest = winds
    left = iter(range(times))

    def intercept(request):
        if request.path != "/days/1/" or next(left, None) is None:
            return index_page(request)
        return request.reply(302, Location="/") if excuse == "redirect" else request.reply(200, excuse)

    with stores.unreliable(folder) as server:
        server.intercept = intercept
        done = run(job, f"{server.url}/days/*/*.nc", expect=0 if times == 2 else 2)
    assert (digest if times == 2 else "/days/1/") in done.stderr


def test_an_empty_folder_on_a_web_server_is_passed_over(winds, tmp_path):
    with stores.nginx(winds[0], tmp_path) as url:
        assert winds[2] in run(winds[1], f"{url}/days/*/*.nc").stderr


@pytest.mark.parametrize("page", [b"<pre>\n</pre>", b"<title>/days/empty/</title><script>sort()</script><table><th>Name</th><th>Size</th></table>"])
def test_so_is_one_whose_index_does_not_call_itself_that(winds, page):
    with stores.unreliable(winds[0]) as server:
        server.intercept = lambda request: request.reply(200, page) if request.path == "/days/empty/" else index_page(request)
        assert winds[2] in run(winds[1], f"{server.url}/days/*/*.nc").stderr


@pytest.fixture(scope="module")
def choices(tmp_path_factory):
    """Evenly spaced wind, split in several ways."""
    folder, values = tmp_path_factory.mktemp("choices"), exact_winds()
    values = replace(values, axes=values.axes | {"time": 3 * 3600.0 * np.arange(4)})
    data = as_dataset(values)
    numbered = data.assign_coords(number=((), 0, {"standard_name": "realization"}))
    files = {"all": data, "control": numbered, "00z": data.isel(time=[0, 3]), "early": data.isel(time=[0, 1]), "late": data.isel(time=[2, 3])}
    files |= {name: numbered[[name]] for name in "uvw"} | {"rain": data[["u"]].rename(u="rain")}
    files |= {f"{name}_{half}": data[[name]].isel(time=[2 * half, 2 * half + 1]) for name in "uvw" for half in range(2)}
    for t, month in enumerate(["jan", "feb", "mar", "apr"]):
        files |= {month: data.isel(time=[t])} | {f"{month}/{name}": data[[name]].isel(time=[t]) for name in "uvw"}
        files |= {f"{name}/{t}": data[[name]].isel(time=[t]) for name in "uvw"}
    files |= {"archive/wind": data} | {f"archive/{name}": data[[name]] for name in "uvw"}
    for name, part in files.items():
        (folder / name).parent.mkdir(exist_ok=True)
        part.to_netcdf(folder / f"{name}.nc")
    job = write_job(folder, values, files=["all.nc"])
    return job, Reference(job).digest


@pytest.mark.parametrize("pattern", ["{u,v,w,rain}.nc", "{u,v,w}/*.nc", "{early,late}.nc", "{jan,feb,{mar,apr}}/*.nc", "{w,v,u}_{0,1}.nc"])
def test_braces_whose_alternatives_all_match(choices, pattern):
    assert choices[1] in run(choices[0], pattern).stderr


@pytest.mark.parametrize(
    ("pattern", "lost"),
    [
        ("{jan,gone,mar,apr}.nc", "gone.nc"),
        ("{jan,gone,apr}/*.nc", "gone/*.nc"),
        ("{control,gone}.nc", "gone.nc"),
        ("{00,12}z.nc", "12z.nc"),
        ("{u,v,w,omega}.nc", "omega.nc"),
        ("al*.{nc,nc4}", "al*.nc4"),
        ("{w,v,u}_{0,1,2}.nc", "w_2.nc"),
        ("{scratch,archive}/wind.nc", "scratch/wind.nc"),
    ],
)
def test_every_alternative_must_match(choices, pattern, lost):
    assert f"/{lost} is missing, and may hold" in run(choices[0], pattern, expect=2).stderr


@pytest.mark.parametrize(
    ("pattern", "runtime"),
    [
        ("{gone,early,late}.nc", "2h"),
        ("{early,late,gone}.nc", "-2h"),
        ("{gone,jan,feb,mar}/*.nc", "2h"),
        ("{rain,gone,early,late}.nc", "2h"),
        ("{mar,gone,jan,feb}.nc", "-2h"),
        ("{w,v,u}/{gone,1,2,3}.nc", "2h"),
        ("{feb,gone,mar,apr}.nc", "2h"),
    ],
)
def test_a_run_that_begins_with_the_data_needs_the_first_file(choices, pattern, runtime):
    job = tomllib.loads(choices[0].read_text())
    job["time"] = {"runtime": runtime, "step": "600s", "record_every": "1h"}
    (path := choices[0].with_name("undated.toml")).write_text(tomli_w.dumps(job))
    assert "is missing, and may hold" in run(path, pattern, expect=2).stderr


def test_a_level_that_braces_name_must_be_there(tmp_path):
    values = exact_winds()
    values = replace(values, axes=values.axes | {"time": 3 * 3600.0 * np.arange(4)})
    messages = np.array(grib_messages(values), object).reshape(2, 2, 5, 3)
    for part, z in np.ndindex(2, 5):
        (tmp_path / f"{part}_{values.axes['level'][z]:.0f}.grib").write_bytes(b"".join(messages[part, :, z].ravel()))
    truth = Reference(write_job(tmp_path, values, source="grib", files=["*.grib"])).digest
    job = write_job(tmp_path, values, source="grib", files=["{0,1}_{200,300,500,850,1000}.grib"])
    assert Reference(job).digest == truth
    for path in tmp_path.glob("*_500.grib"):
        path.unlink()
    for pattern in ("{0,1}_{200,300,500,850,1000}.grib", "{0,1,2}_{200,300,500,850,1000}.grib"):
        job = write_job(tmp_path, values, source="grib", files=[pattern])
        assert "is missing, and may hold" in tidewright("reference", job, expect=2).stderr


def test_so_must_the_others_if_one_level_is_left(tmp_path):
    values = exact_winds()
    values = replace(values, axes=values.axes | {"time": 3 * 3600.0 * np.arange(4)})
    messages = np.array(grib_messages(values), object).reshape(2, 2, 5, 3)
    for part in range(2):
        (tmp_path / f"{part}_500.grib").write_bytes(b"".join(messages[part, :, list(values.axes["level"]).index(500)].ravel()))
    job = lambda pattern: write_job(tmp_path, values, source="grib", wind=["u", "v"], files=[pattern])
    assert Reference(job("{0,1}_500.grib")).digest == Reference(job("*.grib")).digest
    assert "is missing, and may hold" in tidewright("reference", job("{0,1}_{300,500,850}.grib"), expect=2).stderr


@pytest.mark.parametrize(("there", "gone"), [("00z", "12z"), ("midnight", "noon")])
def test_an_hour_of_the_day_that_braces_name_must_be_there(tmp_path, there, gone):
    values = exact_winds()
    values = replace(values, axes=values.axes | {"time": 86400.0 * np.arange(4)})
    for part in range(2):
        write(tmp_path / f"{part}_{there}.nc", values, records=[2 * part, 2 * part + 1])
    job = write_job(tmp_path, values)
    assert Reference(job).digest in run(job, f"{{0,1}}_{there}.nc").stderr
    assert "is missing, and may hold" in run(job, f"{{0,1}}_{{{there},{gone}}}.nc", expect=2).stderr


def test_a_level_whose_name_has_a_decimal_point_must_be_there_too(tmp_path):
    values = exact_winds()
    values = replace(values, axes=values.axes | {"time": 3 * 3600.0 * np.arange(4)})
    messages = np.array(grib_messages(values), object).reshape(2, 2, 5, 3)
    for part, z in np.ndindex(2, 5):
        (tmp_path / f"{part}_{z / 2}.grib").write_bytes(b"".join(messages[part, :, z].ravel()))
    truth = Reference(write_job(tmp_path, values, source="grib", files=["*.grib"])).digest
    job = write_job(tmp_path, values, source="grib", files=["{0,1}_{0.0,0.5,1.0,1.5,2.0}.grib"])
    assert Reference(job).digest == truth
    for path in tmp_path.glob("*_1.0.grib"):
        path.unlink()
    assert "is missing, and may hold" in tidewright("reference", job, expect=2).stderr


@pytest.mark.parametrize(
    "levels",
    [
        ["0.5", "1", "1.5", "2", "3"],
        ["pl300", "pl500", "pl700", "pl850", "sfc"],
        ["1", "1.5", "2", "3", "4"],
        ["z1m", "z1p25m", "z2m", "z3m", "z4m"],
        ["1.0", "1.25", "2.0", "3.0", "4.0"],
        ["1P00", "1P50", "2P00", "3P00", "4P00"],
        ["1", "1_5", "2", "3", "4"],
    ],
)
@pytest.mark.parametrize("between", "_/")
def test_the_names_of_levels_may_differ_in_their_number_of_words(tmp_path, levels, between):
    values = exact_winds()
    values = replace(values, axes=values.axes | {"time": 3 * 3600.0 * np.arange(4)})
    messages = np.array(grib_messages(values), object).reshape(2, 2, 5, 3)
    for part, z in np.ndindex(2, 5):
        (path := tmp_path / f"{levels[z]}{between}{part}.grib").parent.mkdir(exist_ok=True)
        path.write_bytes(b"".join(messages[part, :, z].ravel()))
    job = lambda parts: write_job(tmp_path, values, source="grib", files=[f"{{{','.join(levels)}}}{between}{parts}.grib"])
    assert Reference(job("{0,1}")).digest == Reference(job("[01]")).digest
    for path in list(tmp_path.glob(f"{levels[1]}{between}*")):
        path.unlink()
    if between == "/":
        (tmp_path / levels[1]).rmdir()
    assert "is missing, and may hold" in tidewright("reference", job("*" if between == "/" else "{0,1}"), expect=2).stderr


def test_a_chunk_of_letters_may_be_kept_under_another_name(tmp_path):
    data = as_dataset(values := exact_winds())
    data["u"] = data.u.copy(data=np.full(data.u.shape, 13.9, "f4"))  # "ff^A"
    write_zarr(tmp_path / "all.zarr", data, version=2, compressors=None)
    job = write_job(tmp_path, values, source="zarr", files=["all.zarr"])

    def by_hash(request):
        if not request.path.startswith("/blob/"):
            is_file = (tmp_path / request.path[1:]).is_file()
            return is_file and request.reply(302, Location="/blob/" + request.path.encode().hex())
        whole = (tmp_path / bytes.fromhex(request.path[6:]).decode()[1:]).read_bytes()
        headers = {"Content_Type": "application/octet-stream", "ETag": '"blob"'}
        if "Range" not in request.headers:
            return request.reply(200, whole, **headers)
        first, last = map(int, re.findall(r"\d+", request.headers["Range"]))
        part = whole[first : last + 1]
        return request.reply(206, part, Content_Range=f"bytes {first}-{first + len(part) - 1}/{len(whole)}", **headers)

    with stores.unreliable(tmp_path) as server:
        server.intercept = by_hash
        assert Reference(job).digest in run(job, f"{server.url}/all.zarr").stderr


def test_a_folder_that_is_away_is_not_passed_over(winds, tmp_path):
    days = shutil.copytree(winds[0] / "days", tmp_path / "days")
    shutil.rmtree(days / "1")
    assert "days/1" in run(winds[1], f"{days}/{{0,1,2,3}}/w.nc", expect=2).stderr
    (days / "1").symlink_to(tmp_path / "unmounted")
    assert "days/1" in run(winds[1], f"{days}/*/*.nc", expect=2).stderr


def as_bucket(server, keeps):
    """Makes the server one of S3, whose listings have only the keys that it `keeps`. Returns the variables for it."""

    def intercept(request):
        request.path = request.path.removeprefix("/wind")
        if "list-type" not in request.path:
            return False
        query = parse_qs(urlsplit(request.path).query, keep_blank_values=True)
        prefix, entries = query["prefix"][0], set()
        for path in server.root.rglob("*"):
            key, status = str(path.relative_to(server.root)), path.stat()
            if not (path.is_file() and key.startswith(prefix) and keeps(key)):
                continue
            if "delimiter" in query and (slash := key.find("/", len(prefix))) >= 0:
                entries.add(f"<CommonPrefixes><Prefix>{key[: slash + 1]}</Prefix></CommonPrefixes>")
            else:
                entries.add(f"<Contents><Key>{key}</Key><Size>{status.st_size}</Size><ETag>{status.st_mtime_ns}</ETag></Contents>")
        return request.reply(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(entries)}</ListBucketResult>".encode())

    server.intercept = intercept
    return stores.NO_AWS | {"AWS_ENDPOINT_URL": server.url}


@pytest.mark.parametrize(("prefix", "left_out"), [("days/../", "nothing"), ("days/..//", "nothing"), ("./", "nothing"), ("", "1")])
def test_what_a_listing_leaves_out_is_asked_about(winds, prefix, left_out):
    folder, job, digest = winds
    with stores.unreliable(folder) as server:
        env = as_bucket(server, lambda key: not key.endswith(left_out))
        assert digest in run(job, f"s3://wind/{prefix}all.zarr", env=env).stderr


def test_a_folder_that_braces_name_must_be_in_the_bucket(winds):
    folder, job, digest = winds
    with stores.unreliable(folder) as server:
        env = as_bucket(server, lambda _: True)
        assert digest in run(job, "s3://wind/days/{0,1,2,3}/w*.nc", env=env).stderr
        assert "days/0/x*.nc" in run(job, "s3://wind/days/{0,1,2,3}/{w,x}*.nc", env=env, expect=2).stderr
        assert "days/9/" in run(job, "s3://wind/days/{0,9,2,3}/*.nc", env=env, expect=2).stderr


@pytest.mark.parametrize(("hours", "advice"), [(0, "AWS keys"), (2, "clock"), (-2, "clock")])
def test_a_denial_is_put_down_to_the_clock_if_that_is_wrong(winds, hours, advice):
    def deny(request):
        request.date_time_string = lambda: email.utils.formatdate(time.time() + 3600 * hours, usegmt=True)
        return request.reply(403)

    with stores.unreliable(winds[0]) as server:
        env = as_bucket(server, lambda _: True) | {"AWS_ACCESS_KEY_ID": stores.KEY_ID, "AWS_SECRET_ACCESS_KEY": stores.SECRET}
        server.intercept = deny
        assert advice in run(winds[1], "s3://wind/days/0/w.nc", env=env, expect=2).stderr


@pytest.mark.parametrize("has_variables", [False, True])
def test_a_session_token_is_signed_and_goes_with_its_own_key(winds, tmp_path, has_variables):
    (tmp_path / "keys").write_text("[default]\naws_access_key_id = FILE\naws_secret_access_key = s\naws_session_token = of/the+file==\n")
    variables = {"AWS_ACCESS_KEY_ID": "VARIABLE", "AWS_SECRET_ACCESS_KEY": "s", "AWS_SESSION_TOKEN": "of/the+variable=="}
    key, token = ("VARIABLE", "of/the+variable==") if has_variables else ("FILE", "of/the+file==")
    with stores.unreliable(winds[0]) as server:
        env = as_bucket(server, lambda _: True) | {"AWS_SHARED_CREDENTIALS_FILE": str(tmp_path / "keys")}
        serve, seen = server.intercept, []
        server.intercept = lambda request: seen.append(request.headers) or serve(request)
        assert winds[2] in run(winds[1], "s3://wind/days/*/w.nc", env=env | (variables if has_variables else {"AWS_SESSION_TOKEN": "stray"})).stderr
    for headers in seen:
        assert headers["x-amz-security-token"] == token
        assert f"Credential={key}/" in headers["Authorization"] and "x-amz-security-token" in headers["Authorization"]


@pytest.mark.parametrize("bucket", ["127%2e0%2e0%2e1:1#", "localhost:1#", ""])
def test_a_buckets_name_cannot_lead_to_another_host(winds, bucket):
    env = stores.NO_AWS | {"https_proxy": "http://127.0.0.1:1"}
    assert "bucket's name" in run(winds[1], f"s3://{bucket}/w.nc", env=env, expect=2).stderr


@pytest.mark.parametrize("kind", ["text/plain", "application/json", "image/png"])
def test_an_excuse_with_an_etag_is_not_a_changed_object(winds, kind):
    folder, job, digest = winds
    asked = collections.Counter()

    def intercept(request):
        asked[request.path] += "Range" in request.headers
        return asked[request.path] == 1 and request.reply(200, b"busy", Content_Type=kind, ETag='"excuse"')

    with stores.unreliable(folder) as server:
        server.intercept = intercept
        assert digest in run(job, f"{server.url}/days/{{0,1,2,3}}/w.nc").stderr


def test_nor_is_a_plain_file_to_which_a_busy_server_redirects(winds):
    folder, job, digest = winds
    asked = collections.Counter()

    def intercept(request):
        asked[request.path] += "Range" in request.headers
        return request.path.endswith(".nc") and asked[request.path] == 1 and request.reply(302, Location="/job.toml")

    with stores.unreliable(folder) as server:
        server.intercept = intercept
        assert digest in run(job, f"{server.url}/days/{{0,1,2,3}}/w.nc").stderr


def test_nor_do_braces_offer_a_choice_of_meshes(tmp_path):
    data = as_dataset(exact_winds()).isel(lon=slice(2, 20), lat=slice(3, 16)).rename(lon="i", lat="j")
    lat, lon = np.meshgrid(data.j, data.i, indexing="ij")
    data = data.drop_vars(["i", "j", "w"]).assign_coords(
        lon=(("j", "i"), lon + lat / 10, {"units": "degrees_east"}), lat=(("j", "i"), lat + lon / 50, {"units": "degrees_north"})
    )
    data.u.attrs["standard_name"], data.v.attrs["standard_name"] = "eastward_wind", "northward_wind"
    for name in ("w.nc", "grid.nc"):
        data.to_netcdf(tmp_path / name)
    seeds = exact_winds(region=((80, 120), (-20, 20), (300, 900)))
    job = lambda mesh: write_job(tmp_path, seeds, files=["w.nc"], wind=["u", "v"], mesh=mesh)
    Reference(job("grid.nc"))
    assert "mesh.nc is missing" in tidewright("reference", job("{grid,mesh}.nc"), expect=2).stderr


@pytest.mark.parametrize("kind", ["text/plain", "application/json"])
@pytest.mark.parametrize("times", [1, 3, 1000])
def test_an_excuse_is_not_pinned_as_a_chunk(winds, kind, times):
    folder, job, digest = winds
    chunk, left = f"/{max((folder / 'all.zarr/u').rglob('[0-9]*')).relative_to(folder)}", iter(range(times))

    def intercept(request):
        is_busy = request.path == chunk and next(left, None) is not None
        return is_busy and request.reply(200, b'{"error": "busy, try again"}', Content_Type=kind)

    with stores.unreliable(folder) as server:
        server.intercept = intercept
        done = run(job, f"{server.url}/all.zarr", expect=0 if times < 1000 else 2)
    assert (digest if times < 1000 else "with a message") in done.stderr


def test_a_server_may_call_everything_text_and_ignore_ranges(winds):
    def intercept(request):
        path = winds[0] / request.path.lstrip("/")
        return path.is_file() and request.reply(200, path.read_bytes(), Content_Type="text/plain")

    with stores.unreliable(winds[0]) as server:
        server.intercept = intercept
        assert winds[2] in run(winds[1], f"{server.url}/all.zarr").stderr


@pytest.mark.parametrize(("page", "times"), [("<html><pre>{}</pre></html>", 1), ("<pre>{}</pre>", 1000), ("<html>{}</html>", 1)])
@pytest.mark.parametrize("within_tag", [0, 4])
def test_an_index_that_is_cut_short_is_asked_for_again(winds, page, times, within_tag):
    text, left = page.format("".join(f'<a href="{day}/">{day}/</a>' for day in range(4))), iter(range(times))

    def intercept(request):
        if request.path != "/days/":
            return index_page(request)
        request.close_connection = True
        end = None if next(left, None) is None else text.index('<a href="2') + within_tag
        return request.wfile.write(f"HTTP/1.0 200 OK\r\n\r\n{text[:end]}".encode())

    with stores.unreliable(winds[0]) as server:
        server.intercept = intercept
        done = run(winds[1], f"{server.url}/days/*/*.nc", expect=0 if times == 1 else 2)
    assert (winds[2] if times == 1 else "incomplete") in done.stderr


@pytest.mark.parametrize("version", [2, 3])
def test_arrays_that_nothing_names_are_found_in_a_store_that_is_hard_to_list(tmp_path, version):
    values = exact_winds()
    data, job = as_dataset(values), write_job(tmp_path, values)
    telling = data.assign(hybm=("level", np.linspace(0, 1, data.level.size)))
    for name in ("w.zarr", "run[1]/w.zarr"):
        write_zarr(tmp_path / name, telling, version, consolidated=False)
    write_zarr(tmp_path / "stale.zarr", data, version)
    shutil.copytree(tmp_path / "w.zarr/hybm", tmp_path / "stale.zarr/hybm")
    with stores.unreliable(tmp_path) as server:
        for pattern in (r"run\\[1\\]/w.zarr", "stale.zarr", f"{server.url}/w.zarr"):
            assert "hybm" in run(job, pattern, expect=2).stderr
        server.intercept = lambda request: request.path.endswith("/") and request.reply(503)
        assert "503" in run(job, f"{server.url}/w.zarr", expect=2).stderr


@pytest.mark.parametrize("first", ["/v/c/", "/lat/c/", "/level/zarr.json"])
@pytest.mark.parametrize("requests", [1, 5, 1000])
def test_a_store_that_is_away_for_a_moment_has_no_absent_chunks(winds, first, requests):
    folder, job, digest = winds
    left, is_away = iter(range(requests)), threading.Event()

    def intercept(request):
        if first in request.path:
            is_away.set()
        return is_away.is_set() and next(left, None) is not None and request.reply(404)

    with stores.unreliable(folder) as server:
        server.intercept = intercept
        done = run(job, f"{server.url}/all.zarr", expect=None)
    assert is_away.is_set()
    assert digest in done.stderr or (done.returncode == 2 and re.search("was away|has gone", done.stderr)), done.stderr


NOTE = {"Content_Type": "text/plain", "ETag": '"note"', "Accept_Ranges": "bytes"}


@pytest.mark.parametrize(
    ("method", "status", "headers", "times"),
    [
        ("GET", 206, NOTE | {"Content_Range": "bytes 0-3/4"}, 4),
        ("GET", 416, {"Content_Range": "bytes */4"}, 2),
        ("HEAD", 200, NOTE, 1),
        ("HEAD", 302, {"Location": "/busy.txt"}, 1),
        ("HEAD GET", 302, {"Location": "/busy.txt"}, 3),
    ],
)
def test_a_note_that_is_served_in_ranges_is_neither_a_change_nor_the_object(winds, method, status, headers, times):
    left = iter(range(times))

    def intercept(request):
        if request.path == "/busy.txt":
            return request.reply(206 if "Range" in request.headers else 200, b"busy", **NOTE, Content_Range="bytes 0-3/4")
        is_busy = request.path == "/days/1/w.nc" and request.command in method and next(left, None) is not None
        return is_busy and request.reply(status, b"busy", **headers)

    with stores.unreliable(winds[0]) as server:
        server.intercept = intercept
        assert winds[2] in run(winds[1], f"{server.url}/days/{{0,1,2,3}}/w.nc").stderr


def with_coefficient(folder, name, is_marked=False):
    """A job, and w.zarr, whose levels only that array shows to be hybrid. old.zarr lacks it."""
    data = as_dataset(values := exact_winds())
    if not is_marked:
        del data.level.attrs["standard_name"]
    write_zarr(folder / "old.zarr", data, 2)
    write_zarr(folder / "w.zarr", data.assign({name: ("level", np.linspace(0, 1, data.level.size))}), 2, False)
    return write_job(folder, values)


@pytest.mark.parametrize(
    ("name", "index"),
    [
        *((name, (404, b"")) for name in ("bp", "a_half", "b_half", "ap_half", "c3h", "c4h", "znu", "my_hybm")),
        ("hybm", (200, EXCUSE)),
        ("hybm", (500, b"")),
    ],
)
def test_coefficients_are_asked_for_by_name_if_a_store_has_no_index(tmp_path, name, index):
    """Under any other name they cannot be seen, so unmarked levels are refused all the same."""
    job = with_coefficient(tmp_path, name, is_marked=name == "hybm")
    with stores.unreliable(tmp_path) as server:
        server.intercept = lambda request: request.path.endswith("/") and request.reply(*index)
        message = run(job, f"{server.url}/w.zarr", expect=2).stderr
    assert ('"hybm", which looks like' if name == "hybm" else "cannot be listed") in message


@pytest.mark.parametrize(("has_index", "name"), [(True, "hybm"), (False, "hybm"), (False, "my_hybm")])
def test_stale_metadata_on_a_web_server_hides_no_coefficients(tmp_path, has_index, name):
    job = with_coefficient(tmp_path, name)
    shutil.copy(tmp_path / "old.zarr/.zmetadata", tmp_path / "w.zarr")
    with stores.unreliable(tmp_path) as server:
        server.intercept = index_page if has_index else lambda request: request.path.endswith("/") and request.reply(404, b"")
        assert ("hybm" if name == "hybm" else "cannot be listed") in run(job, f"{server.url}/w.zarr", expect=2).stderr


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("index", [(403, b""), (404, b""), (200, EXCUSE), (200, b'<body><a href="u/">u</a><a href="README">README</a></body>')])
def test_a_consolidated_store_needs_no_working_index(winds, tmp_path, version, index):
    write_zarr(tmp_path / "w.zarr", as_dataset(exact_winds()), version, True)

    def intercept(request):
        return request.reply(403, b"") if "README" in request.path else request.path.endswith("/") and request.reply(*index)

    with stores.unreliable(tmp_path) as server:
        server.intercept = intercept
        assert winds[2] in run(winds[1], f"{server.url}/w.zarr").stderr


def test_a_consolidated_store_may_hold_a_broken_array_that_nothing_needs(winds, tmp_path):
    store = write_zarr(tmp_path / "w.zarr", as_dataset(exact_winds()), 2)
    (store / "t").mkdir()
    (store / "t/.zarray").touch()
    assert winds[2] in run(winds[1], str(store)).stderr
    (store / "loop").symlink_to("loop")
    assert winds[2] in run(winds[1], str(store)).stderr
    (store / "t").rename(store / "hybm")
    assert "hybm" in run(winds[1], str(store), expect=2).stderr


@pytest.mark.parametrize("headers", [{}, {"Content_Type": "application/octet-stream"}])
@pytest.mark.parametrize("when", range(3))
def test_nor_is_one_excuse_pinned_that_has_no_telling_type(winds, headers, when):
    folder, job, digest = winds
    chunk, turns = f"/{max((folder / 'all.zarr/u').rglob('[0-9]*')).relative_to(folder)}", iter(range(when + 1))

    def intercept(request):
        return request.path == chunk and next(turns, None) == when and request.reply(200, b'{"error": "busy"}', **headers)

    with stores.unreliable(folder) as server:
        server.intercept = intercept
        assert digest in run(job, f"{server.url}/all.zarr").stderr


DAYS = "".join(f'<a href="{day}/">{day}/</a>\n' for day in (0, 2, 3, 1))


LISTS = ["<html><pre>", "<pre>", "<table>", "<html><ul>", "<body><ul>", "<html>", "<ul>", "", "<html><table></table>", "<pre></pre>"]


@pytest.mark.parametrize(
    ("start", "times"),
    [("<html><pre>", 1), ("<html>", 1), *((start, 1000) for start in LISTS)],
)
def test_an_index_that_is_cut_short_may_come_with_a_length(winds, start, times):
    page, left = f"{start}{DAYS}</pre></html>".encode(), iter(range(times))

    def intercept(request):
        if request.path != "/days/":
            return index_page(request)
        return request.reply(200, page if next(left, None) is None else page[: page.index(b'<a href="1')])

    with stores.unreliable(winds[0]) as server:
        server.intercept = intercept
        done = run(winds[1], f"{server.url}/days/*/*.nc", expect=None)
    assert winds[2] in done.stderr or (times > 1 and "incomplete" in done.stderr)


@pytest.mark.parametrize(("page", "is_chunked"), [("<ul>{}</ul>", True), ("<body><pre>{}</body>", False), ("<pre>{}</pre>{} us", False), ("<pre>{}</pre><!-- {:x} -->", False)])
def test_a_whole_index_may_be_sloppy_or_vary_in_size(winds, page, is_chunked):
    turns = iter(range(1000))

    def intercept(request):
        if request.path != "/days/":
            return index_page(request)
        text, request.close_connection = page.format(DAYS, 10 ** next(turns)), True
        rest = f"Transfer-Encoding: chunked\r\n\r\n{len(text):x}\r\n{text}\r\n0\r\n\r\n" if is_chunked else f"\r\n{text}"
        return request.wfile.write(f"HTTP/1.1 200 OK\r\nConnection: close\r\n{rest}".encode())

    with stores.unreliable(winds[0]) as server:
        server.intercept = intercept
        assert winds[2] in run(winds[1], f"{server.url}/days/*/*.nc").stderr


def test_on_trust_an_index_that_omits_a_file(winds, tmp_path):
    shutil.copytree(winds[0] / "days", tmp_path / "days", ignore=shutil.ignore_patterns("3"))

    def page_of(root, omitted):
        def intercept(request):
            names = sorted(each.name for each in (root / "days").iterdir() if each.name != omitted)
            links = "".join(f'<a href="{name}/">{name}/</a>' for name in names)
            return request.reply(200, f"<html>{links}</html>".encode())

        with stores.unreliable(root) as server:
            server.intercept = intercept
            with urlopen(f"{server.url}/days/") as answer:
                return answer.read()

    assert page_of(winds[0], "3") == page_of(tmp_path, None)
