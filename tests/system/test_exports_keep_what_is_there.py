"""An export that stalls, fails, overlaps another or is refused loses nothing that was at its destination."""

import json
import os
import re
import signal
import subprocess
import threading

import pytest
import stores
import test_flux_maps
import tidewright as tw
import writable_bucket
import zarr
from harness import BINARY, tidewright, until, write_job
from test_export_to_buckets import LARGE, contents, running
from writable_bucket import Gate, refuse

OUT = "s3://lab/a.zarr"
GRID = "grid=[{name='a',x=[0,2,8],y=[0,1,4],every=0.25}]"


@pytest.fixture
def lab():
    with writable_bucket.serving() as bucket:
        yield bucket


@pytest.fixture(scope="module")
def job(cluster, tmp_path_factory):
    return str(cluster.trace(write_job(tmp_path_factory.mktemp("job"), **LARGE), "--set", GRID))


def is_slows(request):
    return "SLOW" in request.headers.get("Authorization", "")


def slow_env(lab):
    return lab.env | {"AWS_ACCESS_KEY_ID": "SLOW"}


def kind_of(request):
    return f"{request.command} {request.key} {' '.join(request.query)}".strip()


def store_in(lab):
    return {key: data for key, data in dict(lab.objects).items() if key.startswith("a.zarr/")}


def overlap(cluster, job, lab, is_the_request, slow_options, ids="--ids=0:9"):
    """Holds one request of a first export, and all that follow, while a second writes the earlier store's bytes again."""
    lab.intercept = lambda _: False
    cluster("export", job, "-o", OUT, ids, "--overwrite", env=lab.env)
    earlier, stalled = store_in(lab), threading.Event()
    gate = Gate(
        lambda request: is_slows(request) and (stalled.is_set() or (is_the_request(request) and not stalled.set()))
    )
    lab.intercept = gate
    with running(cluster, "export", job, "-o", OUT, "--overwrite", *slow_options, env=slow_env(lab)) as first:
        gate.await_request()
        # What an interrupted export has left needs no --overwrite.
        is_whole = all(lab.objects[f"a.zarr/{name}"].startswith(b"{") for name in (".zgroup", ".zmetadata"))
        cluster("export", job, "-o", OUT, ids, *["--overwrite"] * is_whole, env=lab.env)
        second = store_in(lab)
        gate.open()
        first.communicate()
    assert second.keys() == earlier.keys() and second["a.zarr/x/0.0"] == earlier["a.zarr/x/0.0"]
    return first.returncode, second


@pytest.mark.parametrize(
    ("request_held", "heeds_conditions"),
    [
        (r"(PUT|DELETE) a.zarr/x/0.0", False),
        (r"PUT .*/ready", False),
        (r"POST a.zarr/.incomplete uploadId", False),
        (r"POST a.zarr/.zmetadata uploads", False),
        (r"(POST|DELETE) a.zarr/.zgroup( uploadId)?$", False),
        (r"(POST|DELETE) a.zarr/x/0.0( uploadId)?$", False),
        (r"(POST|DELETE) a.zarr/y/0.0( uploadId)?$", False),
        (r"(POST|DELETE) a.zarr/x/1.0( uploadId)?$", False),
        (r"DELETE a.zarr/y/0.0$", True),
        (r"DELETE a.zarr/x/2.0$", True),
    ],
)
def test_a_stalled_export_cannot_touch_a_later_store(cluster, job, lab, request_held, heeds_conditions):
    lab.heeds_conditions = heeds_conditions
    options = ["--ids=20:3020", "--variables=x"]  # two chunks in place of three
    status, second = overlap(
        cluster, job, lab, lambda request: re.match(request_held, kind_of(request)), options, "--ids=0:6000"
    )
    assert "a.zarr/x/2.0" in second
    assert (status, lab.objects, lab.uploads) == (1, second, {})


@pytest.mark.parametrize("ending", ["refusal", "kill"])
def test_the_earlier_store_stays_until_all_bytes_are_in_the_bucket(cluster, job, lab, ending):
    cluster("export", job, "-o", OUT, "--ids=0:9", env=lab.env)
    earlier = dict(lab.objects)
    gate = Gate(lambda request: request.command == "PUT" and request.key == "a.zarr/x/2.0")
    lab.intercept = lambda request: (
        gate(request)
        or (request.key == "a.zarr/x/2.0" and request.command == "PUT" and refuse(request, 403, "QuotaExceeded"))
    )
    with running(cluster, "export", job, "-o", OUT, "--overwrite", env=lab.env) as export:
        gate.await_request()
        if ending == "kill":
            export.kill()
        gate.open()
        assert export.wait() != 0
    assert store_in(lab) == earlier
    if ending == "kill":
        assert any(lab.uploads.values())
        lab.intercept = lambda _: False
        cluster("export", job, "-o", OUT, "--ids=0:9", "--overwrite", env=lab.env)
    assert lab.objects.keys() == earlier.keys() and not any(lab.uploads.values())


def test_a_store_that_appears_meanwhile_needs_overwrite(cluster, job, lab):
    lab.intercept = gate = Gate(lambda request: is_slows(request) and request.command == "PUT")
    with running(cluster, "export", job, "-o", OUT, "--ids=0:9", env=slow_env(lab)) as first:
        gate.await_request()
        cluster("export", job, "-o", OUT, "--ids=9:18", env=lab.env)
        second = dict(lab.objects)
        gate.open()
        assert first.wait() == 2 and "--overwrite" in first.communicate()[1]
    assert (lab.objects, lab.uploads) == (second, {})


@pytest.mark.parametrize(("scheme", "ids"), [("s3", "0:9"), ("s3", "0:6000"), ("gs", "0:6000")])
@pytest.mark.parametrize("earlier", [{}, {"a.nc": b"earlier"}])
def test_a_file_replaces_only_what_it_saw(cluster, job, lab, scheme, ids, earlier):
    def write_first(request):
        if kind_of(request) in ("PUT a.nc", "POST a.nc uploadId"):
            lab.objects["a.nc"] = b"of another export"
        return scheme == "gs" and "uploads" in request.query and refuse(request, 400, "NotImplemented")

    lab.objects, lab.intercept = dict(earlier), write_first
    said = cluster(
        "export",
        job,
        "-o",
        f"{scheme}://lab/a.nc",
        f"--ids={ids}",
        *["--overwrite"] * len(earlier),
        env=lab.env,
        expect=1,
    )
    assert "meanwhile" in said.stderr
    assert (lab.objects, lab.uploads) == ({"a.nc": b"of another export"}, {})


def test_an_error_with_status_200_is_no_success(cluster, job, lab):
    body = b'<?xml version="1.0"?>\n  <Error><Code>InvalidPart</Code><ETag>abc</ETag></Error>'
    lab.intercept = lambda request: kind_of(request) == "POST a.nc uploadId" and request.reply(200, body)
    assert "InvalidPart" in cluster("export", job, "-o", "s3://lab/a.nc", env=lab.env, expect=1).stderr
    assert (lab.objects, lab.uploads) == ({}, {})


@pytest.mark.parametrize("options", [["a.nc"], ["a.nc", "--ids=0:9"], ["a.zarr", "--ids=0:9"]])
def test_a_write_whose_reply_is_lost_has_worked(cluster, job, lab, tmp_path, options):
    seen = set()

    def lose_first_reply(request):
        if request.command not in ("PUT", "POST") or "uploads" in request.query or request.path in seen:
            return False
        seen.add(request.path)
        request.reply = lambda *_, **__: setattr(request, "close_connection", True) or True
        return False

    lab.intercept = lose_first_reply
    cluster("export", job, "-o", f"s3://lab/{options[0]}", *options[1:], env=lab.env)
    cluster("export", job, "-o", truth := tmp_path / f"true-{options[0]}", *options[1:])
    assert tw.open_dataset(lab.save(options[0], tmp_path)).equals(tw.open_dataset(truth))


def test_a_server_without_multipart_uploads_gets_the_store(cluster, job, lab, tmp_path):
    lab.intercept = lambda request: request.command == "POST" and refuse(request, 501, "NotImplemented")
    for out in (OUT, tmp_path / "true.zarr"):
        cluster("export", job, "-o", out, "--ids=0:9", env=lab.env)
        cluster("export", job, "-o", out, "--ids=9:18", "--variables=x", "--overwrite", env=lab.env)
    assert lab.objects.keys() == {f"a.zarr/{name}" for name in contents(tmp_path / "true.zarr")}
    assert tw.open_dataset(lab.save("a.zarr", tmp_path)).equals(tw.open_dataset(tmp_path / "true.zarr"))


@pytest.mark.parametrize("body", [b"<ListBucketResult><Contents><Key>a.z", b"<Error>ListBucketResult</Error>"])
def test_a_broken_listing_is_asked_for_again(cluster, job, lab, body):
    listings = []
    lab.intercept = lambda request: (
        "list-type" in request.query and (listings.append(0) or len(listings) % 2) and request.reply(200, body)
    )
    cluster("export", job, "-o", OUT, "--ids=0:9", env=lab.env)
    assert "a.zarr/.zgroup" in lab.objects


def set_values(store):
    zarr.open_array(store / "a", mode="r+")[:, 2] = 1


def set_zeros(store):  # which removes the chunk
    zarr.open_array(store / "a", mode="r+")[:, 2] = 0


def set_attribute(store):
    zarr.open_group(store, mode="r+", use_consolidated=False).attrs["history"] = "checked"


@pytest.mark.parametrize("edit", [set_values, set_zeros, set_attribute])
def test_folders_and_buckets_keep_an_edited_store(cluster, job, lab, tmp_path, edit):
    cluster("export", job, "-o", store := tmp_path / "a.zarr", "--grid", "a")
    edit(store)
    os.utime(store / ".zmetadata")  # as in a copy that took it last
    edited = contents(store)
    lab.objects = {f"a.zarr/{name}": data for name, data in edited.items()}
    for out in (store, OUT):
        said = cluster("export", job, "-o", out, "--grid", "a", "--overwrite", env=lab.env, expect=2)
        assert "was changed since" in said.stderr
    assert contents(store) == edited and lab.written == []


@pytest.mark.parametrize(
    "name",
    [
        "s3://lab/in/table.nc",
        "s3://lab/in/*.nc",
        "https://lab.s3.example/in/table.nc",
        "s3://lab/in/table.nc#mode=bytes",
        "https://s3.example/lab/in/table.nc#mode=bytes",
        "https://s3.example/lab/in/{table,b}.nc",
        "https://lab.s3.example/*/tab?e.nc",
    ],
)
def test_an_input_named_by_its_url_is_kept(cluster, lab, tmp_path, name):
    lab.objects["in/table.nc"] = b"table"
    job = cluster(
        "submit", write_job(tmp_path, particles={"count": 5}), "--set", f"inputs={json.dumps([name])}", env=lab.env
    ).stdout.strip()
    cluster("wait", job)
    said = cluster("export", job, "-o", "s3://lab/in/table.nc", "--overwrite", env=lab.env, expect=2)
    assert "own input" in said.stderr and lab.objects == {"in/table.nc": b"table"}
    cluster("export", job, "-o", "s3://lab/out/other.nc", env=lab.env)


def test_an_input_named_by_a_file_url_is_kept(cluster, tmp_path):
    (table := tmp_path / "table.nc").write_bytes(b"table")
    job = cluster.trace(write_job(tmp_path, particles={"count": 5}), "--set", f'inputs=["file://{table}#mode=bytes"]')
    assert "own input" in cluster("export", job, "-o", table, "--overwrite", expect=2).stderr
    assert table.read_bytes() == b"table"


def test_a_refused_flux_map_writes_nothing(cluster, lab, tmp_path):
    test_flux_maps.air().to_netcdf(tmp_path / "air.nc")
    job = (
        tw.Cluster(cluster.file)
        .submit(
            {
                "field": {"files": [str(tmp_path / "air.nc")], "surface_pressure": "sp"},
                "time": {"runtime": "-1h", "step": "30min"},
                "release": [{"name": "tower", "place": [10, 5], "height": 10, "count": 5}],
                "physics": {"name": "atmosphere", "parameters": test_flux_maps.STILL},
                "grid": [{"name": "g", "x": [8, 12, 4], "y": [3, 7, 4], "z": [0, 100], "vertical": "height"}],
            }
        )
        .wait(progress=False)
    )
    (tmp_path / "maps.toml").write_text('[flux.a]\nfiles = ["map.nc"]\nvariable = "co2"\n')
    command = [
        "export",
        job.id,
        "--grid",
        "g",
        "--as",
        "footprint",
        "--times-flux",
        tmp_path / "maps.toml",
        "-o",
        OUT,
        "--overwrite",
    ]
    (flux := test_flux_maps.even("kg m-2 s-1")).to_netcdf(tmp_path / "map.nc")
    cluster(*command, env=lab.env)
    earlier, lab.written = dict(lab.objects), []
    flux.co2.values[...] = -9999
    flux.to_netcdf(tmp_path / "map.nc")
    cluster(*command, env=lab.env, expect=2)
    assert (lab.objects, lab.written) == (earlier, [])


def test_nodes_of_an_interrupted_export_leave_the_next_alone(start_cluster, lab, tmp_path):
    cluster = start_cluster(2, env=lab.env)
    job = cluster.trace(write_job(tmp_path, **LARGE))
    late, landed = [], threading.Event()

    def is_the_chunk(request):
        return request.command == "PUT" and request.key.endswith("x/0.0")

    def let_the_late_chunk_land_first(request):
        if is_the_chunk(request):
            reply = late[0].reply
            late[0].reply = lambda *words, **headers: landed.set() or reply(*words, **headers)
            gate.open()
            landed.wait(60)

    lab.intercept = gate = Gate(lambda request: is_the_chunk(request) and not late.append(request))
    with running(cluster, "export", job, "-o", OUT, "--parallel", env=lab.env) as first:
        gate.await_request()
        first.send_signal(signal.SIGINT)
        first.wait()
    lab.intercept = let_the_late_chunk_land_first
    cluster("export", job, "-o", OUT, "--ids=9:18", env=lab.env)
    cluster("export", job, "-o", truth := tmp_path / "true.zarr", "--ids=9:18")
    until(
        lambda: not lab.uploads and lab.objects.keys() == {f"a.zarr/{name}" for name in contents(truth)},
        "the nodes give up",
    )
    assert tw.open_dataset(lab.save("a.zarr", tmp_path)).equals(tw.open_dataset(truth))


def test_on_a_real_server_overlapping_exports_leave_a_winners_result(cluster, job, tmp_path):
    with stores.seaweedfs(tmp_path / "s3") as bucket:
        for turn, (name, *options) in enumerate(
            [["a.nc"], ["a.nc", "--overwrite"], ["a.zarr"], ["a.zarr", "--overwrite"]]
        ):
            sizes = [4000 + 10 * turn + each for each in range(3)]
            exports = [
                subprocess.Popen(
                    [
                        BINARY,
                        "export",
                        job,
                        "--cluster",
                        cluster.file,
                        "-o",
                        f"s3://wind/{name}",
                        f"--ids=0:{size}",
                        *options,
                    ],
                    env=os.environ | bucket.env,
                )
                for size in sizes
            ]
            winners = [size for size, export in zip(sizes, exports, strict=True) if export.wait() == 0]
            assert len(winners) == 1 or (winners and options)
            got = tw.open_dataset(bucket.get(name + "/" * name.endswith("zarr"), tmp_path / str(turn)))
            assert got.sizes["trajectory"] in winners
            cluster("export", job, "-o", truth := tmp_path / f"{turn}-{name}", f"--ids=0:{got.sizes['trajectory']}")
            assert got.equals(tw.open_dataset(truth))


def test_a_destination_that_cannot_be_examined_is_not_taken_for_absent(tmp_path):
    (out := tmp_path / "out.nc").symlink_to(out)  # stat fails with ELOOP
    said = tidewright("reference", write_job(tmp_path, particles={"count": 5}), "-o", out, expect=1)
    assert "examine" in said.stderr and out.is_symlink()


@pytest.mark.xfail(strict=True, reason="journal/bugs/bug-no-condition-late-writes-to-a-lax-server.md")
def test_a_late_deletion_on_a_server_that_ignores_conditions(cluster, job, lab):
    lab.heeds_conditions = False
    _, second = overlap(
        cluster, job, lab, lambda request: kind_of(request) == "DELETE a.zarr/y/0.0", ["--ids=20:29", "--variables=x"]
    )
    assert lab.objects == second
